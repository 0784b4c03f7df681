"""The rectangle of the object that a rank of a user's solver holds, and the tiles of it that it publishes."""
from collections.abc import Iterator

import numpy as np

from .collectives import Array, Patch, RegionArray, RegionPlan
from .errors import InvalidArgumentError
from .gang import Gang

TILE_SIZE = 32
# Relative to the largest amplitude. Sums of one set of float32 terms in different orders stay far below it.
OVERLAP_TOLERANCE = 1e-4


def check_shape(name: str, values: Array, expected: tuple[int, ...]) -> None:
    if values.shape != expected:
        raise ValueError(f"{name} has shape {values.shape}, expected {expected}")


class Region:
    """The tiles around a rank's frames. A tile's owner is its lowest rank. Construction is collective."""

    def __init__(
        self, gang: Gang, positions: Array, frame_shape: tuple[int, ...], object_shape: tuple[int, int]
    ) -> None:
        corners = positions if len(positions) else np.zeros((1, 2))
        first_tile = corners.min(0).astype(np.int64) // TILE_SIZE
        end_tile = np.ceil((corners.max(0) + frame_shape) / TILE_SIZE).astype(np.int64)
        row, column = (first_tile * TILE_SIZE).tolist()
        end_row, end_column = np.minimum(end_tile * TILE_SIZE, object_shape).tolist()
        self._gang = gang
        self.object_shape = object_shape
        self.slices = (slice(row, end_row), slice(column, end_column))
        self.origin: tuple[int, int] = (row, column)
        self.shape: tuple[int, int] = (end_row - row, end_column - column)
        self._tile_ranges = gang.allgather([first_tile, end_tile])
        # For each tile of the object, whether it is in the region of any rank. Only rank 0 has the values.
        self.covered_tiles = np.zeros([-(-size // TILE_SIZE) for size in object_shape], bool)
        for first, end in self._tile_ranges.tolist() if gang.rank == 0 else ():
            self.covered_tiles[tuple(map(slice, first, end))] = True
        self._is_tile_owned = np.ones(end_tile - first_tile, bool)
        for first, end in np.maximum(self._tile_ranges[: gang.rank] - first_tile, 0).tolist():
            self._is_tile_owned[tuple(map(slice, first, end))] = False

    def plan_allreduce(self, *arrays: Array) -> RegionPlan:
        declarations = []
        for values in arrays:
            check_shape("the array", values, self.shape)
            patch = Patch(*self.origin, values)
            declarations.append(RegionArray(self.object_shape, values.dtype, [patch], tile_size=TILE_SIZE))
        return self._gang.plan_region_allreduce(*declarations)

    def expand_tiles(self, object_tiles: Array) -> Array:
        """Return for each pixel of the region the value of its tile in `object_tiles`."""
        tile_indices = [np.arange(axis.start, axis.stop) // TILE_SIZE for axis in self.slices]
        pixels: Array = object_tiles[np.ix_(*tile_indices)]
        return pixels

    def gather_samples(self, image: Array, step: int) -> Array:
        """Return on rank 0 every `step`-th row and column of the whole object. Collective."""
        (row, column), (height, width) = self.origin, self.shape
        rows, columns = np.ix_(np.arange(-row % step, height, step), np.arange(-column % step, width, step))
        is_owned = self._is_tile_owned[rows // TILE_SIZE, columns // TILE_SIZE]
        samples = np.zeros([-(-size // step) for size in self.object_shape], np.complex64)
        samples[(row + rows) // step, (column + columns) // step] = image[rows, columns] * is_owned
        return self._gang.reduce(samples)

    def list_owned_slices(self) -> Iterator[tuple[slice, slice]]:
        """Yield this rank's runs of tiles, relative to the region."""
        for tile_row, is_owned in enumerate(self._is_tile_owned):
            edges = np.flatnonzero(np.diff(is_owned, prepend=False, append=False)) * TILE_SIZE
            for begin, end in edges.reshape(-1, 2).tolist():
                yield slice(tile_row * TILE_SIZE, (tile_row + 1) * TILE_SIZE), slice(begin, end)

    def check_overlaps(self, image: Array) -> None:
        """Raise InvalidArgumentError if `image` differs from that of a tile's owner. Collective."""
        published = self._gang.allocate_array(self.shape, np.complex64)
        for owned in self.list_owned_slices():
            published[owned] = image[owned]
        self.plan_allreduce(published).run()
        differences = abs(image - published)
        index = np.unravel_index(differences.argmax(), self.shape)
        if differences[index] <= OVERLAP_TOLERANCE * abs(published).max():
            return
        pixel = np.add(self.origin, index)
        first_tiles, end_tiles = self._tile_ranges.transpose(1, 0, 2)
        owner = ((first_tiles <= pixel // TILE_SIZE) & (pixel // TILE_SIZE < end_tiles)).all(1).argmax()
        raise InvalidArgumentError(
            f"ranks {owner} and {self._gang.rank} disagree where their regions overlap: pixel "
            f"{tuple(pixel.tolist())} of Solution.object is {published[index]:.5g} and {image[index]:.5g}; "
            "the solver must combine the updates of all ranks"
        )
