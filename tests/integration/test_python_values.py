"""Records, keys and imports have the values that the same code has in one Python process."""

import dataclasses
import math
import operator
import sys
import venv
from collections import namedtuple
from pathlib import Path

import numpy as np
import pytest

import lockstep
from lockstep._serialization import deserialize_records, serialize_records
from support.python_client import connect_test_module

VALUES = list(range(40))
Point = namedtuple("Point", "x y")


@dataclasses.dataclass(frozen=True)
class Box:
    content: object


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        yield client


def yield_reused_array(*_):
    array = np.zeros((), int)
    for value in VALUES:
        array[...] = value
        yield array


def convert_to_integers(arrays):
    return [int(array) for array in arrays]


def test_every_operator_sees_each_value_of_a_reused_array(client):
    source = client.parallelize([0])
    datasets = [
        client.parallelize(yield_reused_array(), 2),
        source.map_gang(yield_reused_array, 1),
        source.flat_map(yield_reused_array),
        source.flat_map(yield_reused_array).repartition(1),
        source.flat_map(yield_reused_array).batch(7).flat_map(iter),
        source.flat_map(yield_reused_array).map_partitions(list),
        source.flat_map(yield_reused_array).map(lambda array: (0, array)).group_by_key().flat_map(
            operator.itemgetter(1)
        ),
        source.flat_map(yield_reused_array).map(lambda array: (0, [array])).reduce_by_key(
            operator.add
        ).flat_map(operator.itemgetter(1)),
    ]
    job = client.submit(*datasets)
    assert [convert_to_integers(job.collect(index)) for index in range(8)] == [VALUES] * 8
    assert source.flat_map(yield_reused_array).reduce(min) == 0


def test_serialization_copies_nested_and_cyclic_records():
    def yield_records():
        cycle = []
        cycle += [cycle, cycle, None]
        for array in yield_reused_array():
            cycle[2] = int(array)
            yield {"view": array[...], "box": Box(array), "point": Point(array, 0)}
            yield cycle

    records = list(deserialize_records(serialize_records(yield_records())))
    for value, fields, cycle in zip(VALUES, records[::2], records[1::2], strict=True):
        assert fields == {"view": value, "box": Box(value), "point": Point(value, 0)}
        assert cycle[0] is cycle and cycle[2] == value


def test_large_records_after_small_ones_form_small_batches():
    records = [None] * 2000 + [np.zeros(1 << 19, np.uint8)] * 20
    assert max(map(len, serialize_records(records))) < 2 << 20


@pytest.mark.parametrize("partition_count", [1, 3])
def test_all_nans_are_one_key(client, partition_count):
    def make_pairs(index):
        nan = [float("nan"), np.float32("nan"), math.nan][index % 3]
        keys = [nan, ("a", nan), Point(nan, 1), frozenset([nan]), Box(nan), np.datetime64("NaT"), 0.0]
        return [(key, str(index)) for key in keys]

    pairs = client.parallelize(range(6), partition_count).flat_map(make_pairs)
    job = client.submit(
        pairs.reduce_by_key(operator.add),
        pairs.group_by_key(),
        pairs.join(pairs),
        pairs.join(pairs, is_broadcast=True),
    )
    assert [value for _, value in job.collect(0)] == ["012345"] * 7
    assert [values for _, values in job.collect(1)] == [list("012345")] * 7
    assert len(job.collect(2)) == len(job.collect(3)) == 7 * 36


@pytest.mark.parametrize("dtypes", [("uint16", "float16"), ("<i2", ">i2"), ("M8[s]", "M8[ms]")])
def test_broadcast_refuses_different_dtypes_of_one_size(client, dtypes):
    def broadcast_array(gang, _):
        gang.broadcast(np.zeros(1, dtypes[gang.rank]))

    with pytest.raises(lockstep.JobFailedError, match="collective mismatch"):
        client.parallelize([0]).map_gang(broadcast_array, 2).collect()


def test_another_interpreter_imports_its_own_packages(client, tmp_path):
    venv.create(tmp_path)
    [package_directory] = tmp_path.glob("lib/*/site-packages")
    (package_directory / "numpy").symlink_to(Path(np.__file__).parent)
    (package_directory / "pytest.py").write_text("__version__ = 'other'")

    def inspect_packages(_):
        import importlib.util
        return sys.prefix, __import__("pytest").__version__, importlib.util.find_spec("_pytest")

    options = lockstep.JobOptions(interpreter=str(tmp_path / "bin/python"), max_user_failures=1)
    job = client.parallelize([0]).map(inspect_packages).submit(options)
    assert job.collect() == [(str(tmp_path), "other", None)]


def test_equal_times_in_different_units_are_one_key(client):
    dates = [np.datetime64("2027-01-01").astype(f"M8[{unit}]") for unit in ("Y", "D", "s", "10ms", "ns")]
    durations = [("a", np.timedelta64(*value)) for value in ((1, "W"), (168, "h"), (604_800_000, "ms"))]
    pairs = client.parallelize([(key, 1) for key in (*dates, *durations, dates[2] + 1)], 3)
    assert sorted(count for _, count in pairs.reduce_by_key(int.__add__).collect()) == [1, 3, 5]
    right = client.parallelize([(dates[3], 1), (durations[1], 1)])
    assert pairs.join(right).count() == pairs.join(right, is_broadcast=True).count() == 8


def test_tuple_subclass_with_a_time_is_a_key(client):
    class Key(tuple):
        def __new__(cls, time, index):
            key = super().__new__(cls, (time, index))
            key.name = "key"
            return key

        def __getnewargs__(self):
            return tuple(self)

    pairs = [(Key(np.datetime64("2027-01-01", unit), 1), 1) for unit in ("D", "s", "D")]
    groups = client.parallelize(pairs, 1).reduce_by_key(int.__add__).collect()
    assert [(key.name, count) for key, count in groups] == [("key", 3)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy's equality of the two is not transitive")
def test_groups_of_durations_and_integers_do_not_depend_on_the_partition_count(client):
    pairs = [(key, 1) for index in range(20) for key in (index, np.timedelta64(index, "ns"))]
    counts = [client.parallelize(pairs, count).reduce_by_key(int.__add__).count() for count in (1, 3)]
    assert counts[0] == counts[1]
