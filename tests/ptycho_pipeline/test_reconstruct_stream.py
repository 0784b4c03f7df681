"""`lockstep reconstruct` of a detector's stream."""

import pytest

from support.cluster import ClusterClient, kill_process, run_lockstep, wait_until
from support.gateways import list_frame_counts
from support.scans import SMALL_SCAN_ARGUMENTS, read_image, start_simulator, wait_for_failure, wait_for_report


@pytest.mark.parametrize(
    "simulator_arguments, settings",
    [
        (["--compression=bslz4"], {}),
        (["--format=v1", "--socket-type=pub"], {"socket_type": "pub"}),
        ([], {"retain": "cropped", "beam_center": "40,48"}),
    ],
)
def test_stream_gives_the_image_of_the_file(
    shared_cluster, start_reconstruction, expected_image, result_path, simulator_arguments, settings
):
    address = start_simulator(shared_cluster, *SMALL_SCAN_ARGUMENTS, *simulator_arguments)
    report = wait_for_report(start_reconstruction(address, **settings))
    assert report["frame_counts"]["used"] == 100, report
    assert read_image(result_path) == expected_image, report


def test_cropped_scan_is_smaller_than_the_whole_scan(shared_cluster, start_detector, start_reconstruction):
    sizes = {}
    for retain in ("whole", "cropped"):
        detector = start_detector()
        process = start_reconstruction(detector.address, retain=retain, beam_center="40,48", name=retain)
        detector.send_series(1)
        wait_for_report(process)
        sizes[retain] = shared_cluster.run_json("data", "list", f"{retain}/")["datasets"][0]["size_bytes"]
    assert sizes["cropped"] < sizes["whole"]


def test_joins_unordered_and_repeated_frames_of_two_sockets(
    start_detector, start_reconstruction, expected_image, result_path
):
    first, second = start_detector(), start_detector()
    process = start_reconstruction(first.address, second.address)
    first.send_series(1, [*range(10), *reversed(range(10, 60))])
    second.send_series(1, range(57, 100))
    assert wait_for_report(process)["frame_counts"]["duplicate"] == 3
    assert read_image(result_path) == expected_image


def test_joins_frames_before_the_start_and_after_the_end_message(
    start_detector, start_pipeline, expected_image
):
    first, second = start_detector(), start_detector()
    pipeline = start_pipeline(detector=[first.address, second.address])
    second.send_frames(1, range(57, 100))
    wait_until(lambda: list_frame_counts(pipeline) == [43])
    first.send_series(1, [*range(10), *reversed(range(15, 60))])
    first.send_frames(1, range(10, 15))
    second.send_end(1)
    wait_until(lambda: pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == 100)
    (scan,) = pipeline.wait_for_scans(1)
    assert scan["frame_counts"]["duplicate"] == 3
    assert read_image(scan["result_file"]) == expected_image


def test_skips_an_earlier_series_and_ends_without_an_end_message(start_detector, start_reconstruction):
    detector = start_detector()
    process = start_reconstruction(detector.address, idle_timeout=2, name="partial")
    detector.send_frames(6, range(3))
    detector.send_start(7)
    detector.send_frames(7, range(90))
    counts = wait_for_report(process)["frame_counts"]
    assert (counts["expected"], counts["used"], counts["missing"]) == (100, 90, 10)
    earlier_series = start_reconstruction("partial/6-test", energy=10_000, distance=2, pixel_size=75e-6)
    assert wait_for_report(earlier_series)["frame_counts"]["used"] == 3


def get_gateway_pid(cluster, pipeline_name):
    return cluster.run_json("pipeline", "status", pipeline_name)["gateways"][0]["pid"]


def test_start_message_lost_with_its_gateway_fails_the_command(
    shared_cluster, start_detector, start_reconstruction
):
    detector = start_detector()
    process = start_reconstruction(detector.address, name="lost")
    detector.wait_for_connections(1)
    # The start message and the first 10 frames count as lost with this gateway.
    kill_process(get_gateway_pid(shared_cluster, "lost"))
    detector.wait_for_connections(1)
    detector.send_frames(1, range(10, 100))
    detector.send_end(1)
    error = wait_for_failure(process)
    for expected_text in ("a gateway failed", "lost/1-test", "--energy", "--distance", "--pixel-size"):
        assert expected_text in error
    process = start_reconstruction("lost/1-test", energy=10_000, distance=2, pixel_size=75e-6)
    counts = wait_for_report(process)["frame_counts"]
    assert (counts["used"], counts["missing"]) == (90, 10)


