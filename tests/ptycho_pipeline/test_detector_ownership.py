"""Exactly one pipeline reads a detector, from its start to the end of the series in progress at its stop."""

import contextlib
import json
import signal
import subprocess
import time

import numpy as np
import pytest
import zmq

from faults.namespace_cluster import pause_processes
from support.cluster import DEFAULT_TIMEOUT_SECONDS, ClusterClient, wait_until
from support.gateways import find_spool, list_frame_counts, wait_for_gateways
from support.scans import SHORT_HEARTBEAT, bind_socket, wait_for_failure, wait_for_report
from support.standing_pipeline import Pipeline


def list_active_job_users(cluster):
    return [job["user"] for job in cluster.list_jobs() if job["state"] in ("queued", "running")]


def count_active_captures(pipeline):
    stage = pipeline.cluster.get_job(pipeline.job_id)["stages"][0]
    return stage["progress"]["metrics"].get("active_captures")


def send_positions(socket, translations, first_index):
    x, y = translations.T.tolist()
    socket.send_json({"message_type": "data", "frame_number": first_index, "x": x, "y": y, "series_id": 1})


def test_other_users_commands_leave_one_pipeline(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=3, slot_count=1), start_detector()
    for name in "alice", "bob":
        cluster.run("cluster", "add-user", "--directory", cluster.directory, name)
    alice, bob = (ClusterClient(cluster.directory / "users" / name) for name in ("alice", "bob"))
    pipeline = Pipeline(alice, tmp_path, {"detector": detector.address})
    other_path = tmp_path / "other.toml"
    alias = detector.address.replace("127.0.0.1", "localhost")
    other_path.write_text(f'name = "other"\ndetector = "{alias}"')
    for path, cause in (pipeline.definition_path, "belongs to"), (other_path, "already reads"):
        assert cause in bob.run("pipeline", "start", path, check=False).stderr
        assert list_active_job_users(cluster) == ["alice"]
    cluster.run("pipeline", "update", pipeline.definition_path)
    cluster.wait_for_job(pipeline.job_id)
    assert list_active_job_users(cluster) == ["alice"]
    detector.send_series(1)
    wait_until(lambda: list_frame_counts(pipeline) == [100])
    assert cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopped"
    bob.run("pipeline", "start", other_path)
    bob.run("pipeline", "stop", "other")


def test_update_returns_after_the_handover(shared_cluster, start_detector, tmp_path):
    detector = start_detector()
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": detector.address})
    replaced_pid = wait_for_gateways(pipeline)[0]["pid"]
    process = shared_cluster.start_command("pipeline", "update", pipeline.definition_path)
    detector.wait_for_connections(1)
    detector.send_start(1)
    for index in range(100):  # The replaced gateway cannot close before the end of this series.
        detector.send_frames(1, [index])
        if process.poll() is None:
            time.sleep(0.02)  # The exposure time.
    detector.send_end(1)
    assert process.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    detector.send_series(2)
    gateways = pipeline.get_status()["gateways"]
    assert replaced_pid not in [gateway["pid"] for gateway in gateways if gateway["state"] == "connected"]
    shared_cluster.run("pipeline", "stop", pipeline.name)
    assert list_frame_counts(pipeline) == [100] * 2


def test_start_returns_after_an_early_standby_has_closed(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=2, slot_count=1), start_detector()
    path = tmp_path / "pipeline.toml"
    path.write_text(f'name = "late"\ndetector = "{detector.address}"')
    # The primary cannot start while its state directory is a file.
    state_path = cluster.get_data_directory("worker-2") / "state/administrator/gateway-0-late"
    state_path.parent.mkdir(parents=True)
    state_path.touch()
    process = cluster.start_command("pipeline", "start", path)
    detector.wait_for_connections(1)
    state_path.unlink()
    detector.send_start(1)
    frame_index = 0
    while len(cluster.run_json("pipeline", "status", "late")["gateways"]) < 2:
        detector.send_frames(1, [frame_index % 100])
        frame_index += 1
    for index in range(100):  # The standby cannot close before the end of this series.
        detector.send_frames(1, [index])
        if process.poll() is None:
            time.sleep(0.02)  # The exposure time.
    detector.send_end(1)
    assert process.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    gateways = cluster.run_json("pipeline", "status", "late")["gateways"]
    assert [gateway["state"] for gateway in gateways] == ["connected", "standby"]


def test_interrupted_start_leaves_no_gateway(shared_cluster, start_detector, tmp_path):
    detector, path = start_detector(), tmp_path / "pipeline.toml"
    silent_socket, address = bind_socket(zmq.STREAM)
    with silent_socket:
        path.write_text(f'name = "{tmp_path.name}"\ndetector = "{detector.address}"\npositions = "{address}"')
        process = shared_cluster.start_command("pipeline", "start", path)
        detector.wait_for_connections(1)
        process.send_signal(signal.SIGINT)
        assert process.wait(DEFAULT_TIMEOUT_SECONDS) != 0
        assert shared_cluster.run_json("pipeline", "status", tmp_path.name)["state"] != "running"
        wait_until(lambda: shared_cluster.run_json("pipeline", "status", tmp_path.name)["state"] == "stopped")


