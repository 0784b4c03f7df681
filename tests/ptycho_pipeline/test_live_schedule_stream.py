"""`--schedule live` during a scan."""

import contextlib

import numpy as np
import pytest

import lockstep
from lockstep import ptycho
from support.cluster import get_gang_stage, kill_process, wait_until
from support.forward_model import SIDE
from support.long_scans import compute_data_error, make_long_scan, read_result
from support.scans import ScriptedDetector, read_image, wait_for_report
from support.standing_pipeline import Pipeline

FRAME_COUNT = 1200
PIXEL_SIZE = 1.23984198e-10 * 2.0 / (SIDE * 75e-6)  # For the geometry of ScriptedDetector.


@pytest.fixture(scope="module")
def scan():
    return make_long_scan()


@pytest.fixture
def settings(scan, tmp_path):
    translations = scan.positions[:, ::-1] * PIXEL_SIZE
    np.savetxt(tmp_path / "xy.csv", translations, "%.12g", ",", header="x,y", comments="")
    np.save(tmp_path / "probe.npy", scan.given_probe)
    files = {"positions": str(tmp_path / "xy.csv"), "probe": str(tmp_path / "probe.npy")}
    return files | {"schedule": "live", "window_frames": 300, "ranks": 10, "rounds": 60}


@pytest.fixture
def start_detector(scan):
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(ScriptedDetector(scan.frames.astype(np.uint16))))


