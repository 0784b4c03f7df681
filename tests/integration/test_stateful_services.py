"""Stateful services on workers that have no slots and the label "gateway"."""

import os
import signal
import time

import pytest

from support.cluster import is_process_running, kill_process, wait_until
from support.job_program import SubmittedJob

SUSPENSION_TIMEOUT_SECONDS = 2


class Service:
    def __init__(self, cluster, worker_ids, instance_count=1):
        self.cluster = cluster
        self.workers = {}
        for worker_id in worker_ids:
            self.start_worker(worker_id)
        self.job = SubmittedJob(cluster, "keep_state", process_count=instance_count)

    def start_worker(self, worker_id):
        self.workers[worker_id] = self.cluster.start_extra_worker(worker_id, "gateway")

    def get_worker_state(self, worker_id):
        workers = self.cluster.get_status()["workers"]
        return next((entry["state"] for entry in workers if entry["worker_id"] == worker_id), None)

    def wait_for_worker_state(self, worker_id, state):
        wait_until(lambda: self.get_worker_state(worker_id) == state)

    def find_state_directory(self, worker_id):
        return next(self.cluster.get_data_directory(f"worker-{worker_id}").glob("state/*/test"), None)

    def read_pids(self, worker_id):
        """Return the pid of each process that has used the worker's state directory."""
        paths = self.cluster.get_data_directory(f"worker-{worker_id}").glob("state/*/test/pids")
        return [int(pid) for path in paths for pid in path.read_text().split()]

    def wait_for_process(self, worker_id, process_index=0):
        return wait_until(lambda: self.read_pids(worker_id)[process_index:])[0]

    def wait_for_reported_pids(self, pids_by_worker):
        def get_reported_pids():
            stage = self.cluster.get_job(self.job.job_id)["stages"][0]
            return {task["worker_id"]: task["pid"] for task in stage["running_tasks"]}

        wait_until(lambda: get_reported_pids() == pids_by_worker)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1, slot_count=1)


def test_instance_restarts_without_a_coordinator_and_a_new_leader_adopts_it(cluster):
    service = Service(cluster, [2])
    first_pid = service.wait_for_process(2)
    cluster.kill_node("coordinator-1")
    kill_process(first_pid)
    second_pid = service.wait_for_process(2, 1)
    cluster.start()
    service.wait_for_reported_pids({2: second_pid})
    cluster.run("job", "cancel", service.job.job_id)
    wait_until(lambda: not is_process_running(second_pid))
    assert service.read_pids(2) == [first_pid, second_pid]


def test_instance_is_restarted_beyond_the_rate_limit_while_no_coordinator_can_replace_it(cluster):
    service = Service(cluster, [2])
    service.wait_for_process(2)
    cluster.kill_node("coordinator-1")
    for process_index in range(7):
        kill_process(service.wait_for_process(2, process_index))
    assert is_process_running(service.wait_for_process(2, 7))


def test_restarted_worker_starts_no_instance_of_a_job_that_has_ended(cluster):
    service = Service(cluster, [2])
    pid = service.wait_for_process(2)
    store_directory = cluster.get_data_directory("worker-2") / "services"
    wait_until(lambda: list(store_directory.glob("*/commands-v1")))
    kill_process(service.workers[2].pid)
    service.wait_for_worker_state(2, "lost")
    cluster.run("job", "cancel", service.job.job_id)
    service.start_worker(2)
    wait_until(lambda: not list(store_directory.iterdir()))
    assert service.read_pids(2) == [pid]


def test_instance_survives_its_own_pause_and_the_loss_of_its_worker(cluster):
    service = Service(cluster, [2], instance_count=2)
    pid = service.wait_for_process(2)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(SUSPENSION_TIMEOUT_SECONDS + 1)
    os.kill(pid, signal.SIGCONT)
    service.workers[2].send_signal(signal.SIGSTOP)
    service.wait_for_worker_state(2, "lost")
    service.workers[2].send_signal(signal.SIGCONT)
    service.wait_for_reported_pids({2: pid})
    (service.find_state_directory(2) / "succeed").touch()
    assert service.job.read_rows()
    assert service.read_pids(2) == [pid]


def test_returning_worker_empties_the_state_of_its_replaced_instance(cluster):
    service = Service(cluster, [2])
    service.wait_for_process(2)
    service.start_worker(3)
    service.workers[2].terminate()
    assert service.workers[2].wait() == 0
    assert (service.find_state_directory(2) / "shutdown").exists()
    replacement_pid = service.wait_for_process(3)
    service.start_worker(2)
    wait_until(lambda: not service.find_state_directory(2))
    service.wait_for_reported_pids({3: replacement_pid})


def test_drain_stops_an_instance_only_after_its_replacement_has_started(cluster):
    service = Service(cluster, [2])
    pid = service.wait_for_process(2)
    metric = f'lockstep_service_instance_count{{job_id="{service.job.job_id}",stage_index="0"}}'
    wait_until(lambda: cluster.get_status()["metrics"].get(metric) == 1)
    cluster.run("drain", 2)
    wait_until(lambda: "labels 'gateway'" in cluster.get_job(service.job.job_id)["wait_reason"])
    assert is_process_running(pid) and service.get_worker_state(2) == "draining"
    service.start_worker(3)
    service.wait_for_worker_state(2, "drained")
    assert not service.find_state_directory(2)
    service.wait_for_reported_pids({3: service.wait_for_process(3)})


def test_instance_that_always_fails_ends_its_job(cluster):
    service = Service(cluster, [2])
    service.wait_for_process(2)
    (service.find_state_directory(2) / "fail").touch()
    assert "the test requested a failure" in service.job.read_error()
