"""Rounds in which a slow rank's items move to the other ranks that hold them (docs/shared-work.md)."""
from collections.abc import Iterator

import numpy as np
from numpy.typing import ArrayLike

from . import _native
from .collectives import Array
from .errors import FailedPreconditionError
from .gang import Gang

TILE_SIZE = 32


def convert_table(name: str, values: ArrayLike) -> Array:
    table = np.asarray(values)
    if table.ndim != 2 or table.dtype.kind not in "iu":
        raise TypeError(f"{name} is {table.dtype} of shape {table.shape}, expected rows of integers")
    return table.astype(np.int64)


class SharedWork:
    """Sums int32 terms over items, each of which one of its holders computes in a round.

    All ranks construct it with the same arguments. For each item, `item_areas` has the row, column, height
    and width of its terms in an array of `shape`, and `holders` has up to 4 ranks, padded with -1. The first
    holder computes the item while all ranks are equally fast. Valid as long as `gang`.
    """

    def __init__(
        self,
        gang: Gang,
        shape: tuple[int, int],
        item_areas: ArrayLike,
        holders: ArrayLike,
        channel_count: int = 1,
        dense_count: int = 0,
    ) -> None:
        areas, holders = convert_table("item_areas", item_areas), convert_table("holders", holders)
        if areas.shape != (len(holders), 4):
            raise ValueError(f"item_areas has shape {areas.shape}, expected {(len(holders), 4)}")
        if channel_count < 1 or dense_count < 0:
            raise ValueError(f"channel_count {channel_count} is below 1 or dense_count {dense_count} below 0")
        holder_lists, group_indices, counts = np.unique(holders, False, True, True, axis=0)
        groups = [(count, row[row >= 0].tolist()) for count, row in zip(counts.tolist(), holder_lists)]
        items_by_id = np.argsort(group_indices.ravel(), kind="stable")
        # The engine's array has a column for each channel. Whole tiles keep the region on this array's grid.
        first, size = np.hsplit(areas[items_by_id], 2)
        end = np.where(size > 0, -(-(first + size) // TILE_SIZE) * TILE_SIZE, first // TILE_SIZE * TILE_SIZE)
        first = first // TILE_SIZE * TILE_SIZE
        tile_areas = np.hstack([first, end - first]) * ([1, channel_count] * 2)
        self._gang = gang
        self._loop = _native.WorkLoop(
            gang._communicator, (shape[0], shape[1] * channel_count), groups, tile_areas, dense_count
        )
        self._is_in_round = False
        self.held_items: Array = items_by_id[self._loop.get_held_items()]
        row, column, height, width = self._loop.get_area()
        column, width = column // channel_count, width // channel_count
        self.region = (slice(row, row + height), slice(column, column + width))
        region_terms, region_sums, self.dense_terms, self.dense_sums = self._loop.get_arrays()
        self.region_terms = region_terms.reshape(height, width, channel_count)
        self.region_sums = region_sums.reshape(height, width, channel_count)

    def iterate_items(self) -> Iterator[int]:
        """Run one round, and yield the index in `held_items` of each item whose terms this rank must add.

        Afterwards `region_sums` and `dense_sums` have the terms of all items of the gang. An item must have
        no effect but its terms, because a rank without work gets items that only measure its speed.
        """
        if self._is_in_round:
            raise FailedPreconditionError("the previous iterate_items has not yielded all its items")
        self._gang._resumed_output.handle_communication()
        self._is_in_round = True
        # The property raises once the gang function has ended.
        while self._gang._communicator and (index := self._loop.take_item()) is not None:
            yield index
        self._is_in_round = False