@pytest.mark.parametrize("gateway_index", [0, 1], ids=["primary", "standby"])
def test_unreachable_gateway_of_a_stopped_pipeline_keeps_its_claim(
    start_cluster, start_detector, tmp_path, gateway_index
):
    cluster, detector = start_cluster(worker_count=4, slot_count=1), start_detector()
    cluster.run("cluster", "add-user", "--directory", cluster.directory, "bob")
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    gateway = wait_for_gateways(pipeline)[gateway_index]
    other_path = tmp_path / "other.toml"
    other_path.write_text(f'name = "other"\ndetector = "{detector.address}"')
    with pause_processes([gateway["pid"], cluster.get_node_pid(f"worker-{gateway['worker_id']}")]):
        wait_until(lambda: cluster.get_status()["workers"][gateway["worker_id"] - 1]["state"] == "lost")
        assert cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopping"
        wait_until(lambda: cluster.get_job(pipeline.job_id)["stages"][0]["state"] == "succeeded")
        errors = cluster.run("pipeline", "start", other_path, check=False).stderr
        assert f"worker {gateway['worker_id']} is unreachable" in errors
        bob = ClusterClient(cluster.directory / "users/bob")
        assert "already reads" in bob.run("pipeline", "start", other_path, check=False).stderr
    assert cluster.wait_for_job(pipeline.job_id)["state"] == "succeeded"
    cluster.run("pipeline", "start", other_path)


def test_stop_waits_for_the_series_in_progress_and_its_positions(start_detector, start_pipeline, small_scan):
    detector = start_detector()
    socket, address = bind_socket(zmq.PUB)
    with socket:
        pipeline = start_pipeline(detector=detector.address, positions=address)
        detector.send_start(1)
        detector.send_frames(1, range(50))
        pipeline.wait_for_frames(50)
        process = pipeline.cluster.start_command("pipeline", "stop", pipeline.name, "--json")
        wait_until(lambda: pipeline.get_status()["state"] != "running")
        time.sleep(1)  # A pause of the detector.
        detector.send_frames(1, range(50, 100))
        detector.send_end(1)
        detector.wait_for_disconnections(1)
        time.sleep(0.5)  # The delay of the position source.
        send_positions(socket, small_scan.read_translations(), 0)
        (scan,) = wait_for_report(process)["scans"]
    assert (scan["state"], scan["frame_counts"]["used"]) == ("succeeded", 100)


def test_stop_waits_for_a_series_that_pauses_during_an_update(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    pipeline.wait_for_frames(50)
    pipeline.cluster.run("pipeline", "update", pipeline.definition_path)
    detector.wait_for_disconnections(1)
    process = pipeline.cluster.start_command("pipeline", "stop", pipeline.name, "--json")
    wait_until(lambda: pipeline.get_status()["state"] != "running")
    time.sleep(3)  # A pause of the detector.
    assert process.poll() is None
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    (scan,) = wait_for_report(process)["scans"]
    assert (scan["state"], scan["frame_counts"]["used"]) == ("succeeded", 100)


def test_stop_waits_for_a_series_that_returns_to_the_primary(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2, **SHORT_HEARTBEAT)
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    with pause_processes([wait_for_gateways(pipeline)[0]["pid"]]):
        detector.wait_for_takeover()
        detector.send_start(2)
        detector.send_frames(2, range(50))
        pipeline.wait_for_frames(50)
    wait_for_gateways(pipeline)
    process = pipeline.cluster.start_command("pipeline", "stop", pipeline.name, "--json")
    wait_until(lambda: pipeline.get_status()["state"] != "running")
    time.sleep(2)  # A pause of the detector.
    assert detector.socket.poll(0, zmq.POLLOUT)
    detector.send_frames(2, range(50, 100))
    detector.send_end(2)
    assert [scan["frame_counts"]["used"] for scan in wait_for_report(process)["scans"]] == [100] * 2


def test_cluster_stop_waits_for_late_positions(start_cluster, start_detector, small_scan, tmp_path):
    cluster, detector = start_cluster(worker_count=2, slot_count=3), start_detector()
    socket, address = bind_socket(zmq.PUB)
    with socket:
        settings = small_scan.get_settings(detector=detector.address, positions=address)
        pipeline = Pipeline(cluster, tmp_path, settings)
        detector.send_start(1)
        detector.send_frames(1, range(50))
        pipeline.wait_for_frames(50)
        process = cluster.start_command("cluster", "stop", "--directory", cluster.directory)
        process.stderr.readline()
        detector.send_frames(1, range(50, 100))
        detector.send_end(1)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(45)  # The delay of the position source, which is below the default idle_timeout.
        assert process.poll() is None
        send_positions(socket, small_scan.read_translations(), 0)
        assert process.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    cluster.start()
    assert pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 100


def test_one_of_two_subscribers_reads_pushed_positions(start_detector, start_pipeline, small_scan):
    detector = start_detector(zmq.XPUB)
    detector.socket.xpub_verbose = True
    socket, address = bind_socket(zmq.PUSH)
    with socket:
        settings = dict(socket_type="pub", positions=f"pull+{address}", samples_per_frame=10)
        pipeline = start_pipeline(detector=detector.address, **settings)
        assert [detector.socket.recv() for _ in range(2)] == [b"\x01"] * 2
        samples = np.repeat(small_scan.read_translations(), 10, axis=0)
        for index in range(0, len(samples), 25):
            send_positions(socket, samples[index:index + 25], index)
            time.sleep(0.1)  # The exposure time.
        detector.send_series(1)
        assert pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 100


def test_worker_shutdown_waits_for_a_successor(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=3, slot_count=1), start_detector()
    worker = cluster.start_extra_worker(4, "gateway")
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address, "gateway_labels": "gateway"})
    worker.terminate()
    wait_until(lambda: worker.poll() is not None or pipeline.get_status()["warnings"])
    assert worker.poll() is None
    detector.send_series(1)
    cluster.start_extra_worker(5, "gateway")
    assert worker.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    cluster.run("pipeline", "stop", pipeline.name)
    assert list_frame_counts(pipeline) == [100]


