"""The procedures of docs/operations.md end with a cluster that serves its data."""

import json
import os
import re
import shutil
import signal

import h5py
import pytest

from support.cluster import (
    REPOSITORY_DIRECTORY, get_gang_stage, is_process_running, run_lockstep, run_program, wait_until
)
from support.python_client import connect_test_module
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan
from support.standing_pipeline import Pipeline

ROLLBACK_MESSAGE = "etcd has lost acknowledged writes"


def find_manual_arguments(prefix):
    """Return the arguments of the manual's first `lockstep` command that starts with `prefix`."""
    manual = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    return re.search(f"`lockstep ({prefix}[^`]*)`", manual).group(1).split()


def terminate_node(cluster, node_name):
    pid = cluster.get_node_pid(node_name)
    if is_process_running(pid):
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid))


def back_up_metadata(cluster):
    terminate_node(cluster, "etcd-1")
    run_lockstep(*find_manual_arguments("etcd backup"), cwd=cluster.directory)
    cluster.start()


def start_forced_member(cluster):
    arguments = find_manual_arguments("etcd run --force-new-cluster")
    return cluster.start_command(*arguments, cwd=cluster.directory)


def force_new_cluster(cluster):
    guard = start_forced_member(cluster)
    assert any("etcd member is serving" in line for line in guard.stderr)
    guard.terminate()
    guard.communicate()


def install_disk(cluster, source_name):
    for node_name in ("coordinator-1", "etcd-1"):
        terminate_node(cluster, node_name)
    shutil.rmtree(cluster.get_data_directory("etcd-1"))
    run_program("cp", "--archive", source_name, "data/etcd-1", cwd=cluster.directory)


def copy_disk(cluster, destination_name):
    cluster.stop()
    run_program("cp", "--archive", "data/etcd-1", destination_name, cwd=cluster.directory)


def restore_metadata(cluster):
    install_disk(cluster, "BACKUP")
    force_new_cluster(cluster)
    cluster.start()


def set_worker_count(cluster, worker_count):
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(r"(?m)^worker_count = \d+", f"worker_count = {worker_count}", path.read_text()))


def save_dataset(cluster, name):
    with connect_test_module(cluster, __name__) as client:
        stream = client.create_stream(name, is_raw=True)
        with stream.open_writer() as writer:
            writer.append(name.encode())
        stream.seal()


def read_datasets(cluster):
    """Return the record of each dataset of save_dataset."""
    names = [dataset["name"] for dataset in cluster.run_json("data", "list")["datasets"]]
    with connect_test_module(cluster, __name__) as client:
        return [b"".join(client.load_dataset(name, is_raw=True).collect()).decode() for name in names]


def expect_detected_rollback(cluster):
    (cluster.directory / "logs/coordinator-1.log").unlink()
    run_lockstep("cluster", "start", "--directory", cluster.directory, check=False)
    wait_until(lambda: ROLLBACK_MESSAGE in cluster.read_log("coordinator-1"))


def test_survivor_of_two_lost_disks_serves_also_after_a_late_worker_returns(start_cluster):
    cluster = start_cluster(worker_count=3, coordinator_count=3)
    save_dataset(cluster, "kept")
    terminate_node(cluster, "etcd-1")
    save_dataset(cluster, "missed")
    cluster.stop()
    for number in (2, 3):
        shutil.rmtree(cluster.get_data_directory(f"etcd-{number}"))
    force_new_cluster(cluster)
    for worker_count in (2, 3):
        set_worker_count(cluster, worker_count)
        cluster.start()
        assert read_datasets(cluster) == ["kept"]


def test_latest_backup_is_restored_twice_and_a_later_rollback_is_detected(start_cluster):
    cluster = start_cluster(worker_count=1)
    back_up_metadata(cluster)
    save_dataset(cluster, "kept")
    back_up_metadata(cluster)
    job_ids = []
    for _ in range(2):
        save_dataset(cluster, "lost")
        job_ids.append(cluster.run_json("run", "--ranks", 1, "--", "true")["job_id"])
        restore_metadata(cluster)
        assert read_datasets(cluster) == ["kept"]
    assert job_ids[0] < job_ids[1] < cluster.list_jobs()[0]["job_id"]
    install_disk(cluster, "BACKUP")
    expect_detected_rollback(cluster)


