"""Faults of a gateway's disk."""

import os
import shutil
import signal
import time

import numpy as np
import pytest
import zmq

from faults.namespace_cluster import pause_processes
from support.cluster import kill_process, wait_until
from support.gateways import find_spool, list_frame_counts, wait_for_gateways
from support.scans import bind_socket, wait_for_failure, wait_for_report
from support.standing_pipeline import Pipeline

MARKER = b"the marker of a complete spool"


@pytest.fixture
def beamline(start_cluster, start_detector, tmp_path):
    """A cluster, a detector, a pipeline that only stores, and its primary gateway."""
    cluster, detector = start_cluster(worker_count=3, slot_count=1), start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    yield cluster, detector, pipeline, wait_for_gateways(pipeline)[0]
    cluster.run("job", "cancel", pipeline.job_id, "--force")


@pytest.fixture
def subscribers(start_cluster, start_detector, small_scan, tmp_path):
    """A cluster, a PUB detector, a pipeline and its two gateways."""
    cluster, detector = start_cluster(worker_count=3, slot_count=3), start_detector(zmq.XPUB)
    detector.socket.xpub_verbose = True
    settings = small_scan.get_settings(detector=detector.address, socket_type="pub")
    pipeline = Pipeline(cluster, tmp_path, settings)
    gateways = wait_for_gateways(pipeline, ["connected"] * 2)
    assert [detector.socket.recv() for _ in gateways] == [b"\x01"] * 2
    return cluster, detector, pipeline, gateways


def list_complete_spool_files(directory):
    """Return the files once the last one has the error text of MARKER."""

    def find_files():
        paths = sorted(directory.glob("*.records"))
        return paths and b"malformed" in paths[-1].read_bytes() and paths

    return wait_until(find_files)


def corrupt_file(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(b"corruption")


def test_corrupt_last_record_of_a_file_loses_only_that_record(beamline):
    cluster, detector, pipeline, primary = beamline
    detector.frames = np.random.default_rng(1).integers(60_000, size=(200, 256, 256), dtype=np.uint16)
    with pause_processes([cluster.get_node_pid("coordinator-1")]):
        detector.send_series(1, range(200))
        detector.socket.send(MARKER)
        first_path, _ = list_complete_spool_files(find_spool(cluster, primary))
        corrupt_file(first_path, first_path.stat().st_size - 100)
    wait_until(lambda: [scan["state"] for scan in pipeline.get_status()["scans"]] == ["stored"])
    assert list_frame_counts(pipeline) == [199]
    wait_until(lambda: any("disk fault" in warning for warning in pipeline.get_status()["warnings"]))


def test_each_subscriber_supplies_the_frame_that_the_other_lost(subscribers):
    cluster, detector, pipeline, gateways = subscribers
    with pause_processes([cluster.get_node_pid("coordinator-1")]):
        detector.send_series(1)
        detector.socket.send(MARKER)
        paths = [list_complete_spool_files(find_spool(cluster, gateway))[0] for gateway in gateways]
        time.sleep(0.5)  # The gateways index the records before they are corrupt.
        for number, path in enumerate(paths, 1):
            corrupt_file(path, number * path.stat().st_size // 3)
    (scan,) = cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert scan["frame_counts"]["used"] == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second subscriber uploads its whole part")
def test_subscriber_that_completes_a_scan_adds_no_duplicate(subscribers):
    cluster, detector, pipeline, gateways = subscribers
    with pause_processes([gateways[1]["pid"]]):  # The first gateway gets the route.
        detector.send_start(1)
        detector.send_frames(1, range(50))
        pipeline.wait_for_frames(50)
    os.kill(gateways[0]["pid"], signal.SIGSTOP)
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    kill_process(gateways[0]["pid"])
    assert pipeline.wait_for_scans(1)[0]["frame_counts"]["duplicate"] == 0


def test_hung_spool_of_one_subscriber_blocks_no_result(subscribers):
    cluster, detector, pipeline, gateways = subscribers
    # Opening a FIFO for writing hangs until it has a reader.
    fifo_path = find_spool(cluster, gateways[0]) / f"{0:016x}.records"
    os.mkfifo(fifo_path)
    detector.send_series(1, range(99))  # The controller asks each gateway for the last frame.
    (scan,) = pipeline.wait_for_scans(1)
    assert scan["frame_counts"]["used"] == 99
    assert any("has not answered" in warning for warning in pipeline.get_status()["warnings"])
    assert cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopping"
    descriptor = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)
    fifo_path.unlink()
    os.close(descriptor)
    assert cluster.wait_for_job(pipeline.job_id)["state"] == "succeeded"


def test_hung_position_spool_keeps_the_arrival_times(start_detector, start_pipeline, small_scan):
    detector = start_detector()
    socket, address = bind_socket(zmq.XPUB)
    with socket:
        pipeline = start_pipeline(detector=detector.address, positions=address, rounds=2)
        assert socket.recv() == b"\x01"
        worker_id = wait_for_gateways(pipeline)[0]["worker_id"]
        directory = pipeline.cluster.get_data_directory(f"worker-{worker_id}")
        (spool,) = directory.glob(f"state/**/job-{pipeline.job_id}-*/positions")
        fifo_path = spool / f"{0:016x}.records"
        os.mkfifo(fifo_path)
        detector.send_start(1)
        for index, (x, y) in enumerate(small_scan.read_translations().tolist()):
            detector.send_frames(1, [index])
            socket.send_json({"message_type": "data", "frame_number": index, "x": [x], "y": [y]})
            time.sleep(0.02)  # The exposure time.
        detector.send_end(1)
        time.sleep(2)  # The rest of the fault.
        descriptor = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)
        fifo_path.unlink()
        os.close(descriptor)
        (scan,) = pipeline.wait_for_scans(1)
    assert (scan["error"], scan["frame_counts"]["used"]) == ("", 100)


