"""Shuffles of Python objects over the engine's PairWriter and GroupReader.

Keys are hashed into many more buckets than there are partitions. The engine routes, groups and spills
batches by bucket, so a reducer holds one bucket in memory and no key is serialized by itself.
"""
from collections import ChainMap, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import count
from typing import Any

from . import _native
from ._keys import PRIMITIVE_KEY_TYPES, TimeTable, hash_key, normalize_key, normalize_keys
from ._record_copies import copy_batch
from ._serialization import BATCH_SIZE_BYTES, copy_records, deserialize_batch, serialize_value

Pair = tuple[Any, Any]
Combiner = Callable[[Any, Any], Any]

BUCKETS_PER_PARTITION = 64
BUFFER_SIZE_BYTES = 16 << 20
COPY_BATCH_LENGTH = 64
INITIAL_BUFFER_LENGTH = 16
MAXIMUM_BUFFER_LENGTH = 1 << 20


def adapt_buffer_length(buffer_length: int, size_bytes: int) -> int:
    """Return how many records to buffer, after `buffer_length` of them serialized to `size_bytes`."""
    fitting_length = max(1, buffer_length * BUFFER_SIZE_BYTES // size_bytes)
    return min(fitting_length, 16 * buffer_length, MAXIMUM_BUFFER_LENGTH)


def combine_pairs(pairs: Iterable[Pair], combiner: Combiner, combined: dict[Any, Any]) -> dict[Any, Any]:
    for key, value in pairs:
        combined[key] = combiner(combined[key], value) if key in combined else value
    return combined


def buffer_pairs(pairs: Iterator[Pair], combiner: Combiner | None, buffer_length: int) -> Iterable[Pair]:
    """Copy the next pairs, with normalized keys, up to about `buffer_length` or BUFFER_SIZE_BYTES."""
    buffered: list[Pair] = []
    combined: dict[Any, Any] = {}
    size_bytes = 0
    while (length := len(buffered) + len(combined)) < buffer_length and size_bytes < BUFFER_SIZE_BYTES:
        batch, batch_size_bytes = copy_batch(pairs, COPY_BATCH_LENGTH, BATCH_SIZE_BYTES, [])
        if not batch:
            break
        keys, values = zip(*batch, strict=True)
        if combiner is None:
            buffered += zip(normalize_keys(keys, {}), values)
        else:
            combine_pairs(zip(normalize_keys(keys, {}), values), combiner, combined)
        size_bytes += batch_size_bytes * (len(buffered) + len(combined) - length) // len(batch)
    return buffered or combined.items()


def bucket_pairs(
    pairs: Iterable[Pair], partition_count: int, combiner: Combiner | None, input_index: int
) -> Iterator[tuple[bytes, bytes]]:
    """Yield (bucket, batch). A batch records the consumer's `input_index`, to tell a join's sides apart."""
    bucket_count = BUCKETS_PER_PARTITION * partition_count + 1  # Odd, because integers hash to themselves.
    iterator = iter(pairs)
    buffer_length = INITIAL_BUFFER_LENGTH
    while True:
        buckets: defaultdict[int, tuple[list[Any], list[Any]]] = defaultdict(lambda: ([], []))
        for key, value in buffer_pairs(iterator, combiner, buffer_length):
            key_hash = hash(key) if type(key) in PRIMITIVE_KEY_TYPES else hash_key(key)
            keys, values = buckets[key_hash % bucket_count]
            keys.append(key)
            values.append(value)
        if not buckets:
            return
        size_bytes = 0
        for bucket_index, (keys, values) in buckets.items():
            batch = serialize_value((input_index, keys, values), is_job_local=True)
            size_bytes += len(batch)
            yield bucket_index.to_bytes(4, "big"), batch
        buffer_length = adapt_buffer_length(sum(len(keys) for keys, _ in buckets.values()), size_bytes)


def read_buckets(*readers: _native.RecordReader) -> Iterator[Iterator[tuple[int, Sequence[Any], list[Any]]]]:
    groups = _native.group_pairs(readers)
    while groups.advance_key():
        batches = map(deserialize_batch, groups)
        times: TimeTable = {}
        yield ((input_index, normalize_keys(keys, times), values) for input_index, keys, values in batches)


def reduce_buckets(reader: _native.RecordReader, combiner: Combiner) -> Iterator[Pair]:
    for batches in read_buckets(reader):
        pairs = (pair for _, keys, values in batches for pair in zip(keys, values))
        yield from combine_pairs(pairs, combiner, {}).items()


def extend_groups(groups: dict[Any, list[Any]], keys: Sequence[Any], values: list[Any]) -> None:
    for key, value in zip(keys, values):
        groups[key].append(value)


def group_buckets(reader: _native.RecordReader) -> Iterator[Pair]:
    for batches in read_buckets(reader):
        groups: dict[Any, list[Any]] = defaultdict(list)
        for _, keys, values in batches:
            extend_groups(groups, keys, values)
        yield from groups.items()


def match_pairs(left_pairs: Iterable[Pair], right_groups: dict[Any, list[Any]]) -> Iterator[Pair]:
    """Each result has its own copy of the values, which the next operator may modify."""
    matches = ((key, (left, right)) for key, left in left_pairs for right in right_groups.get(key, ()))
    return copy_records(matches)


def join_buckets(left_reader: _native.RecordReader, right_reader: _native.RecordReader) -> Iterator[Pair]:
    """Hold each bucket of the right side, and stream the left side's batches, which follow it."""
    for batches in read_buckets(right_reader, left_reader):
        right_groups: dict[Any, list[Any]] = defaultdict(list)
        for input_index, keys, values in batches:
            if input_index == 1:
                extend_groups(right_groups, keys, values)
            else:
                yield from match_pairs(zip(keys, values), right_groups)


def join_broadcast(left_pairs: Iterable[Pair], right_pairs: Iterable[Pair]) -> Iterator[Pair]:
    right_groups: dict[Any, list[Any]] = defaultdict(list)
    times: TimeTable = {}
    for key, value in right_pairs:
        right_groups[normalize_key(key, times)].append(value)

    def normalize_pair(pair: Pair) -> Pair:
        key, value = pair
        if not times:
            return normalize_key(key, {}), value
        return normalize_key(key, ChainMap({}, times)), value  # A streamed side's times must not accumulate.

    return match_pairs(map(normalize_pair, left_pairs), right_groups)


def write_partitions(
    task: _native.Task, records: Iterable[Any], partition_count: int, partitioner: Callable[[Any], int] | None
) -> None:
    """Write each record to the partition that `partitioner` selects, or else round-robin."""
    iterator = iter(records)
    indices = count(task.task_index)
    buffer_length = INITIAL_BUFFER_LENGTH
    while True:
        partitions = defaultdict(list)
        batch, _ = copy_batch(iterator, buffer_length, BUFFER_SIZE_BYTES, [])
        for record, index in zip(batch, indices):
            partitions[partitioner(record) if partitioner else index % partition_count].append(record)
        if not partitions:
            return
        size_bytes = 0
        for partition_index, partition in partitions.items():
            if not 0 <= partition_index < partition_count:
                raise ValueError(f"partitioner returned {partition_index} for {partition_count} partitions")
            content = serialize_value(partition)
            size_bytes += len(content)
            task.write_record(content, partition_index)
        buffer_length = adapt_buffer_length(len(batch), size_bytes)
