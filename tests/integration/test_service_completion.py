"""A stateful service succeeds when each instance has returned once."""

import signal
import time

import pytest

from support.cluster import is_process_running, wait_until
from test_stateful_services import Service


@pytest.fixture
def service(start_cluster):
    """A service whose instance on worker 2 has succeeded, while that on worker 3 runs."""
    service = Service(start_cluster(worker_count=1, slot_count=1), [2, 3], instance_count=2)
    pids = {worker_id: service.wait_for_process(worker_id) for worker_id in (2, 3)}
    (service.find_state_directory(2) / "succeed").touch()
    service.wait_for_reported_pids({3: pids[3]})
    return service


def test_job_waits_for_the_last_instance_while_its_worker_is_lost(service):
    service.workers[3].send_signal(signal.SIGSTOP)
    service.wait_for_worker_state(3, "lost")
    service.workers[3].send_signal(signal.SIGCONT)
    service.wait_for_worker_state(3, "live")
    assert service.cluster.get_job(service.job.job_id)["state"] == "running"
    (service.find_state_directory(3) / "succeed").touch()
    assert service.cluster.wait_for_job(service.job.job_id)["state"] == "succeeded"


def test_finished_instance_does_not_run_again_after_a_cluster_restart(service):
    cluster, pid = service.cluster, service.read_pids(3)[0]
    cluster.run("run", "--ranks", 1, "--", "true")  # All earlier records are durable.
    cluster.kill_node("coordinator-1")
    service.workers[2].kill()
    service.workers[2].wait()
    cluster.start()
    service.start_worker(2)
    service.wait_for_worker_state(3, "live")
    cluster.run("run", "--ranks", 1, "--", "true")  # The leader has finished its recovery.
    time.sleep(2)  # It places services once a second.
    (service.find_state_directory(3) / "succeed").touch()
    wait_until(lambda: not is_process_running(pid))
    cluster.wait_for_job(service.job.job_id)
    assert len(service.read_pids(2)) == 1
