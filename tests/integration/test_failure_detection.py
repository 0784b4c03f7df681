"""The failure detectors of docs/formats/gang-protocol.md, for ranks that use the runtime."""

import os
import signal
import time

import pytest
from support.cluster import is_process_running, run_cluster, wait_until
from support.job_program import SubmittedJob

RANK_COUNT = 5


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=4, slot_count=2) as cluster:
        yield cluster


def start_looping_gang(cluster):
    job = SubmittedJob(cluster, "repeat_allreduce_in_first_attempt", process_count=RANK_COUNT)
    ranks = cluster.wait_for_running_attempt(job.job_id)["ranks"]
    wait_until(lambda: "first_barrier" in job.get_attempts()[0]["wire_up_phase_seconds"])
    return job, ranks


def get_abort_reason_after_retry(job):
    assert job.read_rows() == [(2,)] * RANK_COUNT
    return job.get_attempts()[0]["abort_reason"]


@pytest.mark.parametrize(
    "mode, messages",
    [
        ("error", ["rank 4", "frame 7 is missing"]),
        ("exit", ["rank 4 exited with status 0 before its stage function returned"]),
        ("return", ["rank 4 exited with status 0 while rank", "allreduce(count=1"]),
        ("skip-send", ["rank 0", "rank 4"]),
        ("hang", ["collective timeout of 2 s: rank 4 did not enter collective 2"]),
        ("count", ["rank 4", "count=2", "count=1"]),
        ("root", ["rank 4", "root=4", "root=0"]),
        ("round", ["rank 4", "round=2", "round=1"]),
    ],
)
def test_deviating_rank_is_named(small_cluster, mode, messages):
    error = SubmittedJob(small_cluster, "deviate_in_last_rank", mode, RANK_COUNT).read_error()
    for message in messages:
        assert message in error


@pytest.mark.parametrize(
    "signal_number, reason",
    [(signal.SIGKILL, "rank 3 was killed by signal 9"), (signal.SIGSTOP, "rank 3 was stopped")],
)
def test_signal_to_a_rank_aborts_and_retries_the_gang(small_cluster, signal_number, reason):
    job, ranks = start_looping_gang(small_cluster)
    os.kill(ranks[3]["pid"], signal_number)
    assert reason in get_abort_reason_after_retry(job)
    wait_until(lambda: not any(is_process_running(rank["pid"]) for rank in ranks))


def test_short_pauses_abort_nothing(small_cluster):
    job, ranks = start_looping_gang(small_cluster)
    for pid in [ranks[3]["pid"], small_cluster.get_node_pid(f"worker-{ranks[0]['worker_id']}")] * 2:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.5)
        os.kill(pid, signal.SIGCONT)
    os.kill(ranks[1]["pid"], signal.SIGTERM)
    assert "rank 1 was killed by signal 15" in get_abort_reason_after_retry(job)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_retry_avoids_a_failed_worker(start_cluster, signal_number):
    cluster = start_cluster(worker_count=4, slot_count=2)
    job, ranks = start_looping_gang(cluster)
    worker_id = ranks[2]["worker_id"]
    os.kill(cluster.get_node_pid(f"worker-{worker_id}"), signal_number)
    assert f"worker {worker_id}" in get_abort_reason_after_retry(job)
    assert worker_id not in [rank["worker_id"] for rank in job.get_attempts()[1]["ranks"]]
