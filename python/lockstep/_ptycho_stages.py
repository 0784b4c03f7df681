"""Runs the code of --solver, --solver-command and --filter."""
import importlib.util
import json
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from . import _native, _ptycho
from ._executor import serve_function
from ._open_gang import open_gang
from ._ptycho_frames import extract_mask
from ._ptycho_region import check_shape
from ._ptycho_scan import Frame, Geometry, Scan, Solution
from .collectives import Array
from .errors import FailedPreconditionError, InvalidArgumentError
from .gang import Gang

SETTINGS_FILE_NAME = "solver_settings.json"
MODULE_NAME = "lockstep_user_code"


def load_user_function(program_directory: Path) -> Any:
    """The program's arguments are the name of one of its files, and that of a function."""
    file_name, function_name = sys.argv[1:3]
    specification = importlib.util.spec_from_file_location(MODULE_NAME, program_directory / file_name)
    assert specification and specification.loader
    module = sys.modules[MODULE_NAME] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return getattr(module, function_name)


def parse_option_value(text: str) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return text


def create_scan(gang: Gang) -> Scan:
    directory = Path(os.environ["LOCKSTEP_PROGRAM_DIRECTORY"])
    if not (directory / SETTINGS_FILE_NAME).exists():
        raise FailedPreconditionError("open_scan needs a program that --solver-command has started")
    settings = json.loads((directory / SETTINGS_FILE_NAME).read_bytes())
    options = {key: parse_option_value(text) for key, text in settings["options"].items()}
    return Scan(gang, Geometry(**settings["geometry"]), json.loads(settings["metadata"] or "{}"), options)


@contextmanager
def open_scan(gang: Gang | None = None) -> Iterator[Scan]:
    """Give the `with` block of a --solver-command program its Scan, and expect Scan.write_solution in it.

    Every rank calls it once. Pass `gang` if the program has already opened it.
    """
    with ExitStack() as stack:
        scan = create_scan(gang or stack.enter_context(open_gang()))
        yield scan
        if not scan._has_solution:
            raise InvalidArgumentError("the `with` block of open_scan ended without Scan.write_solution")


def run_solver(function: Callable[[Gang, Scan], object], context: _native.Gang) -> None:
    with Gang(context) as gang:
        scan = create_scan(gang)
        solution = function(gang, scan)
        if not isinstance(solution, Solution):
            raise TypeError(f"the solver returned {type(solution).__name__}, expected a Solution")
        scan.write_solution(solution)


def filter_frame(function: Callable[[Frame], object], frame_index: int, intensities: Array) -> Array | None:
    frame = Frame(frame_index, intensities, extract_mask(intensities))
    is_accepted = function(frame)
    if not isinstance(is_accepted, (bool, np.bool_)):
        raise TypeError(f"the filter returned {type(is_accepted).__name__}, expected True or False")
    if not is_accepted:
        return None
    check_shape("Frame.pixels", frame.pixels, intensities.shape)
    check_shape("Frame.mask", frame.mask, intensities.shape)
    return np.where(frame.mask, -1, np.maximum(frame.pixels, 0))


def run_filter(function: Callable[[Frame], object], task: _native.Task) -> None:
    _ptycho.run_filter(task, partial(filter_frame, function))


def serve_solver() -> None:
    serve_function(lambda directory: partial(run_solver, load_user_function(directory)))


def serve_filter() -> None:
    serve_function(lambda directory: partial(run_filter, load_user_function(directory)))
