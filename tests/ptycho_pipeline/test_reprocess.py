"""`lockstep pipeline reprocess`."""

import h5py
import pytest

from support.cluster import wait_until
from support.scans import read_image


def reprocess_scans(pipeline, *arguments):
    return pipeline.cluster.run_json("pipeline", "reprocess", pipeline.name, *arguments)["scans"]


@pytest.fixture
def reconstruct_file(shared_cluster, small_scan, result_path):
    def reconstruct(**overrides):
        arguments = small_scan.get_arguments(output=result_path, **overrides)
        shared_cluster.run("reconstruct", small_scan.scan_path, *arguments)
        return read_image(result_path)

    return reconstruct


def test_scans_keep_their_own_options_except_the_given_ones_and_replace_no_file(
    start_detector, start_pipeline, reconstruct_file, expected_image, tmp_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    for series_number in (8, 9):
        detector.send_series(series_number)
    pipeline.wait_for_scans(2)
    path = pipeline.definition_path
    path.write_text(path.read_text().replace("rounds = 20", "rounds = 12"))
    pipeline.cluster.run("pipeline", "update", path)
    for series_number in (10, 11):
        detector.send_series(series_number)
    pipeline.wait_for_scans(4)

    scans = reprocess_scans(pipeline, "--scans", "9-10")
    paths = [pipeline.output_directory / f"{number}-test.2.h5" for number in (9, 10)]
    assert [scan["result_file"] for scan in scans] == list(map(str, paths))
    assert list(map(read_image, paths)) == [expected_image, reconstruct_file(rounds=12)]
    assert pipeline.cluster.get_job(scans[0]["job_id"])["priority"] == -1

    (scan,) = reprocess_scans(pipeline, "--scans", 8, "--rounds", 7, "--output-directory", tmp_path / "new")
    assert read_image(tmp_path / "new/8-test.h5") == reconstruct_file(rounds=7)
    assert read_image(pipeline.output_directory / "8-test.h5") == expected_image
    assert sorted(path.name for path in (tmp_path / "new").iterdir()) == ["8-test.h5", "8-test.png"]


def test_archived_scans_chain_their_probes(
    start_detector, start_pipeline, reconstruct_file, expected_image, tmp_path
):
    (tmp_path / "archive").mkdir()
    detector = start_detector()
    pipeline = start_pipeline(
        detector=detector.address, archive_directory="archive", retention_bytes=1, solver="none"
    )
    for series_number in (1, 2):
        detector.send_series(series_number)
    wait_until(lambda: len(list(tmp_path.glob("archive/*/*.nxs"))) == 2)
    wait_until(lambda: not pipeline.get_status()["scans"])
    scans = reprocess_scans(pipeline, "--scans", "1-1000000", "--reuse-probe", "--output-directory", tmp_path)
    first_path, second_path = (scan["result_file"] for scan in scans)
    assert read_image(first_path) == expected_image
    assert read_image(second_path) == reconstruct_file(probe=first_path)
    with h5py.File(second_path) as result:
        assert result["entry_1/process_1/configuration/probe_scan"].asstr()[()] == f"{pipeline.name}/1-test"


def test_failed_scan_does_not_stop_the_others(start_detector, start_pipeline, expected_image, tmp_path):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, solver="none")
    for series_number, frame_indices in ((1, []), (2, range(100))):
        detector.send_series(series_number, frame_indices)
    pipeline.cluster.run("pipeline", "stop", pipeline.name)

    def get_error(*arguments):
        process = pipeline.cluster.run("pipeline", "reprocess", pipeline.name, *arguments, check=False)
        assert process.returncode != 0
        return process.stderr

    assert "1 of 2 scans failed" in get_error("--scans", "1-2", "--output-directory", tmp_path)
    assert read_image(tmp_path / "2-test.h5") == expected_image
    assert "no scan with a series number from 3 to 9" in get_error("--scans", "3-9")
    assert "FIRST exceeds LAST" in get_error("--scans", "2-1")