def test_restore_refuses_a_directory_with_a_newer_backup_inside(start_cluster):
    cluster = start_cluster(worker_count=1)
    copy_disk(cluster, "BACKUP")
    cluster.start()
    copy_disk(cluster, "BACKUP")
    install_disk(cluster, "BACKUP")
    assert "etcd-1/etcd-1 is a newer backup" in start_forced_member(cluster).stderr.readline()


def test_latest_disk_serves_after_a_new_worker_registered_with_an_old_one(start_cluster):
    cluster = start_cluster(worker_count=3)
    copy_disk(cluster, "old")
    cluster.start()
    save_dataset(cluster, "latest")
    copy_disk(cluster, "latest")
    install_disk(cluster, "old")
    shutil.rmtree(cluster.get_data_directory("worker-1"))
    set_worker_count(cluster, 1)
    cluster.start()
    cluster.stop()
    set_worker_count(cluster, 3)
    expect_detected_rollback(cluster)
    cluster.stop()
    install_disk(cluster, "latest")
    cluster.start()
    assert read_datasets(cluster) == ["latest"]


def test_corrupt_write_position_does_not_stop_the_cluster(start_cluster):
    cluster = start_cluster(worker_count=1)
    save_dataset(cluster, "kept")
    terminate_node(cluster, "worker-1")
    path = cluster.get_data_directory("worker-1") / "write-position"
    content = bytearray(path.read_bytes())
    content[10] ^= 1
    path.write_bytes(content)
    cluster.start()

    directory = cluster.get_data_directory("worker-2")
    directory.mkdir()
    (directory / "write-position").write_text("v1 12345 7\n")
    worker = start_worker(cluster, directory)
    assert any("that file is corrupt" in line for line in worker.stderr)
    assert read_datasets(cluster) == ["kept"]


def start_worker(cluster, data_directory):
    options = ["--config", cluster.directory / "nodes/worker.toml", "--data-directory", data_directory]
    return cluster.start_command("worker", "--worker-id", 2, *options)


def test_worker_refuses_the_directory_of_another_cluster(start_cluster):
    trial, cluster = start_cluster(worker_count=1), start_cluster(worker_count=1)
    directory = trial.get_data_directory("worker-1")
    wait_until((directory / "write-position").exists)
    trial.stop()
    shutil.rmtree(directory / "storage")
    assert f"{directory} holds the data of cluster" in start_worker(cluster, directory).stderr.readline()


@pytest.mark.parametrize("name", ["programs", "attempts", "services"])
def test_worker_refuses_a_directory_with_files_that_it_would_delete(start_cluster, tmp_path, name):
    path = tmp_path / name / "analysis.py"
    path.parent.mkdir()
    path.write_text("print(1)")
    message = start_worker(start_cluster(worker_count=1), tmp_path).stderr.readline()
    assert path.read_text() == "print(1)"
    assert f"would delete the files in {path.parent}" in message


def test_series_that_was_spooled_during_the_outage_is_stored_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    copy_disk(cluster, "BACKUP")
    cluster.start()
    cluster.run("run", "--ranks", 1, "--", "true")
    scan = SmallScan.write_files(tmp_path)
    detector = ScriptedDetector(scan.read_frames())
    pipeline = Pipeline(cluster, tmp_path, scan.get_settings(detector=detector.address, ranks=1, rounds=2))
    for node_name in ("coordinator-1", "etcd-1"):
        cluster.kill_node(node_name)
    detector.send_series(1)
    restore_metadata(cluster)
    cluster.run("pipeline", "start", pipeline.definition_path)
    [result] = pipeline.wait_for_scans(1)
    detector.close()
    assert (result["state"], result["frame_count"]) == ("succeeded", SMALL_FRAME_COUNT)


