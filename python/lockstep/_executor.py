"""The program of a Python job: how the client packages it, and how tasks and ranks run it."""
import gc
import inspect
import io
import os
import secrets
import site
import sys
import sysconfig
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

import cloudpickle
import numpy as np

from . import _bootstrap, _native
from ._job_code import JobCode, serialize_stages
from ._local_modules import archive_local_modules, install_archive
from ._plan import StageCode
from ._random_generators import seed_global_generators
from .errors import InvalidArgumentError, LockstepError
from .gang import Gang

T = TypeVar("T")
StageFunction = Callable[[Any], None]  # Receives a _native.Task or a _native.Gang.
Failure = tuple[bytes, bool]  # The end of a traceback, and whether the engine rejected an argument.

CODE_FILE_NAME = "stages.pickle"
MODULES_FILE_NAME = "modules.zip"
MAXIMUM_TRACEBACK_SIZE_BYTES = 3500


def build_environment(executable: str, variables: dict[str, str]) -> dict[str, str]:
    """Return the environment for `executable`. Only the client's interpreter gets the client's packages."""
    search_path = [Path(os.path.abspath(entry)) for entry in sys.path]
    if executable != sys.executable:
        installed = [*site.getsitepackages(), site.getusersitepackages(), sysconfig.get_path("stdlib")]
        search_path = [entry for entry in search_path if not any(map(entry.is_relative_to, installed))]
    python_path = os.pathsep.join(map(str, search_path))
    return {"PYTHONPATH": python_path, **variables, "PYTHONHASHSEED": "0"}


def build_program(
    stages: list[StageCode], input_classes: Iterable[type], interpreter: str, environment: dict[str, str]
) -> _native.Program:
    directories = [str(Path(module_file).parents[1]) for module_file in (cloudpickle.__file__, __file__)]
    arguments = (sysconfig.get_python_version(), *directories)
    program = _native.Program()
    program.executable = ""
    program.arguments = [interpreter, "-c", f"{inspect.getsource(_bootstrap)}\nstart_executor{arguments!r}"]
    code = serialize_stages(stages, input_classes)
    program.files = {CODE_FILE_NAME: code, MODULES_FILE_NAME: archive_local_modules()}
    program.environment = build_environment(interpreter, environment)
    program.working_directory = os.getcwd()
    return program


def format_user_traceback(error: BaseException) -> str:
    """Format `error` without the frames of this package."""
    report = traceback.TracebackException.from_exception(error)
    frames = [frame for frame in report.stack if Path(frame.filename).parent != Path(__file__).parent]
    report.stack = traceback.StackSummary.from_list(frames)
    # A long message must not displace the exception's type and the frames.
    limit = MAXIMUM_TRACEBACK_SIZE_BYTES // 4
    entries = (entry.encode(errors="replace") for entry in report.format())
    parts = (text if len(text) <= 2 * limit else text[:limit] + b"..." + text[-limit:] for text in entries)
    return b"".join(parts).decode(errors="ignore")


def capture_failure(function: Callable[[], object]) -> Failure | None:
    try:
        function()
        return None
    except BaseException as error:
        text = format_user_traceback(error).encode(errors="replace")[-MAXIMUM_TRACEBACK_SIZE_BYTES:]
        return text.decode(errors="ignore").encode(), isinstance(error, InvalidArgumentError)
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
    install_archive(program_directory / MODULES_FILE_NAME)
    return JobCode((program_directory / CODE_FILE_NAME).read_bytes()).run_stage


def serve_function(load_function: Callable[[Path], StageFunction]) -> None:
    """Load the job's code, and with it the imports, once; the ranks of a node then fork from this process."""
    program_directory = Path(os.environ["LOCKSTEP_PROGRAM_DIRECTORY"])
    assert isinstance(sys.stdout, io.TextIOWrapper)
    sys.stdout.reconfigure(line_buffering=True)
    functions: list[StageFunction] = []
    load_failure = capture_failure(lambda: functions.append(load_function(program_directory)))
    os.register_at_fork(after_in_child=np.random.seed)  # A process that a task forks gets its own sequence.
    gc.freeze()  # A collection would otherwise copy the template's pages into every rank.
    gc.set_threshold(50_000)  # Records are allocated in large batches and seldom form cycles.

    def run_stage(context: _native.StageContext) -> Failure | None:
        if isinstance(context, _native.Gang):
            copy_rank_environment()
            # A rank that resumes from a checkpoint must not repeat the numbers of its first rounds.
            seed_global_generators(secrets.randbits(128), ())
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
