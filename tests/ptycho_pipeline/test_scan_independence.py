"""A scan's name, options, geometry and positions depend on no other scan and on no later update."""

import os
import shutil
import signal
import sys

import h5py
import numpy as np
import pytest

from lockstep import ptycho
from support.cluster import wait_until
from support.python_client import connect_test_module
from support.scans import read_image
from support.standing_pipeline import Pipeline

ENERGY_TIMES_WAVELENGTH = 1.2398419843320026e-6
METADATA_SOLVER = """
import numpy as np
from lockstep.ptycho import Solution
def solve_scan(gang, scan):
    return Solution(np.ones(scan.region_shape, np.complex64), np.array(scan.probe), len(scan.metadata), [0])
"""


def wait_for_scan(pipeline, suffix, states=("succeeded", "failed", "stored"), version=1):
    def find_scan():
        for scan in pipeline.get_status()["scans"]:
            if scan["name"].endswith(f"/{suffix}") and scan["state"] in states and scan["version"] >= version:
                return scan

    return wait_until(find_scan, timeout_seconds=60)


def read_stored_translations(pipeline, scan):
    with connect_test_module(pipeline.cluster, __name__) as client:
        return ptycho.StoredScan(client, scan["name"]).translations


def write_positions(path, translations):
    np.savetxt(f"{path}.tmp", translations, delimiter=",", header="x,y", comments="")
    os.rename(f"{path}.tmp", path)


def export_frames(pipeline, scan, path):
    return pipeline.cluster.run_json("pipeline", "export", scan["name"], "--frames", "--output", path)


@pytest.mark.parametrize("first_frame_count", [100, 0])
def test_position_file_of_a_deleted_scan_is_not_used_again(
    start_detector, start_pipeline, small_scan, tmp_path, first_frame_count
):
    detector, translations = start_detector(), small_scan.read_translations()
    write_positions(tmp_path / "1.csv", translations)
    pipeline = start_pipeline(detector=detector.address, positions="{series}.csv")
    detector.send_start(1, number_of_images=first_frame_count)
    detector.send_frames(1, range(first_frame_count))
    detector.send_end(1)
    pipeline.cluster.run("pipeline", "delete", wait_for_scan(pipeline, "1-test")["name"])
    detector.send_series(1)
    wait_for_scan(pipeline, "1-test", ["reconstructing", "succeeded"])
    write_positions(tmp_path / "1.csv", translations + 1e-6)
    scan = wait_for_scan(pipeline, "1-test")
    np.testing.assert_array_equal(read_stored_translations(pipeline, scan), translations + 1e-6)


def test_position_file_must_cover_the_received_frames(start_detector, start_pipeline, small_scan, tmp_path):
    detector = start_detector()
    write_positions(tmp_path / "1.csv", small_scan.read_translations()[:50])
    pipeline = start_pipeline(detector=detector.address, positions="{series}.csv", idle_timeout=1)
    detector.send_start(1, number_of_images=0)
    detector.send_frames(1, reversed(range(100)))
    detector.send_end(1)
    assert wait_for_scan(pipeline, "1-test")["error"] == "the scan has 100 frames, but there are 50 positions"


def test_continued_scan_reads_its_position_file_again(start_detector, start_pipeline, small_scan, tmp_path):
    detector, translations = start_detector(), small_scan.read_translations()
    pipeline = start_pipeline(detector=detector.address, positions="{series}.csv", idle_timeout=1)

    def find_finished_scans():
        scans = pipeline.get_status()["scans"]
        return [scan for scan in scans if (scan["state"], scan["frame_count"]) == ("succeeded", frame_count)]

    detector.send_start(1)
    for frame_count in (50, 100):
        write_positions(tmp_path / "1.csv", translations[:frame_count])
        detector.send_frames(1, range(frame_count - 50, frame_count))
        assert wait_until(find_finished_scans)[0]["frame_counts"]["used"] == frame_count


