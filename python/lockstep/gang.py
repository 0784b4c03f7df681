"""One rank's view of a gang attempt."""
import io
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from . import _native
from ._input_batches import InputBatches
from ._loop_state import LoopState
from ._resumed_output import ResumedOutput
from ._retained_arrays import RetainedArrays
from ._serialization import deserialize_value, serialize_records, serialize_value
from ._tensors import view_array
from .collectives import Array, Reduction, RegionArray, RegionPlan, Request
from .errors import FailedPreconditionError, InvalidArgumentError
from .group import Group, GroupResources


class Checkpoint(NamedTuple):
    round_number: int
    shared_state: Any
    rank_state: Any


_open_gangs: list["Gang"] = []


def get_current_gang() -> "Gang | None":
    """Return the Gang whose function or `with` block is running in this process."""
    return _open_gangs[-1] if _open_gangs else None


class Gang(Group, InputBatches, RetainedArrays):
    """Valid until the gang function ends. Not thread-safe.

    `start` has the asynchronous form of each collective: gang.start.allreduce(values).wait().
    """

    def __init__(self, context: _native.Gang, is_forked: bool = True) -> None:
        self._resumed_output = ResumedOutput(context, sys._getframe(1), is_forked)
        super().__init__(context.communicator, GroupResources(self._resumed_output.handle_communication))
        RetainedArrays.__init__(self)
        self.job_id = context.job_id
        self.attempt_number = context.attempt_number
        self.is_new_node = context.is_new_node
        self._open_context: _native.Gang | None = context
        self._pending_requests = self._resources.pending_requests
        self._planned_patches: list[object] = []
        self._shared_state_buffer = io.BytesIO()
        self._rank_state_buffer = io.BytesIO()
        self._output_batch: list[Any] = []
        self._has_node_shared_array = False
        self._assigned_partitions: list[int] | None = None  # By map_gang's partitioner.

    def __enter__(self) -> "Gang":
        _open_gangs.append(self)
        self._context.set_flush_callback(self._flush_output)
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            while error_type is None and self._pending_requests:
                self._pending_requests.pop().wait()
            if error_type is None:
                self._resumed_output.check_output()
        finally:
            _open_gangs.remove(self)
            self._context.set_flush_callback(None)
            self._resumed_output.close()
            self._resources.release_handles()
            self._open_context = None

    def allocate_array(
        self, shape: int | Sequence[int], dtype: DTypeLike, *, is_node_shared: bool = False
    ) -> Array:
        """Return zeros in shared memory, which collectives use without staging.

        With `is_node_shared`, all ranks of the node call it and get the same memory.
        """
        size_bytes = int(np.prod(shape)) * np.dtype(dtype).itemsize
        buffer = self._communicator.allocate_buffer(size_bytes, is_node_shared)
        self._has_node_shared_array |= is_node_shared
        return buffer.view(dtype).reshape(shape)

    def node_barrier(self) -> None:
        """Wait for the ranks of this node, and see their writes to node-shared arrays."""
        self._resumed_output.handle_communication()
        self._communicator.node_barrier()

    def start_node_allreduce(self, values: Array, reduction: Reduction = "sum") -> Request:
        """Reduce a node-shared array in place, with one contribution per node. Collective."""
        return self._start_node_reduction("allreduce", values, reduction)

    def start_node_reduce(self, values: Array, reduction: Reduction = "sum") -> Request:
        """Like start_node_allreduce, but only node 0 gets the result. Other nodes' values are overwritten."""
        return self._start_node_reduction("reduce", values, reduction)

    def run_on_first_ranks(self, active_rank_count: int, body: Callable[[], object]) -> None:
        """Call `body` in this node's first `active_rank_count` ranks, while its other ranks sleep.

        In `body`, node and region operations, node_barrier and save_checkpoint involve only the active ranks.
        Other collectives raise FailedPreconditionError.
        """
        self._flush_output()
        self._context.set_annotation(self._resumed_output.make_annotation(is_idle=True))
        self._communicator.run_on_first_ranks(active_rank_count, body)

    def set_background_progress(self, is_enabled: bool) -> None:
        """Without background progress, this rank's requests progress only in `wait` and advance_requests."""
        self._communicator.set_background_progress(is_enabled)

    def advance_requests(self) -> None:
        """Do the work that this rank's requests have ready, without blocking."""
        self._communicator.advance_requests()

    @contextmanager
    def record_span(self, name: str) -> Iterator[None]:
        """Show the `with` block as `name` in the job's timeline."""
        start_time_ns = time.monotonic_ns()
        try:
            yield
        finally:
            self._communicator.record_span(name, start_time_ns)

    def set_stall_timeout(self, timeout_seconds: float) -> None:
        """Fail the attempt if this rank stays in its own code for this long while others wait.

        Time in which the rank waits for the engine or for a CPU does not count. Zero disables the timeout.
        """
        self._communicator.set_stall_timeout(timedelta(seconds=timeout_seconds))

    def plan_region_allreduce(self, *arrays: RegionArray) -> RegionPlan:
        """Plan one exchange that sums all of `arrays`. Collective."""
        declarations = []
        for array in arrays:
            contributed = list(array.contributed)
            needed = contributed if array.needed is None else list(array.needed)
            declarations.append((array.shape, array.tile_size, np.dtype(array.dtype), contributed, needed))
        self._resumed_output.handle_communication()
        plan_id = self._communicator.plan_region_allreduce(declarations)
        self._planned_patches.append(declarations)  # The plan points into their memory.
        return RegionPlan(self._communicator, plan_id, self._pending_requests)

    def put(self, key: str, value: object) -> None:
        """Stage an entry of this attempt's key-value store, which the next fence publishes."""
        self._context.put(key, serialize_value(value, is_job_local=True))

    def fence(self) -> None:
        self._resumed_output.handle_communication()
        self._context.fence()

    def get(self, key: str) -> Any:
        """Return a value that a fence has published, or raise NotFoundError."""
        self._resumed_output.handle_communication()
        return deserialize_value(self._context.get(key))

    def iterate_rounds(
        self,
        round_count: int | None,
        shared_state: object = None,
        rank_state: object = None,
        *,
        checkpoint_interval: int = 10,
        maximum_pending_count: int = 1,
        get_consumed_batch_count: Callable[[], int] = lambda: 0,
    ) -> Iterator[int]:
        """Yield the numbers of the remaining rounds, from 1 to `round_count`, or without end for None.

        A retry restores the states and the output before its first round. A checkpoint follows the body of
        every `checkpoint_interval`-th round, so each record appears once. Collective, once in each attempt.

        A state is a dict or an object with attributes, whose entries the rounds change or replace.
        `shared_state` is equal on all ranks. `get_consumed_batch_count` is for save_checkpoint's argument.
        """
        for name, value in (("round_count", round_count or 0), ("checkpoint_interval", checkpoint_interval)):
            if value < 0:
                raise ValueError(f"{name} must be at least 0, not {value}")
        shared, own = LoopState("shared_state", shared_state), LoopState("rank_state", rank_state)

        def get_state() -> tuple[bytes, bytes, list[int]]:
            with self._synchronize_node():
                shared_snapshot = shared.take_snapshot() if self.rank == 0 else None
                own_snapshot = None if rank_state is None else own.take_snapshot()
                contents = self._serialize_states(shared_snapshot, own_snapshot)
            return *contents, [get_consumed_batch_count()]

        def restore_state() -> None:
            shared_snapshot, own_snapshot = self._read_states()
            if (own_snapshot is None) != (rank_state is None):
                raise InvalidArgumentError("only one of the checkpoint and this attempt has a rank_state")
            with self._synchronize_node():
                shared.restore_snapshot(shared_snapshot)
                if own_snapshot is not None:
                    own.restore_snapshot(own_snapshot)

        self._resumed_output.stop_checks()
        last_round = 2**64 - 1 if round_count is None else round_count
        rounds = _native.RoundIterator(
            self._context, last_round, checkpoint_interval, maximum_pending_count, get_state, restore_state
        )

        def start_next_round() -> int | None:
            self._check_open()
            return rounds.start_next_round()

        return iter(start_next_round, None)

    def iterate_batches(
        self, shared_state: object = None, rank_state: object = None, *, checkpoint_interval: int = 1,
        is_raw: bool = False,
    ) -> Iterator[Iterator[Any]]:
        """Like iterate_rounds, with one round for each batch of the input. Yields this rank's records of it.

        A checkpoint consumes its batches, so each record enters the states and the output exactly once.
        """
        batch_count = 0
        for batch_count in self.iterate_rounds(
            None, shared_state, rank_state, checkpoint_interval=checkpoint_interval,
            get_consumed_batch_count=lambda: batch_count,
        ):
            if (records := self.read_batch(batch_count - 1, is_raw=is_raw)) is None:
                return
            yield records

    def save_checkpoint(
        self,
        round_number: int,
        shared_state: object = None,
        rank_state: object = None,
        *,
        maximum_pending_count: int = 1,
        consumed_batch_count: int = 0,
    ) -> None:
        """Copy the state, and commit it in the background. Collective.

        `round_number` starts at 1 or more and increases. `shared_state` is equal on all ranks, and is stored
        once. The call first waits until fewer than `maximum_pending_count` (1 to 4) commits are pending.
        The checkpoint includes the records that the ranks have yielded or written so far.
        No retry reads the first `consumed_batch_count` batches of the input.
        """
        self._flush_output()
        self._resumed_output.handle_save(int(round_number))
        self._context.set_annotation(self._resumed_output.make_annotation(is_idle=False))
        contents = self._serialize_states(shared_state, rank_state)
        self._context.save_checkpoint(round_number, *contents, maximum_pending_count, consumed_batch_count)

    def wait_for_checkpoint(self) -> None:
        """Return when the latest save_checkpoint is acknowledged."""
        self._context.wait_for_checkpoint()

    def report_work(self, work_amount: float, busy_seconds: float) -> None:
        """Report one round's work and its time without waits, so that slow machines can be found."""
        self._context.report_work(work_amount, busy_seconds)

    def report_defective_node(self, node_index: int | None, reason: str) -> None:
        """Fail the job with DefectiveNodeError, and quarantine the node's worker. Not collective.

        `node_index` is None if it is unknown which node has computed wrong values.
        """
        self._context.report_defective_node(node_index, reason)

    def end_phase(self, name: str) -> None:
        """Name the part of the function that ends now, for `lockstep job explain`."""
        self._context.end_phase(name)

    def restore_checkpoint(self, shared_state: object = None, rank_state: object = None) -> Checkpoint:
        """Return the last checkpoint of an earlier attempt, or else round 0 with the given initial state.

        The checkpoint's output records replace those that this rank has yielded or written so far.
        """
        self._flush_output()
        restored_round = self._context.restored_round
        self._resumed_output.handle_restore()
        if restored_round == 0:
            return Checkpoint(0, shared_state, rank_state)
        return Checkpoint(restored_round, *self._read_states())

    def read_input(self, input_index: int = 0, *, is_raw: bool = False) -> Iterator[Any]:
        """Iterate over this rank's share of a stage input; with `is_raw`, over its byte records."""
        if input_index == 0 and self._assigned_partitions is not None:
            reader = self._context.open_partitions(0, self._assigned_partitions)
        else:
            reader = self._context.open_input(input_index)
        return self._read_records(reader, is_raw)

    def write_output(self, records: Iterable[Any], *, is_raw: bool = False) -> None:
        """Append to this rank's partition of the stage output, which is committed when all ranks succeed."""
        self._flush_output()
        records = self._resumed_output.check_records(records)
        for record in records if is_raw else serialize_records(records, self._output_batch):
            self._context.write_record(record, None)

    def report_progress(self, completed_count: int, total_count: int, **metrics: float) -> None:
        self._context.report_progress(completed_count, total_count, metrics)

    @contextmanager
    def _synchronize_node(self) -> Iterator[None]:
        """Keep the node's other ranks out of their rounds while the block accesses node-shared arrays."""
        if self._has_node_shared_array:
            self.node_barrier()
        yield
        if self._has_node_shared_array:
            self.node_barrier()

    def _serialize_states(self, shared_state: object, rank_state: object) -> tuple[bytes, bytes]:
        shared_content = rank_content = b""
        if self.rank == 0:
            shared_content = serialize_value(shared_state, self._shared_state_buffer, is_job_local=True)
        if rank_state is not None:
            rank_content = serialize_value(rank_state, self._rank_state_buffer, is_job_local=True)
        return shared_content, rank_content

    def _read_states(self) -> tuple[Any, Any]:
        rank_content = self._context.restore_rank_state()
        return (
            deserialize_value(self._context.restore_shared_state(), is_checkpoint=True),
            deserialize_value(rank_content, is_checkpoint=True) if rank_content else None,
        )

    def _flush_output(self) -> None:
        if self._output_batch:
            self._context.write_record(serialize_value(self._output_batch), None)
            self._output_batch.clear()

    def _check_open(self) -> _native.Gang:
        if self._open_context is None:
            raise FailedPreconditionError("the gang function has ended")
        return self._open_context

    @property
    def _context(self) -> _native.Gang:
        return self._check_open()

    def _start_node_reduction(self, kind: str, values: Array, reduction: Reduction) -> Request:
        self._resumed_output.handle_communication()
        array = view_array(values, is_output=True)
        request = self._communicator.start_node_reduction(_native.Collective(kind, array, array, reduction))
        return Request(request, values, self._pending_requests)
