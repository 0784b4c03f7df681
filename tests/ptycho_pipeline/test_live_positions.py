"""Live positions in a pipeline. position_pairing_test.cpp tests the pairing rule."""

import os
import signal
import socket
import struct
import time

import h5py
import pytest
import zmq

from support.cluster import DEFAULT_TIMEOUT_SECONDS, kill_process, wait_until
from support.scans import bind_socket, read_image, wait_for_report

ALL_BATCHES = range(0, 100, 10)
PANDABOX_HEADER = b"""<header>
<data missed="0" process="Scaled" format="Framed" sample_bytes="16" />
<fields>
<field name="INENC1.VAL" type="double" capture="Mean" scale="1" offset="0" units="m" />
<field name="INENC2.VAL" type="double" capture="Mean" scale="1" offset="0" units="m" />
</fields>
</header>

"""


class PositionPublisher:
    def __init__(self, translations):
        self.socket, self.address = bind_socket(zmq.XPUB)
        self.socket.xpub_verbose = True
        self.translations = translations

    def wait_for_subscription(self):
        while self.socket.recv() != b"\x01":
            continue

    def send_batches(self, first_indices, scale=1, **fields):
        for index in first_indices:
            x, y = (scale * self.translations[index:index + 10]).T.tolist()
            self.socket.send_json({"message_type": "data", "frame_number": index, "x": x, "y": y} | fields)


@pytest.fixture
def publisher(small_scan):
    publisher = PositionPublisher(small_scan.read_translations())
    with publisher.socket:
        yield publisher


@pytest.fixture
def start_beamline(start_detector, publisher, start_pipeline):
    def start_detector_and_pipeline(**settings):
        detector = start_detector()
        pipeline = start_pipeline(detector=detector.address, positions=publisher.address, **settings)
        publisher.wait_for_subscription()
        detector.wait_for_connections(1)
        return detector, pipeline

    return start_detector_and_pipeline


@pytest.fixture
def reconstruct_again(shared_cluster, small_scan, result_path):
    def reconstruct_image(scan, *options):
        arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
        shared_cluster.run("reconstruct", scan["name"], *arguments, *options)
        return read_image(result_path)

    return reconstruct_image


def test_pairs_a_pandabox_by_time(
    start_detector, start_reconstruction, small_scan, expected_image, result_path
):
    detector = start_detector()
    with socket.create_server(("127.0.0.1", 0)) as server:
        channels = {"x_channel": "INENC1.VAL.Mean", "y_channel": "INENC2.VAL.Mean"}
        url = f"pandabox://127.0.0.1:{server.getsockname()[1]}"
        process = start_reconstruction(detector.address, positions=url, **channels)
        server.settimeout(DEFAULT_TIMEOUT_SECONDS)
        with server.accept()[0] as connection:
            assert connection.makefile().readline() == "XML FRAMED SCALED\n"
            connection.sendall(b"OK\n" + PANDABOX_HEADER)
            detector.send_start(1)
            for index, translation in enumerate(small_scan.read_translations()):
                time.sleep(0.06)  # The exposure time.
                detector.send_frames(1, [index])
                connection.sendall(b"BIN " + struct.pack("<I2d", 24, *translation))
            connection.sendall(b"END 100 Ok\n")
            detector.send_end(1)
            wait_for_report(process)
    assert read_image(result_path) == expected_image
    with h5py.File(result_path) as result:
        configuration = result["entry_1/process_1/configuration"]
        assert (configuration["series_id"][()], configuration["series_unique_id"][()]) == (b"1", b"test")


def test_pairs_by_series_id_in_any_order(start_beamline, publisher, expected_image):
    detector, pipeline = start_beamline(beam_center=[40, 48])
    publisher.send_batches([*range(0, 80, 10), 90], series_id=2)
    publisher.send_batches(ALL_BATCHES, series_id=1)
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES, scale=-1, series_id=7)
    detector.send_series(2)
    assert [scan["error"] for scan in pipeline.wait_for_scans(2)] == ["", ""]
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    assert pipeline.read_used_frames(2) == [*range(80), *range(90, 100)]
    assert "10 of 100 frames have no position" in pipeline.wait_for_scans(2)[1]["warning"]


def test_ambiguous_positions_are_kept(start_beamline, publisher, reconstruct_again, expected_image):
    detector, pipeline = start_beamline()
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES)
    detector.send_series(2)
    scans = pipeline.wait_for_scans(2)
    name = f"{pipeline.name}/positions/1"
    assert all(f"kept as {name}" in scan["error"] for scan in scans)
    for scan in scans:
        datasets = pipeline.cluster.run_json("data", "list", scan["name"])["datasets"]
        assert [dataset["is_sealed"] for dataset in datasets] == [True, True]  # Frames and description.
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    assert reconstruct_again(scans[1], "--positions", name) == expected_image


