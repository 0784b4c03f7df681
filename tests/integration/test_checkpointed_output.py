"""The output of a gang that resumes from a checkpoint equals that of a run without failures."""

import os
import signal

import pytest

from support.cluster import get_gang_stage
from support.job_program import SubmittedJob
from support.python_client import connect_test_module

RANK_COUNT = 10  # Two workers.


def fail_attempt(gang, attempt_number):
    if (gang.attempt_number, gang.rank) == (attempt_number, 0):
        gang.wait_for_checkpoint()
        raise RuntimeError("injected failure")


def list_restored_rounds(cluster):
    stage = get_gang_stage(cluster.get_job(cluster.list_jobs()[-1]["job_id"]))
    return [attempt["restored_round"] for attempt in stage["attempts"]]


def list_expected_records(values, rank_count=RANK_COUNT):
    return [(rank, value) for rank in range(rank_count) for value in values]


@pytest.fixture
def run_gang(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:

        def run(function, expected_restored_rounds):
            records = client.parallelize([0]).map_gang(function, RANK_COUNT).collect()
            assert list_restored_rounds(shared_cluster) == expected_restored_rounds
            return records

        yield run


@pytest.mark.parametrize("maximum_pending_count", [1, 4])
def test_each_record_appears_once_after_several_resumes(run_gang, maximum_pending_count):
    def yield_rounds(gang, _):
        yield gang.rank, "first header"
        yield gang.rank, "second header"
        for round_number in range(gang.restore_checkpoint().round_number + 1, 32):
            yield gang.rank, round_number
            if round_number % 2 == 0:
                gang.save_checkpoint(round_number, maximum_pending_count=maximum_pending_count)
            for attempt_number, failing_round in enumerate([15, 15, 21, 31], 1):
                if round_number == failing_round:
                    fail_attempt(gang, attempt_number)

    expected = list_expected_records(["first header", "second header", *range(1, 32)])
    assert run_gang(yield_rounds, [0, 14, 14, 20, 30]) == expected


def test_blocks_that_were_already_stored_are_kept_or_replaced(shared_cluster):
    def write_large_records(gang, _):
        def write_record(value):
            gang.write_output([(value, bytes(33 << 20))])

        write_record("header")
        for round_number in range(gang.restore_checkpoint().round_number + 1, 3):
            write_record(round_number)
            if round_number == 2:
                fail_attempt(gang, 1)
            gang.save_checkpoint(round_number)

    with connect_test_module(shared_cluster, __name__) as client:
        records = client.parallelize([0]).map_gang(write_large_records, 1)
        assert records.map(lambda record: record[0]).collect() == ["header", 1, 2]
    assert list_restored_rounds(shared_cluster) == [0, 1]


def test_gang_that_ignores_its_checkpoint_has_no_duplicates(run_gang):
    def start_from_round_one(gang, _):
        for round_number in range(1, 5):
            yield gang.rank, round_number
            gang.save_checkpoint(10 * gang.attempt_number + round_number)
        fail_attempt(gang, 1)

    assert run_gang(start_from_round_one, [0, 14]) == list_expected_records(range(1, 5))


def test_one_rank_can_restore_for_all(run_gang):
    def restore_in_last_rank(gang, _):
        root = gang.rank_count - 1
        restored_round = gang.restore_checkpoint().round_number if gang.rank == root else 0
        for round_number in range(int(gang.allreduce(restored_round)) + 1, 5):
            yield gang.rank, round_number
            gang.save_checkpoint(round_number)
            if round_number == 3:
                fail_attempt(gang, 1)

    assert run_gang(restore_in_last_rank, [0, 3]) == list_expected_records(range(1, 5))


def test_checkpoint_includes_output_of_idle_ranks(run_gang):
    def save_in_first_ranks(gang, _):
        for round_number in range(gang.restore_checkpoint().round_number + 1, 5):
            yield gang.rank, round_number
            gang.run_on_first_ranks(1, lambda: gang.save_checkpoint(round_number))
            if round_number == 3:
                fail_attempt(gang, 1)

    assert run_gang(save_in_first_ranks, [0, 3]) == list_expected_records(range(1, 5))


def test_smaller_gang_keeps_records_of_absent_ranks(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=1)
    worker_pid = cluster.get_status()["workers"][-1]["pid"]

    def yield_shares(gang, _):
        for round_number in range(gang.restore_checkpoint().round_number + 1, 6):
            yield from ((round_number, index) for index in range(gang.rank, 12, gang.rank_count))
            gang.save_checkpoint(round_number)
            if (gang.attempt_number, gang.rank, round_number) == (1, 0, 3):
                gang.wait_for_checkpoint()
                os.kill(worker_pid, signal.SIGKILL)
                signal.pause()

    with connect_test_module(cluster, __name__) as client:
        records = client.parallelize([0]).map_gang(yield_shares, 4, minimum_rank_count=3).collect()
    assert sorted(records) == [(round_number, index) for round_number in range(1, 6) for index in range(12)]
    assert list_restored_rounds(cluster)[-1] == 3


@pytest.mark.parametrize("signal_number, restored_rounds", [(0, [0]), (signal.SIGKILL, [0, 5])])
def test_shuffled_pairs_keep_their_order(shared_cluster, signal_number, restored_rounds):
    job = SubmittedJob(shared_cluster, "write_pairs_with_checkpoints", int(signal_number), RANK_COUNT)
    first_values = [100 * round_number + rank for rank in range(RANK_COUNT) for round_number in (0, 1)]
    later_values = [100 * round_number + rank for round_number in range(2, 10) for rank in range(RANK_COUNT)]
    assert job.read_rows() == [(*first_values, *later_values)]
    assert [attempt["restored_round"] for attempt in job.get_attempts()] == restored_rounds
