"""What a user's solver and filter receive and return (docs/own-solver.md)."""
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from . import _ptycho
from ._loop_state import LoopState, get_children
from ._ptycho_frames import (
    FrameDirectory, FrameList, convert_frame_indices, extract_mask, find_rows, gather_rows,
    sum_squared_residuals,
)
from ._ptycho_region import TILE_SIZE, Region, check_shape
from ._serialization import deserialize_value, serialize_value
from ._tensors import view_array
from .collectives import Array, RegionPlan
from .errors import FailedPreconditionError
from .gang import Gang
from .shared_work import SharedWork

PREVIEW_INTERVAL = 25


@dataclass
class Frame:
    """A cropped and corrected frame. A filter may change or replace `pixels` and `mask`."""

    index: int
    pixels: Array  # float32, (height, width)
    mask: Array  # True for an invalid pixel


class Geometry(NamedTuple):
    """Lengths in metres."""

    wavelength: float
    object_pixel_height: float
    object_pixel_width: float
    detector_distance: float = float("nan")


@dataclass
class Solution:
    """What a solver returns on every rank. `probe`, `error` and `error_history` are read from rank 0."""

    object: ArrayLike  # The pixels of Scan.region, or the whole object.
    probe: ArrayLike
    error: float | None = None  # By default it is computed from the unchanged Scan.frames.
    error_history: Sequence[float] = ()
    positions: ArrayLike | None = None  # Of this rank's frames, if the solver has changed them.
    frame_indices: ArrayLike | None = None  # Of `positions`, if the ranks have divided the frames themselves.


class SolverState(NamedTuple):
    """The shared state of a solver's checkpoint."""

    shared_state: Any
    dtypes: list[np.dtype[Any]]  # Of the checkpoint's arrays.
    saved_tiles: Array  # For each tile of the object, whether it was in the region of any rank.


def convert_restored_array(index: int, restored: Array, values: Array) -> None:
    """Copy `restored` to `values`. Only a floating-point destination may round, and it may not overflow."""
    if np.can_cast(restored.dtype, values.dtype, "same_kind"):
        with np.errstate(over="ignore"):
            values[...] = restored
        is_inexact = np.issubdtype(values.dtype, np.inexact)
        if np.all(np.isfinite(values) == np.isfinite(restored) if is_inexact else values == restored):
            return
    raise TypeError(
        f"array {index} of the checkpoint has dtype {restored.dtype}, and its values do not fit in "
        f"{values.dtype}; pass restore_checkpoint an array of the dtype that save_checkpoint gets"
    )


def measure_process_age() -> float:
    """Return the seconds since this process was forked."""
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


