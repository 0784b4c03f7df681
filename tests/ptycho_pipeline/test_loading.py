"""The solver's gang loads a scan while it is acquired, and faults meanwhile change no bit of the image."""

import time

import pytest

from support.cluster import kill_process, run_cluster, wait_until
from support.scans import read_image
from support.standing_pipeline import Pipeline

# Without the beam centre, the filter would wait for the end of the scan.
SETTINGS = {"ranks": 6, "beam_center": [40, 48], "idle_timeout": 300}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=4, slot_count=2, coordinator_count=3) as cluster:
        yield cluster


@pytest.fixture
def start_loading_pipeline(cluster, small_scan, tmp_path):
    yield lambda **options: Pipeline(cluster, tmp_path, small_scan.get_settings(**SETTINGS, **options))
    cluster.start()
    cluster.run("pipeline", "stop", tmp_path.name)


def wait_for_loading_attempt(pipeline, scan_index=0, attempt_number=1):
    """Return the attempt once it is loading, and a filter task has given it a batch."""

    def find_attempt():
        scans = sorted(pipeline.get_status()["scans"], key=lambda scan: scan["name"])
        if len(scans) <= scan_index or not scans[scan_index]["job_id"]:
            return None
        *_, filter_stage, solver = pipeline.cluster.get_job(scans[scan_index]["job_id"])["stages"]
        for attempt in solver["attempts"][attempt_number - 1 :]:
            is_started = attempt["state"] == "loading" and all(rank["pid"] for rank in attempt["ranks"])
            if is_started and filter_stage["succeeded_task_count"] > 0:
                return attempt

    return wait_until(find_attempt, timeout_seconds=90)


def kill_rank(pipeline, attempt):
    kill_process(attempt["ranks"][0]["pid"])


def kill_worker(pipeline, attempt):
    gateway_worker_ids = {gateway["worker_id"] for gateway in pipeline.get_status()["gateways"]}
    worker_id = min({rank["worker_id"] for rank in attempt["ranks"]} - gateway_worker_ids)
    pipeline.cluster.kill_node(f"worker-{worker_id}")


def kill_leader(pipeline, attempt):
    pipeline.cluster.kill_node(pipeline.cluster.get_leader_name())


@pytest.mark.parametrize("inject_fault, attempt_count", [(kill_rank, 2), (kill_worker, 2), (kill_leader, 1)])
def test_fault_while_loading_changes_no_bit(
    start_detector, start_loading_pipeline, expected_image, inject_fault, attempt_count
):
    detector = start_detector()
    pipeline = start_loading_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    inject_fault(pipeline, wait_for_loading_attempt(pipeline))
    detector.send_frames(1, range(50, 80))
    wait_for_loading_attempt(pipeline, attempt_number=attempt_count)
    last_frames_time = time.time()
    detector.send_frames(1, range(80, 100))
    detector.send_end(1)
    (scan,) = pipeline.wait_for_scans(1)
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    attempts = pipeline.cluster.get_job(scan["job_id"])["stages"][-1]["attempts"]
    assert [attempt["state"] for attempt in attempts] == ["fenced"] * (attempt_count - 1) + ["committed"]
    assert attempts[-1]["allocation_time"] < last_frames_time < attempts[-1]["slot_time"]


def test_next_scan_loads_on_the_slots_of_the_running_one(start_detector, start_loading_pipeline):
    detector = start_detector()
    pipeline = start_loading_pipeline(detector=detector.address, rounds=1_000_000)
    detector.send_series(1)
    job_id = wait_until(lambda: sum(scan["job_id"] for scan in pipeline.get_status()["scans"]))
    running = pipeline.cluster.wait_for_running_attempt(job_id)
    detector.send_start(2)
    detector.send_frames(2, range(50))
    loading = wait_for_loading_attempt(pipeline, scan_index=1)
    assert sorted(rank["worker_id"] for rank in loading["ranks"]) == sorted(
        rank["worker_id"] for rank in running["ranks"]
    )
    detector.send_end(2)
    pipeline.cluster.run("job", "cancel", job_id)
    next_job_id = max(scan["job_id"] for scan in pipeline.get_status()["scans"])
    assert pipeline.cluster.wait_for_running_attempt(next_job_id)["ranks"] == loading["ranks"]
    pipeline.cluster.run("job", "cancel", next_job_id)
