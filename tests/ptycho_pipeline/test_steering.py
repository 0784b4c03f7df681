"""Watching and aborting the reconstruction of a pipeline's scan."""

import pytest

import lockstep
from lockstep import ptycho
from support.cluster import wait_until
from support.scans import read_image


@pytest.fixture
def client(shared_cluster):
    with lockstep.connect(shared_cluster.client_file) as connected:
        yield connected


def test_progress_has_the_image_and_abort_keeps_the_frames(
    start_detector, start_pipeline, client, small_scan, expected_image, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=1_000_000)
    handle = ptycho.Pipeline(client, pipeline.name)
    with pytest.raises(lockstep.NotFoundError, match="has no scan"):
        handle.abort_scan()
    updates = handle.watch_progress(timeout_seconds=60)
    detector.send_series(1)
    progress = next(update for update in updates if update.probe is not None and update.error is not None)
    assert progress.phase.shape == progress.amplitude.shape and progress.phase.max() == 255
    assert progress.frame_counts == {"expected": 100, "received": 100, "used": 100, "rejected": 0}
    assert 0 < progress.completed_round_count < progress.total_round_count == 1_000_000

    assert handle.abort_scan() == progress.scan_name
    assert next(update for update in updates if update.state != "reconstructing").state == "failed"
    (scan,) = pipeline.wait_for_scans(1)
    assert scan["error"] == "its reconstruction was aborted; the frames are kept"
    with pytest.raises(lockstep.LockstepError, match="has already finished"):
        handle.abort_scan(scan["name"])
    pipeline.cluster.run("reconstruct", scan["name"], *small_scan.get_arguments(output=result_path))
    assert read_image(result_path) == expected_image


def test_scan_that_is_aborted_early_is_still_stored(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(30))
    name = wait_until(lambda: pipeline.get_status()["scans"])[0]["name"]
    pipeline.cluster.run("pipeline", "abort", name)
    detector.send_frames(1, range(30, 100))
    detector.send_end(1)
    detector.send_series(2)
    first, second = pipeline.wait_for_scans(2)
    assert (first["state"], first["frame_count"], first["result_file"]) == ("failed", 100, "")
    assert "aborted" in first["error"]
    assert read_image(second["result_file"]) == expected_image
