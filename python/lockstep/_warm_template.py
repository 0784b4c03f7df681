"""Imports large libraries once for all of a user's jobs on a worker (docs/warm-templates.md)."""
import gc
import importlib
import importlib.machinery
import os
import signal
import site
import sys
import zipfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from . import _native

# Importing these takes long, and initializes neither MPI nor CUDA.
PACKAGE_NAMES = frozenset({"pandas", "scipy", "skimage", "sklearn", "torch"})
START_TIME_VARIABLE = "LOCKSTEP_TEMPLATE_START_TIME"
SWITCH_VARIABLE = "LOCKSTEP_WARM_TEMPLATES"

FileVersion = tuple[int, int, int] | None

# The modules that the template of this process has imported, or has failed to import.
_requested_names: set[str] = set()


def _is_library_module(name: str) -> bool:
    return name.partition(".")[0] in PACKAGE_NAMES and not name.endswith("__main__")


def _read_version(path: str) -> FileVersion:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns


def _find_origin(name: str, search_path: Sequence[str] | None) -> str | None:
    specification = importlib.machinery.PathFinder.find_spec(name.rpartition(".")[2], search_path)
    return (specification.origin or "namespace") if specification else None


class _LoadedCode:
    """What a new interpreter would have to find to load the same code as the template."""

    def __init__(self, start_time_seconds: float) -> None:
        self._start_time_ns = int(start_time_seconds * 1e9)
        self._versions: dict[str, FileVersion] = {}
        self._origins: dict[str, str | None] = {}
        self._has_changed = False
        # The parent package's path for each module that was sought. The interpreter has sought the first two.
        self._search_paths: dict[str, Sequence[str] | None] = {"sitecustomize": None, "usercustomize": None}

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> None:
        """As the first entry of sys.meta_path, it also sees the optional modules whose import fails."""
        self._search_paths[name] = None if path is None else list(path)

    def record_modules(self) -> None:
        files = {name: vars(module).get("__file__") for name, module in _list_modules()}
        absent_names = self._search_paths.keys() - sys.modules.keys()
        top_level_names = {name for name, file in files.items() if file and "." not in name}
        for name in (absent_names | top_level_names) - self._origins.keys():
            self._origins[name] = _find_origin(name, self._search_paths.get(name))
        files.update({name: self._origins[name] for name in absent_names})
        mappings = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines())
        libraries = [fields[5] for fields in mappings if len(fields) == 6 and "x" in fields[1]]
        directories = [*site.getsitepackages(), site.getusersitepackages()]
        for path in {*files.values(), *libraries, *directories} - self._versions.keys():
            if isinstance(path, str) and os.path.isabs(path):
                version = self._versions[path] = _read_version(path)
                # It may have changed after its import.
                self._has_changed |= version is not None and version[2] >= self._start_time_ns

    def is_current(self, job_module_names: set[str]) -> bool:
        importlib.invalidate_caches()
        return (
            not self._has_changed
            and job_module_names.isdisjoint(self._origins)
            and all(_read_version(path) == version for path, version in self._versions.items())
            and all(
                _find_origin(name, self._search_paths.get(name)) == origin
                for name, origin in self._origins.items()
            )
        )


def _list_modules() -> list[tuple[str, object]]:
    return [(name, module) for name, module in sys.modules.copy().items() if hasattr(module, "__dict__")]


def _list_archived_names(archive_path: Path) -> set[str]:
    if not archive_path.exists():
        return set()
    with zipfile.ZipFile(archive_path) as archive:
        return {name.partition("/")[0].removesuffix(".py") for name in archive.namelist()}


def serve_if_template(archive_name: str) -> None:
    """In a warm template, return only in each job's process. `archive_name` has the job's own modules."""
    if START_TIME_VARIABLE not in os.environ:
        return
    code = _LoadedCode(float(os.environ[START_TIME_VARIABLE]))
    initial_environment = _native.list_environment()
    loaded_environment = initial_environment.copy()
    template = os.pidfd_open(os.getpid())

    def load_libraries(names: str) -> None:
        for name in filter(_is_library_module, names.split()):
            _requested_names.add(name)
            with suppress(Exception):  # A job that needs the module reports the error.
                importlib.import_module(name)
        code.record_modules()
        gc.freeze()
        loaded_environment[:] = _native.list_environment()

    sys.meta_path.insert(0, code)
    _native.serve_warm_template(load_libraries, os.fork)
    sys.meta_path.remove(code)
    job_entries = [entry for entry in _native.list_environment() if entry not in loaded_environment]
    del os.environ[START_TIME_VARIABLE]
    os.environb.update(_parse_environment(job_entries))
    archive_path = Path(os.environ["LOCKSTEP_PROGRAM_DIRECTORY"], archive_name)
    if not code.is_current(_list_archived_names(archive_path)):
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(template, signal.SIGKILL)
        environment = _parse_environment(initial_environment + job_entries)
        del environment[START_TIME_VARIABLE.encode()]
        os.execve(sys.executable, sys.orig_argv, environment)
    os.close(template)


def _parse_environment(entries: list[bytes]) -> dict[bytes, bytes]:
    return {name: value for name, _, value in (entry.partition(b"=") for entry in entries) if name}


def request_template(context: _native.Gang) -> None:
    """Ask for a template with the libraries that this rank has imported."""
    if context.communicator.local_rank == 0 and os.environ.get(SWITCH_VARIABLE) != "0":
        names = [name for name in sys.modules.copy() if _is_library_module(name)]
        if not _requested_names.issuperset(names):
            _native.request_warm_template(context, " ".join(names))
