"""A job's uploaded input is stored only on workers with its labels."""

import os
import time

from support.cluster import wait_until
from support.python_client import connect_test_module

MARKER = os.urandom(16)  # A literal would also be in the block of this source file.
LABELED_WORKER_IDS = {5, 6, 7, 8}


def start_workers(cluster, worker_ids, label):
    processes = {
        worker_id: cluster.start_worker_process(
            worker_id, "--slots", 1, "--labels", label, "--failure-domain", worker_id
        )
        for worker_id in worker_ids
    }
    pids = {process.pid for process in processes.values()}
    wait_until(lambda: pids <= {worker["pid"] for worker in cluster.get_status()["workers"]})
    return processes


def list_holders(cluster):
    def holds_marker(worker_id):
        paths = cluster.get_data_directory(f"worker-{worker_id}").glob("storage/*.block")
        return any(MARKER in path.read_bytes() for path in paths)

    return set(filter(holds_marker, range(1, 9)))


def test_input_of_a_running_job_is_repaired_only_on_workers_with_its_labels(cluster):
    processes = start_workers(cluster, LABELED_WORKER_IDS, "private")
    with connect_test_module(cluster, __name__, required_labels=["private"]) as client:
        job = client.parallelize([MARKER], 1).map(lambda _: time.sleep(600)).submit()
    wait_until(lambda: cluster.get_job(job.job_id)["state"] == "running")
    holders = list_holders(cluster)
    processes[min(holders)].kill()
    wait_until(lambda: list_holders(cluster) - holders)
    assert list_holders(cluster) == LABELED_WORKER_IDS