def test_positions_survive_the_gateway_and_the_controller(start_beamline, publisher, expected_image):
    def send_half(first_index):
        detector.send_frames(1, range(first_index, first_index + 50))
        pipeline.wait_for_frames(first_index + 50)
        publisher.send_batches(range(first_index, first_index + 50, 10), series_id=1)
        counts = [5] * (1 + first_index // 50)
        wait_until(lambda: [stream["record_count"] for stream in pipeline.list_position_streams()] == counts)

    detector, pipeline = start_beamline()
    detector.send_start(1)
    send_half(0)
    pipeline.kill_services()
    publisher.wait_for_subscription()
    detector.wait_for_connections(1)
    send_half(50)
    detector.send_end(1)
    assert pipeline.wait_for_scans(1)[0]["error"] == ""
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    assert len(pipeline.list_position_streams()) == 2
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    pipeline.cluster.run("pipeline", "delete", f"{pipeline.name}/1")
    assert pipeline.list_position_streams() == []


def test_scan_without_a_start_keeps_its_positions(
    start_beamline, publisher, reconstruct_again, expected_image
):
    detector, pipeline = start_beamline()
    detector.send_frames(1, range(100))
    publisher.send_batches(ALL_BATCHES, series_id=1)
    detector.send_end(1)
    wait_until(lambda: "stored" in pipeline.cluster.run("pipeline", "status", pipeline.name).stdout)
    geometry = ["--energy", 10_000, "--distance", 2, "--pixel-size", 75e-6]
    assert reconstruct_again({"name": f"{pipeline.name}/1-test"}, *geometry) == expected_image


@pytest.mark.parametrize("has_end_message", [False, True])
def test_scan_without_its_start_and_last_frames_uses_its_positions(
    start_beamline, publisher, has_end_message
):
    detector, pipeline = start_beamline(idle_timeout=3)
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES, series_id=1)
    detector.send_frames(2, range(90))
    publisher.send_batches(ALL_BATCHES, series_id=2)
    if has_end_message:
        detector.send_end(2)
    scan = pipeline.wait_for_scans(2)[1]
    assert (scan["error"], scan["frame_counts"]["used"], scan["frame_counts"]["missing"]) == ("", 90, 10)


def test_failed_scan_keeps_its_positions(start_beamline, publisher, reconstruct_again, expected_image):
    detector, pipeline = start_beamline(crop=32)
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES, series_id=1)
    (scan,) = pipeline.wait_for_scans(1)
    assert "a cropped frame is 32 x 32" in scan["error"]
    assert reconstruct_again(scan) == expected_image


def test_wrong_channel_is_the_error_of_the_scan(start_beamline, publisher):
    detector, pipeline = start_beamline(x_channel="z", idle_timeout=3)
    publisher.send_batches([0])
    detector.send_series(1)
    assert 'no channel "z"; the channels are ["x", "y"]' in pipeline.wait_for_scans(1)[0]["error"]


def test_malformed_message_does_not_fail_the_next_scan(start_beamline, publisher):
    detector, pipeline = start_beamline()
    publisher.socket.send(b"{not json")
    detector.send_series(1)
    wait_until(lambda: [scan for scan in pipeline.get_status()["scans"] if scan["state"] != "receiving"])
    time.sleep(1)  # The delay of the source.
    publisher.send_batches(ALL_BATCHES, series_id=1)
    assert [(scan["version"], scan["error"]) for scan in pipeline.wait_for_scans(1)] == [(1, "")]


def test_lost_last_message_costs_only_its_frames(start_beamline, publisher):
    detector, pipeline = start_beamline()
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES[:-1], series_id=1)
    publisher.socket.send_json({"message_type": "series-end"})
    assert pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 90


def test_combined_scans_use_all_positions(start_beamline, publisher, reconstruct_again, expected_image):
    detector, pipeline = start_beamline()
    for series_number, indices in enumerate([range(50), range(50, 100)]):
        detector.send_series(series_number, indices)
        publisher.send_batches(indices[::10], series_id=series_number)
    first, second = pipeline.wait_for_scans(2)
    assert reconstruct_again(first, second["name"]) == expected_image


