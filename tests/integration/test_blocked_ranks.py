"""A rank that hangs in its own code is named, and its gang retries after the rank's stall timeout."""

import os
import subprocess
import time

import pytest

from support.cluster import get_gang_stage, wait_until
from support.python_client import connect_test_module


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        yield client


def list_abort_reasons(cluster, job):
    job.wait(timeout_seconds=120)
    return [attempt["abort_reason"] for attempt in get_gang_stage(cluster.get_job(job.job_id))["attempts"]]


def test_job_show_names_the_blocked_rank(shared_cluster, client, tmp_path):
    release_file = str(tmp_path / "release")

    def block_last_rank(gang, _):
        while gang.rank == 8 and not os.path.exists(release_file):
            time.sleep(0.05)
        gang.barrier()

    job = client.parallelize([0]).map_gang(block_last_rank, 9).submit()
    wait_until(lambda: "waits for user code in rank 8" in shared_cluster.get_job(job.job_id)["wait_reason"])
    (tmp_path / "release").touch()
    assert list_abort_reasons(shared_cluster, job) == [""]


def test_gang_retries_after_a_sleep_and_after_an_endless_loop(shared_cluster, client):
    def hang_twice(gang, _):
        gang.barrier()
        gang.set_stall_timeout(0.3)
        while gang.rank == 1 and gang.attempt_number < 3:
            if gang.attempt_number == 1:
                time.sleep(3600)
        gang.barrier()

    job = client.parallelize([0]).map_gang(hang_twice, 2).submit()
    expected = "stall timeout of 0.3 s: rank 1 stayed in user code while rank 0 waited"
    assert [expected in reason for reason in list_abort_reasons(shared_cluster, job)] == [True, True, False]


def test_waits_for_a_peer_or_a_cpu_do_not_count(shared_cluster, client):
    def starve_second_rank(gang, _):
        if gang.rank == 1:
            os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
            competitor = subprocess.Popen(["sh", "-c", "while :; do :; done"])
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            os.nice(19)
        gang.set_stall_timeout(1.5)
        end_time = time.monotonic() + 3.5
        while gang.rank == 1 and time.monotonic() < end_time:
            os.sched_yield()
        if gang.rank == 1:
            competitor.kill()
        gang.barrier()

    job = client.parallelize([0]).map_gang(starve_second_rank, 2).submit()
    assert list_abort_reasons(shared_cluster, job) == [""]
