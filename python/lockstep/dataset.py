"""Lazy, partitioned collections of Python objects."""
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice
from typing import Any, Generic, Protocol, TypeVar

from . import _native, _shuffle
from ._plan import Node, Operator, OperatorFunction
from ._serialization import copy_records, deserialize_records
from .errors import DeadlineExceededError, UnavailableError
from .gang import Gang
from .job import Job, JobOptions, Output

T = TypeVar("T", covariant=True)
U = TypeVar("U")
K = TypeVar("K")
V = TypeVar("V")


def check_positive(name: str, value: int) -> int:
    if value < 1:
        raise ValueError(f"{name} must be at least 1, not {value}")
    return value


class JobSubmitter(Protocol):
    """What a dataset needs of its Client."""

    def submit(self, *outputs: "Dataset[Any] | Output", options: JobOptions | None = None) -> Job:
        ...

    def delete_job_output(self, job_id: int) -> None:
        ...

    def get_default_partition_count(self) -> int:
        ...


class Dataset(Generic[T]):
    """A recipe for records. Each action (collect, count, reduce, save, submit) runs it as a new job."""

    def __init__(self, client: JobSubmitter, node: Node, partition_count: int | None = None) -> None:
        self._client = client
        self._node = node
        self._partition_count = partition_count

    def map(self, function: Callable[[T], U]) -> "Dataset[U]":
        # Unlike the built-in map, a generator reports a StopIteration from `function` instead of truncating.
        return self._transform("map", lambda _, records: (function(record) for record in records))

    def flat_map(self, function: Callable[[T], Iterable[U]]) -> "Dataset[U]":
        return self._transform(
            "flat_map", lambda _, records: chain.from_iterable(function(record) for record in records)
        )

    def filter(self, predicate: Callable[[T], object]) -> "Dataset[T]":
        return self._transform(
            "filter", lambda _, records: (record for record in records if predicate(record))
        )

    def map_partitions(self, function: Callable[[Iterator[T]], Iterable[U]]) -> "Dataset[U]":
        return self._transform("map_partitions", lambda _, records: iter(function(copy_records(records))))

    def batch(self, size: int) -> "Dataset[list[T]]":
        """Group consecutive records of each partition into lists of at most `size`."""
        check_positive("size", size)
        return self._transform(
            "batch", lambda _, records: iter(lambda: list(copy_records(islice(records, size))), [])
        )

    def repartition(
        self, partition_count: int, partitioner: Callable[[T], int] | None = None
    ) -> "Dataset[T]":
        """Move each record to the partition that `partitioner` returns, or else spread them evenly."""
        operator = Operator(
            "repartition",
            lambda task, records: _shuffle.write_partitions(task, records, partition_count, partitioner),
            [self._node],
            output_partition_count=check_positive("partition_count", partition_count),
        )
        return Dataset(self._client, operator, partition_count)

    def reduce_by_key(
        self: "Dataset[tuple[K, V]]", function: Callable[[V, V], V], partition_count: int | None = None
    ) -> "Dataset[tuple[K, V]]":
        """Merge each key's values with an associative `function`, both before and after the shuffle."""
        return self._shuffle_pairs(
            "reduce_by_key",
            lambda _, reader: _shuffle.reduce_buckets(reader, function),
            [self._node],
            partition_count,
            function,
        )

    def group_by_key(
        self: "Dataset[tuple[K, V]]", partition_count: int | None = None
    ) -> "Dataset[tuple[K, list[V]]]":
        """Collect each key's values, in input order, into a list."""
        return self._shuffle_pairs(
            "group_by_key", lambda _, reader: _shuffle.group_buckets(reader), [self._node], partition_count
        )

    def join(
        self: "Dataset[tuple[K, V]]",
        other: "Dataset[tuple[K, U]]",
        partition_count: int | None = None,
        *,
        is_broadcast: bool = False,
    ) -> "Dataset[tuple[K, tuple[V, U]]]":
        """Return (key, (value, other value)) for each two pairs with equal keys.

        This dataset is streamed, so it should be the larger or more skewed one. With `is_broadcast` it is not
        shuffled at all: each of its tasks holds all of `other`.
        """
        if not is_broadcast:
            return self._shuffle_pairs(
                "join",
                lambda _, left, right: _shuffle.join_buckets(left, right),
                [self._node, other._node],
                partition_count,
            )
        operator = Operator(
            "join", lambda _, left, right: _shuffle.join_broadcast(left, right), [self._node], [other._node]
        )
        joined: Dataset[tuple[K, tuple[V, U]]] = Dataset(self._client, operator, self._partition_count)
        return joined if partition_count is None else joined.repartition(partition_count)

    def map_gang(
        self,
        function: Callable[[Gang, Iterator[T]], Iterable[U] | None],
        rank_count: int,
        *,
        partitioner: Callable[[int], int] | None = None,
        reserves_slots: bool = False,
        minimum_rank_count: int | None = None,
        replaces_stragglers: bool = False,
        is_batched: bool = False,
        defers_slots: bool = False,
        producer_slot_count: int = 1,
        cores_per_rank: int = 1,
        gpus_per_rank: int = 0,
        memory_per_rank: int = 0,
    ) -> "Dataset[U]":
        """Run `function` on `rank_count` ranks that start, fail and commit together.

        `partitioner` maps an input partition's index to a rank; by default each rank gets consecutive
        partitions. With `reserves_slots`, the slots are reserved while the input is still being produced.
        An attempt may have only `minimum_rank_count` ranks if healthy workers are short. With
        `replaces_stragglers`, the gang restarts from its checkpoint without a slow worker if that saves time.
        With `is_batched`, the gang reads its input while that grows, and holds `producer_slot_count` more
        slots for the input's tasks. With `defers_slots` too, it takes its slots only at the input's end.
        Each rank holds `cores_per_rank` slots, `gpus_per_rank` GPUs and `memory_per_rank` bytes.
        """
        if minimum_rank_count is not None:
            check_positive("minimum_rank_count", minimum_rank_count)
        if is_batched and partitioner is not None:
            raise ValueError("partitioner and is_batched exclude each other; use Gang.read_batch")
        is_raw = self._node.is_raw

        def run_rank(context: _native.Gang, records: Iterator[Any]) -> None:
            with Gang(context) as gang:
                if partitioner is not None:
                    reader = _open_assigned_partitions(context, gang, partitioner)
                    records = reader if is_raw else deserialize_records(reader)
                results = function(gang, records)
                if isinstance(results, (str, bytes, Mapping)) or not isinstance(results, Iterable | None):
                    raise TypeError(
                        f"the gang function returned {type(results).__name__}, expected an iterable of "
                        "records; use `yield record` or `return [record]`"
                    )
                if results is not None:
                    gang.write_output(results)

        operator = Operator(
            getattr(function, "__name__", "map_gang"),
            run_rank,
            [self._node],
            rank_count=check_positive("rank_count", rank_count),
            reserves_slots=reserves_slots,
            minimum_rank_count=minimum_rank_count or 0,
            replaces_stragglers=replaces_stragglers,
            is_batched=is_batched,
            defers_slots=defers_slots,
            producer_slot_count=producer_slot_count,
            rank_resources=_make_rank_resources(cores_per_rank, gpus_per_rank, memory_per_rank),
        )
        return Dataset(self._client, operator, rank_count)

    def map_program(
        self,
        command: Sequence[str],
        rank_count: int,
        *,
        is_raw: bool = False,
        cores_per_rank: int = 1,
        gpus_per_rank: int = 0,
        memory_per_rank: int = 0,
    ) -> "Dataset[Any]":
        """Run a program that is installed on the workers, such as an MPI program, as a gang.

        It reads this dataset and writes the result through run_gang_function; with `is_raw`, as byte records.
        """
        if isinstance(command, str) or not command:
            raise TypeError(f"command must be a list of a program and its arguments, not {command!r}")
        operator = Operator(
            command[0],
            _forward_records,
            [self._convert_to_raw() if is_raw else self._node],
            rank_count=check_positive("rank_count", rank_count),
            is_raw=is_raw,
            command=list(command),
            rank_resources=_make_rank_resources(cores_per_rank, gpus_per_rank, memory_per_rank),
        )
        return Dataset(self._client, operator, rank_count)

    def to_output(self, saved_name: str = "", *, is_raw: bool = False) -> Output:
        """Describe this dataset as one output of Client.submit. With `is_raw`, its records are bytes."""
        if is_raw:
            return Output(self._convert_to_raw(), saved_name)
        if isinstance(self._node, Operator) and not self._node.is_raw:
            return Output(self._node, saved_name)
        return Output(Operator("copy", _forward_records, [self._node]), saved_name)

    def submit(self, options: JobOptions | None = None) -> Job:
        """Start a job that computes this dataset, and return without waiting for it."""
        return self._client.submit(self, options=options)

    def collect(self) -> list[T]:
        """Return all records, in partition order. The cluster keeps no copy of them."""
        job = self.submit()
        records = list(job.read_output())
        with suppress(DeadlineExceededError, UnavailableError):  # The output then expires by itself.
            self._client.delete_job_output(job.job_id)
        return records

    def count(self) -> int:
        return sum(self._transform("count", lambda _, records: [sum(1 for _ in records)]).collect())

    def reduce(self, function: Callable[[T, T], T]) -> T:
        """Merge all records, of which there must be one or more, with an associative `function`."""

        def reduce_partition(_: object, records: Iterator[T]) -> list[T]:
            records = copy_records(records)
            return [functools.reduce(function, records, first) for first in list(islice(records, 1))]

        partial_results: list[T] = self._transform("reduce", reduce_partition).collect()
        return functools.reduce(function, partial_results)

    def save(self, name: str, *, is_raw: bool = False) -> None:
        """Keep the records in the cluster under `name`, for Client.load_dataset."""
        self._client.submit(self.to_output(name, is_raw=is_raw)).wait()

    def _transform(self, name: str, function: OperatorFunction) -> "Dataset[Any]":
        return Dataset(self._client, Operator(name, function, [self._node]), self._partition_count)

    def _convert_to_raw(self) -> Operator:
        return Operator("write_raw", _forward_records, [self._node], is_raw=True)

    def _shuffle_pairs(
        self,
        name: str,
        function: OperatorFunction,
        parents: Sequence[Node],
        partition_count: int | None,
        combiner: _shuffle.Combiner | None = None,
    ) -> "Dataset[Any]":
        if partition_count is None:
            partition_count = self._partition_count or self._client.get_default_partition_count()
        count = check_positive("partition_count", partition_count)

        def write_pairs(input_index: int, task: _native.Task, pairs: Iterator[Any]) -> None:
            task.write_pairs(_shuffle.bucket_pairs(pairs, count, combiner, input_index))

        writers = [
            Operator(
                "shuffle",
                functools.partial(write_pairs, input_index),
                [parent],
                output_partition_count=count,
                is_raw=True,
            )
            for input_index, parent in enumerate(parents)
        ]
        return Dataset(self._client, Operator(name, function, writers), count)


def _make_rank_resources(core_count: int, gpu_count: int, memory_bytes: int) -> _native.RankResources:
    for name, value in (("gpus_per_rank", gpu_count), ("memory_per_rank", memory_bytes)):
        if value < 0:
            raise ValueError(f"{name} must be at least 0, not {value}")
    return _native.RankResources(check_positive("cores_per_rank", core_count), gpu_count, int(memory_bytes))


def _forward_records(_: object, records: Iterator[U]) -> Iterator[U]:
    return records


def _open_assigned_partitions(
    context: _native.Gang, gang: Gang, partitioner: Callable[[int], int]
) -> _native.RecordReader:
    ranks = [partitioner(index) for index in range(context.get_partition_count(0))]
    for index, rank in enumerate(ranks):
        if rank not in range(gang.rank_count):
            raise ValueError(f"partitioner({index}) returned {rank!r} for rank_count {gang.rank_count}")
    gang._assigned_partitions = [index for index, rank in enumerate(ranks) if rank == gang.rank]
    return context.open_partitions(0, gang._assigned_partitions)
