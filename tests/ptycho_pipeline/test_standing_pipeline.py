"""`lockstep pipeline`."""

import os
import shutil
import signal

import pytest

from support.cluster import is_process_running, run_lockstep, wait_until
from support.scans import read_image
from support.standing_pipeline import Pipeline


def test_handles_complete_short_and_empty_series(start_detector, start_pipeline, expected_image, result_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=[detector.address])
    repeated = pipeline.cluster.run("pipeline", "start", pipeline.definition_path, check=False)
    assert "already running" in repeated.stderr
    detector.send_series(1)
    detector.send_series(2, range(40))
    detector.send_series(3, [])
    detector.send_series(4)
    scans = sorted(pipeline.wait_for_scans(4), key=lambda scan: scan["name"])
    assert [scan["error"] for scan in scans] == ["", "", "the series ended without a frame", ""]
    assert pipeline.read_used_frames(2) == list(range(40))
    assert scans[1]["frame_counts"]["missing"] == 60 and "60 of 100 frames are missing" in scans[1]["warning"]
    assert read_image(pipeline.output_directory / "4-test.h5") == expected_image
    pipeline.cluster.run("pipeline", "export", scans[0]["name"], "--output", result_path)
    assert read_image(result_path) == expected_image


def test_repeated_series_uses_the_previous_probe(start_detector, start_pipeline, small_scan, result_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, reuse_probe=True)
    detector.send_start(1)
    detector.send_frames(1, range(100))
    pipeline.wait_for_frames(100)
    # The second series is complete before the first is solved, so its gang has to wait for its turn.
    detector.send_end(1)
    detector.send_series(1)
    pipeline.wait_for_scans(2)
    arguments = small_scan.get_arguments(probe=pipeline.output_directory / "1-test.h5", output=result_path)
    pipeline.cluster.run("reconstruct", small_scan.scan_path, *arguments)
    assert read_image(pipeline.output_directory / "1-test_2.h5") == read_image(result_path)


def test_backlog_is_solved_in_order_with_slots_for_one_gang(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, ranks=17, rounds=2)
    for series_number in range(8, 13):
        detector.send_series(series_number)
    jobs = [pipeline.cluster.get_job(scan["job_id"]) for scan in pipeline.wait_for_scans(5)]
    attempts = [job["stages"][-1]["attempts"][-1] for job in jobs]
    times = [attempt[key] for attempt in attempts for key in ("slot_time", "end_time")]
    assert times == sorted(times)


def test_replaced_controller_exits_while_its_worker_is_paused(
    start_cluster, start_detector, small_scan, tmp_path
):
    cluster = start_cluster()
    pipeline = Pipeline(cluster, tmp_path, small_scan.get_settings(detector=start_detector().address))

    def find_controller():
        tasks = cluster.get_job(pipeline.job_id)["stages"][-1]["running_tasks"]
        return next((task for task in tasks if task["pid"]), None)

    controller = wait_until(find_controller)
    workers = cluster.run_json("status")["workers"]
    (worker_pid,) = (worker["pid"] for worker in workers if worker["worker_id"] == controller["worker_id"])
    os.kill(worker_pid, signal.SIGSTOP)
    try:
        wait_until(lambda: not is_process_running(controller["pid"]))
    finally:
        os.kill(worker_pid, signal.SIGCONT)


