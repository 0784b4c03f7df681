"""Sends the modules of the script's directory to the workers, in the version that the script imported."""
import importlib.machinery
import importlib.util
import io
import os
import sys
import zipfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from types import CodeType, FunctionType


def _find_script_directory() -> str:
    script = sys.modules["__main__"]
    if getattr(script, "__spec__", None) is None and os.path.isfile(getattr(script, "__file__", "")):
        return os.path.dirname(os.path.realpath(script.__file__ or ""))
    return os.getcwd()  # An interactive session, or python -m.


_SCRIPT_DIRECTORY = _find_script_directory()
_imported_sources: dict[str, bytes] = {}  # By absolute path.


def _list_local_paths(module_name: str) -> dict[str, str]:
    """Map each path that the module can have in a local directory to its name in the archive."""
    stem = module_name.replace(".", "/")
    directories = {_SCRIPT_DIRECTORY, *sys.path[:1], *(entry for entry in sys.path if not entry)}
    names = (f"{stem}.py", f"{stem}/__init__.py")
    return {
        os.path.abspath(os.path.join(directory, name)): name for directory in directories for name in names
    }


def _list_local_modules() -> Iterator[tuple[str, str]]:
    """Yield the path and the archive name of each imported module that is in a local directory."""
    directories = tuple(os.path.abspath(entry) for entry in (_SCRIPT_DIRECTORY, *sys.path[:1], ""))
    for name, module in sorted(sys.modules.copy().items()):
        path = getattr(module, "__dict__", {}).get("__file__")
        if name.partition(".")[0] not in ("__main__", __package__) and isinstance(path, str):
            path = os.path.abspath(path)
            if path.startswith(directories) and (archive_name := _list_local_paths(name).get(path)):
                yield path, archive_name


def _record_source(path: str) -> None:
    with suppress(OSError):
        _imported_sources[path] = Path(path).read_bytes()


class _ImportRecorder:
    """Copies the source of a local module at its import or reload, and leaves the import to other finders."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        for source_path in _list_local_paths(name):
            if target is not None or name not in sys.modules:
                _record_source(source_path)


def record_imports() -> None:
    for path, _ in _list_local_modules():
        _record_source(path)
    sys.meta_path.insert(0, _ImportRecorder())


def archive_local_modules() -> bytes:
    """Return a zip file of the local pure-Python modules and packages. An entry's comment is its path."""
    paths: dict[str, Path] = {}
    package_names: list[str] = []
    for path, name in _list_local_modules():
        if name.startswith(tuple(package_names)):
            continue
        if name.endswith("/__init__.py"):
            directory = Path(path).parent
            package_names.append(name.removesuffix("__init__.py"))
            for source in [] if any(directory.rglob("*.so")) else directory.rglob("*.py"):
                paths[f"{package_names[-1]}{source.relative_to(directory)}"] = source
        else:
            paths[name] = Path(path)
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        for directory in sorted({parent for name in paths for parent in Path(name).parents[:-1]}):
            archive.writestr(zipfile.ZipInfo(f"{directory}/"), b"")  # It may be a namespace package.
        for name, source in sorted(paths.items()):
            entry = zipfile.ZipInfo(name)
            entry.comment = bytes(source)
            imported_source = _imported_sources.get(str(source))
            archive.writestr(entry, source.read_bytes() if imported_source is None else imported_source)
    return content.getvalue()


class _ArchivedSourceLoader(importlib.machinery.SourceFileLoader):
    """The module has its original `__file__`, so that it finds the data files beside it."""

    def __init__(self, name: str, path: str, source: bytes) -> None:
        super().__init__(name, path)
        self._source = source

    def get_code(self, name: str) -> CodeType:
        return self.source_to_code(self._source, self.path)

    def get_data(self, path: str) -> bytes:
        return self._source if path == self.path else super().get_data(path)


class _ArchiveFinder:
    def __init__(self, archive_path: Path) -> None:
        self._archive_path = archive_path
        with zipfile.ZipFile(archive_path) as archive:
            entries = [entry for entry in archive.infolist() if entry.comment]
            self._sources = {
                entry.filename: (os.fsdecode(entry.comment), archive.read(entry)) for entry in entries
            }

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        stem = name.replace(".", "/")
        if entry := self._sources.get(f"{stem}/__init__.py") or self._sources.get(f"{stem}.py"):
            specification = importlib.util.spec_from_file_location(
                name, entry[0], loader=_ArchivedSourceLoader(name, *entry)
            )
            if specification and specification.submodule_search_locations:
                specification.submodule_search_locations.append(str(self._archive_path / stem))
            return specification
        return None


def install_archive(archive_path: Path) -> None:
    sys.path.insert(0, str(archive_path))
    sys.meta_path.insert(0, _ArchiveFinder(archive_path))


def list_module_variables() -> Iterator[object]:
    """Yield the globals, class attributes and captured values of the modules from the archive."""
    for module in list(sys.modules.values()):
        variables = getattr(module, "__dict__", {})
        if isinstance(variables.get("__loader__"), _ArchivedSourceLoader):
            values = [value for name, value in variables.items() if not name.startswith("__")]
            for value in list(values):
                if isinstance(value, type) and value.__module__ == module.__name__:
                    values += vars(value).values()
            for value in list(values):
                if isinstance(value, FunctionType):
                    values += [
                        *(value.__defaults__ or ()),
                        *(value.__kwdefaults__ or {}).values(),
                        *(value.__closure__ or ()),
                    ]
            yield from values
