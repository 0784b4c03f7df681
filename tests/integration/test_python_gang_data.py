"""Retained arrays and batched input in Python gangs."""

import os
import signal

import numpy as np
import pytest

import lockstep
from support.cluster import wait_until
from support.python_client import connect_test_module

RECORD_TYPE = np.dtype([("attempt", "u1"), ("value", "f8")])


def kill_rank_in_attempt(gang, attempt_number):
    gang.barrier()
    if gang.attempt_number == attempt_number and gang.rank == 0:
        gang.wait_for_checkpoint()
        os.kill(os.getpid(), signal.SIGKILL)


def load_arrays(gang):
    own = gang.find_retained_array("array")
    if own is None:
        values = [(gang.attempt_number, gang.rank), (0, -1), (0, 0.5)]
        own = gang.retain_array("array", np.array(values, RECORD_TYPE)[::2])
        gang.retain_array("empty", np.zeros((0, 3)))
    shared = gang.find_retained_array("array", is_node_shared=True)
    if shared is None:
        buffer = gang.allocate_retainable_array((gang.local_rank_count, 2), int, is_node_shared=True)
        buffer[gang.local_rank] = gang.attempt_number, gang.rank
        shared = gang.retain_array("array", buffer)
        assert np.shares_memory(shared, buffer) and not buffer.flags.writeable
    assert not own.flags.writeable and not shared.flags.writeable
    return own.tolist(), shared.tolist()


def test_retry_finds_the_arrays_of_the_first_attempt(start_cluster):
    def solve(gang, _):
        arrays = load_arrays(gang)
        kill_rank_in_attempt(gang, 1)
        gang.barrier()
        with pytest.raises(TypeError, match="holds Python objects"):
            gang.retain_array("objects", np.array([None]))
        yield gang.attempt_number, *arrays, gang.find_retained_array("empty").shape

    with connect_test_module(start_cluster(worker_count=1), __name__) as client:
        rows = client.parallelize([0], 1).map_gang(solve, 2).collect()
    assert rows == [(2, [(1, rank), (0, 0.5)], [[1, 0], [1, 1]], (0, 3)) for rank in range(2)]


def append_batch(job, writer, values, batch_count):
    """Return when the gang has reported `batch_count` batches."""
    for value in values:
        writer.append(value)
    writer.flush()
    wait_until(lambda: job.get_info().stages[-1].progress.completed_count >= batch_count)


def test_each_record_of_an_open_stream_is_consumed_once(shared_cluster):
    def sum_batches(gang, _):
        state = {"values": [], "batch_count": 0}
        for records in gang.iterate_batches(rank_state=state, checkpoint_interval=2):
            state["values"] += records
            state["batch_count"] += 1
            if state["batch_count"] == 3:
                kill_rank_in_attempt(gang, 1)
            gang.report_progress(state["batch_count"], state["batch_count"])
        yield gang.get_restored_batch_count(), state["values"]

    with connect_test_module(shared_cluster, __name__) as client:
        stream = client.create_stream("consumed-once")
        job = stream.to_dataset().map(lambda value: -value).map_gang(sum_batches, 3, is_batched=True).submit()
        writer = stream.open_writer()
        for index in range(5):
            append_batch(job, writer, [index + 1], index + 1)
        stream.seal()
        assert job.collect() == [(2, [-1, -4]), (2, [-2, -5]), (2, [-3])]


def test_loading_gang_keeps_its_decoded_batches_across_a_retry(start_cluster):
    def load_batches(gang, _):
        arrays = []
        while (records := gang.read_batch(len(arrays), [0])) is not None:
            key = f"batch {len(arrays)}"
            array = gang.find_retained_array(key)
            arrays.append(gang.retain_array(key, [gang.attempt_number, *records]) if array is None else array)
            if len(arrays) == 2:
                kill_rank_in_attempt(gang, 1)
            if gang.attempt_number > 1 or len(arrays) < 2:
                gang.report_progress(len(arrays), len(arrays))
        gang.wait_for_slots()
        yield gang.get_available_batch_count(), [array.tolist() for array in arrays]

    with connect_test_module(start_cluster(worker_count=1), __name__) as client:
        stream = client.create_stream("loaded")
        job = stream.to_dataset().map_gang(load_batches, 2, is_batched=True, defers_slots=True).submit()
        writer = stream.open_writer()
        for index in range(3):
            append_batch(job, writer, [10 * index], index + 1)
        stream.seal()
        assert job.collect() == [(3, [[1, 0], [1, 10], [2, 20]])] * 2


def test_sliding_window_finds_its_arrays_after_their_batches_are_consumed(start_cluster):
    def slide_window(gang, _):
        def read_window():
            return [gang.find_retained_array(f"slot {slot}", is_node_shared=True).tolist() for slot in (0, 1)]

        if gang.attempt_number > 1:
            yield gang.get_restored_batch_count(), read_window()
        for index in range(gang.get_restored_batch_count(), 3):
            array = gang.allocate_retainable_array(2, int, is_node_shared=True)
            array[:] = index, *gang.read_batch(index, [0])
            gang.retain_array(f"slot {index % 2}", array)
            gang.save_checkpoint(index + 1, consumed_batch_count=index + 1)
        kill_rank_in_attempt(gang, 1)

    with connect_test_module(start_cluster(worker_count=1), __name__) as client:
        batches = client.parallelize([-7, -8, -9], 3).map(abs)
        assert batches.map_gang(slide_window, 2, is_batched=True).collect() == [(3, [[2, 9], [1, 8]])] * 2


def test_rank_opens_more_batches_than_it_may_read_at_once_and_abandons_some(shared_cluster):
    def read_in_reverse(gang, _):
        for _ in range(3):
            readers = [gang.read_batch(index, [0]) for index in range(20)]
            yield [list(reader) for reader in readers[::-4]]

    with connect_test_module(shared_cluster, __name__) as client:
        numbers = client.parallelize(range(20), 20).map(abs)
        expected = [[[19], [15], [11], [7], [3]]] * 3
        assert numbers.map_gang(read_in_reverse, 1, is_batched=True).collect() == expected


def test_function_iterates_over_its_share_of_all_batches(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        numbers = client.parallelize(range(12), 6).map(abs)
        shares = numbers.map_gang(lambda _, records: [list(records)], 2, is_batched=True).collect()
        assert shares == [[0, 1, 4, 5, 8, 9], [2, 3, 6, 7, 10, 11]]
        with pytest.raises(lockstep.LockstepError, match="partition index 1 is not below"):
            numbers.map_gang(lambda gang, _: gang.read_batch(0, [1]), 1, is_batched=True).collect()
