import operator
import os
import signal
from collections import Counter

import numpy as np
import pytest

import lockstep
from support.cluster import wait_until
from support.python_client import connect_test_module


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        yield client


def test_narrow_operators_keep_record_order(client):
    numbers = client.parallelize(range(100), 3)
    records = numbers.filter(lambda number: number % 3).map(str).flat_map(list).map_partitions(iter)
    assert records.collect() == [digit for number in range(100) if number % 3 for digit in str(number)]
    assert numbers.batch(20).map(len).collect() == [20, 13, 20, 13, 20, 14]


def test_actions_accept_empty_partitions(client):
    assert client.parallelize([]).collect() == []
    assert client.parallelize([4, 5], 3).count() == 2
    assert client.parallelize([4, 5], 3).reduce(operator.mul) == 20


def test_repartition_follows_partitioner(client):
    partitions = client.parallelize(range(30), 2).repartition(3, lambda number: number % 3).batch(100)
    assert partitions.collect() == [list(range(first, 30, 3)) for first in range(3)]


def test_reduce_by_key_counts_skewed_keys(client):
    keys = np.random.default_rng(1).zipf(1.2, 50_000).tolist() + [None, "a", (None, 1.5), b"a"] * 3
    pairs = client.parallelize(keys, 3).repartition(3).map(lambda key: (key, 1))
    counts = pairs.reduce_by_key(operator.add).collect()
    assert len(counts) == len(set(keys))
    assert dict(counts) == Counter(keys)


def test_group_by_key_keeps_input_order(client):
    groups = client.parallelize([(number % 4, number) for number in range(500)], 3).group_by_key(2)
    assert dict(groups.collect()) == {key: list(range(key, 500, 4)) for key in range(4)}


@pytest.mark.parametrize("is_broadcast", [False, True])
def test_join_returns_every_matching_pair(client, is_broadcast):
    left = [(number % 5, number) for number in range(40)]
    right = [(1, "a"), (1, "b"), (3, "c"), (9, "d")]
    joined = client.parallelize(left, 3).join(client.parallelize(right, 2), is_broadcast=is_broadcast)
    expected = [(key, (number, text)) for key, number in left for other, text in right if key == other]
    assert sorted(joined.collect()) == sorted(expected)


def test_job_has_several_outputs_of_one_computation(client):
    tokens = client.parallelize(range(4), 2).map(lambda _: os.urandom(8))
    job = client.submit(tokens.map(bytes.hex), tokens)
    assert job.collect(0) == [token.hex() for token in job.collect(1)]


def test_saved_dataset_is_read_by_later_job(client):
    client.parallelize(range(10), 2).map(float).save("saved-numbers")
    assert client.load_dataset("saved-numbers").collect() == list(range(10))
    with pytest.raises(lockstep.AlreadyExistsError, match="saved-numbers"):
        client.parallelize([1]).save("saved-numbers")
    client.delete_dataset("saved-numbers")
    with pytest.raises(lockstep.NotFoundError, match="saved-numbers"):
        client.load_dataset("saved-numbers")


def test_file_sources_return_file_contents(client, tmp_path):
    lines = [f"l\u00efne {number}" for number in range(200_000)]
    (tmp_path / "lines.txt").write_bytes("\r\n".join(lines).encode("utf-8-sig"))
    np.save(tmp_path / "rows.npy", np.eye(5))
    assert client.read_text(tmp_path / "*.txt", 3).collect() == lines
    np.testing.assert_array_equal(client.read_npy(tmp_path / "rows.npy", 2).collect(), np.eye(5))
    expected = {str(path): path.read_bytes() for path in tmp_path.iterdir()}
    assert dict(client.read_files(tmp_path).collect()) == expected
    with pytest.raises(FileNotFoundError, match="missing"):
        client.read_text(tmp_path / "missing")


def test_remote_exception_has_traceback(client):
    def invert_number(number):
        return 1 / number

    with pytest.raises(lockstep.JobFailedError, match=r"(?s)in invert_number.*ZeroDivisionError"):
        client.parallelize([0]).map(invert_number).collect()


def test_killed_task_is_retried_without_duplicates(client, tmp_path):
    marker = tmp_path / "has-crashed"

    def crash_once(number):
        if number == 7 and not marker.exists():
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return number

    job = client.parallelize(range(10), 2).map(crash_once).submit()
    assert job.collect() == list(range(10))
    assert job.get_info().stages[0].retried_task_count == 1


def test_streaming_job_processes_records_before_seal(client):
    stream = client.create_stream("python-stream")
    doubled = stream.to_dataset().map(lambda number: 2 * number)
    totals = doubled.map_gang(lambda gang, records: [gang.allreduce(sum(records))], 2, reserves_slots=True)
    job = totals.submit()
    for first_number in (0, 30):  # The second writer repeats 20 appends of the first.
        with stream.open_writer("writer", first_number) as writer:
            for number in range(first_number, first_number + 50):
                writer.append(number)
    wait_until(lambda: job.get_info().stages[0].succeeded_task_count)
    stream.seal()
    assert job.collect() == [2 * sum(range(80))] * 2
    client.delete_dataset(stream.name)


def test_job_continues_after_timeout_until_cancelled(client):
    job = client.parallelize([0]).map(lambda _: signal.pause()).submit()
    with pytest.raises(lockstep.DeadlineExceededError):
        job.wait(0.2)
    assert not job.get_info().has_ended
    job.cancel()
    with pytest.raises(lockstep.CancelledError):
        job.wait()


def test_argument_mistakes_name_the_cause(client):
    numbers = client.parallelize([1])
    with pytest.raises(TypeError, match="list of a program"):
        numbers.map_program("python3 solver.py", rank_count=1)
    with pytest.raises(TypeError, match="list of labels"):
        lockstep.JobOptions(required_labels="gpu")
    with pytest.raises(lockstep.InvalidArgumentError, match="no worker has the labels 'gpu'"):
        numbers.submit(lockstep.JobOptions(required_labels=["gpu"]))
    job = numbers.map_gang(lambda *_: {"sum": 1}, 1).submit(lockstep.JobOptions(max_user_failures=1))
    with pytest.raises(lockstep.JobFailedError, match="attempt 1: rank 0: TypeError: .* returned dict"):
        job.wait()
    assert f"JobInfo(job_id={job.job_id}, " in repr(job.get_info())
