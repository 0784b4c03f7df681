"""Exactly one attempt of each task reaches a result, and the input of a job stays available."""

import os
import shutil
import signal
import time

import pytest

from support.cluster import is_process_running, run_lockstep, run_program, wait_until
from support.python_client import connect_test_module


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(slot_count=1)


@pytest.fixture
def client(cluster):
    with connect_test_module(cluster, __name__) as client:
        yield client


def wait_for_file(path):
    while not path.exists():
        time.sleep(0.02)


def submit_pid_task(client, directory):
    """Each attempt creates PID.started, waits for PID.release, deletes it and returns its pid."""

    def report_pid(_):
        (directory / f"{os.getpid()}.started").touch()
        wait_for_file(directory / f"{os.getpid()}.release")
        (directory / f"{os.getpid()}.release").unlink()
        return os.getpid()

    return client.parallelize([0], 1).map(report_pid).submit()


def wait_for_started_attempt(job, directory, excluded_pid=None):
    def find_attempt():
        for task in job.get_info().stages[-1].running_tasks:
            if task.pid != excluded_pid and (directory / f"{task.pid}.started").exists():
                return task

    return wait_until(find_attempt)


def test_paused_task_is_killed_and_retried(client, tmp_path):
    job = submit_pid_task(client, tmp_path)
    paused_pid = wait_for_started_attempt(job, tmp_path).pid
    os.kill(paused_pid, signal.SIGSTOP)
    retry_pid = wait_for_started_attempt(job, tmp_path, paused_pid).pid
    (tmp_path / f"{retry_pid}.release").touch()
    assert job.collect() == [retry_pid]
    wait_until(lambda: not is_process_running(paused_pid))


def test_attempt_of_a_returning_worker_is_discarded(cluster, client, tmp_path):
    job = submit_pid_task(client, tmp_path)
    original = wait_for_started_attempt(job, tmp_path)
    cluster.pause_node(f"worker-{original.worker_id}")
    retry_pid = wait_for_started_attempt(job, tmp_path, original.pid).pid
    (tmp_path / f"{original.pid}.release").touch()
    wait_until(lambda: not (tmp_path / f"{original.pid}.release").exists())
    cluster.resume_node(f"worker-{original.worker_id}")
    wait_until(lambda: all(worker["state"] == "live" for worker in cluster.get_status()["workers"]))
    (tmp_path / f"{retry_pid}.release").touch()
    assert job.collect() == [retry_pid]


def append_crc32c(payload):
    """All results of one length have the same CRC-32C."""
    checksum = 0xFFFFFFFF
    for byte in payload:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return payload + (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")


def test_recomputed_output_that_differs_replaces_the_old_in_all_consumers(cluster, client, tmp_path):
    def produce_random_value(_):
        value = append_crc32c(os.urandom(8))
        (tmp_path / f"{value.hex()}.{os.getppid()}.produced").touch()
        return [(0, value), (1, value)]

    def consume_value(record):
        if record[0] == 1:
            wait_for_file(tmp_path / "release")
            if (tmp_path / f"{record[1].hex()}.lost").exists():
                raise RuntimeError("the retry has to read the lost input")
        return record[1].hex()

    records = client.parallelize([0], 1).flat_map(produce_random_value)
    job = records.repartition(2, lambda record: record[0]).map(consume_value).submit()
    wait_until(lambda: job.get_info().stages[-1].succeeded_task_count == 1)
    (marker_file,) = tmp_path.glob("*.produced")
    lost_value, worker_pid, _ = marker_file.name.split(".")
    node_names = cluster.list_node_names()
    (producer,) = (name for name in node_names if cluster.get_node_pid(name) == int(worker_pid))
    cluster.kill_node(producer)
    (tmp_path / f"{lost_value}.lost").touch()
    (tmp_path / "release").touch()
    first_value, second_value = job.collect()
    assert first_value == second_value != lost_value


def test_datasets_of_an_active_job_cannot_be_deleted(cluster, client, tmp_path):
    stream = client.create_stream("input")
    with stream.open_writer() as writer:
        writer.append(1)
    stream.seal()
    job = stream.to_dataset().map(lambda _: wait_for_file(tmp_path / "release")).submit()
    assert f"until job {job.job_id} has ended" in cluster.run("data", "delete", "input", check=False).stderr
    job.cancel()
    cluster.run("data", "delete", "input")


def test_rollback_of_a_stream_stops_the_coordinator(cluster, client, tmp_path):
    etcd_directory = cluster.get_data_directory("etcd-1")
    cluster.kill_node("etcd-1")
    run_program("cp", "--archive", "--sparse=always", etcd_directory, tmp_path / "old-disk")
    cluster.start()
    position_file = cluster.get_data_directory("worker-1") / "write-position"
    old_position = wait_until(lambda: position_file.exists() and position_file.read_text())
    client.create_stream("scan").seal()
    wait_until(lambda: position_file.read_text() != old_position)
    cluster.stop()
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "old-disk", etcd_directory)
    run_lockstep("cluster", "start", "--directory", cluster.directory, check=False)
    wait_until(lambda: "etcd has lost acknowledged writes" in cluster.read_log("coordinator-1"))


def test_wide_shuffle_keeps_its_order_when_a_holder_is_lost(cluster, client, tmp_path):
    """Each map task writes all 50 partitions, so its block has a section table."""

    def collect_when_released(values):
        (tmp_path / "started").touch()
        wait_for_file(tmp_path / "release")
        return [list(values)]

    numbers = client.parallelize(range(800), 8).repartition(50, lambda number: number % 50)
    job = numbers.map_partitions(collect_when_released).submit()
    wait_for_file(tmp_path / "started")
    cluster.kill_node("worker-1")  # Each worker has run one of the first map tasks.
    (tmp_path / "release").touch()
    assert job.collect() == [list(range(index, 800, 50)) for index in range(50)]
    assert job.get_info().stages[0].retried_task_count > 0
