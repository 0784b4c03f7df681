"""`archive_directory` and `retention_bytes`."""

import h5py
import numpy as np
import pytest

from support.cluster import wait_until
from support.scans import read_image


def wait_for_archive_files(pipeline, scan_count, version=1):
    def list_files():
        scans = pipeline.get_status()["scans"]
        paths = [scan["archive_file"] for scan in scans if scan["version"] == version]
        return len(paths) == scan_count and all(paths) and paths

    return wait_until(list_files)


@pytest.fixture
def archive_directory(tmp_path):
    (directory := tmp_path / "archive").mkdir()
    return directory


def test_scan_is_deleted_only_after_its_archive_and_is_reconstructed_by_name(
    start_detector, start_pipeline, small_scan, expected_image, tmp_path, result_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, archive_directory="archive", retention_bytes=1)
    detector.send_series(1)
    assert "is not archived" in wait_until(lambda: pipeline.get_status()["warnings"])[0]
    (scan,) = pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert (scan["state"], scan["archive_file"]) == ("succeeded", "")
    assert "No such file or directory" in scan["warning"]

    (tmp_path / "archive").mkdir()
    pipeline.cluster.run("pipeline", "start", pipeline.definition_path)
    wait_until(lambda: not pipeline.get_status()["scans"] and not pipeline.get_status()["warnings"])
    arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
    pipeline.cluster.run("reconstruct", f"{pipeline.name}/1", *arguments)
    assert read_image(result_path) == expected_image

    detector.send_series(1)
    wait_until(lambda: len(list(tmp_path.glob("archive/*/*.nxs"))) == 2)
    wait_until(lambda: not pipeline.get_status()["scans"])
    error = pipeline.cluster.run("reconstruct", f"{pipeline.name}/1", *arguments, check=False).stderr
    assert "1-test.nxs" in error and "1-test.2.nxs" in error


def test_each_version_has_a_file_that_the_bitshuffle_plugin_reads(
    start_detector, start_pipeline, small_scan, archive_directory
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, archive_directory="archive", solver="none")
    detector.send_series(1, [*range(60), 7])
    (first_path,) = wait_for_archive_files(pipeline, 1)
    detector.send_frames(1, range(60, 100))
    detector.send_end(1)
    (second_path,) = wait_for_archive_files(pipeline, 1, version=2)
    with h5py.File(first_path) as first, h5py.File(second_path) as second:
        assert list(first["entry_1/instrument_1/detector_1/missing_frames"]) == list(range(60, 100))
        assert second["entry_1/data_1/data"].id.get_create_plist().get_filter(0)[0] == 32008
        np.testing.assert_array_equal(second["entry_1/data_1/data"], small_scan.read_frames())
        np.testing.assert_array_equal(
            second["entry_1/data_1/translation"][:, :2], small_scan.read_translations()
        )


def test_stop_waits_for_the_archive_and_retention_keeps_a_scan_that_it_lacks_frames_of(
    start_detector, start_pipeline, archive_directory
):
    detector = start_detector()
    settings = dict(archive_directory="archive", retention_bytes=1, solver="none")
    pipeline = start_pipeline(detector=detector.address, **settings)
    detector.send_start(1)
    detector.send_frames(1, range(50))
    detector.frames = detector.frames[::-1]
    detector.send_frames(1, [30, *range(50, 100)])  # Two different frames have one index.
    detector.send_end(1)
    wait_for_archive_files(pipeline, 1)
    detector.send_series(2)
    wait_until(lambda: len(list(archive_directory.glob("*/*.nxs"))) == 2)
    wait_until(lambda: len(pipeline.get_status()["scans"]) == 1)
    assert "two different frames" in pipeline.get_status()["scans"][0]["warning"]
    detector.send_series(3)
    wait_until(lambda: pipeline.get_status()["scans"][-1]["name"].endswith("/3-test"))
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    assert len(list(archive_directory.glob("*/*.nxs"))) == 3


@pytest.mark.parametrize(
    "line, expected_error",
    [('archive_directory = "s3://bucket"', "not a URL"), ('retention_bytes = "2TB"', "archive")],
)
def test_refuses_an_unsafe_definition(shared_cluster, tmp_path, line, expected_error):
    (path := tmp_path / "pipeline.toml").write_text(f'name = "a"\ndetector = "tcp://127.0.0.1:1"\n{line}\n')
    assert expected_error in shared_cluster.run("pipeline", "start", path, check=False).stderr


def test_late_frames_that_arrive_during_a_retention_pass_reach_the_archive(
    start_detector, start_pipeline, archive_directory, tmp_path
):
    scan_count = 40
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, archive_directory="archive", solver="none")
    for number in range(1, scan_count + 1):
        detector.send_series(number, range(1, 3))
    wait_for_archive_files(pipeline, scan_count)
    archive_directory.rename(tmp_path / "unmounted")
    with pipeline.definition_path.open("a") as file:
        file.write("retention_bytes = 1\n")
    update = pipeline.cluster.start_command("pipeline", "update", pipeline.definition_path)
    first_name = f"{pipeline.name}/1-test"
    wait_until(lambda: not pipeline.cluster.run_json("data", "list", first_name)["datasets"], 60, None, 0.005)
    detector.send_frames(scan_count, range(3, 5))
    detector.send_end(scan_count)
    assert update.wait() == 0
    wait_until(lambda: [scan["archive_file"] for scan in pipeline.get_status()["scans"]] == [""])
    (tmp_path / "unmounted").rename(archive_directory)

    def has_late_frame(path):
        with h5py.File(path) as file:
            return file["entry_1/data_1/data"][3:5].any()

    wait_until(lambda: any(map(has_late_frame, archive_directory.glob(f"*/{scan_count}-test*.nxs"))))