def test_waits_for_the_next_series_after_joining_during_a_series(
    shared_cluster, start_detector, start_reconstruction
):
    detector = start_detector()
    process = start_reconstruction(detector.address, name="joined")
    detector.wait_for_connections(1)
    detector.send_frames(1, range(90, 100))
    detector.send_end(1)
    assert any("without a start message" in line for line in process.stderr)
    # A failure after the end of series 1 is not the cause of its missing start message.
    kill_process(get_gateway_pid(shared_cluster, "joined"))
    detector.wait_for_connections(1)
    assert shared_cluster.run_json("pipeline", "status", "joined")["state"] == "running"
    detector.send_series(2)
    assert wait_for_report(process)["frame_counts"]["used"] == 100


def test_malformed_message_fails_the_command_and_loses_no_frame(
    start_detector, start_reconstruction, expected_image, result_path
):
    detector = start_detector()
    process = start_reconstruction(detector.address)
    detector.send_start(1)
    detector.socket.send(b"\xa3\x64type")
    detector.send_frames(1, range(100))
    detector.send_end(1)
    assert "1 malformed detector message" in wait_for_failure(process)
    assert read_image(result_path) == expected_image


def test_malformed_start_message_ends_the_wait(start_detector, start_reconstruction, result_path):
    detector = start_detector()
    process = start_reconstruction(detector.address)
    detector.socket.send(b"not a detector message")
    assert "1 malformed detector message" in wait_for_failure(process)
    assert not result_path.exists()


def test_position_count_mismatch_keeps_the_frames(
    shared_cluster, small_scan, start_detector, start_reconstruction, expected_image, result_path
):
    positions_path = result_path.with_name("positions.csv")
    positions_path.write_text(small_scan.positions_path.read_text() + "0,0\n")
    detector = start_detector()
    process = start_reconstruction(detector.address, positions=positions_path, name="mismatch")
    detector.send_series(1)
    assert "100 frames, but there are 101 positions" in wait_for_failure(process)
    datasets = shared_cluster.run_json("data", "list", "mismatch")["datasets"]
    assert [dataset["name"] for dataset in datasets] == ["mismatch/1-test", "mismatch/1-test/description"]
    wait_for_report(start_reconstruction("mismatch/1-test"))
    assert read_image(result_path) == expected_image
    assert "already exists" in wait_for_failure(start_reconstruction(detector.address, name="mismatch"))


@pytest.mark.parametrize(
    "address, settings, expected_error",
    [
        ("tcp://127.0.0.1", {}, "is not tcp://HOST:PORT"),
        (None, {"gateway_labels": "absent"}, "no live worker has the labels 'absent'"),
        (None, {"retain": "cropped"}, "requires --crop and --beam-center"),
        (None, {"positions": "udp://"}, "expected pandabox://HOST"),
        (None, {"ranks": 33}, "33 ranks exceeds the 32 slots"),
    ],
)
def test_refuses_invalid_options(start_detector, start_reconstruction, address, settings, expected_error):
    process = start_reconstruction(address or start_detector().address, **settings)
    assert expected_error in wait_for_failure(process)


def test_temporary_cluster_keeps_a_live_scan(shared_cluster, small_scan, expected_image, result_path):
    address = start_simulator(shared_cluster, *SMALL_SCAN_ARGUMENTS)
    arguments = small_scan.get_arguments(output=result_path, crop=32, name="kept")
    failure = run_lockstep("reconstruct", address, *arguments, check=False)
    (directory,) = result_path.parent.glob("lockstep-temporary-*")
    assert failure.returncode == 1 and str(directory) in failure.stderr
    run_lockstep("cluster", "start", "--directory", directory)
    try:
        cluster = ClusterClient(directory / "client.toml")
        (scan,) = cluster.run_json("pipeline", "status", "kept")["scans"]
        cluster.run("reconstruct", scan["name"], *small_scan.get_arguments(output=result_path))
    finally:
        run_lockstep("cluster", "stop", "--directory", directory)
    assert read_image(result_path) == expected_image


def test_requires_positions(start_detector, result_path):
    result = run_lockstep("reconstruct", start_detector().address, "--output", result_path, check=False)
    assert "--positions is required" in result.stderr