def test_position_unit_corrects_each_combined_scan(start_beamline, publisher, reconstruct_again, result_path):
    detector, pipeline = start_beamline(position_unit="mm")
    for series_number, indices in enumerate([range(50), range(50, 100)]):
        detector.send_series(series_number, indices)
        publisher.send_batches(indices[::10], scale=1e6, series_id=series_number)
        scans = pipeline.wait_for_scans(series_number + 1)
        if series_number == 0:
            pipeline.definition_path.write_text(pipeline.definition_path.read_text().replace('"mm"', '"um"'))
            pipeline.cluster.run("pipeline", "update", pipeline.definition_path)
            pipeline.cluster.run("job", "wait", pipeline.job_id)
            detector.wait_for_disconnections(1)
    reconstruct_again(scans[0], scans[1]["name"], "--position-unit=um")
    with h5py.File(result_path) as result:
        assert len(result["entry_1/frames/frame_index"]) == 100
        assert result["entry_1/process_1/warnings"].size == 0


def test_positions_of_a_paused_gateway_give_a_new_version(start_beamline, publisher, expected_image):
    def list_complete_scans():
        return [scan for scan in pipeline.wait_for_scans(1) if scan["frame_counts"]["used"] == 100]

    detector, pipeline = start_beamline(idle_timeout=5)
    gateway_pid = pipeline.get_status()["gateways"][0]["pid"]
    start_time = time.monotonic()
    publisher.send_batches(ALL_BATCHES[:5], series_id=1)
    detector.send_series(1)
    pipeline.wait_for_frames(100)
    os.kill(gateway_pid, signal.SIGSTOP)
    is_paused_before_timeout = time.monotonic() < start_time + 4
    try:
        publisher.send_batches(ALL_BATCHES[5:], series_id=1)
        (scan,) = pipeline.wait_for_scans(1)
    finally:
        os.kill(gateway_pid, signal.SIGCONT)
    assert scan["is_provisional"] or scan["frame_counts"]["used"] == 100 or not is_paused_before_timeout
    assert read_image(wait_until(list_complete_scans)[0]["result_file"]) == expected_image


def test_positions_without_a_series_id_that_arrive_at_once_are_stored_for_a_command(
    start_beamline, publisher, reconstruct_again, expected_image
):
    detector, pipeline = start_beamline(idle_timeout=5)
    detector.send_series(1)
    publisher.send_batches(ALL_BATCHES)
    publisher.socket.send_json({"message_type": "series-end"})
    (scan,) = pipeline.wait_for_scans(1)
    assert f"`lockstep reconstruct {scan['name']} --positions NAME`" in scan["error"]
    assert reconstruct_again(scan, "--positions", f"{pipeline.name}/positions/1") == expected_image


def send_timed_series(detector, publisher, series_number, batch_indices=ALL_BATCHES):
    """Send each ten frames together with their positions, which name no series."""
    for index in batch_indices:
        if index == 0:
            detector.send_start(series_number)
        detector.send_frames(series_number, range(index, index + 10))
        publisher.send_batches([index])
        time.sleep(0.2)  # The exposure time.


def test_source_that_is_a_scan_late_fails_until_an_update(
    start_beamline, publisher, reconstruct_again, expected_image
):
    detector, pipeline = start_beamline()
    detector.send_series(1)
    time.sleep(2)  # The pause between the scans.
    send_timed_series(detector, publisher, 2)
    first, second = pipeline.wait_for_scans(2)
    assert "no acquisition arrived" in first["error"] and "a scan late" in second["error"]
    assert reconstruct_again(first, "--positions", f"{pipeline.name}/positions/1") == expected_image

    pipeline.cluster.run("pipeline", "update", pipeline.definition_path)
    send_timed_series(detector, publisher, 3)
    assert pipeline.wait_for_scans(3)[2]["error"] == ""


def test_pairing_by_time_survives_the_controller(start_beamline, publisher, expected_image):
    detector, pipeline = start_beamline()
    controller_pid = pipeline.cluster.get_job(pipeline.job_id)["stages"][-1]["running_tasks"][0]["pid"]
    send_timed_series(detector, publisher, 1, ALL_BATCHES[:5])
    kill_process(controller_pid)
    send_timed_series(detector, publisher, 1, ALL_BATCHES[5:])
    assert pipeline.wait_for_scans(1)[0]["error"] == ""
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image


def test_fit_diagnosis_reports_other_positions_that_arrive_like_the_right_ones(start_beamline, publisher):
    detector, pipeline = start_beamline()
    rows = publisher.translations.reshape(10, 10, 2)
    rows[1::2] = rows[1::2, ::-1].copy()  # The same raster, with the other direction in every second row.
    publisher.translations = rows.reshape(-1, 2)
    send_timed_series(detector, publisher, 1)
    assert "positions of another scan" in pipeline.wait_for_scans(1)[0]["warning"]
