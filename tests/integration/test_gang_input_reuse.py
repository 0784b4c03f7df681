"""After an abort, only the workers that replace lost ones fetch the gang's input."""

import re
import time

import pytest

from support.cluster import list_descriptor_targets, wait_until
from support.python_client import connect_test_module

SLOT_COUNT = 2
RANK_COUNT = 3 * SLOT_COUNT
RANK_INPUT_BYTES = 1_000_000
WORKER_NAMES = [f"worker-{worker_id}" for worker_id in range(1, 5)]


def make_record(rank):
    return bytes([rank]) * RANK_INPUT_BYTES


def verify_input(gang, records):
    assert list(records) == [make_record(gang.rank)]
    if gang.attempt_number == 1:
        gang.save_checkpoint(1)
        time.sleep(600)
    return [gang.attempt_number]


def list_committed_input_sizes(cluster):
    """Return the fetched and the reused bytes of each node, in units of one rank's input."""
    logs = "".join(map(cluster.read_log, WORKER_NAMES))
    nodes = re.findall(r"gang committed.* fetched_input_bytes=(\d+) reused_input_bytes=(\d+)\n", logs)
    return sorted(tuple(round(int(size) / RANK_INPUT_BYTES, 3) for size in sizes) for sizes in nodes)


def count_input_files(cluster, worker_names):
    pids = map(cluster.get_node_pid, worker_names)
    return sum("lockstep-input" in target for pid in pids for target in list_descriptor_targets(pid))


@pytest.fixture
def loaded_gang(start_cluster):
    """A cluster, and a job whose first attempt has read its input on the first three workers."""
    cluster = start_cluster(slot_count=SLOT_COUNT)
    with connect_test_module(cluster, __name__) as client:
        records = client.parallelize(list(map(make_record, range(RANK_COUNT))), RANK_COUNT)
        job = records.map_gang(verify_input, RANK_COUNT).submit()
        wait_until(lambda: job.get_info().stages[-1].acknowledged_round == 1)
        assert count_input_files(cluster, WORKER_NAMES[:3]) >= RANK_COUNT
        yield cluster, job


def test_only_the_replacement_worker_fetches_input(loaded_gang):
    cluster, job = loaded_gang
    cluster.kill_node("worker-2")
    assert job.collect() == [2] * RANK_COUNT
    wait_until(lambda: len(list_committed_input_sizes(cluster)) == 3)
    assert list_committed_input_sizes(cluster) == [(0, SLOT_COUNT), (0, SLOT_COUNT), (SLOT_COUNT, 0)]
    wait_until(lambda: count_input_files(cluster, set(WORKER_NAMES) - {"worker-2"}) == 0)


def test_cancelled_job_leaves_no_input_in_memory(loaded_gang):
    cluster, job = loaded_gang
    job.cancel()
    # The timeout is below that of a retained cache.
    wait_until(lambda: count_input_files(cluster, WORKER_NAMES) == 0, timeout_seconds=45)
