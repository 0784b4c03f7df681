"""Collective operations on NumPy arrays. docs/collectives.md specifies them."""
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Literal, NamedTuple, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _native
from ._tensors import view_array

Array = NDArray[Any]
Reduction = Literal["sum", "product", "minimum", "maximum", "bitwise_and", "bitwise_or", "bitwise_xor"]
Outcome = TypeVar("Outcome")


def view_input(values: ArrayLike) -> Array:
    return np.asarray(view_array(values), order="C")


def view_output(out: Array) -> Array:
    return view_array(out, is_output=True)


def count_elements(array: Array, row_counts: ArrayLike) -> list[int]:
    element_counts: list[int] = (np.asarray(row_counts) * int(np.prod(array.shape[1:]))).tolist()
    return element_counts


class Request:
    """An operation in the background. Its arrays must stay untouched until `wait` returns."""

    def __init__(self, request: _native.Request, result: Array, pending: set["Request"]) -> None:
        self._request = request
        self._result = result
        self._pending = pending
        pending.add(self)

    def is_complete(self) -> bool:
        """Return whether the operation has ended, so that `wait` would not block."""
        return self._request.is_complete()

    def wait(self) -> Array:
        """Return what the blocking form of the operation returns."""
        self._pending.discard(self)
        self._request.wait()
        return self._result


class Patch(NamedTuple):
    """A rectangle of a global array, whose element (row, column) is values[0, 0].

    `values` comes from Gang.allocate_array. Its sides lie on the tile grid, or on or beyond the array's edge.
    """

    row: int
    column: int
    values: Array


@dataclass(frozen=True)
class RegionArray:
    """One global array of a region allreduce. Without `needed`, the sums replace `contributed`."""

    shape: tuple[int, int]
    dtype: DTypeLike
    contributed: Sequence[Patch]
    needed: Sequence[Patch] | None = None
    tile_size: int = 32


class RegionPlan:
    """A region allreduce that can be executed many times."""

    def __init__(self, communicator: _native.Communicator, plan_id: int, pending: set[Request]) -> None:
        self._communicator = communicator
        self._plan_id = plan_id
        self._pending = pending

    def start(self, offset_bytes: int = 0) -> Request:
        """Start the sum of the patches that lie `offset_bytes` after the declared ones, in the same arrays.

        Sums with different offsets are concurrent, and their memory must not overlap.
        """
        request = self._communicator.start_region_allreduce(self._plan_id, offset_bytes)
        return Request(request, np.empty(0), self._pending)

    def start_incremental(self, offset_bytes: int = 0) -> Request:
        """Like `start`, but each tile may be written until `finish_tiles` or `Request.wait` finishes it."""
        request = self._communicator.start_incremental_region_allreduce(self._plan_id, offset_bytes)
        return Request(request, np.empty(0), self._pending)

    def finish_tiles(
        self, row: int, column: int, shape: tuple[int, int], *, array_index: int = 0, offset_bytes: int = 0
    ) -> None:
        """Release the tiles that lie wholly inside a rectangle of the global array to the incremental sum."""
        self._communicator.finish_region_tiles(self._plan_id, offset_bytes, array_index, row, column, *shape)

    def run(self) -> None:
        """Set the needed patches to the sum of all ranks' contributed patches."""
        self.start().wait()


