"""`lockstep pipeline`."""

import json
import shutil

import h5py
import pytest
import zmq

from support.cluster import kill_process, run_lockstep, wait_until
from support.scans import bind_socket, read_image


class Pipeline:
    def __init__(self, cluster, directory, settings):
        self.cluster, self.name = cluster, directory.name
        self.definition_path = directory / "pipeline.toml"
        self.output_directory = directory / "results"
        settings = {"name": self.name, "output_directory": "results"} | settings
        self.definition_path.write_text("".join(f"{key} = {json.dumps(settings[key])}\n" for key in settings))
        self.job_id = cluster.run_json("pipeline", "start", self.definition_path)["job_id"]

    def wait_for_scans(self, scan_count):
        """Return the scans once there are `scan_count` and all have succeeded or failed."""

        def list_finished_scans():
            scans = self.cluster.run_json("pipeline", "status", self.name)["scans"]
            if len(scans) == scan_count and all(scan["state"] in ("succeeded", "failed") for scan in scans):
                return scans

        return wait_until(list_finished_scans)

    def kill_services(self):
        for stage in self.cluster.get_job(self.job_id)["stages"]:
            kill_process(stage["running_tasks"][0]["pid"])


@pytest.fixture
def start_pipeline(shared_cluster, small_scan, tmp_path):
    yield lambda **overrides: Pipeline(shared_cluster, tmp_path, small_scan.get_settings(**overrides))
    assert shared_cluster.run_json("pipeline", "stop", tmp_path.name)["state"] == "stopped"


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
    with h5py.File(pipeline.output_directory / "2-test.h5") as result:
        assert list(result["entry_1/frames/frame_index"]) == list(range(40))
    assert read_image(pipeline.output_directory / "4-test.h5") == expected_image
    pipeline.cluster.run("pipeline", "export", scans[0]["name"], "--output", result_path)
    assert read_image(result_path) == expected_image


def test_repeated_series_starts_from_the_previous_probe(start_detector, start_pipeline, small_scan, result_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, reuse_probe=True)
    for scan_count in (1, 2):
        detector.send_series(1)
        pipeline.wait_for_scans(scan_count)
    arguments = small_scan.get_arguments(probe=pipeline.output_directory / "1-test.h5", output=result_path)
    pipeline.cluster.run("reconstruct", small_scan.scan_path, *arguments)
    assert read_image(pipeline.output_directory / "1-test_2.h5") == read_image(result_path)


def test_replaces_a_receiver_and_the_controller_during_a_scan(start_detector, start_pipeline, expected_image):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, receivers=2)
    detector.wait_for_connections(2)
    detector.send_start(1)
    detector.send_frames(1, range(50))

    def is_first_half_stored():
        scans = pipeline.cluster.run_json("pipeline", "status", pipeline.name)["scans"]
        return scans and scans[0]["frame_count"] == 50 and scans[0]["job_id"] > 0

    wait_until(is_first_half_stored)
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


def test_joins_live_positions_by_index(start_detector, start_pipeline, small_scan, expected_image):
    detector = start_detector()
    position_socket, position_address = bind_socket(zmq.XPUB)
    pipeline = start_pipeline(detector=detector.address, positions=position_address)
    position_socket.recv()
    x, y = small_scan.read_translations().T.tolist()

    def send_scan(series_number, batch_starts):
        position_socket.send_json({"message_type": "series-start"})
        detector.send_start(series_number)
        for start in batch_starts:
            batch = {"frame_number": start, "x": x[start : start + 20], "y": y[start : start + 20]}
            position_socket.send_json({"message_type": "data"} | batch)
        position_socket.send_json({"message_type": "series-end"})
        detector.send_frames(series_number, range(100))
        detector.send_end(series_number)
        assert pipeline.wait_for_scans(series_number)[-1]["error"] == ""

    with position_socket:
        send_scan(1, range(0, 100, 20))
        send_scan(2, [0, 20, 60, 80])
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    with h5py.File(pipeline.output_directory / "2-test.h5") as result:
        assert list(result["entry_1/frames/frame_index"]) == [*range(40), *range(60, 100)]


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
