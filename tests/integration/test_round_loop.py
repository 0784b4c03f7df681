"""Gang::iterate_rounds gives the output of a run without faults."""

from itertools import accumulate

import pytest

from support.job_program import SubmittedJob

RANK_COUNT = 10


def test_records_before_inside_and_after_the_loop_appear_once(shared_cluster):
    job = SubmittedJob(shared_cluster, "write_around_rounds", process_count=RANK_COUNT)
    round_records = [record for total in accumulate(range(1, 11)) for record in [(0,), (total,)]]
    assert job.read_rows() == [(0,), *round_records, (0,)] * RANK_COUNT
    assert [attempt["restored_round"] for attempt in job.get_attempts()] == [0, 2, 6, 10]


@pytest.mark.parametrize(
    "mode, message",
    [
        ("no_restore", "needs both get_state and restore_state"),
        ("earlier_save", "either call iterate_rounds once"),
        ("inner_save", "either call iterate_rounds once"),
        ("second_loop", "either call iterate_rounds once"),
    ],
)
def test_misuse_fails_the_job_at_once(shared_cluster, mode, message):
    job = SubmittedJob(shared_cluster, "misuse_round_loop", mode, process_count=2)
    assert message in job.read_error()
    assert len(job.get_attempts()) == 1


@pytest.mark.parametrize("failure_round", [0, 1, 2])
def test_own_loop_does_not_lose_a_record_that_resembles_a_header(shared_cluster, failure_round):
    job = SubmittedJob(shared_cluster, "write_before_learning_round", failure_round, process_count=2)
    if failure_round == 0:
        assert job.read_rows() == [(0,)] * 6
    else:
        assert "may be a header or a round's records; use iterate_rounds" in job.read_error()
