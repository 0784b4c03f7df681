"""A pipeline's gateways under faults and maintenance. pipeline_simulation_test.cpp covers the orderings."""

import concurrent.futures
import contextlib
import os
import signal
import threading
import time

import h5py
import numpy as np
import pytest
import zmq

from support.cluster import is_process_running, kill_process, wait_until
from support.scans import SHORT_HEARTBEAT, read_image, wait_for_failure, wait_for_report
from support.standing_pipeline import Pipeline

CLOCK_TOLERANCE_SECONDS = 5
OUTAGE_DETECTION_SECONDS = 2


@pytest.fixture
def start_beamline(start_cluster, start_detector, small_scan, tmp_path):
    """A function that returns a new cluster, a connected detector and their pipeline."""

    def start_processes(**cluster_options):
        cluster, detector = start_cluster(slot_count=3, **cluster_options), start_detector()
        settings = small_scan.get_settings(detector=detector.address, **SHORT_HEARTBEAT)
        pipeline = Pipeline(cluster, tmp_path, settings)
        detector.wait_for_connections(1)
        wait_until(lambda: len(pipeline.get_status()["gateways"]) == 2)
        return cluster, detector, pipeline

    return start_processes


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_for_settled_gateways(cluster, pipeline_name):
    """Return the primary and the standby, once no other gateway remains."""

    def list_settled_gateways():
        gateways = cluster.run_json("pipeline", "status", pipeline_name)["gateways"]
        return [gateway["state"] for gateway in gateways] == ["connected", "standby"] and gateways

    return wait_until(list_settled_gateways)


def wait_until_spooled(cluster, detector, worker_name):
    """Return once every sent message is in the worker's spool, which must not be forwarding."""
    (directory,) = cluster.get_data_directory(worker_name).glob("state/**/job-*/frames")

    def count_markers():
        return sum(path.read_bytes().count(b"malformed") for path in directory.iterdir())

    marker_count = count_markers()
    detector.socket.send(b"the marker of a complete spool")
    wait_until(lambda: count_markers() > marker_count)


def test_spool_keeps_scans_through_a_cluster_outage_and_a_gateway_restart(start_beamline, expected_image):
    cluster, detector, pipeline = start_beamline()
    gateway = pipeline.get_status()["gateways"][0]
    worker_name = f"worker-{gateway['worker_id']}"
    paused_names = [name for name in cluster.list_node_names() if name != worker_name]
    for name in paused_names:
        cluster.pause_node(name)
    try:
        detector.send_series(1)
        wait_until_spooled(cluster, detector, worker_name)
        kill_process(gateway["pid"])
        detector.wait_for_connections(1)
        detector.send_series(2)
    finally:
        for name in paused_names:
            cluster.resume_node(name)
    scans = pipeline.wait_for_scans(2)
    assert [scan["frame_count"] for scan in scans] == [100, 100]
    assert [read_image(scan["result_file"]) for scan in scans] == [expected_image] * 2


def test_gateways_take_over_and_restart_while_the_cluster_is_down(start_beamline, expected_image):
    cluster, detector, pipeline = start_beamline()
    primary_id, standby_id = (gateway["worker_id"] for gateway in pipeline.get_status()["gateways"])
    primary, standby = f"worker-{primary_id}", f"worker-{standby_id}"
    for name in primary, standby:
        wait_until(lambda: list(cluster.get_data_directory(name).glob("services/*/commands-v1")))
    time.sleep(OUTAGE_DETECTION_SECONDS / 2)  # The gateways learn each other's addresses.
    cluster.kill_node("coordinator-1")
    time.sleep(OUTAGE_DETECTION_SECONDS)
    cluster.kill_node(primary)
    detector.wait_for_connections(1)
    detector.send_series(1)
    wait_until_spooled(cluster, detector, standby)
    cluster.kill_node(standby)
    detector.wait_for_open_connections(0)
    for series_number, worker_id in (2, standby_id), (3, primary_id):
        worker = cluster.start_worker_process(worker_id)
        detector.wait_for_connections(1)
        detector.send_series(series_number)
        wait_until_spooled(cluster, detector, f"worker-{worker_id}")
        worker.kill()
        worker.wait()
    cluster.start()
    assert [read_image(scan["result_file"]) for scan in pipeline.wait_for_scans(3)] == [expected_image] * 3