def test_unreadable_spool_of_one_subscriber_blocks_no_result(subscribers, tmp_path):
    cluster, detector, pipeline, gateways = subscribers
    with pause_processes([gateways[1]["pid"]]):  # The first gateway gets the route.
        detector.send_start(1)
        detector.send_frames(1, range(50))
        pipeline.wait_for_frames(50)
    (path,) = find_spool(cluster, gateways[0]).glob("*.records")
    with pause_processes([gateways[0]["pid"]]):
        path.rename(tmp_path / "records")  # The gateway still appends to it.
        path.mkdir()
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    assert pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 100
    with pause_processes([gateways[0]["pid"]]):
        path.rmdir()
        (tmp_path / "records").rename(path)
    wait_for_gateways(pipeline, ["connected"] * 2)
    assert cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopped"


def test_old_copy_of_a_spool_keeps_new_frames(beamline, tmp_path):
    cluster, detector, pipeline, primary = beamline
    spool = find_spool(cluster, primary)

    def restart_primary(pid):
        kill_process(pid)
        wait_until(lambda: wait_for_gateways(pipeline)[0]["pid"] != pid)
        return wait_for_gateways(pipeline)[0]["pid"]

    wait_until(lambda: (spool / "state").stat().st_size)
    shutil.copytree(spool, tmp_path / "snapshot")
    pid = restart_primary(primary["pid"])
    detector.send_series(1)
    wait_until(lambda: [scan["state"] for scan in pipeline.get_status()["scans"]] == ["stored"])
    with pause_processes([pid]):
        shutil.rmtree(spool)
        shutil.copytree(tmp_path / "snapshot", spool)
        restart_primary(pid)
    detector.send_series(2)
    detector.send_series(3)
    wait_until(lambda: pipeline.get_status()["scans"][-1]["name"].endswith("/3-test"))
    assert len(list_frame_counts(pipeline)) == 3
    wait_until(lambda: list_frame_counts(pipeline) == [100] * 3)


def test_standby_replaces_a_primary_whose_spool_fails(beamline):
    cluster, detector, pipeline, primary = beamline
    blocking_directory = find_spool(cluster, primary) / f"{0:016x}.records"
    blocking_directory.mkdir()
    detector.send_series(1)
    detector.wait_for_open_connections(1)
    wait_until(lambda: any("accepts no messages" in text for text in pipeline.get_status()["warnings"]))
    wait_for_gateways(pipeline, ["connected", "unreachable"])
    detector.send_series(2)
    wait_until(lambda: list_frame_counts(pipeline)[-1:] == [100])
    blocking_directory.rmdir()
    wait_until(lambda: list_frame_counts(pipeline) == [100, 100])
    wait_until(lambda: wait_for_gateways(pipeline)[0]["pid"] == primary["pid"])


def test_reconstruct_outlasts_a_standby_that_cannot_open_its_spool(
    start_cluster, start_detector, small_scan, result_path
):
    cluster, detector = start_cluster(worker_count=2, slot_count=3), start_detector()
    arguments = small_scan.get_arguments(output=result_path, name="live")
    process = cluster.start_command("reconstruct", detector.address, *arguments, "--json")
    assert any("waiting for a series" in line for line in process.stderr)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    status = cluster.run_json("pipeline", "status", "live")
    state_path = find_spool(cluster, status["gateways"][1]) / "state"
    state_path.unlink()
    state_path.mkdir()
    kill_process(status["gateways"][1]["pid"])

    def has_failed_repeatedly():
        job = cluster.get_job(status["job_id"])
        assert job["state"] == "running"
        return job["stages"][0]["retried_task_count"] > 3

    wait_until(has_failed_repeatedly)
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    assert wait_for_report(process)["frame_counts"]["used"] == 100


def test_reconstruct_fails_if_no_gateway_can_open_its_spool(
    start_cluster, start_detector, small_scan, result_path
):
    cluster = start_cluster(worker_count=1, slot_count=3)
    directory = cluster.get_data_directory("worker-1") / "state/administrator"
    directory.mkdir(parents=True)
    (directory / "gateway-0-live").touch()
    arguments = small_scan.get_arguments(output=result_path, name="live")
    process = cluster.start_command("reconstruct", start_detector().address, *arguments)
    assert "no gateway can start: instance" in wait_for_failure(process)