def test_new_scan_gets_neither_the_name_nor_the_identity_of_another(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    with connect_test_module(pipeline.cluster, __name__) as client:
        scans, suffixes = ptycho.Pipeline(client, pipeline.name).watch_scans(60), []
        for is_deletion_due in (True, False, True, False):
            detector.send_series(1)
            suffixes.append(next(scans)["name"].partition("/")[2])
            if is_deletion_due:
                pipeline.cluster.run("pipeline", "delete", f"{pipeline.name}/1-test")
    assert suffixes == ["1-test", "1-test", "1-test_2", "1-test_3"]


@pytest.mark.parametrize("first_frame_count", [100, 90])
def test_repeated_series_without_a_start_leaves_the_earlier_scan(
    start_detector, start_pipeline, expected_image, first_frame_count
):
    """With 90 frames, the earlier series has no end message and is still being received."""
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    frames, detector.frames = detector.frames, detector.frames[::-1]
    detector.send_start(1)
    detector.send_frames(1, range(first_frame_count))
    if first_frame_count == 100:
        wait_for_scan(pipeline, "1-test")
    detector.frames = frames
    detector.send_frames(1, range(100))
    detector.send_end(1)
    first = wait_for_scan(pipeline, "1-test")
    assert read_image(wait_for_scan(pipeline, "1-test_2")["result_file"]) == expected_image
    assert (first["version"], first["frame_count"]) == (1, first_frame_count)


@pytest.mark.parametrize("index", [0, 1])
def test_duplicate_of_a_first_frame_does_not_split_a_series(start_detector, start_pipeline, index):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    detector.send_series(1, [*range(50), index, *range(50, 100)])
    counts = wait_for_scan(pipeline, "1-test")["frame_counts"]
    assert (counts["used"], counts["duplicate"], len(pipeline.get_status()["scans"])) == (100, 1, 1)


def test_new_scan_avoids_the_datasets_that_data_delete_has_left(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    detector.send_series(1)
    pipeline.cluster.run("data", "delete", wait_for_scan(pipeline, "1-test")["name"])
    detector.send_series(1)
    assert wait_for_scan(pipeline, "1-test_2")["state"] == "succeeded"


def test_deletion_does_not_change_the_next_scan(start_detector, start_pipeline, small_scan, result_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, reuse_probe=True)
    detector.send_start(1)
    detector.send_frames(1, range(100))
    first = wait_for_scan(pipeline, "1-test")
    pipeline.cluster.run("pipeline", "delete", first["name"])
    detector.send_end(1)
    detector.send_frames(2, range(100))
    detector.send_end(2)
    second = wait_for_scan(pipeline, "2-test")
    assert (second["error"], len(pipeline.get_status()["scans"])) == ("", 1)
    arguments = small_scan.get_arguments(probe=first["result_file"], output=result_path)
    pipeline.cluster.run("reconstruct", small_scan.scan_path, *arguments)
    assert read_image(second["result_file"]) == read_image(result_path)


def test_previous_geometry_is_not_presented_as_the_scans_own(start_detector, start_pipeline, tmp_path):
    detector = start_detector()
    (tmp_path / "solver.py").write_text(METADATA_SOLVER)
    (tmp_path / "python").symlink_to(sys.executable)
    settings = {"distance": 2.0, "solver": "solver.py:solve_scan", "python": "./python", "ranks": 1}
    pipeline = start_pipeline(detector=detector.address, **settings)
    detector.send_start(1, user_data={"angle": 30})
    for series_number in (1, 2):
        detector.send_frames(series_number, range(100))
        detector.send_end(series_number)
        scan = wait_for_scan(pipeline, f"{series_number}-test")
    with h5py.File(scan["result_file"]) as result:
        assert result["entry_1/process_1/error"][()] == 0, "the solver got the previous scan's metadata"
        assert {"wavelength", "assumed_wavelength"} & set(result["entry_1"]) == {"assumed_wavelength"}
        keys = set(result["entry_1/process_1/configuration"])
        assert {"energy", "assumed_energy", "distance"} & keys == {"assumed_energy", "distance"}
    assert "start message" in export_frames(pipeline, scan, tmp_path / "raw.nxs")["warnings"][0]
    with h5py.File(tmp_path / "raw.nxs") as export:
        assert list(export["entry_1/instrument_1/source_1"]) == []
        assert export["entry_1/instrument_1/detector_1/distance"][()] == 2


def test_lost_start_in_a_backlog_gets_the_geometry_directly_before_it(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    (task,) = pipeline.cluster.get_job(pipeline.job_id)["stages"][-1]["running_tasks"]
    detector.send_series(0)
    wait_for_scan(pipeline, "0-test")
    os.kill(task["pid"], signal.SIGSTOP)
    try:
        for number in range(1, 13):
            if number % 2 == 1:
                detector.send_start(number, detector_translation=[0.0, 0.0, -2 - number / 1000])
            # A series with few frames is stored before its predecessor.
            detector.send_frames(number, range(100 if number % 2 == 1 else 30))
            detector.send_end(number)
    finally:
        os.kill(task["pid"], signal.SIGCONT)
    distances = []
    for number in range(2, 13, 2):
        with h5py.File(wait_for_scan(pipeline, f"{number}-test")["result_file"]) as result:
            distances.append(float(result["entry_1/process_1/configuration/assumed_distance"][()]))
    assert distances == pytest.approx([2 + number / 1000 for number in range(1, 13, 2)])


@pytest.mark.parametrize("deletes_later_series", [False, True])
def test_later_version_ignores_a_series_that_reuses_the_previous_scans_name(
    start_detector, start_pipeline, deletes_later_series
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    detector.send_series(1)
    detector.send_frames(2, range(99))
    detector.send_end(2)
    wait_for_scan(pipeline, "2-test")
    name = wait_for_scan(pipeline, "1-test")["name"]
    wait_until(lambda: pipeline.cluster.run("pipeline", "delete", name, check=False).returncode == 0)
    detector.send_start(1, detector_translation=[0.0, 0.0, -2.01])
    detector.send_frames(1, range(100))
    detector.send_end(1)
    wait_for_scan(pipeline, "1-test")
    if deletes_later_series:
        wait_until(lambda: pipeline.cluster.run("pipeline", "delete", name, check=False).returncode == 0)
    detector.send_frames(2, [99])
    with h5py.File(wait_for_scan(pipeline, "2-test", version=2)["result_file"]) as result:
        assert float(result["entry_1/process_1/configuration/assumed_distance"][()]) == 2


def test_update_leaves_the_options_of_an_earlier_scan(
    start_detector, start_pipeline, small_scan, expected_image, tmp_path
):
    detector = start_detector()
    shutil.copy(small_scan.positions_path, tmp_path / "positions.csv")
    pipeline = start_pipeline(detector=detector.address, positions="positions.csv", energy=10_000)
    detector.send_series(1, range(99))
    wait_for_scan(pipeline, "1-test")
    write_positions(tmp_path / "positions.csv", small_scan.read_translations()[::-1])
    text = pipeline.definition_path.read_text().replace("= 10000", "= 8000")
    pipeline.definition_path.write_text(text.replace("rounds = 20", "rounds = 9"))
    pipeline.cluster.run("pipeline", "update", pipeline.definition_path)
    detector.send_frames(1, [99])
    detector.send_series(2)
    assert read_image(wait_for_scan(pipeline, "1-test", version=2)["result_file"]) == expected_image
    with h5py.File(wait_for_scan(pipeline, "2-test")["result_file"]) as result:
        assert result["entry_1/wavelength"][()] == ENERGY_TIMES_WAVELENGTH / 8000


def test_stored_scan_has_its_options_and_exact_counts(
    start_detector, shared_cluster, small_scan, expected_image, result_path, tmp_path
):
    detector = start_detector()
    geometry = {"distance": 2.0, "beam_center": [40, 48], "position_axes": "y,x"}
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": detector.address} | geometry)
    detector.send_series(1, [*range(50), *range(40, 90)])
    detector.send_start(2, detector_translation=[0.0, 0.0, -5.0])
    detector.send_frames(2, range(100))
    first, second = wait_for_scan(pipeline, "1-test"), wait_for_scan(pipeline, "2-test")
    shared_cluster.run("pipeline", "stop", pipeline.name)
    assert (first["frame_counts"]["missing"], first["frame_counts"]["duplicate"]) == (10, 10)
    export_frames(pipeline, second, tmp_path / "raw.nxs")
    write_positions(tmp_path / "swapped.csv", small_scan.read_translations()[:, ::-1])
    arguments = small_scan.get_arguments(positions=tmp_path / "swapped.csv", output=result_path)
    for source in (second["name"], tmp_path / "raw.nxs"):
        shared_cluster.run("reconstruct", source, *arguments)
        assert read_image(result_path) == expected_image


def test_new_version_keeps_the_result_file_of_another_pipeline(
    start_detector, start_pipeline, small_scan, expected_image
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_series(1, range(99))
    path = wait_for_scan(pipeline, "1-test")["result_file"]
    arguments = small_scan.get_arguments(output=path, rounds=2)
    pipeline.cluster.run("reconstruct", small_scan.scan_path, *arguments)
    other_image = read_image(path)
    detector.send_frames(1, [99])
    scan = wait_for_scan(pipeline, "1-test", version=2)
    assert read_image(path) == other_image and read_image(scan["result_file"]) == expected_image


def test_watcher_gets_every_scan_with_its_exact_metadata(start_detector, shared_cluster, tmp_path):
    detector, user_data = start_detector(), {"encoder": -2**60 - 1, "filters": {}, "operator": None}
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": detector.address})
    with connect_test_module(shared_cluster, __name__) as client:
        watcher = ptycho.Pipeline(client, pipeline.name)
        watcher.get_status = lambda: shared_cluster.run_json("pipeline", "status", pipeline.name, "--limit=2")
        scans = watcher.watch_scans(60)
        detector.send_start(0, user_data=user_data)
        detector.send_frames(0, range(100))
        metadata = next(scans)["metadata"]
        for series_number in range(1, 6):
            detector.send_series(series_number, [0])
        watcher.stop()
        assert (len(list(scans)), {key: metadata.get(key, "absent") for key in user_data}) == (5, user_data)


def list_record_counts(pipeline, name):
    datasets = pipeline.cluster.run_json("data", "list", name)["datasets"]
    return {dataset["name"].removeprefix(name): dataset["record_count"] for dataset in datasets}


@pytest.fixture
def scan_with_three_versions(start_detector, start_pipeline):
    """A stopped pipeline and the name of its scan of 100 frames."""
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, rounds=2)
    detector.send_series(1, range(98))
    name = wait_for_scan(pipeline, "1-test")["name"]
    for version, frame_index in ((2, 98), (3, 99)):
        detector.send_frames(1, [frame_index])
        wait_for_scan(pipeline, "1-test", version=version)
    pipeline.cluster.run("pipeline", "stop", pipeline.name)
    return pipeline, name


def test_every_version_stays_for_a_restore_until_its_scan_is_deleted(scan_with_three_versions):
    pipeline, name = scan_with_three_versions
    record_counts = list_record_counts(pipeline, name)
    assert [record_counts.get(suffix) for suffix in ("", "/version-2", "/version-3")] == [98, 99, 100]
    assert {"/version-2/description", "/version-2/result"} <= record_counts.keys()
    pipeline.cluster.run("pipeline", "delete", name)
    assert list_record_counts(pipeline, name) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each version is a complete copy")
def test_versions_of_a_scan_need_at_most_twice_its_size(scan_with_three_versions):
    record_counts = list_record_counts(*scan_with_three_versions)
    assert sum(record_counts.get(suffix, 0) for suffix in ("", "/version-2", "/version-3")) <= 200