@pytest.mark.parametrize("repeats_update", [True, False])
def test_spooled_series_does_not_get_the_options_of_the_backup(start_cluster, tmp_path, repeats_update):
    cluster = start_cluster(worker_count=1)
    scan = SmallScan.write_files(tmp_path)
    detector = ScriptedDetector(scan.read_frames())
    settings = scan.get_settings(detector=detector.address, ranks=1, rounds=2, energy=9000)
    pipeline = Pipeline(cluster, tmp_path, settings)
    back_up_metadata(cluster)
    first_definition = pipeline.definition_path.read_text()
    pipeline.definition_path.write_text(first_definition.replace("energy = 9000", "energy = 10000"))
    cluster.run("pipeline", "update", pipeline.definition_path)
    cluster.run("job", "wait", pipeline.job_id)
    for node_name in ("coordinator-1", "etcd-1"):
        cluster.kill_node(node_name)
    detector.send_series(1)
    restore_metadata(cluster)
    if not repeats_update:
        pipeline.definition_path.write_text(first_definition)
    cluster.run("pipeline", "update", pipeline.definition_path)
    [result] = pipeline.wait_for_scans(1)
    detector.close()
    assert result["frame_count"] == SMALL_FRAME_COUNT
    if repeats_update:
        with h5py.File(result["result_file"]) as file:
            assert float(file["entry_1/process_1/configuration/energy"][()]) == 10000
    else:
        assert "with the options of that job" in result["error"]


@pytest.mark.parametrize("stops_coordinator_first", [False, True])
def test_planned_stop_of_workers_uses_no_retry(start_cluster, tmp_path, stops_coordinator_first):
    cluster = start_cluster(worker_count=3, slot_count=1)
    script = f"until [ -e {tmp_path}/release ]; do sleep 0.1; done"
    job_id = cluster.submit_program("--ranks", 2, "--max-attempts", 1, "--", "sh", "-c", script)
    cluster.wait_for_running_attempt(job_id)
    for node_name in ["coordinator-1"] * stops_coordinator_first + ["worker-1", "worker-2", "worker-3"]:
        terminate_node(cluster, node_name)
    (tmp_path / "release").touch()
    cluster.start()
    job = cluster.wait_for_job(job_id)
    assert job["state"] == "succeeded", json.dumps(job)
    assert "was stopped on request" in get_gang_stage(job)["attempts"][0]["abort_reason"]


@pytest.mark.parametrize("lost_command", ["start", "update"])
def test_gateway_of_a_job_that_the_restore_has_lost_keeps_capturing(start_cluster, tmp_path, lost_command):
    cluster = start_cluster(worker_count=2)
    scan = SmallScan.write_files(tmp_path)
    detector = ScriptedDetector(scan.read_frames())
    if lost_command == "start":
        back_up_metadata(cluster)
    pipeline = Pipeline(cluster, tmp_path, scan.get_settings(detector=detector.address, ranks=1, rounds=2))
    if lost_command == "update":
        back_up_metadata(cluster)
        program_block = max(cluster.directory.glob("data/*/storage/*.block"), key=os.path.getsize)
        cluster.run("pipeline", "update", pipeline.definition_path)
        cluster.wait_for_job(pipeline.job_id)
        # The restored job cannot start its own gateways without its program.
        wait_until(lambda: not list(cluster.directory.glob(f"data/*/storage/{program_block.name}")))
    restore_metadata(cluster)
    wait_until(lambda: all(job["state"] not in ("queued", "running") for job in cluster.list_jobs()))
    detector.send_series(1)
    cluster.run("pipeline", "start", pipeline.definition_path)
    [result] = pipeline.wait_for_scans(1)
    detector.close()
    assert (result["state"], result["frame_count"]) == ("succeeded", SMALL_FRAME_COUNT)
