"""Fixtures for tests of `lockstep reconstruct` and `lockstep pipeline`."""

import contextlib

import pytest

from support.scans import ScriptedDetector, SmallScan, read_image
from support.standing_pipeline import Pipeline


@pytest.fixture(scope="session")
def small_scan(tmp_path_factory):
    return SmallScan.write_files(tmp_path_factory.mktemp("scan"))


@pytest.fixture(scope="session")
def expected_image(shared_cluster, small_scan):
    """The image of the small scan's file."""
    path = small_scan.scan_path.with_name("expected.h5")
    shared_cluster.run("reconstruct", small_scan.scan_path, *small_scan.get_arguments(), "--output", path)
    return read_image(path)


@pytest.fixture
def start_detector(small_scan):
    """A function that returns a new ScriptedDetector with the frames of the small scan."""
    with contextlib.ExitStack() as stack:
        frames = small_scan.read_frames()
        yield lambda *options: stack.enter_context(contextlib.closing(ScriptedDetector(frames, *options)))


@pytest.fixture
def result_path(tmp_path):
    return tmp_path / "result.h5"


@pytest.fixture
def start_reconstruction(shared_cluster, small_scan, result_path):
    def start_command(*addresses, **overrides):
        arguments = small_scan.get_arguments(output=result_path, **overrides)
        return shared_cluster.start_command("reconstruct", *addresses, *arguments, "--json")

    return start_command


@pytest.fixture
def start_pipeline(shared_cluster, small_scan, tmp_path):
    yield lambda **overrides: Pipeline(shared_cluster, tmp_path, small_scan.get_settings(**overrides))
    assert shared_cluster.run_json("pipeline", "stop", tmp_path.name)["state"] == "stopped"