def test_shutdown_of_all_workers_needs_no_successor(start_cluster, start_detector, tmp_path):
    cluster = start_cluster(worker_count=1, slot_count=1)
    worker = cluster.start_extra_worker(2, "gateway")
    Pipeline(cluster, tmp_path, {"detector": start_detector().address, "gateway_labels": "gateway"})
    worker.terminate()
    cluster.kill_node("worker-1")
    assert worker.wait(DEFAULT_TIMEOUT_SECONDS) == 0


def test_cluster_stop_waits_for_the_series_in_progress_and_its_positions(
    start_cluster, start_detector, small_scan, tmp_path
):
    cluster, detector = start_cluster(worker_count=2, slot_count=3), start_detector()
    socket, address = bind_socket(zmq.PUB)
    with socket:
        settings = small_scan.get_settings(detector=detector.address, positions=address)
        pipeline = Pipeline(cluster, tmp_path, settings)
        detector.send_start(1)
        detector.send_frames(1, range(50))
        pipeline.wait_for_frames(50)
        process = cluster.start_command("cluster", "stop", "--directory", cluster.directory)
        assert "waits for a service" in process.stderr.readline()
        detector.send_frames(1, range(50, 100))
        detector.send_end(1)
        detector.wait_for_disconnections(1)
        send_positions(socket, small_scan.read_translations(), 0)
        assert process.wait(DEFAULT_TIMEOUT_SECONDS) == 0
    cluster.start()
    assert pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 100


def test_worker_is_not_drained_with_the_spool_of_a_cancelled_job(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(slot_count=1), start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    worker_id = wait_for_gateways(pipeline)[0]["worker_id"]
    cluster.run("job", "cancel", pipeline.job_id)
    detector.wait_for_disconnections(1)
    cluster.run("drain", worker_id)

    def get_worker_state():
        return cluster.get_status()["workers"][worker_id - 1]["state"]

    def has_warning():
        return any(pipeline.name in warning for warning in cluster.get_status()["warnings"])

    wait_until(lambda: has_warning() or get_worker_state() == "drained")
    assert get_worker_state() == "draining"
    cluster.run("pipeline", "start", pipeline.definition_path)
    state_directory = cluster.get_data_directory(f"worker-{worker_id}") / "state"
    wait_until(lambda: not any(state_directory.glob("*/*/job-*")) and not has_warning())
    cluster.run("pipeline", "stop", pipeline.name)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restored gateway cannot know that its job has ended"
)
def test_restored_gateway_of_an_ended_job_takes_no_frames(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=1, slot_count=1), start_detector()
    worker = cluster.start_extra_worker(2, "gateway")
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address, "gateway_labels": "gateway"})
    spool = find_spool(cluster, wait_for_gateways(pipeline, ["connected"])[0])
    wait_until(lambda: any(cluster.get_data_directory("worker-2").glob("services/*/commands-v1")))
    worker.kill()
    detector.wait_for_disconnections(1)
    cluster.run("job", "cancel", pipeline.job_id)
    with pause_processes([cluster.get_node_pid("coordinator-1")]):
        cluster.start_worker_process(2, "--slots", 0, "--labels", "gateway")
        with contextlib.suppress(zmq.Again):
            detector.wait_for_connections(2)
            detector.send_series(1)
            wait_until(lambda: any(spool.glob("*.records")))
    assert not any(spool.glob("*.records"))


