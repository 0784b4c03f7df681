"""A worker supervises unusual programs, and survives their mistakes and its own shortages."""

import contextlib
import os
import resource
import socket
import sys
import time

from support.cluster import get_gang_stage, wait_until
from support.python_client import connect_test_module

THREADED_WRAPPER = """
import subprocess, threading
script = 'test "$LOCKSTEP_ATTEMPT_NUMBER" -gt 1 || kill -STOP $$'
threading.Thread(target=subprocess.run, args=[["sh", "-c", script]]).start()
"""


def list_attempts(cluster, job_id):
    return get_gang_stage(cluster.get_job(job_id))["attempts"]


def test_paused_child_of_another_thread_aborts_the_gang(shared_cluster):
    job_id = shared_cluster.submit_program("--ranks", 1, "--", sys.executable, "-c", THREADED_WRAPPER)
    wait_until(lambda: shared_cluster.get_job(job_id)["state"] == "succeeded", timeout_seconds=30)
    assert "rank 0 was stopped" in list_attempts(shared_cluster, job_id)[0]["abort_reason"]


def test_overlapping_pmi_barriers_fail_only_the_job(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1)
    script = r"printf 'cmd=barrier_in\ncmd=barrier_in\n' >&$PMI_FD; sleep 30"
    result = cluster.run("run", "--ranks", 1, "--max-attempts", 1, "--", "sh", "-c", script, check=False)
    assert "rank 0 called a fence before its previous fence had completed" in result.stderr


def test_worker_without_descriptors_is_a_failure_of_the_cluster(start_cluster, tmp_path):
    def save_after_release(gang, _):
        (tmp_path / "started").touch()
        while not (tmp_path / "release").exists():
            time.sleep(0.05)
        gang.save_checkpoint(1, "state")

    cluster = start_cluster(worker_count=2, slot_count=1)
    with connect_test_module(cluster, __name__, max_user_failures=1) as client:
        job = client.parallelize([0]).map_gang(save_after_release, 1).submit()
        wait_until((tmp_path / "started").exists)
        worker_id = list_attempts(cluster, job.job_id)[0]["ranks"][0]["worker_id"]
        pid = cluster.get_node_pid(f"worker-{worker_id}")
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        (tmp_path / "release").touch()
        reason = wait_until(lambda: list_attempts(cluster, job.job_id)[0]["abort_reason"])
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        assert "RLIMIT_NOFILE" in reason
        assert cluster.wait_for_job(job.job_id)["state"] == "succeeded"


def test_closed_connection_is_a_failure_of_the_cluster(shared_cluster):
    def close_connections_once(gang, _):
        gang.barrier()
        if (gang.attempt_number, gang.rank) == (1, 8):
            for name in os.listdir("/proc/self/fd"):
                with contextlib.suppress(OSError), socket.socket(fileno=os.dup(int(name))) as connection:
                    if connection.family == socket.AF_INET:
                        connection.shutdown(socket.SHUT_RDWR)
        gang.barrier()
        yield gang.attempt_number

    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        assert client.parallelize([0]).map_gang(close_connections_once, 9).collect() == [2] * 9


def test_ranks_with_several_cores_use_all_gpus(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=4, start_arguments=["--gpus", "a,b"])
    command = ["printenv", "CUDA_VISIBLE_DEVICES"]
    output = cluster.run("run", "--ranks", 2, "--cores-per-rank", 2, "--", *command).stdout
    assert sorted(output.split()) == ["a", "b"]


def test_later_task_avoids_the_gpu_of_a_gang(start_cluster, tmp_path):
    def get_devices(_):
        (tmp_path / "started").touch()
        while not (tmp_path / "release").exists():
            time.sleep(0.05)
        return os.environ["CUDA_VISIBLE_DEVICES"]

    cluster = start_cluster(worker_count=1, slot_count=2, start_arguments=["--gpus", "a"])
    with connect_test_module(cluster, __name__) as client:
        job = client.parallelize(range(4), 4).map(get_devices).submit()
        wait_until((tmp_path / "started").exists)
        options = ["--ranks", 1, "--gpus-per-rank", 1, "--priority", 1]
        gang_id = cluster.submit_program(*options, "--", "sleep", 600)
        cluster.wait_for_running_attempt(gang_id)
        (tmp_path / "release").touch()
        assert job.collect()[2:] == ["", ""]