def test_reconstruct_fails_if_a_replacement_gateway_gets_a_series_without_its_start(
    start_cluster, start_detector, small_scan, result_path
):
    cluster, detector = start_cluster(slot_count=3), start_detector()
    arguments = small_scan.get_arguments(output=result_path, name="live")
    process = cluster.start_command("reconstruct", detector.address, *arguments)
    detector.wait_for_connections(1)
    primary, standby = wait_for_settled_gateways(cluster, "live")
    with pause_process(standby["pid"]):
        cluster.kill_node(f"worker-{primary['worker_id']}")
        detector.wait_for_connections(1)
        detector.send_frames(1, range(10, 100))
        detector.send_end(1)
        assert any("without a start message" in line for line in process.stderr)
    cluster.start()
    assert "a gateway failed before the detector's start message" in wait_for_failure(process)


def test_reconstruct_waits_for_a_delayed_start_message_without_frames(
    start_cluster, start_detector, small_scan, result_path, expected_image
):
    cluster, detector = start_cluster(slot_count=3), start_detector()
    # idle_timeout exceeds the 30 s for which the command waits for an unreachable gateway.
    arguments = small_scan.get_arguments(output=result_path, name="live", idle_timeout=31, **SHORT_HEARTBEAT)
    process = cluster.start_command("reconstruct", detector.address, "--json", *arguments)
    detector.wait_for_connections(1)
    primary, _ = wait_for_settled_gateways(cluster, "live")
    with pause_process(primary["pid"]):
        detector.send_start(1)
        detector.wait_for_takeover()
        detector.send_frames(1, range(100))
        detector.send_end(1)
        assert any("without a start message" in line for line in process.stderr)
    wait_for_report(process)
    assert read_image(result_path) == expected_image


def test_error_explains_a_start_message_that_stays_in_the_spool_of_a_killed_gateway(
    start_cluster, start_detector, small_scan, result_path
):
    cluster, detector = start_cluster(worker_count=1), start_detector()
    gateway_workers = {worker_id: cluster.start_extra_worker(worker_id, "gateway") for worker_id in (2, 3)}
    compute_worker = cluster.start_extra_worker(4, "compute", slot_count=3)
    settings = dict(output=result_path, name="live", labels="compute", gateway_labels="gateway")
    process = cluster.start_command("reconstruct", detector.address, *small_scan.get_arguments(**settings))
    detector.wait_for_connections(1)
    primary, _ = wait_for_settled_gateways(cluster, "live")
    # Without a controller, the gateway reports the start message but gets no route for it.
    compute_worker.kill()
    compute_worker.wait()
    detector.send_start(1)
    detector.send_frames(1, range(10))
    wait_until(lambda: cluster.run_json("pipeline", "status", "live")["gateways"][0]["spool_bytes"] > 0)
    gateway_workers[primary["worker_id"]].kill()
    detector.wait_for_connections(1)
    detector.send_frames(1, range(10, 100))
    detector.send_end(1)
    cluster.start_extra_worker(4, "compute", slot_count=3)
    error = wait_for_failure(process)
    assert "start message was durable; 90 frames are stored as live/1-test" in error


def test_result_is_provisional_while_a_paused_gateway_may_hold_frames(
    start_detector, start_pipeline, expected_image
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, **SHORT_HEARTBEAT)
    detector.wait_for_connections(1)
    detector.send_start(1)
    detector.send_frames(1, range(40))
    pipeline.wait_for_frames(40)
    with pause_process(pipeline.get_status()["gateways"][0]["pid"]):
        detector.wait_for_takeover()
        detector.send_frames(1, range(50, 100))
        detector.send_end(1)
        (scan,) = pipeline.wait_for_scans(1)
        assert scan["is_provisional"] and scan["frame_counts"]["missing"] == 10
        assert "provisional" in scan["warning"]
        assert "unreachable" in pipeline.get_status()["warnings"][0]
        detector.send_frames(1, range(40, 50))
        wait_until(lambda: pipeline.get_status()["scans"][0]["version"] == 2)
    (scan,) = pipeline.wait_for_scans(1)
    assert not scan["is_provisional"] and "provisional" not in scan["warning"]
    assert list(pipeline.output_directory.glob("*.h5")) == [pipeline.output_directory / "1-test.h5"]
    assert read_image(scan["result_file"]) == expected_image