class Scan:
    """One rank's share of a screened scan. Valid until the solver returns."""

    def __init__(
        self, gang: Gang, geometry: Geometry, metadata: dict[str, Any], options: dict[str, Any]
    ) -> None:
        self.gang = gang
        self._startup_seconds = measure_process_age()  # Mostly the imports of a program.
        self._session = _ptycho.SolverSession(gang._context)
        share = self._session.describe_share()
        self.geometry = geometry
        self.metadata = metadata
        self.options = options
        self.frames: Array = share["intensities"]
        self.mask = extract_mask(self.frames)
        self.frame_indices: Array = share["frame_indices"]
        self.positions: Array = share["positions"]
        self.probe: Array = share["probe"]
        self.object_shape: tuple[int, int] = share["object_shape"]
        self.round_count: int = share["round_count"]
        self.checkpoint_interval: int = share["checkpoint_interval"]
        self._frame_counts: dict[str, int] = share["frame_counts"]
        self._frames_shape = self.frames.shape  # The solver may replace the public attributes.
        self._held_frames = (self.frames, self.mask)
        self._initial_list = FrameList(self.frame_indices.astype(np.int64), self.positions.copy())
        self._shared_indices: Array | None = None
        self._set_region()
        self._has_solution = False

    def list_frames(self) -> FrameList:
        """Return the indices and the positions of all ranks' frames. The first call is collective."""
        return FrameList(*map(np.copy, self._directory.frame_list))

    def read_frames(self, frame_indices: ArrayLike) -> tuple[Array, Array]:
        """Return the pixels and the mask of any frames of list_frames, in the given order. Collective."""
        return self._directory.exchange_frames(frame_indices, *self._held_frames)

    def share_frames(self, channel_count: int, dense_count: int = 0, holder_count: int = 4) -> SharedWork:
        """Give each frame up to `holder_count` ranks, of which one computes it in each round. Collective.

        Replaces the frames, their attributes and the region by those that this rank holds. Call it before
        anything that uses the region. The result's items are the rows of `frames`.
        """
        frame_indices, positions = self._directory.frame_list
        frame_shape = self._frames_shape[1:]
        if len(positions) < self.gang.rank_count:
            raise ValueError(f"the scan has {len(positions)} frames, fewer than {self.gang.rank_count} ranks")
        holders = _ptycho.plan_holders(positions, self.gang.rank_count, holder_count, frame_shape)
        corners = np.floor(positions)
        areas = np.hstack([corners, np.ceil(positions) - corners + frame_shape]).astype(np.int64)
        work = SharedWork(self.gang, self.object_shape, areas, holders, channel_count, dense_count)
        self.frame_indices, self.positions = frame_indices[work.held_items], positions[work.held_items]
        self.frames, self.mask = self.read_frames(self.frame_indices)
        self._shared_indices = self.frame_indices.copy()
        self._set_region()
        return work

    def plan_region_allreduce(self, *arrays: Array) -> RegionPlan:
        """Plan the in-place sum of `arrays`, each from gang.allocate_array(region_shape, ...). Collective."""
        return self._region.plan_allreduce(*map(view_array, arrays))

    def iterate_rounds(self, state: object, *region_names: str) -> Iterator[int]:
        """Yield the remaining round numbers. Restore `state` before the first, and save it after due rounds.

        `state` is as in Gang.iterate_rounds, and is equal on all ranks, except for its entries
        `region_names`: arrays of the region's shape, of which the first is the object. Collective.
        """
        loop_state = LoopState("state", state, excluded_keys=region_names)

        def list_arrays() -> list[Array]:
            return [(get_children(state) or {})[name] for name in region_names]

        with self.gang._synchronize_node():
            restored_round, snapshot = self._restore_state(None, list_arrays())
            if restored_round:
                loop_state.restore_snapshot(snapshot)
        for round_number in range(restored_round + 1, self.round_count + 1):
            yield round_number
            if self.is_checkpoint_due(round_number):
                with self.gang._synchronize_node():
                    self._save_state(round_number, loop_state.take_snapshot(), list_arrays())

    def is_checkpoint_due(self, round_number: int) -> bool:
        interval = self.checkpoint_interval
        return interval > 0 and round_number % interval == 0 and round_number < self.round_count

    def save_checkpoint(self, round_number: int, shared_state: object, image: Array, *arrays: Array) -> None:
        """Save `shared_state`, the object `image` and further `arrays` over the region. Collective.

        Overlapping regions must have equal values. Any number of ranks can restore the checkpoint.
        """
        self._save_state(round_number, shared_state, (image, *arrays))

    def restore_checkpoint(self, shared_state: Any, image: Array, *arrays: Array) -> tuple[int, Any]:
        """Fill `image` and `arrays` from the last checkpoint, and return its round number and shared state.

        Without a checkpoint, leave the arrays unchanged and return 0 and `shared_state`.
        """
        return self._restore_state(shared_state, (image, *arrays))

    def report_round(self, round_number: int, error: float, image: ArrayLike, probe: ArrayLike) -> None:
        """Update the job's progress, and its previews every PREVIEW_INTERVAL rounds. Collective."""
        if self.gang.rank == 0:
            self.gang.report_progress(round_number, self.round_count, error=error, **self._frame_counts)
        if round_number % PREVIEW_INTERVAL == 0:
            self._publish_previews(self._convert_object(image), self._convert_probe(probe))

    def write_solution(self, solution: Solution) -> None:
        """Make `solution` the scan's result, which is committed when all ranks have succeeded. Collective."""
        if self._has_solution:
            raise FailedPreconditionError("the scan already has a solution")
        image, probe = self._convert_object(solution.object), self._convert_probe(solution.probe)
        positions, error = self._convert_positions(solution), float(solution.error or 0)
        fields = dict(object=image, probe=probe, positions=positions, error=np.array(error))
        for name, values in fields.items():
            if not np.isfinite(values).all():
                raise ValueError(f"Solution.{name} has a value that is not finite")
        self._region.check_overlaps(image)
        if self.gang.broadcast(np.array(solution.error is None)):
            error = self._compute_error(view_array(solution.object), probe, positions)
        self._publish_previews(image, probe)
        for rows, columns in self._region.list_owned_slices():
            row, column = np.add(self._region.origin, (rows.start, columns.start)).tolist()
            record = _ptycho.encode_object_patch(self.object_shape, row, column, image[rows, columns])
            self.gang._context.write_record(record, None)
        error_history = list(map(float, solution.error_history))
        self._session.write_output(positions, probe, error, error_history, self._startup_seconds)
        self._has_solution = True

    def _set_region(self) -> None:
        self._region = Region(self.gang, self.positions, self._frames_shape[1:], self.object_shape)
        self.region = self._region.slices
        self.region_origin = self._region.origin
        self.region_shape = self._region.shape

    @cached_property
    def _directory(self) -> FrameDirectory:
        return FrameDirectory(self.gang, *self._initial_list)

    def _save_state(self, round_number: int, shared_state: object, arrays: Sequence[Array]) -> None:
        entries = []
        for index, values in enumerate(map(view_array, arrays)):
            check_shape("the checkpoint's array", values, self._region.shape)
            if values.dtype.hasobject:
                raise TypeError(f"array {index} of the checkpoint holds Python objects; use shared_state")
            fill_value = np.array(1 if index == 0 else 0, values.dtype)
            entries.append((np.ascontiguousarray(values), fill_value.tobytes()))
        state = SolverState(shared_state, [values.dtype for values, _ in entries], self._region.covered_tiles)
        content = serialize_value(state, is_job_local=True) if self.gang.rank == 0 else b""
        row, column = self._region.origin
        _ptycho.save_checkpoint(
            self.gang._context, round_number, content, self.object_shape, TILE_SIZE, row, column, entries
        )

    def _restore_state(self, shared_state: Any, arrays: Sequence[Array]) -> tuple[int, Any]:
        context = self.gang._context
        arrays = [view_array(values, is_output=True) for values in arrays]
        for values in arrays:
            check_shape("the checkpoint's array", values, self._region.shape)
        if context.restored_round == 0:
            return 0, shared_state
        state = deserialize_value(context.restore_shared_state(), is_checkpoint=True)
        if not isinstance(state, SolverState):  # An earlier release saved it without the dtypes.
            all_tiles = np.ones_like(self._region.covered_tiles)
            state = SolverState(state, [values.dtype for values in arrays], all_tiles)
        if len(arrays) > len(state.dtypes):
            raise ValueError(f"the checkpoint has {len(state.dtypes)} arrays, but {len(arrays)} were given")
        is_saved = self._region.expand_tiles(state.saved_tiles)
        for index, (values, dtype) in enumerate(zip(arrays, state.dtypes)):
            restored = np.empty(values.shape, dtype)
            _ptycho.restore_array(context, index, *self._region.origin, restored)
            converted = values[is_saved]
            convert_restored_array(index, restored[is_saved], converted)
            values[is_saved] = converted
        return context.restored_round, state.shared_state

    def _convert_object(self, image: ArrayLike) -> Array:
        values = view_array(image)
        if values.shape == self.object_shape:
            values = values[self._region.slices]
        check_shape("the object", values, self._region.shape)
        return values.astype(np.complex64, copy=False)

    def _convert_probe(self, probe: ArrayLike) -> Array:
        modes = np.array(view_array(probe), np.complex64, ndmin=3)
        check_shape("the probe", modes, (max(len(modes), 1), *self._frames_shape[1:]))
        return modes

    def _convert_positions(self, solution: Solution) -> Array:
        """Return the final positions of the frames that this rank was given."""
        if solution.positions is None:
            return self._initial_list.positions
        positions = np.asarray(view_array(solution.positions), float)
        frame_indices = self._shared_indices if solution.frame_indices is None else solution.frame_indices
        if frame_indices is None:
            check_shape("positions", positions, (self._frames_shape[0], 2))
            return positions
        indices = convert_frame_indices(frame_indices)
        check_shape("positions", positions, (len(indices), 2))
        all_indices, row_counts = gather_rows(self.gang, indices)
        order = np.argsort(all_indices, kind="stable")
        rows = find_rows(all_indices[order], self._initial_list.frame_indices, "any Solution.frame_indices")
        return np.asarray(self.gang.allgather_v(positions, row_counts)[order[rows]])

    def _compute_error(self, image: Array, probe: Array, positions: Array) -> float:
        """`image` is the region or the whole object. Collective."""
        mode_count = self.gang.broadcast(np.array(len(probe)))
        modes = self.gang.broadcast(np.resize(probe, (int(mode_count), *probe.shape[1:])))
        corners = positions - (0 if image.shape == self.object_shape else np.array(self._region.origin))
        frames, mask = self._held_frames
        sums = [sum_squared_residuals(frames, mask, corners, image, modes), frames.sum(dtype=float)]
        squared_residual, intensity = self.gang.allreduce(sums)
        return float(squared_residual / intensity)

    def _publish_previews(self, image: Array, probe: Array) -> None:
        samples = self._region.gather_samples(image, self._session.get_preview_step())
        if self.gang.rank == 0 and np.isfinite(samples).all() and np.isfinite(probe).all():
            self._session.publish_previews(samples, probe)
