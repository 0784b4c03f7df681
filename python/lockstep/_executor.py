"""The program of a Python job: how the client packages it, and how tasks and ranks run it."""
import gc
import inspect
import io
import os
import pickle
import site
import sys
import sysconfig
import traceback
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import cloudpickle
import numpy as np

from . import _bootstrap, _native
from ._plan import StageCode
from ._serialization import serialize_value
from .errors import LockstepError
from .gang import Gang

T = TypeVar("T")
StageFunction = Callable[[Any], None]  # Receives a _native.Task or a _native.Gang.

CODE_FILE_NAME = "stages.pickle"
MODULES_FILE_NAME = "modules.zip"
MAXIMUM_TRACEBACK_SIZE_BYTES = 3500


def archive_local_modules() -> bytes:
    """Return a zip file of the pure-Python modules and packages imported from the script's directory."""
    script_directory = Path(sys.path[0]).absolute()
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        for name, module in sorted(sys.modules.items()):
            if "." in name or name in ("__main__", __package__):
                continue
            path = Path(getattr(module, "__file__", None) or "")
            if path == script_directory / f"{name}.py":
                sources = [path]
            elif path == script_directory / name / "__init__.py" and not any(path.parent.rglob("*.so")):
                sources = sorted(path.parent.rglob("*.py"))
            else:
                continue
            for source in sources:
                entry = zipfile.ZipInfo(str(source.relative_to(script_directory)))
                archive.writestr(entry, source.read_bytes())
    return content.getvalue()


def build_environment(executable: str, variables: dict[str, str]) -> dict[str, str]:
    """Return the environment for `executable`. Only the client's interpreter gets the client's packages."""
    search_path = [Path(os.path.abspath(entry)) for entry in sys.path]
    if executable != sys.executable:
        installed = [*site.getsitepackages(), site.getusersitepackages(), sysconfig.get_path("stdlib")]
        search_path = [entry for entry in search_path if not any(map(entry.is_relative_to, installed))]
    python_path = os.pathsep.join(map(str, search_path))
    return {"PYTHONPATH": python_path, **variables, "PYTHONHASHSEED": "0"}


def build_program(stages: list[StageCode], interpreter: str, environment: dict[str, str]) -> _native.Program:
    directories = [str(Path(module_file).parents[1]) for module_file in (cloudpickle.__file__, __file__)]
    arguments = (sysconfig.get_python_version(), *directories)
    program = _native.Program()
    program.executable = ""
    program.arguments = [interpreter, "-c", f"{inspect.getsource(_bootstrap)}\nstart_executor{arguments!r}"]
    program.files = {CODE_FILE_NAME: serialize_value(stages), MODULES_FILE_NAME: archive_local_modules()}
    program.environment = build_environment(interpreter, environment)
    program.working_directory = os.getcwd()
    return program


def format_user_traceback(error: BaseException) -> str:
    """Format `error` without the frames of this package."""
    report = traceback.TracebackException.from_exception(error)
    frames = [frame for frame in report.stack if Path(frame.filename).parent != Path(__file__).parent]
    report.stack = traceback.StackSummary.from_list(frames)
    return "".join(report.format())


def capture_failure(function: Callable[[], object]) -> bytes | None:
    """Call `function`, and return the end of its traceback if it raises."""
    try:
        function()
        return None
    except BaseException as error:
        return format_user_traceback(error).encode(errors="replace")[-MAXIMUM_TRACEBACK_SIZE_BYTES:]
    finally:
        sys.stdout.flush()
        sys.stderr.flush()


def copy_rank_environment() -> None:
    """Update os.environ with the variables, such as CUDA_VISIBLE_DEVICES, that a rank got after its fork."""
    for name, _, value in (entry.partition(b"=") for entry in _native.list_environment()):
        if name and os.environb.get(name) != value:
            os.environb[name] = value


def serve_stages() -> None:
    serve_function(load_stages)


def load_stages(program_directory: Path) -> StageFunction:
    sys.path.insert(0, str(program_directory / MODULES_FILE_NAME))
    stages: list[StageCode] = pickle.loads((program_directory / CODE_FILE_NAME).read_bytes())
    return lambda context: stages[int(context.parameters)].run(context)


def serve_function(load_function: Callable[[Path], StageFunction]) -> None:
    """Load the job's code, and with it the imports, once; the ranks of a node then fork from this process."""
    program_directory = Path(os.environ["LOCKSTEP_PROGRAM_DIRECTORY"])
    assert isinstance(sys.stdout, io.TextIOWrapper)
    sys.stdout.reconfigure(line_buffering=True)
    functions: list[StageFunction] = []
    load_failure = capture_failure(lambda: functions.append(load_function(program_directory)))
    os.register_at_fork(after_in_child=np.random.seed)  # Ranks must not share one random sequence.
    gc.freeze()  # A collection would otherwise copy the template's pages into every rank.
    gc.set_threshold(50_000)  # Records are allocated in large batches and seldom form cycles.

    def run_stage(context: _native.StageContext) -> bytes | None:
        if isinstance(context, _native.Gang):
            copy_rank_environment()
        return load_failure or capture_failure(lambda: functions[0](context))

    _native.serve_functions(run_stage, os.fork)


def run_gang_function(function: Callable[[Gang], T]) -> T:
    """Call `function` with the Gang of a rank that `lockstep run` started, and return its result.

    Every rank calls it once. It gives MPI and PyTorch programs checkpoints, stage input and stage output.
    """
    results: list[T] = []
    errors: list[BaseException] = []

    def call_function(context: _native.Gang) -> None:
        try:
            with Gang(context) as gang:
                results.append(function(gang))
        except BaseException as error:
            errors.append(error)
            raise

    try:
        _native.run_gang_function(lambda context: capture_failure(lambda: call_function(context)))
    except LockstepError:
        if not errors:
            raise
    if errors:
        raise errors[0]
    return results[0]