def test_late_frames_reach_the_stored_scan(
    start_detector, start_pipeline, start_reconstruction, expected_image, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_series(1, range(60))
    for version, frame_indices in (2, range(60, 80)), (3, range(80, 100)):
        pipeline.wait_for_scans(1)
        detector.send_frames(1, frame_indices)
        wait_until(lambda: pipeline.get_status()["scans"][0]["version"] >= version)
    (scan,) = pipeline.wait_for_scans(1)
    pipeline.cluster.run("pipeline", "export", scan["name"], "--output", result_path)
    assert read_image(result_path) == expected_image
    assert wait_for_report(start_reconstruction(scan["name"]))["frame_counts"]["used"] == 100
    pipeline.cluster.run("pipeline", "delete", scan["name"])
    assert pipeline.cluster.run_json("data", "list", scan["name"])["datasets"] == []


def test_two_subscribers_store_once_and_survive_the_loss_of_one(
    start_detector, start_pipeline, expected_image
):
    detector = start_detector(zmq.XPUB)
    detector.socket.xpub_verbose = True
    pipeline = start_pipeline(detector=detector.address, socket_type="pub")
    assert [detector.socket.recv() for _ in range(2)] == [b"\x01"] * 2
    detector.send_series(1, range(99))
    assert pipeline.wait_for_scans(1)[0]["frame_count"] == 99
    detector.send_start(2)
    detector.send_frames(2, range(50))
    kill_process(pipeline.get_status()["gateways"][0]["pid"])
    detector.send_frames(2, range(50, 100))
    detector.send_end(2)
    assert read_image(pipeline.wait_for_scans(2)[1]["result_file"]) == expected_image


def test_paused_subscriber_adds_no_scan_without_a_unique_id(start_detector, start_pipeline):
    detector = start_detector(zmq.XPUB)
    detector.socket.xpub_verbose, detector.unique_id = True, ""
    pipeline = start_pipeline(detector=detector.address, socket_type="pub")
    assert [detector.socket.recv() for _ in range(2)] == [b"\x01"] * 2
    with pause_process(pipeline.get_status()["gateways"][0]["pid"]):
        detector.send_series(1)
        pipeline.wait_for_frames(100)
        time.sleep(CLOCK_TOLERANCE_SECONDS)
    detector.send_series(2)
    wait_until(lambda: any(scan["name"].endswith("/2") for scan in pipeline.get_status()["scans"]))
    wait_until(lambda: [entry["state"] for entry in pipeline.get_status()["gateways"]] == ["connected"] * 2)
    scans = pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert [scan["name"] for scan in scans] == [f"{pipeline.name}/1", f"{pipeline.name}/2"]


def test_new_subscribers_keep_a_series_that_repeats_an_identifier(start_detector, start_pipeline):
    detector = start_detector(zmq.XPUB)
    detector.socket.xpub_verbose = True
    pipeline = start_pipeline(detector=detector.address, socket_type="pub")
    assert [detector.socket.recv() for _ in range(2)] == [b"\x01"] * 2
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    repetition_time = time.monotonic() + CLOCK_TOLERANCE_SECONDS
    pipeline.cluster.run("pipeline", "update", pipeline.definition_path)
    assert [detector.socket.recv() for _ in range(2)] == [b"\x01"] * 2
    pipeline.cluster.wait_for_job(pipeline.job_id)
    wait_until(lambda: time.monotonic() > repetition_time)
    detector.send_series(1)
    detector.send_series(2)
    wait_until(lambda: pipeline.get_status()["scans"][-1]["name"].endswith("/2-test"))
    scans = pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert [scan["frame_count"] for scan in scans] == [100] * 3


def test_replaced_job_waits_for_its_unreachable_gateway(start_beamline):
    cluster, detector, pipeline = start_beamline()
    gateway = pipeline.get_status()["gateways"][0]
    with pause_process(gateway["pid"]), pause_process(cluster.get_node_pid(f"worker-{gateway['worker_id']}")):
        detector.wait_for_takeover()
        cluster.run("pipeline", "update", pipeline.definition_path)
        wait_until(lambda: not cluster.get_job(pipeline.job_id)["stages"][0]["running_tasks"])
        detector.send_series(1)
        pipeline.wait_for_scans(1)
        assert cluster.get_job(pipeline.job_id)["state"] == "running"
    assert cluster.wait_for_job(pipeline.job_id)["state"] == "succeeded"


def test_drain_restart_and_update_lose_no_frame_and_split_no_scan(start_beamline):
    cluster, detector, pipeline = start_beamline(worker_count=5)
    is_finished = threading.Event()

    def send_series_until_finished():
        series_count = 0
        while not is_finished.wait(0.7):
            series_count += 1
            detector.send_start(series_count)
            for index in range(100):
                time.sleep(0.01)  # The exposure time.
                detector.send_frames(series_count, [index])
            detector.send_end(series_count)
        return series_count

    def wait_for_primary_worker_id():
        return wait_for_settled_gateways(cluster, pipeline.name)[0]["worker_id"]

    with concurrent.futures.ThreadPoolExecutor() as executor:
        sending = executor.submit(send_series_until_finished)
        try:
            wait_until(lambda: pipeline.get_status()["scans"])
            cluster.run("drain", wait_for_primary_worker_id())
            wait_until(lambda: "drained" in [worker["state"] for worker in cluster.get_status()["workers"]])

            worker_pid = cluster.get_node_pid(f"worker-{wait_for_primary_worker_id()}")
            os.kill(worker_pid, signal.SIGTERM)
            wait_until(lambda: not is_process_running(worker_pid))
            cluster.start()
            wait_for_primary_worker_id()

            definition = pipeline.definition_path
            definition.write_text(definition.read_text().replace("rounds = 20", "rounds = 3"))
            cluster.run("pipeline", "update", definition)
            assert cluster.wait_for_job(pipeline.job_id)["state"] == "succeeded"
        finally:
            is_finished.set()
    series_count = sending.result() + 1
    detector.send_series(series_count)
    scans = pipeline.wait_for_scans(series_count)
    assert {(scan["frame_count"], scan["frame_counts"]["used"]) for scan in scans} == {(100, 100)}
    with h5py.File(scans[-1]["result_file"]) as result:
        assert result["entry_1/process_1/configuration/round_count"][()] == b"3"


def test_worker_shutdown_waits_for_a_pause_of_the_detector(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(slot_count=1), start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    primary, _ = wait_for_settled_gateways(cluster, pipeline.name)
    detector.frames = np.broadcast_to(detector.frames[0], (1_000_000, *detector.frames[0].shape))
    is_finished = threading.Event()

    def send_frames_until_finished():
        frame_count = 0
        while not is_finished.wait(0.002):
            detector.send_frames(1, [frame_count])
            frame_count += 1
        return frame_count

    detector.send_start(1)
    worker_pid = cluster.get_node_pid(f"worker-{primary['worker_id']}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        sending = executor.submit(send_frames_until_finished)
        try:
            os.kill(worker_pid, signal.SIGTERM)
            wait_until(lambda: any("detector pauses" in text for text in pipeline.get_status()["warnings"]))
            assert is_process_running(worker_pid)
        finally:
            is_finished.set()
    detector.send_end(1)
    wait_until(lambda: not is_process_running(worker_pid))
    scans = cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert [scan["frame_count"] for scan in scans] == [sending.result()]


def test_full_storage_is_reported_and_loses_no_frame(start_cluster, start_detector, tmp_path):
    cluster = start_cluster(worker_count=1, start_arguments=["--storage-quota-bytes", 60_000_000])
    detector = start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    detector.frames = np.random.default_rng(1).integers(60_000, size=(100, 256, 256), dtype=np.uint16)

    def find_settled_status():
        status = pipeline.get_status()
        stored_count = sum(scan["state"] == "stored" for scan in status["scans"])
        return (status["error"] or stored_count == series_count) and status

    for series_count in range(1, 6):
        detector.send_series(series_count)
        if (status := wait_until(find_settled_status))["error"]:
            break
    assert "keeps frames in its spool" in status["error"] and status["gateways"][0]["spool_bytes"] > 0
    wait_until(lambda: any(pipeline.name in warning for warning in cluster.get_status()["warnings"]))
    cluster.run("pipeline", "delete", status["scans"][0]["name"])
    scans = cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert [scan["frame_count"] for scan in scans] == [100] * (series_count - 1)
