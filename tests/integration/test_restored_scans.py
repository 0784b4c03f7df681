"""Scans that were unfinished at a backup, and finished before its restore."""

import contextlib
import shutil

import numpy as np
import pytest
import zmq

from integration.test_recovery_procedures import back_up_metadata, restore_metadata
from support.cluster import wait_until
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan, bind_socket
from support.standing_pipeline import Pipeline


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1)


@pytest.fixture
def scan(tmp_path):
    return SmallScan.write_files(tmp_path)


@pytest.fixture
def detector(scan):
    with contextlib.closing(ScriptedDetector(scan.read_frames())) as detector:
        yield detector


@pytest.fixture
def start_pipeline(cluster, scan, detector, tmp_path):
    def start_with_settings(**settings):
        defaults = scan.get_settings(detector=detector.address, ranks=1, rounds=2)
        return Pipeline(cluster, tmp_path, defaults | settings)

    return start_with_settings


def find_blocks(cluster, content):
    """Return the IDs of the stored blocks and segments that contain the bytes `content`."""
    block_ids = set()
    for path in cluster.directory.glob("data/worker-*/storage/*.*"):
        with contextlib.suppress(FileNotFoundError):
            if content in path.read_bytes():
                block_ids.add(path.stem)
    return block_ids


def wait_for_deletion(cluster, block_ids, content):
    if not block_ids:
        raise LookupError("block_ids is empty")
    wait_until(lambda: not block_ids & find_blocks(cluster, content))


def send_positions(socket, series_number, translations):
    x, y = translations.T.tolist()
    socket.send_json({"message_type": "data", "frame_number": 0, "x": x, "y": y, "series_id": series_number})
    socket.send_json({"message_type": "series-end"})


def wait_for_scan(pipeline, series_number):
    """Return the state and the error of the series' scan once it has ended."""

    def get_outcome():
        for scan in pipeline.get_status()["scans"]:
            if scan["name"].endswith(f"/{series_number}-test") and scan["state"] in ("succeeded", "failed"):
                is_retried = "the pipeline retries this scan" in scan["error"]
                return not is_retried and (scan["state"], scan["error"])

    return wait_until(get_outcome, timeout_seconds=60)


def test_controller_that_survives_a_restore_finishes_the_scans_of_the_backup(
    cluster, scan, detector, start_pipeline, tmp_path
):
    pipeline = start_pipeline(positions=str(tmp_path / "{series}.csv"), idle_timeout=600)
    # Scan 1 waits for its position file. While scan 2 is solved, the gateway stops reporting both.
    detector.send_series(1)
    shutil.copy(scan.positions_path, tmp_path / "2.csv")
    detector.send_series(2)
    wait_for_scan(pipeline, 2)
    back_up_metadata(cluster)
    for series_number in (1, 3, 4):
        shutil.copy(scan.positions_path, tmp_path / f"{series_number}.csv")
    detector.send_series(3)
    pipeline.wait_for_scans(3)
    restore_metadata(cluster)
    detector.send_series(4)
    wait_for_scan(pipeline, 4)
    cluster.run("pipeline", "update", pipeline.definition_path)
    assert wait_for_scan(pipeline, 1) == ("succeeded", "")


def test_scan_that_was_queued_at_the_backup_is_solved_with_reuse_probe(
    cluster, scan, detector, start_pipeline, tmp_path
):
    pipeline = start_pipeline(reuse_probe=True, positions=str(tmp_path / "{series}.csv"), idle_timeout=600)
    shutil.copy(scan.positions_path, tmp_path / "1.csv")
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    # Scan 2 waits for its position file, and scan 3 for scan 2.
    detector.send_series(2)
    wait_until(lambda: len(pipeline.get_status()["scans"]) == 2)
    pipeline.wait_for_frames(SMALL_FRAME_COUNT)
    probe_bytes = np.load(scan.probe_path).astype(np.complex64).ravel()[2080:2084].tobytes()
    earlier_block_ids = find_blocks(cluster, probe_bytes)
    detector.send_start(3)
    detector.send_frames(3, range(90))
    pipeline.wait_for_frames(90)
    block_ids = find_blocks(cluster, probe_bytes) - earlier_block_ids
    back_up_metadata(cluster)
    for series_number in (2, 3):
        shutil.copy(scan.positions_path, tmp_path / f"{series_number}.csv")
    detector.send_end(3)
    pipeline.wait_for_scans(3)
    wait_for_deletion(cluster, block_ids, probe_bytes)
    pipeline.kill_services()
    restore_metadata(cluster)
    cluster.run("pipeline", "update", pipeline.definition_path)
    shutil.copy(scan.positions_path, tmp_path / "4.csv")
    detector.send_series(4)
    assert [wait_for_scan(pipeline, series_number) for series_number in (2, 3, 4)] == [("succeeded", "")] * 3


def test_scan_that_was_in_progress_at_the_backup_keeps_its_live_positions(
    cluster, scan, detector, start_pipeline
):
    translations = scan.read_translations()
    socket, address = bind_socket(zmq.PUSH)
    with socket:
        pipeline = start_pipeline(positions=f"pull+{address}", idle_timeout=600)
        detector.send_start(1)
        detector.send_frames(1, range(90))
        send_positions(socket, 1, translations)
        pipeline.wait_for_frames(90)
        wait_until(lambda: [stream["record_count"] for stream in pipeline.list_position_streams()] == [1])
        block_ids = find_blocks(cluster, translations[-1].tobytes())
        back_up_metadata(cluster)
        detector.send_end(1)
        detector.send_series(2)
        send_positions(socket, 2, translations)
        pipeline.wait_for_scans(2)
        if not pipeline.list_position_streams():
            wait_for_deletion(cluster, block_ids, translations[-1].tobytes())
        restore_metadata(cluster)
        cluster.run("pipeline", "update", pipeline.definition_path)
        cluster.wait_for_job(pipeline.job_id)
        detector.send_series(3)
        send_positions(socket, 3, translations)
        assert wait_for_scan(pipeline, 1) == ("succeeded", "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restored report of the gateway remains")
def test_gateway_that_ended_after_the_backup_is_not_listed(cluster, start_pipeline):
    pipeline = start_pipeline()
    ended_pid = pipeline.get_status()["gateways"][0]["pid"]
    back_up_metadata(cluster)
    cluster.run("pipeline", "stop", pipeline.name)
    restore_metadata(cluster)
    cluster.run("job", "cancel", pipeline.job_id, check=False)
    cluster.run("pipeline", "start", pipeline.definition_path)
    assert ended_pid not in [gateway["pid"] for gateway in pipeline.get_status()["gateways"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost job names the socket")
def test_gateway_that_started_after_the_backup_keeps_its_socket_claim(cluster, start_pipeline):
    back_up_metadata(cluster)
    pipeline = start_pipeline()
    restore_metadata(cluster)
    path = pipeline.definition_path
    path.write_text(path.read_text().replace(f'name = "{pipeline.name}"', 'name = "other"'))
    assert cluster.run("pipeline", "start", path, check=False).returncode != 0
