"""Importing this module registers the backend "lockstep" of torch.distributed (docs/mpi.md)."""
import atexit
import sys
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as distributed
from torch import Tensor
from torch._C._distributed_c10d import _create_work_from_future

from ._open_gang import open_gang
from ._tensors import view_array
from .collectives import Array, Reduction, Request
from .gang import Gang, get_current_gang
from .group import Group

__all__ = ["BACKEND_NAME"]

BACKEND_NAME = "lockstep"

_Operator = distributed.ReduceOp
_REDUCTIONS: list[tuple[Any, Reduction]] = [
    (_Operator.SUM, "sum"),
    (_Operator.AVG, "sum"),
    (_Operator.PRODUCT, "product"),
    (_Operator.MIN, "minimum"),
    (_Operator.MAX, "maximum"),
    (_Operator.BAND, "bitwise_and"),
    (_Operator.BOR, "bitwise_or"),
    (_Operator.BXOR, "bitwise_xor"),
]


class _Transfer(distributed.Work):  # type: ignore[misc]
    """A send or receive in the background. `finish` runs after it."""

    def __init__(self, request: Request, finish: Callable[[], object] = lambda: None) -> None:
        super().__init__()
        self._request: Request | None = request
        self._finish = finish

    def wait(self, timeout: timedelta | None = None) -> bool:
        """The stage's collective timeout applies instead of `timeout`."""
        if self._request:
            self._request.wait()
            self._request = None
            self._finish()
        return True

    def is_completed(self) -> bool:
        return (not self._request or self._request.is_complete()) and self.wait()


def _complete_work(tensors: Sequence[Tensor], finish: Callable[[], object] = lambda: None) -> Any:
    """Call `finish`, and return the Work of a collective that has ended.

    Collectives block, because the Gang is not thread-safe, so no other thread can complete their futures.
    """
    finish()
    future: Any = torch.futures.Future()
    future.set_result(list(tensors))
    return _create_work_from_future(future)


def _get_only(tensors: Sequence[Any]) -> Any:
    if len(tensors) != 1:
        raise ValueError(f"the operation has {len(tensors)} tensors for this rank, expected 1")
    return tensors[0]


def _view_contiguous(tensor: Tensor, is_reduced: bool = False) -> tuple[Array, Callable[[], object]]:
    """Return the elements for the engine, and a function that copies them back unless they are shared."""
    original = staged = tensor.detach()
    if is_reduced and tensor.dtype == torch.bool:
        staged = staged.to(torch.int32)
    staged = staged.resolve_conj().resolve_neg().contiguous()
    return view_array(staged), lambda: staged is original or original.copy_(staged)


def _stack_tensors(tensors: Sequence[Tensor]) -> Tensor:
    return torch.stack([tensor.detach() for tensor in tensors])


def _separate_arrays(values: Array, out: Array) -> Array:
    return values.copy() if np.may_share_memory(values, out) else values


def _allocate_blocks(tensors: Sequence[Tensor]) -> tuple[Array, list[int], Callable[[], object]]:
    """Return one buffer for all `tensors`, their sizes, and a function that copies it to them."""
    counts = [tensor.numel() for tensor in tensors]
    buffer = torch.empty(sum(counts), dtype=tensors[0].dtype)

    def copy_blocks() -> None:
        for tensor, block in zip(tensors, buffer.split(counts)):
            tensor.detach().copy_(block.reshape(tensor.shape))

    return view_array(buffer), counts, copy_blocks


def _find_reduction(options: Any) -> Reduction:
    operator = getattr(options, "reduceOp", options)
    for candidate, reduction in _REDUCTIONS:
        if operator is None or operator == candidate:
            return reduction
    raise ValueError(f"the backend {BACKEND_NAME} does not support the reduction {operator}")


