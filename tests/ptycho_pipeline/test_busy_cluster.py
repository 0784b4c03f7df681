"""Scans with default settings on a cluster that other work fills."""

import contextlib
import time

import pytest

from support.cluster import REPOSITORY_DIRECTORY, wait_until
from support.python_client import connect_test_module
from support.standing_pipeline import Pipeline

WAITING_SOLVER = """
def solve_after_release(gang, scan):
    import os, time
    if gang.rank == 1 and not os.path.exists("{directory}/solving"):
        open("{directory}/solving", "w").close()
        while not os.path.exists("{directory}/release"):
            time.sleep(0.05)
    return solve_scan(gang, scan)
"""


def start_waiting_pipeline(cluster, directory, settings):
    """Rank 1 of the first scan waits for the file `release` in `directory`."""
    source = (REPOSITORY_DIRECTORY / "examples/numpy_solver.py").read_text()
    (directory / "solver.py").write_text(source + WAITING_SOLVER.format(directory=directory))
    return Pipeline(cluster, directory, settings | dict(solver="solver.py:solve_after_release", rounds=2))


def test_consecutive_scans_evict_only_the_youngest_tasks(start_cluster, start_detector, small_scan, tmp_path):
    def run_until_scans_end(index):
        with open(tmp_path / "starts", "a") as file:
            print(index, file=file)
        while not (tmp_path / "ended").exists():
            time.sleep(0.1)
        return index

    def list_started_tasks():
        return [int(line) for line in (tmp_path / "starts").read_text().split()]

    (tmp_path / "starts").touch()
    cluster, detector = start_cluster(worker_count=2, slot_count=5), start_detector()
    pipeline = start_waiting_pipeline(cluster, tmp_path, small_scan.get_settings(detector=detector.address))
    with connect_test_module(cluster, __name__) as client:
        job = client.parallelize(range(14), 14).map(run_until_scans_end).submit()
        wait_until(lambda: len(list_started_tasks()) == 10)
        detector.send_series(1)
        wait_until((tmp_path / "solving").exists)
        detector.send_series(2)
        wait_until(lambda: sum(scan["job_id"] > 0 for scan in pipeline.get_status()["scans"]) >= 2)
        (tmp_path / "release").touch()
        assert [scan["state"] for scan in pipeline.wait_for_scans(2)] == ["succeeded"] * 2
        (tmp_path / "ended").touch()
        assert job.collect() == list(range(14))
    assert [list_started_tasks().count(index) for index in range(7)] == [1] * 7


def test_later_scan_passes_one_with_a_blocked_rank(start_cluster, start_detector, small_scan, tmp_path):
    def get_scans_by_state():
        return {scan["state"]: scan for scan in pipeline.get_status()["scans"]}

    cluster, detector = start_cluster(worker_count=2, slot_count=4), start_detector()
    pipeline = start_waiting_pipeline(cluster, tmp_path, small_scan.get_settings(detector=detector.address))
    detector.send_series(1)
    wait_until((tmp_path / "solving").exists)
    detector.send_series(2)
    wait_until(lambda: "succeeded" in get_scans_by_state(), timeout_seconds=90, interval_seconds=0.5)
    assert "waits for user code in rank 1" in get_scans_by_state()["reconstructing"]["warning"]
    (tmp_path / "release").touch()
    for scan in pipeline.wait_for_scans(2):
        assert scan["state"] == "succeeded" and "user code" not in scan["warning"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the blocked gang keeps its slots")
def test_later_scan_passes_a_blocked_one_if_only_one_gang_fits(
    start_cluster, start_detector, small_scan, tmp_path
):
    def has_result():
        return any(scan["state"] == "succeeded" for scan in pipeline.get_status()["scans"])

    cluster, detector = start_cluster(worker_count=2, slot_count=3), start_detector()
    settings = small_scan.get_settings(detector=detector.address, ranks=4)
    pipeline = start_waiting_pipeline(cluster, tmp_path, settings)
    detector.send_series(1)
    wait_until((tmp_path / "solving").exists)
    detector.send_series(2)
    wait_until(
        lambda: any("user code" in scan["warning"] for scan in pipeline.get_status()["scans"]),
        timeout_seconds=90,
        interval_seconds=0.5,
    )
    with contextlib.suppress(TimeoutError):
        wait_until(has_result, timeout_seconds=5, interval_seconds=0.5)
    assert has_result()


@pytest.mark.parametrize("has_own_solver", [False, True])
def test_default_scan_shrinks_to_the_slots_that_another_gang_leaves(
    start_cluster, start_detector, small_scan, tmp_path, has_own_solver
):
    def list_attempts():
        return cluster.get_job(pipeline.get_status()["scans"][0]["job_id"])["stages"][-1]["attempts"]

    cluster, detector = start_cluster(worker_count=2, slot_count=5), start_detector()
    cluster.wait_for_running_attempt(cluster.submit_program("--ranks", 8, "--", "sleep", 600))
    settings = small_scan.get_settings(detector=detector.address, rounds=2)
    del settings["ranks"]
    if has_own_solver:
        settings["solver"] = f"{REPOSITORY_DIRECTORY}/examples/numpy_solver.py:solve_scan"
    pipeline = Pipeline(cluster, tmp_path, settings)
    detector.send_series(1)
    pipeline.wait_for_frames(100)
    wait_until(list_attempts, timeout_seconds=90)
    assert [len(attempt["ranks"]) for attempt in list_attempts()] in ([1], [2])


def test_scan_from_a_file_shrinks_to_the_slots_that_another_gang_leaves(
    start_cluster, small_scan, result_path
):
    cluster = start_cluster(worker_count=2, slot_count=5)
    cluster.wait_for_running_attempt(cluster.submit_program("--ranks", 8, "--", "sleep", 600))
    arguments = small_scan.get_arguments(output=result_path, rounds=2)
    arguments = [text for text in arguments if not text.startswith("--ranks")]
    report = cluster.run_json("reconstruct", small_scan.scan_path, *arguments)
    (attempt,) = cluster.get_job(report["job_id"])["stages"][-1]["attempts"]
    assert len(attempt["ranks"]) in (1, 2)