def test_second_start_message_begins_another_scan(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    detector.send_series(1)
    assert [scan["frame_count"] for scan in pipeline.wait_for_scans(2)] == [50, 100]
    assert read_image(pipeline.output_directory / "1-test_2.h5") == expected_image


def test_different_frames_with_one_index_fail_the_scan(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    detector.frames = detector.frames[::-1]
    detector.send_frames(1, [7])
    detector.send_end(1)
    (scan,) = pipeline.wait_for_scans(1)
    assert "two different frames with index 7" in scan["error"]
    attempts = pipeline.cluster.get_job(scan["job_id"])["stages"][-1]["attempts"]
    assert sum("index 7" in attempt["abort_reason"] for attempt in attempts) == 1
    datasets = pipeline.cluster.run_json("data", "list", scan["name"])["datasets"]
    assert [dataset["is_sealed"] for dataset in datasets] == [True, True]


def test_result_file_of_a_deleted_scan_is_kept(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_series(1, range(40))
    pipeline.cluster.run("pipeline", "delete", pipeline.wait_for_scans(1)[0]["name"])
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    assert pipeline.read_used_frames(1) == list(range(40))
    (new_path,) = set(pipeline.output_directory.glob("*.h5")) - {pipeline.output_directory / "1-test.h5"}
    assert read_image(new_path) == expected_image


def test_replaces_a_gateway_and_the_controller_during_a_scan(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.wait_for_connections(1)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    pipeline.wait_for_frames(50)
    pipeline.kill_services()
    detector.wait_for_connections(1)
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    pipeline.wait_for_scans(1)
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image


def test_waits_for_the_position_file_of_a_series(start_detector, start_pipeline, small_scan, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions="scan-{series}.csv")
    detector.send_series(12)
    wait_until(lambda: "reconstructing" in pipeline.cluster.run("pipeline", "status", pipeline.name).stdout)
    shutil.copy(small_scan.positions_path, pipeline.definition_path.with_name("scan-12.csv"))
    pipeline.wait_for_scans(1)
    assert read_image(pipeline.output_directory / "12-test.h5") == expected_image


def test_repeated_series_number_needs_a_new_position_file(
    start_detector, start_pipeline, small_scan, tmp_path
):
    shutil.copy(small_scan.positions_path, tmp_path / "scan-1.csv")
    detector = start_detector()
    # Without position_axes, the solver would undo the swap of the columns below.
    pipeline = start_pipeline(detector=detector.address, positions="scan-{series}.csv", position_axes="x,y")
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    detector.send_series(1)
    wait_until(lambda: "reconstructing" in pipeline.cluster.run("pipeline", "status", pipeline.name).stdout)
    header, first_row, second_row, *rows = small_scan.positions_path.read_text().splitlines()
    (tmp_path / "scan-1.csv").write_text("\n".join([header, second_row, first_row, *rows]))
    pipeline.wait_for_scans(2)
    first_path, second_path = pipeline.output_directory.glob("*.h5")
    assert read_image(first_path) != read_image(second_path)


def test_stop_during_a_scan_reconstructs_its_frames(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    pipeline.wait_for_frames(50)
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    assert pipeline.read_used_frames(1) == list(range(50))


def test_series_is_complete_without_an_end_message(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, idle_timeout=600)
    detector.send_start(1)
    detector.send_frames(1, range(100))
    (scan,) = pipeline.wait_for_scans(1)
    assert read_image(scan["result_file"]) == expected_image
    detector.send_end(1)
    assert pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["scans"] == [scan]


def test_lost_start_message_uses_the_previous_geometry_with_a_warning(
    start_detector, start_pipeline, expected_image
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_series(1)
    pipeline.wait_for_scans(1)
    detector.send_frames(2, range(100))
    detector.send_end(2)
    scan = pipeline.wait_for_scans(2)[1]
    assert "start message did not arrive" in scan["warning"]
    assert read_image(scan["result_file"]) == expected_image


def test_burst_of_series_is_stored_in_order(start_detector, shared_cluster, tmp_path):
    detector = start_detector()
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": detector.address})
    for series_number in range(50):
        detector.send_series(series_number, range(2))
    scans = shared_cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert [scan["name"] for scan in scans] == [f"{pipeline.name}/{number}-test" for number in range(50)]
    assert {scan["warning"] for scan in scans} == {"only 2 of 100 frames are stored"}
    for limit, expected_count in [(1, 1), (7, 7), (50, 50), (0, 50)]:
        status = shared_cluster.run_json("pipeline", "status", pipeline.name, "--limit", limit)
        assert (len(status["scans"]), "omits_older_scans" in status) == (expected_count, expected_count < 50)
        assert (scans[0] in status["scans"]) == (expected_count == 50)


def test_retention_deletes_only_scans_that_succeeded(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, retention_days=1.5 / 86400)
    detector.send_series(1, [])
    detector.send_series(2)
    wait_until((pipeline.output_directory / "2-test.png").exists)
    assert pipeline.wait_for_scans(1)[0]["state"] == "failed"
    assert read_image(pipeline.output_directory / "2-test.h5") == expected_image


def test_new_job_finishes_the_scan_of_a_cancelled_one(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.wait_for_connections(1)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    pipeline.wait_for_frames(50)
    pipeline.cluster.run("job", "cancel", pipeline.job_id, "--force")
    detector.wait_for_disconnections(1)
    pipeline = start_pipeline(detector=detector.address)
    detector.wait_for_connections(1)
    detector.send_frames(1, range(50, 100))
    detector.send_end(1)
    assert read_image(pipeline.wait_for_scans(1)[0]["result_file"]) == expected_image


def test_scan_survives_the_leader_and_the_worker_of_its_gateway(
    start_cluster, start_detector, small_scan, expected_image, tmp_path
):
    cluster, detector = start_cluster(coordinator_count=3), start_detector()
    pipeline = Pipeline(cluster, tmp_path, small_scan.get_settings(detector=detector.address))
    detector.wait_for_connections(1)
    detector.send_start(1)
    detector.send_frames(1, range(30))
    cluster.kill_node(cluster.get_leader_name())
    detector.send_frames(1, range(30, 60))
    pipeline.wait_for_frames(60)
    stages = cluster.get_job(pipeline.job_id)["stages"]
    assert [task["pid"] > 0 for stage in stages for task in stage["running_tasks"]] == [True] * 3
    gateway = pipeline.get_status()["gateways"][0]
    cluster.kill_node(f"worker-{gateway['worker_id']}")
    detector.wait_for_connections(1)
    detector.send_frames(1, range(60, 100))
    detector.send_end(1)
    assert pipeline.wait_for_scans(1)[0]["error"] == ""
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image


@pytest.mark.parametrize(
    "text, expected_error",
    [
        ('name = "a"\nround = 3', "line 2: round: unknown key"),
        ("name = ", "line 1"),
        ('name = "a"', "detector is required"),
        ('name = "a"\ndetector = "eiger"\nranks = 0', "ranks"),
        ('name = "a"\nretention_days = nan', "line 2: retention_days: expected a finite number"),
        ('name = "a"\ndetector = "eiger"\ndistance = 0', "distance"),
    ],
)
def test_invalid_definition_names_the_cause(tmp_path, text, expected_error):
    (tmp_path / "pipeline.toml").write_text(text)
    result = run_lockstep("pipeline", "start", tmp_path / "pipeline.toml", check=False)
    assert result.returncode == 1 and expected_error in result.stderr


def test_reconstruct_and_pipeline_reserve_rank_resources(
    start_cluster, start_detector, small_scan, tmp_path, result_path
):
    cluster = start_cluster(worker_count=3, start_arguments=["--gpus", "a", "b", "c"])
    options = dict(ranks=2, cores_per_rank=2, gpus_per_rank=1, memory_per_rank="500MB", rounds=100_000)

    def check_reservation_and_cancel_job():
        def get_used_resources():
            workers = cluster.get_status()["workers"]
            names = ["gpu_count", "memory_bytes", "slot_count"]
            used = [[worker[name] - worker[f"free_{name}"] for name in names] for worker in workers]
            return [resources for resources in used if resources[0] > 0]

        wait_until(lambda: get_used_resources() == [[1, 500_000_000, 2]] * 2)
        cluster.run("job", "cancel", cluster.list_jobs()[-1]["job_id"])
        wait_until(lambda: not get_used_resources())

    arguments = small_scan.get_arguments(output=result_path, **options)
    command = cluster.start_command("reconstruct", small_scan.scan_path, *arguments)
    check_reservation_and_cancel_job()
    command.communicate(timeout=60)

    detector = start_detector()
    Pipeline(cluster, tmp_path, small_scan.get_settings(detector=detector.address, **options))
    detector.send_series(1)
    check_reservation_and_cancel_job()


def test_pipeline_without_a_solver_stores_frames_and_positions(
    start_detector, start_pipeline, small_scan, expected_image, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, solver="none")
    detector.send_series(1)
    wait_until(lambda: pipeline.get_status()["scan_counts"] == {"stored": 1})
    arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
    pipeline.cluster.run("reconstruct", f"{pipeline.name}/1", *arguments)
    assert read_image(result_path) == expected_image