class Collectives(Generic[Outcome]):
    """The operations of a gang. The blocking forms return an array, and the asynchronous ones a Request.

    Contiguous arrays are not copied, and a DLPack object in the CPU's memory can replace any array. The
    result is `out`, or else a new array; it is empty on a rank that receives nothing. Operations that split
    or join arrays do so along the first axis.
    """

    def __init__(
        self, rank: int, rank_count: int, execute: Callable[[_native.Collective, Array], Outcome]
    ) -> None:
        self.rank = rank
        self.rank_count = rank_count
        self._execute = execute

    def barrier(self) -> Outcome:
        return self._execute(_native.Collective("barrier"), np.empty(0))

    def allreduce(self, values: ArrayLike, reduction: Reduction = "sum", out: Array | None = None) -> Outcome:
        """Reduce element-wise over all ranks. `out` may be `values`."""
        array = view_input(values)
        return self._exchange("allreduce", array, out, array.shape, reduction)

    def reduce(
        self, values: ArrayLike, root: int = 0, reduction: Reduction = "sum", out: Array | None = None
    ) -> Outcome:
        array = view_input(values)
        shape = array.shape if self.rank == root else (0,)
        return self._exchange("reduce", array, out, shape, reduction, root)

    def reduce_scatter(
        self, values: ArrayLike, reduction: Reduction = "sum", out: Array | None = None
    ) -> Outcome:
        """Give rank r the reduction of all ranks' values[r]."""
        array = self._convert_blocks(values)
        return self._exchange("reduce_scatter", array, out, array.shape[1:], reduction)

    def reduce_scatter_v(
        self, values: ArrayLike, counts: ArrayLike, reduction: Reduction = "sum", out: Array | None = None
    ) -> Outcome:
        """Give rank r the next counts[r] rows of the reduction. `counts` is equal on all ranks."""
        array = np.ascontiguousarray(view_array(values))
        shape = (int(np.asarray(counts)[self.rank]), *array.shape[1:])
        element_counts = count_elements(array, counts)
        return self._exchange("reduce_scatter_v", array, out, shape, reduction, 0, element_counts)

    def broadcast(self, values: Array, root: int = 0) -> Outcome:
        """Overwrite `values` with those of `root`."""
        return self._execute(_native.Collective("broadcast", out=view_output(values), root=root), values)

    def allgather(self, values: ArrayLike, out: Array | None = None) -> Outcome:
        """Stack all ranks' values, so that result[r] comes from rank r."""
        array = view_input(values)
        return self._exchange("allgather", array, out, (self.rank_count, *array.shape))

    def allgather_v(self, values: ArrayLike, counts: ArrayLike, out: Array | None = None) -> Outcome:
        """Concatenate all ranks' values, of which rank r has counts[r] rows."""
        return self._exchange_rows("allgather_v", values, [], counts, out)

    def gather(self, values: ArrayLike, root: int = 0, out: Array | None = None) -> Outcome:
        array = view_input(values)
        shape = (self.rank_count if self.rank == root else 0, *array.shape)
        return self._exchange("gather", array, out, shape, "sum", root)

    def gather_v(
        self, values: ArrayLike, counts: ArrayLike, root: int = 0, out: Array | None = None
    ) -> Outcome:
        """Like allgather_v, but only `root` gets the rows."""
        array = np.ascontiguousarray(view_array(values))
        shape = (int(np.sum(counts)) if self.rank == root else 0, *array.shape[1:])
        return self._exchange("gather_v", array, out, shape, "sum", root, [], count_elements(array, counts))

    def scatter_v(self, values: ArrayLike | None, counts: ArrayLike, out: Array, root: int = 0) -> Outcome:
        """Fill `out` of rank r with the next counts[r] rows of `root`. `counts` is equal on all ranks."""
        array = view_input(values) if self.rank == root and values is not None else None
        rows = view_output(out)
        collective = _native.Collective("scatter_v", array, rows, "sum", root, count_elements(rows, counts))
        return self._execute(collective, out)

    def scatter(self, values: ArrayLike | None, out: Array, root: int = 0) -> Outcome:
        """Fill `out` of rank r with values[r] of `root`. The other ranks' `values` are ignored."""
        array = self._convert_blocks(values) if self.rank == root and values is not None else None
        return self._execute(_native.Collective("scatter", array, view_output(out), root=root), out)

    def all_to_all(self, values: ArrayLike, out: Array | None = None) -> Outcome:
        """Send values[r] to rank r; result[r] comes from rank r."""
        array = self._convert_blocks(values)
        return self._exchange("all_to_all", array, out, array.shape)

    def all_to_all_v(
        self, values: ArrayLike, send_counts: ArrayLike, receive_counts: ArrayLike, out: Array | None = None
    ) -> Outcome:
        """Send send_counts[r] consecutive rows to rank r. `receive_counts` is all_to_all(send_counts)."""
        return self._exchange_rows("all_to_all_v", values, send_counts, receive_counts, out)

    def send(self, values: ArrayLike, peer: int, tag: int = 0) -> Outcome:
        array = view_input(values)
        return self._execute(_native.Collective("send", array, peer=peer, tag=tag), np.empty(0))

    def receive(self, out: Array, peer: int, tag: int = 0) -> Outcome:
        """Receive the next message with `tag` from `peer`. It must exactly fill `out`."""
        return self._execute(_native.Collective("receive", out=view_output(out), peer=peer, tag=tag), out)

    def _convert_blocks(self, values: ArrayLike) -> Array:
        array = view_input(values)
        if array.shape[:1] != (self.rank_count,):
            raise ValueError(f"values has shape {array.shape}, expected {self.rank_count} rows, one per rank")
        return array

    def _exchange(
        self, kind: str, array: Array, out: Array | None, shape: tuple[int, ...], *arguments: Any
    ) -> Outcome:
        if out is None:
            out = np.empty(shape, array.dtype)
        return self._execute(_native.Collective(kind, array, view_output(out), *arguments), out)

    def _exchange_rows(
        self, kind: str, values: ArrayLike, sent_rows: ArrayLike, received_rows: ArrayLike, out: Array | None
    ) -> Outcome:
        array = np.ascontiguousarray(view_array(values))
        counts = [count_elements(array, rows) for rows in (sent_rows, received_rows)]
        shape = (int(np.sum(received_rows)), *array.shape[1:])
        return self._exchange(kind, array, out, shape, "sum", 0, *counts)
