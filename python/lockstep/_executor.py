"""The program of a Python job: how the client packages it, and how tasks and ranks run it."""
import gc
import inspect
import io
import os
import secrets
import site
import sys
import sysconfig
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import cloudpickle
import numpy as np

from . import _bootstrap, _native
from ._job_code import JobCode, serialize_stages
from ._local_modules import archive_local_modules, install_archive
from ._mpi_import import EarlyForkFinder, copy_rank_environment, finalize_mpi
from ._open_gang import Failure, capture_failure
from ._plan import StageCode
from ._random_generators import seed_global_generators
from ._warm_template import request_template, serve_if_template

StageFunction = Callable[[Any], None]  # Receives a _native.Task or a _native.Gang.

CODE_FILE_NAME = "stages.pickle"
MODULES_FILE_NAME = "modules.zip"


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


def serve_stages() -> None:
    serve_function(load_stages)


def load_stages(program_directory: Path) -> StageFunction:
    install_archive(program_directory / MODULES_FILE_NAME)
    return JobCode((program_directory / CODE_FILE_NAME).read_bytes()).run_stage


def serve_function(load_function: Callable[[Path], StageFunction]) -> None:
    """Load the job's code, and with it the imports, once; the ranks of a node then fork from this process."""
    serve_if_template(MODULES_FILE_NAME)
    program_directory = Path(os.environ["LOCKSTEP_PROGRAM_DIRECTORY"])
    assert isinstance(sys.stdout, io.TextIOWrapper)
    sys.stdout.reconfigure(line_buffering=True)
    functions: list[StageFunction] = []
    sys.meta_path.insert(0, EarlyForkFinder)
    load_failure = capture_failure(lambda: functions.append(load_function(program_directory)))
    sys.meta_path.remove(EarlyForkFinder)
    os.register_at_fork(after_in_child=np.random.seed)  # A process that a task forks gets its own sequence.
    gc.freeze()  # A collection would otherwise copy the template's pages into every rank.
    gc.set_threshold(50_000)  # Records are allocated in large batches and seldom form cycles.

    def run_stage(context: _native.StageContext) -> Failure | None:
        if isinstance(context, _native.Gang):
            copy_rank_environment()
            # A rank that resumes from a checkpoint must not repeat the numbers of its first rounds.
            seed_global_generators(secrets.randbits(128), ())
        failure = load_failure or capture_failure(lambda: functions[0](context))
        if isinstance(context, _native.Gang):
            request_template(context)
        return failure or (capture_failure(finalize_mpi) if isinstance(context, _native.Gang) else None)

    _native.serve_functions(run_stage, os.fork)
