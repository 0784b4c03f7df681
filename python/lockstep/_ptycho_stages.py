"""The programs of --solver and --filter. Their arguments are a file of the program and a function's name."""
import importlib.util
import json
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from . import _native, _ptycho
from ._executor import serve_function
from ._ptycho_scan import Frame, Geometry, Scan, Solution, check_shape, extract_mask
from .collectives import Array
from .gang import Gang

MODULE_NAME = "lockstep_user_code"


def load_user_function(program_directory: Path) -> Any:
    file_name, function_name = sys.argv[1:3]
    specification = importlib.util.spec_from_file_location(MODULE_NAME, program_directory / file_name)
    assert specification and specification.loader
    module = sys.modules[MODULE_NAME] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return getattr(module, function_name)


def run_solver(
    function: Callable[[Gang, Scan], object], make_scan: Callable[[Gang], Scan], context: _native.Gang
) -> None:
    with Gang(context) as gang:
        scan = make_scan(gang)
        solution = function(gang, scan)
        if not isinstance(solution, Solution):
            raise TypeError(f"the solver returned {type(solution).__name__}, expected a Solution")
        scan._write_solution(solution)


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


def serve_solver(*lengths: float) -> None:
    def load_solver(directory: Path) -> Callable[[Any], None]:
        metadata = json.loads((directory / "scan_metadata.json").read_bytes())
        make_scan = partial(Scan, geometry=Geometry(*lengths), metadata=metadata)
        return partial(run_solver, load_user_function(directory), make_scan)

    serve_function(load_solver)


def serve_filter() -> None:
    serve_function(lambda directory: partial(run_filter, load_user_function(directory)))