def send_start(detector):
    detector.send_start(1, beam_center_x=SIDE // 2, beam_center_y=SIDE // 2)


def get_solver(pipeline):
    job_id = wait_until(lambda: next((scan["job_id"] for scan in pipeline.get_status()["scans"]), 0))
    return get_gang_stage(pipeline.cluster.get_job(job_id))


def wait_for_checkpoint(pipeline, round_number):
    wait_until(lambda: get_solver(pipeline)["acknowledged_round"] >= round_number)


def format_options(settings):
    return [f"--{key.replace('_', '-')}={value}" for key, value in settings.items()]


def solve_stored_scan(cluster, scan_name, settings, path):
    options = format_options(settings | {"ranks": 2})
    return cluster.run_json("reconstruct", scan_name, *options, "--output", path)


def assert_equal_to_stored_scan(pipeline, settings, result_path):
    (status,) = pipeline.wait_for_scans(1)
    report = solve_stored_scan(pipeline.cluster, status["name"], settings, result_path)
    assert report["schedule"] == "live" and status["frame_counts"] == report["frame_counts"]
    assert read_image(status["result_file"]) == read_image(result_path)
    assert pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopped"
    return status


def test_image_grows_during_a_scan_that_ends_early(
    shared_cluster, start_detector, scan, settings, tmp_path, result_path
):
    detectors = start_detector(), start_detector()
    pipeline = Pipeline(shared_cluster, tmp_path, settings | {"detector": [d.address for d in detectors]})
    indices = [index for index in range(1000) if index % 37 != 5]
    for parity, detector in enumerate(detectors):
        send_start(detector)
        detector.send_frames(1, [index for index in indices if index % 2 == parity and index < 800])
    with lockstep.connect(shared_cluster.client_file) as client:
        updates = ptycho.Pipeline(client, pipeline.name).watch_progress(timeout_seconds=60)
        progress = next(update for update in updates if update.completed_round_count > 150)
    assert progress.state == "receiving" and progress.frame_counts["used"] > 550
    # The phase is constant where no window has been.
    assert progress.phase[40:110].std() > 20 and progress.phase[200:].std() == 0

    # One socket is far ahead of the other, which must not close a block.
    for parity, detector in enumerate(detectors):
        detector.send_frames(1, [index for index in indices if index % 2 == parity and index >= 790])
        detector.send_end(1)
    status = assert_equal_to_stored_scan(pipeline, settings, result_path)
    assert status["version"] == 1
    assert (status["frame_counts"]["used"], status["frame_counts"]["duplicate"]) == (len(indices), 10)
    image, _, used_indices, positions = read_result(result_path)
    assert list(used_indices) == indices and image.shape == tuple(positions.max(0) + SIDE)
    assert compute_data_error(scan, result_path) < 0.03


def test_late_frames_cause_a_new_version(shared_cluster, start_detector, settings, tmp_path, result_path):
    detector = start_detector()
    options = format_options(settings)
    process = shared_cluster.start_command(
        "reconstruct", detector.address, *options, "--name", tmp_path.name, "--output", result_path, "--json"
    )
    send_start(detector)
    detector.send_frames(1, [*range(160), *range(165, 900)])

    def has_passed_the_gap():
        prefix = f"reconstruct {tmp_path.name}"
        job_ids = [job["job_id"] for job in shared_cluster.list_jobs() if job["name"].startswith(prefix)]
        return job_ids and get_gang_stage(shared_cluster.get_job(job_ids[0]))["acknowledged_round"] >= 150

    wait_until(has_passed_the_gap)
    detector.send_frames(1, [*range(158, 165), *range(900, FRAME_COUNT)])
    detector.send_end(1)
    counts = wait_for_report(process)["frame_counts"]
    assert (counts["used"], counts["rejected"], counts["duplicate"]) == (FRAME_COUNT, 0, 2)
    solve_stored_scan(shared_cluster, f"{tmp_path.name}/1", settings, tmp_path / "stored.h5")
    assert read_image(tmp_path / "stored.h5") == read_image(result_path)


def test_lost_worker_and_leader_change_no_bit(start_cluster, start_detector, settings, tmp_path, result_path):
    cluster = start_cluster(worker_count=5, slot_count=4, coordinator_count=3)
    detector = start_detector()
    settings |= {"position_mode": "refined", "ranks": 8}
    pipeline = Pipeline(cluster, tmp_path, settings | {"detector": detector.address, "minimum_ranks": 4})
    send_start(detector)
    detector.send_frames(1, range(600))
    wait_for_checkpoint(pipeline, 150)
    gateway_worker_ids = {gateway["worker_id"] for gateway in pipeline.get_status()["gateways"]}
    ranks = get_solver(pipeline)["attempts"][-1]["ranks"]
    if worker_ids := {rank["worker_id"] for rank in ranks} - gateway_worker_ids:
        cluster.kill_node(f"worker-{min(worker_ids)}")
    else:
        kill_process(ranks[0]["pid"])
    detector.send_frames(1, range(600, 900))
    wait_for_checkpoint(pipeline, 210)
    cluster.kill_node(cluster.get_leader_name())
    detector.send_frames(1, range(900, FRAME_COUNT))
    detector.send_end(1)
    status = assert_equal_to_stored_scan(pipeline, settings, result_path)
    assert status["version"] == 1 and status["frame_counts"]["used"] == FRAME_COUNT
    assert get_solver(pipeline)["attempts"][-1]["restored_round"] >= 150


def test_retried_batch_fallback_counts_each_frame_once(shared_cluster, start_detector, settings, tmp_path):
    detector = start_detector()
    overrides = {"detector": detector.address, "window_frames": FRAME_COUNT, "rounds": 1000, "skip_frames": 7}
    pipeline = Pipeline(shared_cluster, tmp_path, settings | overrides)
    send_start(detector)
    detector.send_frames(1, range(FRAME_COUNT))
    detector.send_end(1)
    wait_for_checkpoint(pipeline, 10)
    kill_process(get_solver(pipeline)["attempts"][-1]["ranks"][0]["pid"])
    (status,) = pipeline.wait_for_scans(1)
    assert status["warning"].count("the batch schedule was used") == 1
    assert (status["frame_counts"]["rejected"], status["frame_counts"]["duplicate"]) == (7, 0)
    assert get_solver(pipeline)["attempts"][-1]["restored_round"] >= 10
    shared_cluster.run("pipeline", "stop", pipeline.name)


def test_pipeline_needs_a_slot_for_the_filter(shared_cluster, start_detector, settings, tmp_path):
    with pytest.raises(AssertionError, match="32 ranks and the 1 filter slots"):
        Pipeline(shared_cluster, tmp_path, settings | {"detector": start_detector().address, "ranks": 32})
