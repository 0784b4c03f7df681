#!/usr/bin/python3
"""Runs examples/numpy_solver.py unchanged on mpi4py, and prints its time and error as JSON.

Every rank reads SCAN, a CXI file of `lockstep simulate` without defects, and PROBE. The region allreduce
becomes MPI_Allreduce of the whole image. There are no checkpoints and no previews.
"""

import argparse
import json
import runpy
import time
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from mpi4py import MPI
from numpy.typing import ArrayLike, NDArray

SOLVER_FILE = Path(__file__).resolve().parents[2] / "examples" / "numpy_solver.py"
OPERATIONS = {"sum": MPI.SUM, "maximum": MPI.MAX}
Array = NDArray[Any]


class MpiGang:
    """The methods of lockstep.Gang that the solver calls."""

    allocate_array = staticmethod(np.zeros)

    def allreduce(self, values: ArrayLike, operation: str = "sum", out: Array | None = None) -> Array:
        out = np.array(values) if out is None else out
        out[...] = values
        MPI.COMM_WORLD.Allreduce(MPI.IN_PLACE, out, OPERATIONS[operation])
        return out


class DenseAllreduce:
    """Sums each rank's `arrays`, which cover `region` of an image of `image_shape`."""

    def __init__(
        self, arrays: tuple[Array, ...], region: tuple[slice, ...], image_shape: tuple[int, ...]
    ) -> None:
        self._region = region
        self._buffers = [(array, np.zeros(image_shape, array.dtype)) for array in arrays]

    def start(self) -> "DenseAllreduce":
        return self

    def wait(self) -> None:
        # Open MPI's tuned algorithms apply only to blocking collectives.
        for array, image in self._buffers:
            image[:] = 0
            image[self._region] = array
            MPI.COMM_WORLD.Allreduce(MPI.IN_PLACE, image.view(np.float32))
            array[:] = image[self._region]


class MpiScan:
    """The members of lockstep.ptycho.Scan that the solver uses. A rank has consecutive frames."""

    def __init__(self, scan_path: str, probe_path: str, round_count: int) -> None:
        self.round_count = round_count
        probe = np.load(probe_path).astype(np.complex64)
        side = probe.shape[-1]
        self.probe = probe.reshape(-1, side, side)
        with h5py.File(scan_path) as file:
            detector = file["entry_1/instrument_1/detector_1"]
            wavelength = file["entry_1/instrument_1/source_1/wavelength"][()]
            pixel_size = wavelength * detector["distance"][()] / (side * detector["x_pixel_size"][()])
            translations = file["entry_1/sample_1/geometry_1/translation"][()][:, 1::-1]
            rank, rank_count = MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
            indices = slice(*(len(translations) * index // rank_count for index in (rank, rank + 1)))
            frames = detector["data"][indices]
            self.mask = np.broadcast_to(detector["mask"][()] != 0, frames.shape)
        self.frames = np.where(self.mask, 0, frames).astype(np.float32)
        positions = np.rint((translations - translations.min(0)) / pixel_size).astype(int)
        self.positions = positions[indices]
        self.region_origin = self.positions.min(0)
        region_end = self.positions.max(0) + side
        self.region_shape = tuple(region_end - self.region_origin)
        self._region = tuple(map(slice, self.region_origin, region_end))
        self._image_shape = tuple(positions.max(0) + side)

    def plan_region_allreduce(self, *arrays: Array) -> DenseAllreduce:
        return DenseAllreduce(arrays, self._region, self._image_shape)

    def restore_checkpoint(self, shared_state: object, *arrays: Array) -> tuple[int, object]:
        return 0, shared_state

    def is_checkpoint_due(self, round_number: int) -> bool:
        return False

    def report_round(self, round_number: int, error: float, image: Array, probe: Array) -> None:
        """MPI has no progress display."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scan")
    parser.add_argument("probe")
    parser.add_argument("--rounds", type=int, required=True)
    arguments = parser.parse_args()
    solve_scan = runpy.run_path(str(SOLVER_FILE))["solve_scan"]
    scan = MpiScan(arguments.scan, arguments.probe, arguments.rounds)
    MPI.COMM_WORLD.Barrier()
    start_time = time.monotonic()
    solution = solve_scan(MpiGang(), scan)
    if MPI.COMM_WORLD.rank == 0:
        print(json.dumps({"solver_seconds": time.monotonic() - start_time, "error": solution.error}))


if __name__ == "__main__":
    main()
