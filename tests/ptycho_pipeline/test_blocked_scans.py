"""Scans whose result file cannot be written or whose data cannot be read."""

import shutil

from support.cluster import wait_until
from support.scans import SMALL_FRAME_COUNT, encode_stored_frame_prefix, read_image
from support.standing_pipeline import Pipeline


def list_states(pipeline):
    return [scan["state"] for scan in pipeline.get_status()["scans"]]


def test_result_files_are_written_once_their_directory_works(
    start_detector, start_pipeline, expected_image, tmp_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    shutil.rmtree(pipeline.output_directory, ignore_errors=True)
    pipeline.output_directory.touch()
    for series_number in 1, 2:
        detector.send_series(series_number)
    wait_until(lambda: list_states(pipeline) == ["solved"] * 2)
    status = pipeline.get_status()
    assert all("Not a directory" in scan["warning"] and not scan["result_file"] for scan in status["scans"])
    assert "Not a directory" in wait_until(lambda: pipeline.get_status()["warnings"])[0]
    assert pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["state"] == "stopped"

    pipeline.output_directory.unlink()
    pipeline.cluster.run("pipeline", "start", pipeline.definition_path)
    for scan in pipeline.wait_for_scans(2):
        assert read_image(scan["result_file"]) == expected_image
        assert "directory" not in scan["warning"] and scan["scan_to_file_seconds"] > 0
    wait_until(lambda: not pipeline.get_status()["warnings"])


def test_missing_count_is_unknown_during_the_solve(start_detector, start_pipeline, small_scan, tmp_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions="{series}.csv")
    detector.send_series(1, [*range(10, SMALL_FRAME_COUNT), *range(50, 60)])
    wait_until(lambda: list_states(pipeline) == ["reconstructing"])
    assert pipeline.get_status()["scans"][0]["frame_counts"]["missing"] is None
    shutil.copy(small_scan.positions_path, tmp_path / "1.csv")
    counts = pipeline.wait_for_scans(1)[0]["frame_counts"]
    assert (counts["missing"], counts["duplicate"]) == (10, 10)


def test_later_scan_passes_an_unreadable_one(start_cluster, start_detector, small_scan, tmp_path):
    def find_warning():
        status = pipeline.get_status()
        return status["warnings"] and status["scans"][0]["warning"]

    cluster = start_cluster(worker_count=1, start_arguments=["--stream-replication-factor", 1])
    detector = start_detector()
    # The first scan's job waits for slots while its frames disappear.
    occupying_job_id = cluster.submit_program("--ranks", 8, "--priority", 10, "--", "sleep", 600)
    cluster.wait_for_running_attempt(occupying_job_id)
    pipeline = Pipeline(cluster, tmp_path, small_scan.get_settings(detector=detector.address, rounds=2))
    detector.send_series(1)
    wait_until(lambda: list_states(pipeline) == ["reconstructing"])
    for path in cluster.get_data_directory("worker-1").glob("storage/*.*"):
        if encode_stored_frame_prefix(50) in path.read_bytes():
            path.unlink()
    cluster.restart_node("worker-1")
    cluster.run("job", "cancel", occupying_job_id)
    detector.wait_for_connections(2)
    detector.send_series(2)
    try:
        wait_until(lambda: list_states(pipeline)[1:] == ["succeeded"], interval_seconds=0.5)
    except TimeoutError as error:
        jobs = [cluster.get_job(job["job_id"]) for job in cluster.list_jobs()]
        raise AssertionError(f"{pipeline.get_status()}\n{jobs}") from error
    assert "unreadable" in wait_until(find_warning, 5)
