"""The survivors of a fault take their buffers and their checkpoint from their worker's memory."""

import re

import pytest

from support.cluster import get_gang_stage, kill_process, list_descriptor_targets, wait_until
from support.job_program import SubmittedJob

SLOT_COUNT = 2
RANK_COUNT = 3 * SLOT_COUNT
STATE_SIZE_BYTES = 1_000_000


def wait_for_checkpoint(cluster, job, attempt_number):
    """Return the ranks of the attempt, which saves 4 rounds."""
    last_round = 4 * attempt_number
    wait_until(lambda: get_gang_stage(cluster.get_job(job.job_id))["acknowledged_round"] == last_round)
    return cluster.wait_for_running_attempt(job.job_id, attempt_number)["ranks"]


def count_memory_files(cluster, worker_id):
    targets = list_descriptor_targets(cluster.get_node_pid(f"worker-{worker_id}"))
    return sum(bool(re.search("lockstep-(buffer|checkpoint)", target)) for target in targets)


def read_checkpoint_traffic(cluster, worker_id):
    """Return the rank states that the committed attempt has fetched and reused on a worker."""
    pattern = r"gang committed.* fetched_checkpoint_bytes=(\d+) reused_checkpoint_bytes=(\d+)"
    sizes = wait_until(lambda: re.search(pattern, cluster.read_log(f"worker-{worker_id}"))).groups()
    return tuple(int(size) // STATE_SIZE_BYTES for size in sizes)


def test_only_the_replacement_computes_buffers_and_fetches_state(start_cluster):
    cluster = start_cluster(worker_count=5, slot_count=SLOT_COUNT)
    job = SubmittedJob(cluster, "reuse_memory", parameters=2, process_count=RANK_COUNT)
    kill_process(wait_for_checkpoint(cluster, job, 1)[SLOT_COUNT]["pid"])
    lost_worker_id = wait_for_checkpoint(cluster, job, 2)[SLOT_COUNT]["worker_id"]
    cluster.kill_node(f"worker-{lost_worker_id}")
    assert job.read_rows() == [(1, 1), (1, 1), (3, 3), (3, 3), (1, 1), (1, 1)]
    worker_ids = [rank["worker_id"] for rank in job.get_attempts()[-1]["ranks"][::SLOT_COUNT]]
    traffic = [read_checkpoint_traffic(cluster, worker_id) for worker_id in worker_ids]
    assert traffic == [(0, 2), (2, 0), (0, 2)]
    wait_until(lambda: not any(count_memory_files(cluster, worker_id) for worker_id in worker_ids))


def test_smaller_gang_finds_node_buffers_but_no_rank_buffers(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=SLOT_COUNT)
    job = SubmittedJob(cluster, "reuse_memory_with_fewer_ranks", parameters=1, process_count=4 * SLOT_COUNT)
    cluster.kill_node(f"worker-{wait_for_checkpoint(cluster, job, 1)[0]['worker_id']}")
    assert job.read_rows() == [(2, 1)] * RANK_COUNT


def test_other_job_finds_nothing_and_cancelled_job_leaves_nothing(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=2 * SLOT_COUNT)
    first_job = SubmittedJob(cluster, "reuse_memory", parameters=2, process_count=SLOT_COUNT)
    kill_process(wait_for_checkpoint(cluster, first_job, 1)[0]["pid"])
    wait_for_checkpoint(cluster, first_job, 2)
    second_job = SubmittedJob(cluster, "reuse_memory", parameters=0, process_count=SLOT_COUNT)
    assert second_job.read_rows() == [(1, 1)] * SLOT_COUNT
    wait_until(lambda: " reused_buffer_bytes=0 " in cluster.read_log("worker-1").partition("committed")[2])
    assert count_memory_files(cluster, 1) >= 2 * SLOT_COUNT + 1
    cluster.run("job", "cancel", first_job.job_id)
    # The timeout is below that of retained memory.
    wait_until(lambda: count_memory_files(cluster, 1) == 0, timeout_seconds=45)


@pytest.mark.parametrize(
    "mode, message",
    [
        ("huge", "exceeds the machine's"),
        ("unequal", "but another rank of the node passed"),
        ("foreign", "needs a whole buffer of allocate_retainable_buffer"),
        ("scope", "with the same scope"),
        ("twice", "has not been retained before"),
        ("long_key", "the limit is 1024"),
    ],
)
def test_invalid_argument_is_named(shared_cluster, mode, message):
    assert message in SubmittedJob(shared_cluster, "misuse_buffers", mode, process_count=2).read_error()


def test_empty_buffer_can_be_retained(shared_cluster):
    assert SubmittedJob(shared_cluster, "misuse_buffers", "empty", process_count=2).read_rows() == []