class _ProcessGroup(distributed.ProcessGroup):  # type: ignore[misc]
    """The names and the arguments of the methods are PyTorch's."""

    def __init__(self, group: Group) -> None:
        super().__init__(group.rank, group.rank_count)
        self._group = group
        self._group_name = self._group_description = ""

    def getBackendName(self) -> str:
        return BACKEND_NAME

    def barrier(self, opts: Any = None) -> Any:
        self._group.barrier()
        return _complete_work([])

    def allreduce(self, tensors: Sequence[Tensor] | Tensor, opts: Any = None) -> Any:
        if isinstance(tensors, Tensor):  # DistributedDataParallel.join uses this overload.
            tensors = [tensors]
        values, copy_back = _view_contiguous(_get_only(tensors), is_reduced=True)
        self._group.allreduce(values, _find_reduction(opts), out=values)
        return self._complete_reduction(tensors[0], copy_back, opts)

    def reduce(self, tensors: Sequence[Tensor], opts: Any) -> Any:
        values, copy_back = _view_contiguous(_get_only(tensors), is_reduced=True)
        self._group.reduce(values, opts.rootRank, _find_reduction(opts), out=values)
        is_root = self._group.rank == opts.rootRank
        return self._complete_reduction(tensors[0], copy_back, opts) if is_root else _complete_work(tensors)

    def _reduce_scatter_base(self, output: Tensor, source: Tensor, opts: Any = None) -> Any:
        out, copy_back = _view_contiguous(output, is_reduced=True)
        values = _separate_arrays(_view_contiguous(source, is_reduced=True)[0], out)
        blocks = values.reshape(self._group.rank_count, out.size)
        self._group.reduce_scatter(blocks, _find_reduction(opts), out)
        return self._complete_reduction(output, copy_back, opts)

    def reduce_scatter(self, outputs: Sequence[Tensor], sources: Sequence[Any], opts: Any = None) -> Any:
        return self._reduce_scatter_base(_get_only(outputs), _stack_tensors(_get_only(sources)), opts)

    def broadcast(self, tensors: Sequence[Tensor], opts: Any) -> Any:
        values, copy_back = _view_contiguous(_get_only(tensors))
        self._group.broadcast(values, opts.rootRank)
        return _complete_work(tensors, copy_back)

    def _allgather_base(self, output: Tensor, source: Tensor, opts: Any = None) -> Any:
        out, copy_back = _view_contiguous(output)
        self._group.allgather(_separate_arrays(_view_contiguous(source)[0], out), out)
        return _complete_work([output], copy_back)

    def allgather(self, outputs: Sequence[Any], sources: Sequence[Tensor], opts: Any = None) -> Any:
        out, counts, copy_back = _allocate_blocks(_get_only(outputs))
        self._group.allgather_v(_get_only(sources).reshape(-1), counts, out)
        return _complete_work(outputs[0], copy_back)

    def gather(self, outputs: Sequence[Any], sources: Sequence[Tensor], opts: Any) -> Any:
        if self._group.rank != opts.rootRank:
            self._group.gather(_get_only(sources), opts.rootRank)
            return _complete_work([])
        out, _, copy_back = _allocate_blocks(_get_only(outputs))
        self._group.gather(_get_only(sources), opts.rootRank, out)
        return _complete_work(outputs[0], copy_back)

    def scatter(self, outputs: Sequence[Tensor], sources: Sequence[Any], opts: Any) -> Any:
        out, copy_back = _view_contiguous(_get_only(outputs))
        values = _stack_tensors(_get_only(sources)) if self._group.rank == opts.rootRank else None
        self._group.scatter(values, out, opts.rootRank)
        return _complete_work(outputs, copy_back)

    def alltoall_base(
        self, output: Tensor, source: Tensor, output_counts: list[int], counts: list[int], opts: Any = None
    ) -> Any:
        out, copy_back = _view_contiguous(output)
        rank_count = self._group.rank_count
        send_counts = counts or [len(source) // rank_count] * rank_count
        receive_counts = output_counts or [len(out) // rank_count] * rank_count
        self._group.all_to_all_v(source, send_counts, receive_counts, out)
        return _complete_work([output], copy_back)

    def alltoall(self, outputs: Sequence[Tensor], sources: Sequence[Tensor], opts: Any = None) -> Any:
        values = torch.cat([source.detach().reshape(-1) for source in sources])
        out, receive_counts, copy_back = _allocate_blocks(outputs)
        self._group.all_to_all_v(values, [source.numel() for source in sources], receive_counts, out)
        return _complete_work(outputs, copy_back)

    def send(self, tensors: Sequence[Tensor], peer: int, tag: int) -> _Transfer:
        return _Transfer(self._group.start.send(_get_only(tensors), peer, tag))

    def recv(self, tensors: Sequence[Tensor], peer: int, tag: int) -> _Transfer:
        out, copy_back = _view_contiguous(_get_only(tensors))
        return _Transfer(self._group.start.receive(out, peer, tag), copy_back)

    def recv_anysource(self, tensors: Sequence[Tensor], tag: int) -> _Transfer:
        raise ValueError(f"the backend {BACKEND_NAME} needs the rank of the sender in src")

    # PyTorch 2 keeps these names in a C++ backend, which this group lacks.

    def _set_group_name(self, name: str) -> None:
        self._group_name = name

    def _set_group_desc(self, description: str) -> None:
        self._group_description = description

    def getGroupName(self) -> str:
        return self._group_name

    group_name = property(getGroupName)

    @property
    def group_desc(self) -> str:
        return self._group_description

    def _complete_reduction(self, tensor: Tensor, copy_back: Callable[[], object], options: Any) -> Any:
        copy_back()
        if options is not None and getattr(options, "reduceOp", options) == _Operator.AVG:
            tensor.detach().div_(self._group.rank_count)
        return _complete_work([tensor])


def _open_gang_until_exit() -> Gang:
    stack = ExitStack()
    gang = stack.enter_context(open_gang())

    def close_gang() -> None:
        if error := getattr(sys, "last_value", None):  # The uncaught exception.
            stack.__exit__(type(error), error, error.__traceback__)
        stack.close()

    atexit.register(close_gang)
    return gang


def _create_process_group(options: Any, _: object) -> _ProcessGroup:
    gang = get_current_gang() or _open_gang_until_exit()
    # The list is empty for a group of all ranks.
    ranks = options.global_ranks_in_group or list(range(options.group_size))
    if ranks[options.group_rank] != gang.rank:
        raise ValueError(f"rank {gang.rank} of the gang cannot be PyTorch's {ranks[options.group_rank]}")
    is_whole_gang = not distributed.is_initialized() and len(ranks) == gang.rank_count
    return _ProcessGroup(gang if is_whole_gang else gang.create_group(ranks))


# PyTorch 1 has no parameter `devices`.
_REGISTRATION_OPTIONS: dict[str, Any] = {} if torch.__version__.startswith("1.") else {"devices": ["cpu"]}
distributed.Backend.register_backend(
    BACKEND_NAME, _create_process_group, extended_api=True, **_REGISTRATION_OPTIONS
)
