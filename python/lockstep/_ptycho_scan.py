"""What a user's solver and filter receive and return (docs/own-solver.md)."""
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from . import _ptycho
from ._serialization import deserialize_value, serialize_value
from .collectives import Array, Patch, RegionArray, RegionPlan
from .gang import Gang

TILE_SIZE = 32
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


@dataclass
class Solution:
    """What a solver returns on every rank. `probe`, `error` and `error_history` are read from rank 0."""

    object: ArrayLike  # The pixels of Scan.region, or the whole object.
    probe: ArrayLike
    error: float
    error_history: Sequence[float] = ()
    positions: ArrayLike | None = None  # Of this rank's frames, if the solver has changed them.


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


def extract_mask(intensities: Array) -> Array:
    """Return which of `intensities` are invalid, and set those to zero."""
    mask: Array = intensities < 0
    intensities[mask] = 0
    return mask


def check_shape(name: str, values: Array, expected: tuple[int, ...]) -> None:
    if values.shape != expected:
        raise ValueError(f"{name} has shape {values.shape}, expected {expected}")


class Scan:
    """One rank's share of a screened scan. Valid until the solver returns."""

    def __init__(self, gang: Gang, geometry: Geometry, metadata: dict[str, Any]) -> None:
        self._gang = gang
        self._session = _ptycho.SolverSession(gang._context)
        share = self._session.describe_share()
        self.geometry = geometry
        self.metadata = metadata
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
        self._initial_positions = self.positions.copy()
        self._plan_region()

    def plan_region_allreduce(self, *arrays: Array) -> RegionPlan:
        """Plan the in-place sum of `arrays`, each from gang.allocate_array(region_shape, ...). Collective."""
        declarations = []
        for values in arrays:
            check_shape("the array", values, self.region_shape)
            patch = Patch(*self.region_origin, values)
            declarations.append(RegionArray(self.object_shape, values.dtype, [patch], tile_size=TILE_SIZE))
        return self._gang.plan_region_allreduce(*declarations)

    def is_checkpoint_due(self, round_number: int) -> bool:
        interval = self.checkpoint_interval
        return interval > 0 and round_number % interval == 0 and round_number < self.round_count

    def save_checkpoint(self, round_number: int, shared_state: object, image: Array, *arrays: Array) -> None:
        """Save `shared_state`, the object `image` and further `arrays` over the region. Collective.

        Overlapping regions must have equal values. Any number of ranks can restore the checkpoint.
        """
        entries = []
        for index, values in enumerate((image, *arrays)):
            check_shape("the checkpoint's array", values, self.region_shape)
            if values.dtype.hasobject:
                raise TypeError(f"array {index} of the checkpoint holds Python objects; use shared_state")
            fill_value = np.array(1 if index == 0 else 0, values.dtype)
            entries.append((np.ascontiguousarray(values), fill_value.tobytes()))
        state = SolverState(shared_state, [values.dtype for values, _ in entries], self._covered_tiles)
        content = serialize_value(state, is_job_local=True) if self._gang.rank == 0 else b""
        row, column = self.region_origin
        _ptycho.save_checkpoint(
            self._gang._context, round_number, content, self.object_shape, TILE_SIZE, row, column, entries
        )

    def restore_checkpoint(self, shared_state: Any, image: Array, *arrays: Array) -> tuple[int, Any]:
        """Fill `image` and `arrays` from the last checkpoint, and return its round number and shared state.

        Without a checkpoint, leave the arrays unchanged and return 0 and `shared_state`.
        """
        context = self._gang._context
        arrays = (image, *arrays)
        for values in arrays:
            check_shape("the checkpoint's array", values, self.region_shape)
        if context.restored_round == 0:
            return 0, shared_state
        state = deserialize_value(context.restore_shared_state(), is_checkpoint=True)
        if not isinstance(state, SolverState):  # An earlier release saved it without the dtypes.
            state = SolverState(state, [values.dtype for values in arrays], np.ones_like(self._covered_tiles))
        if len(arrays) > len(state.dtypes):
            raise ValueError(f"the checkpoint has {len(state.dtypes)} arrays, but {len(arrays)} were given")
        tile_indices = [np.arange(axis.start, axis.stop) // TILE_SIZE for axis in self.region]
        is_saved = state.saved_tiles[np.ix_(*tile_indices)]
        for index, (values, dtype) in enumerate(zip(arrays, state.dtypes)):
            restored = np.empty(values.shape, dtype)
            _ptycho.restore_array(context, index, *self.region_origin, restored)
            converted = values[is_saved]
            convert_restored_array(index, restored[is_saved], converted)
            values[is_saved] = converted
        return context.restored_round, state.shared_state

    def report_round(self, round_number: int, error: float, image: Array, probe: Array) -> None:
        """Update the job's progress, and its previews every PREVIEW_INTERVAL rounds. Collective."""
        if self._gang.rank == 0:
            self._gang.report_progress(round_number, self.round_count, error=error, **self._frame_counts)
        if round_number % PREVIEW_INTERVAL == 0:
            self._publish_previews(self._convert_object(image), self._convert_probe(probe))

    def _plan_region(self) -> None:
        """Set the region to the tiles around this rank's frames. A tile's owner is its lowest rank."""
        corners = self.positions if len(self.positions) else np.zeros((1, 2))
        first_tile = corners.min(0).astype(np.int64) // TILE_SIZE
        end_tile = np.ceil((corners.max(0) + self._frames_shape[1:]) / TILE_SIZE).astype(np.int64)
        row, column = (first_tile * TILE_SIZE).tolist()
        end_row, end_column = np.minimum(end_tile * TILE_SIZE, self.object_shape).tolist()
        self.region = (slice(row, end_row), slice(column, end_column))
        self.region_origin: tuple[int, int] = (row, column)
        self.region_shape: tuple[int, int] = (end_row - row, end_column - column)
        self._is_tile_owned = np.ones(end_tile - first_tile, bool)
        regions = self._gang.allgather([first_tile, end_tile])
        self._covered_tiles = np.zeros([-(-size // TILE_SIZE) for size in self.object_shape], bool)
        for first, end in regions.tolist() if self._gang.rank == 0 else ():
            self._covered_tiles[tuple(map(slice, first, end))] = True
        lower_regions = regions[: self._gang.rank]
        for first, end in np.maximum(lower_regions - first_tile, 0).tolist():
            self._is_tile_owned[tuple(map(slice, first, end))] = False

    def _convert_object(self, image: ArrayLike) -> Array:
        values = np.asarray(image, np.complex64)
        if values.shape == self.object_shape:
            values = values[self.region]
        check_shape("the object", values, self.region_shape)
        return values

    def _convert_probe(self, probe: ArrayLike) -> Array:
        modes = np.array(probe, np.complex64, ndmin=3)
        check_shape("the probe", modes, (max(len(modes), 1), *self._frames_shape[1:]))
        return modes

    def _publish_previews(self, image: Array, probe: Array) -> None:
        step = self._session.get_preview_step()
        row, column = self.region_origin
        height, width = self.region_shape
        rows, columns = np.ix_(np.arange(-row % step, height, step), np.arange(-column % step, width, step))
        is_owned = self._is_tile_owned[rows // TILE_SIZE, columns // TILE_SIZE]
        samples = np.zeros([-(-size // step) for size in self.object_shape], np.complex64)
        samples[(row + rows) // step, (column + columns) // step] = image[rows, columns] * is_owned
        samples = self._gang.reduce(samples)
        if self._gang.rank == 0 and np.isfinite(samples).all() and np.isfinite(probe).all():
            self._session.publish_previews(samples, probe)

    def _write_solution(self, solution: Solution) -> None:
        image, probe = self._convert_object(solution.object), self._convert_probe(solution.probe)
        has_positions = solution.positions is not None
        positions = np.asarray(solution.positions if has_positions else self._initial_positions, float)
        check_shape("positions", positions, (self._frames_shape[0], 2))
        error = float(solution.error)
        fields = dict(object=image, probe=probe, positions=positions, error=np.array(error))
        for name, values in fields.items():
            if not np.isfinite(values).all():
                raise ValueError(f"Solution.{name} has a value that is not finite")
        self._publish_previews(image, probe)
        row, column = self.region_origin
        for tile_row, is_owned in enumerate(self._is_tile_owned):
            offset = tile_row * TILE_SIZE
            edges = np.flatnonzero(np.diff(is_owned, prepend=False, append=False)) * TILE_SIZE
            for begin, end in edges.reshape(-1, 2).tolist():
                patch = image[offset:, begin:end][:TILE_SIZE]
                record = _ptycho.encode_object_patch(self.object_shape, row + offset, column + begin, patch)
                self._gang.write_output([record], is_raw=True)
        self._session.write_output(positions, probe, error, list(map(float, solution.error_history)))
