"""`lockstep pipeline`."""

import shutil

import pytest
import zmq

import lockstep
from support.cluster import kill_process, run_lockstep, wait_until
from support.scans import bind_socket, read_image
from support.standing_pipeline import Pipeline


class PositionPublisher:
    def __init__(self, translations):
        self.socket, self.address = bind_socket(zmq.XPUB)
        self.socket.xpub_verbose = True
        self._x, self._y = translations.T.tolist()

    def wait_for_subscription(self):
        while self.socket.recv() != b"\x01":
            continue

    def send_batches(self, first_indices):
        for index in first_indices:
            batch = slice(index, index + 10)
            channels = {"x": self._x[batch], "y": self._y[batch]}
            self.socket.send_json({"message_type": "data", "frame_number": index} | channels)


@pytest.fixture
def publisher(small_scan):
    publisher = PositionPublisher(small_scan.read_translations())
    with publisher.socket:
        yield publisher


def test_handles_complete_short_and_empty_series(start_detector, start_pipeline, expected_image, result_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=[detector.address], receivers=3)
    repeated = pipeline.cluster.run("pipeline", "start", pipeline.definition_path, check=False)
    assert "already running" in repeated.stderr
    detector.send_series(1)
    detector.send_series(2, range(40))
    detector.send_series(3, [])
    detector.send_series(4)
    scans = sorted(pipeline.wait_for_scans(4), key=lambda scan: scan["name"])
    assert [scan["error"] for scan in scans] == ["", "", "the series ended without a frame", ""]
    assert pipeline.read_used_frames(2) == list(range(40))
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


def test_replaces_a_receiver_and_the_controller_during_a_scan(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, receivers=2)
    detector.wait_for_connections(2)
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


def test_joins_live_positions_by_index(start_detector, publisher, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address)
    publisher.wait_for_subscription()
    # The end of the first acquisition and the start of the second are lost, as is one batch.
    for series_number, first_indices in enumerate([range(0, 100, 10), [*range(0, 80, 10), 90]], 1):
        detector.send_start(series_number)
        publisher.send_batches(first_indices)
        detector.send_frames(series_number, range(100))
        detector.send_end(series_number)
        assert pipeline.wait_for_scans(series_number)[-1]["error"] == ""
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    assert pipeline.read_used_frames(2) == [*range(80), *range(90, 100)]


def test_live_positions_survive_the_controller(start_detector, publisher, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address)

    def send_half(first_index):
        publisher.wait_for_subscription()
        detector.wait_for_connections(1)
        detector.send_frames(1, range(first_index, first_index + 50))
        pipeline.wait_for_frames(first_index + 50)
        publisher.send_batches(range(first_index, first_index + 50, 10))
        counts = [5] * (1 + first_index // 50)
        wait_until(lambda: [stream["record_count"] for stream in pipeline.list_position_streams()] == counts)

    detector.send_start(1)
    send_half(0)
    pipeline.kill_services()
    send_half(50)
    detector.send_end(1)
    pipeline.wait_for_scans(1)
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    assert pipeline.list_position_streams() == []


def test_scan_does_not_take_the_live_positions_of_the_next(
    start_detector, publisher, start_pipeline, expected_image
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address)
    publisher.wait_for_subscription()
    detector.send_series(1)
    pipeline.wait_for_frames(100)
    detector.send_start(2)
    detector.send_frames(2, range(50))
    pipeline.wait_for_frames(50)
    publisher.send_batches(range(0, 90, 10))
    detector.send_frames(2, range(50, 100))
    pipeline.wait_for_frames(100)
    publisher.send_batches([90])
    detector.send_end(2)
    first_scan, second_scan = pipeline.wait_for_scans(2)
    assert "sent no positions" in first_scan["error"] and second_scan["error"] == ""
    assert read_image(pipeline.output_directory / "2-test.h5") == expected_image


def test_scan_without_a_start_message_keeps_its_live_positions(
    start_detector, publisher, start_pipeline, small_scan, expected_image, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address)
    publisher.wait_for_subscription()
    detector.send_frames(1, range(100))
    (scan,) = wait_until(lambda: pipeline.cluster.run_json("pipeline", "status", pipeline.name)["scans"])
    publisher.send_batches(range(0, 100, 10))
    detector.send_end(1)
    wait_until(lambda: "stored" in pipeline.cluster.run("pipeline", "status", pipeline.name).stdout)
    arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
    geometry = ["--energy", 10_000, "--distance", 2, "--pixel-size", 75e-6]
    pipeline.cluster.run("reconstruct", scan["name"], *arguments, *geometry)
    assert read_image(result_path) == expected_image


def test_failed_scan_keeps_its_live_positions(
    start_detector, publisher, start_pipeline, small_scan, expected_image, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address, crop=32)
    publisher.wait_for_subscription()
    detector.send_series(1)
    publisher.send_batches(range(0, 100, 10))
    (scan,) = pipeline.wait_for_scans(1)
    assert "a cropped frame is 32 x 32" in scan["error"]
    arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
    pipeline.cluster.run("reconstruct", scan["name"], *arguments)
    assert read_image(result_path) == expected_image


def test_wrong_channel_is_the_error_of_the_scan(start_detector, publisher, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, positions=publisher.address, x_channel="z")
    publisher.wait_for_subscription()
    publisher.send_batches([0])
    detector.send_series(1)
    assert 'no channel "z"; the channels are ["x", "y"]' in pipeline.wait_for_scans(1)[0]["error"]


def test_stop_during_a_scan_reconstructs_its_frames(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    pipeline.wait_for_frames(50)
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    assert pipeline.read_used_frames(1) == list(range(50))


@pytest.mark.parametrize("is_stopped, idle_timeout", [(False, 1), (True, 600)])
def test_unreported_scan_of_a_failed_receiver_ends(start_detector, start_pipeline, is_stopped, idle_timeout):
    pipeline = start_pipeline(detector=start_detector().address, idle_timeout=idle_timeout)
    cluster = pipeline.cluster
    # A receiver leaves this state if it fails between create_stream and its next report.
    with lockstep.connect(cluster.client_file) as client:
        client.create_stream(f"{pipeline.name}/1-test", is_raw=True, idle_timeout_seconds=idle_timeout)
    kill_process(wait_until(lambda: cluster.get_job(pipeline.job_id)["stages"][0]["running_tasks"][0]["pid"]))
    if is_stopped:
        cluster.run("pipeline", "stop", pipeline.name)
    wait_until(lambda: cluster.run_json("pipeline", "status", pipeline.name)["scans"][0]["state"] == "stored")


def test_scan_survives_the_leader_and_the_worker_of_its_receiver(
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
    (receiver,) = wait_until(lambda: cluster.get_job(pipeline.job_id)["stages"][0]["running_tasks"])
    cluster.kill_node(f"worker-{receiver['worker_id']}")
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
    ],
)
def test_invalid_definition_names_the_cause(tmp_path, text, expected_error):
    (tmp_path / "pipeline.toml").write_text(text)
    result = run_lockstep("pipeline", "start", tmp_path / "pipeline.toml", check=False)
    assert result.returncode == 1 and expected_error in result.stderr
