"""A scan whose gang has a machine with wrong arithmetic gets the right image, and the machine is named."""

import contextlib
import re
import subprocess

import pytest

from support.cluster import BUILD_DIRECTORY, run_cluster, run_lockstep, wait_until
from support.scans import ScriptedDetector, SmallScan, read_image, wait_for_report
from support.standing_pipeline import Pipeline

DEFECTIVE_WORKER_ID = 9
WARNING_PATTERN = re.compile(f"worker {DEFECTIVE_WORKER_ID} .*? computes wrong values.*?a new job")
# The preloaded library changes only the kernel on FFTW, which a side of 4 x 17 selects.
SIDE = 68
# The third rank runs on the defective worker. It has 66 checks.
SETTINGS = {"crop": SIDE, "ranks": 3, "minimum_ranks": 2, "rounds": 200}


@pytest.fixture(scope="module")
def scan(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scan")
    files = SmallScan(directory / "scan.cxi", directory / "positions.csv", directory / "probe.npy")
    run_lockstep(
        *("simulate", "--frames", 100, "--object-size", 160, "--probe-size", SIDE, "--defect-fraction", 0),
        *("--detector-height", 80, "--detector-width", 96, "--write-scan", files.scan_path),
        *("--write-positions", files.positions_path, "--write-probe", files.probe_path),
    )
    return files


@pytest.fixture(scope="module")
def healthy_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=1, slot_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def expected_image(healthy_cluster, scan):
    path = scan.scan_path.with_name("expected.h5")
    arguments = scan.get_arguments(**SETTINGS | {"ranks": 2}, output=path)
    healthy_cluster.run("reconstruct", scan.scan_path, *arguments)
    return read_image(path)


def get_defective_worker(cluster):
    workers = cluster.get_status()["workers"]
    return next((worker for worker in workers if worker["worker_id"] == DEFECTIVE_WORKER_ID), None)


@pytest.fixture(scope="module")
def defective_cluster(healthy_cluster, expected_image):
    cluster = healthy_cluster
    preload = {"LD_PRELOAD": str(BUILD_DIRECTORY / "test-bin/libdefective_core.so")}
    preload["ASAN_OPTIONS"] = f"verify_asan_link_order=0:{cluster.environment.get('ASAN_OPTIONS', '')}"
    cluster.start_command(
        *("worker", "--config", cluster.directory / "nodes/worker.toml", "--worker-id", DEFECTIVE_WORKER_ID),
        *("--data-directory", cluster.get_data_directory("defective-worker"), "--slots", 1),
        stderr=subprocess.DEVNULL,
        env=cluster.environment | preload,
    )
    wait_until(lambda: get_defective_worker(cluster))
    return cluster


@pytest.fixture
def cluster(defective_cluster):
    """Each test must quarantine the defective worker."""
    yield defective_cluster
    assert get_defective_worker(defective_cluster)["health"] == "quarantined"
    defective_cluster.run("release", DEFECTIVE_WORKER_ID)


@pytest.fixture
def detector(scan):
    with contextlib.closing(ScriptedDetector(scan.read_frames())) as detector:
        yield detector


@pytest.mark.parametrize("source", ["file", "stream"])
def test_reconstruct_solves_the_scan_again(cluster, scan, detector, expected_image, result_path, source):
    path = scan.scan_path if source == "file" else detector.address
    arguments = scan.get_arguments(**SETTINGS, output=result_path)
    process = cluster.start_command("reconstruct", path, *arguments, "--json")
    if source == "stream":
        detector.send_series(1)
    assert len(WARNING_PATTERN.findall(str(wait_for_report(process)["warnings"]))) == 1
    assert read_image(result_path) == expected_image


def test_pipeline_solves_the_scan_again(cluster, scan, detector, expected_image, tmp_path):
    pipeline = Pipeline(cluster, tmp_path, scan.get_settings(**SETTINGS, detector=[detector.address]))
    detector.send_series(1)
    (status,) = pipeline.wait_for_scans(1)
    assert status["state"] == "succeeded"
    assert len(WARNING_PATTERN.findall(status["warning"])) == 1
    assert read_image(pipeline.output_directory / "1-test.h5") == expected_image
    cluster.run("pipeline", "stop", pipeline.name)