def test_cancellation_is_refused_during_a_series(shared_cluster, start_detector, tmp_path):
    detector = start_detector()
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": detector.address})

    detector.send_start(1)
    detector.send_frames(1, range(50))
    wait_until(lambda: list_frame_counts(pipeline) == [50] and count_active_captures(pipeline) != 0)
    result = shared_cluster.run("job", "cancel", pipeline.job_id, check=False)
    assert result.returncode != 0 and "pipeline stop" in result.stderr
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    wait_until(lambda: list_frame_counts(pipeline) == [100] and count_active_captures(pipeline) == 0)
    shared_cluster.run("job", "cancel", pipeline.job_id)


def test_cancellation_during_a_failover_is_refused(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=2, slot_count=1, coordinator_count=3), start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    detector.send_start(1)
    detector.send_frames(1, range(50))
    wait_until(lambda: list_frame_counts(pipeline) == [50])
    cluster.kill_node(cluster.get_leader_name())
    assert "pipeline stop" in cluster.run("job", "cancel", pipeline.job_id, check=False).stderr
    cluster.run("job", "cancel", pipeline.job_id, "--force")


def test_standby_without_frames_awaits_the_positions(start_detector, start_pipeline):
    detector = start_detector()
    socket, address = bind_socket(zmq.PUB)
    with socket:
        pipeline = start_pipeline(detector=detector.address, positions=address, idle_timeout=10, rounds=2)
        primary = wait_for_gateways(pipeline)[0]
        time.sleep(10)  # The standby's process must be older than idle_timeout.
        detector.send_series(1)
        wait_until(lambda: list_frame_counts(pipeline) == [100] and count_active_captures(pipeline) == 1)
        time.sleep(1)  # The controller records the end message.
        with pause_processes([primary["pid"]]):
            # The sum includes the primary's last report. The same condition delays a shutdown.
            wait_until(lambda: count_active_captures(pipeline) == 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second signal forces the worker's exit")
def test_second_sigterm_waits_for_the_series_in_progress(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=1, slot_count=1), start_detector()
    worker = cluster.start_extra_worker(2, "gateway")
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address, "gateway_labels": "gateway"})
    detector.send_start(1)
    detector.send_frames(1, range(50))
    worker.terminate()
    wait_until(lambda: pipeline.get_status()["warnings"])
    worker.terminate()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not detector.socket.poll(0, zmq.POLLOUT))
        raise AssertionError("no gateway accepts the remaining 50 frames")


def test_reconstruct_ends_if_a_gateway_stays_lost(start_cluster, start_detector, small_scan, result_path):
    cluster, detector = start_cluster(slot_count=3), start_detector()
    arguments = small_scan.get_arguments(output=result_path, name="live")
    process = cluster.start_command("reconstruct", detector.address, *arguments)
    assert any("waiting for a series" in line for line in process.stderr)
    cluster.kill_node(f"worker-{cluster.run_json('pipeline', 'status', 'live')['gateways'][0]['worker_id']}")
    assert "its spool may hold the series" in wait_for_failure(process)
    detector.send_series(1)
    (scan,) = cluster.run_json("pipeline", "stop", "live")["scans"]
    assert scan["frame_count"] == 100


def test_reconstruct_forgets_the_error_of_a_provisional_version(
    shared_cluster, start_detector, start_reconstruction, tmp_path
):
    detector = start_detector()
    process = start_reconstruction(detector.address, name=tmp_path.name, idle_timeout=1)
    assert any("waiting for a series" in line for line in process.stderr)

    def get_status():
        return shared_cluster.run_json("pipeline", "status", tmp_path.name)

    def has_reported_the_series():
        datasets = shared_cluster.run_json("data", "list", f"{tmp_path.name}/control/gateway-")["datasets"]
        reports = [json.loads(dataset["attributes"]["record/1"]) for dataset in datasets]
        return any(part["end"] for report in reports for part in report["frames"]["parts"])

    status = get_status()
    controller_pid = shared_cluster.get_job(status["job_id"])["stages"][-1]["running_tasks"][0]["pid"]
    with contextlib.ExitStack() as stack:
        with pause_processes([controller_pid]):  # The gateway gets no route, and so stores nothing.
            detector.send_series(1)
            wait_until(has_reported_the_series)
            stack.enter_context(pause_processes([status["gateways"][0]["pid"]]))
        wait_until(lambda: any(scan["state"] in ("failed", "succeeded") for scan in get_status()["scans"]))
    assert wait_for_report(process)["frame_counts"]["used"] == 100
