"""A C++ program keeps the runtime of release 0.1.0, whose checkpoints omit the earlier records."""

import pytest

from support.cluster import run_cluster
from support.job_program import SubmittedJob


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=1, slot_count=1) as cluster:
        yield cluster


def test_retry_gives_the_records_before_the_checkpoint(cluster):
    job = SubmittedJob(cluster, "early_release_rank", parameters=1, process_count=1)
    assert job.read_rows() == [(round_number,) for round_number in range(1, 10)]
    assert "restarts from round 0" in job.get_attempts()[1]["abort_reason"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checkpoint omits the earlier records")
def test_retry_resumes_at_the_acknowledged_round(cluster):
    job = SubmittedJob(cluster, "early_release_rank", parameters=1, process_count=1)
    job.read_rows()
    assert job.get_attempts()[-1]["restored_round"] == 4


def test_repeated_rounds_do_not_renew_the_retries(cluster):
    job = SubmittedJob(cluster, "early_release_rank", parameters=1000, process_count=1)
    assert "failed in attempt 5: rank 0 exited with status 1" in job.read_error()
