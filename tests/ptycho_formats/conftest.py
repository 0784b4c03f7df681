"""Fixtures that reconstruct the scan of scan_files.py."""

import h5py
import numpy as np
import pytest

from ptycho_formats.scan_files import PROBE, write_cxi, write_npy


@pytest.fixture(scope="session")
def reconstruct(shared_cluster, tmp_path_factory):
    """A function that runs `lockstep reconstruct` and returns the result's path, or else the error text."""
    default_probe = write_npy(tmp_path_factory.mktemp("probe") / "probe.npy", PROBE)

    def run_reconstruct(source, *options, probe=default_probe, expects_failure=False):
        output = tmp_path_factory.mktemp("result") / "result.h5"
        options += ("--output", output, "--probe", probe, "--ranks", 1, "--rounds", 4)
        process = shared_cluster.run("reconstruct", source, *options, check=not expects_failure)
        assert process.returncode == int(expects_failure), process.stderr
        assert output.exists() != expects_failure
        return process.stderr if expects_failure else output

    return run_reconstruct


@pytest.fixture(scope="session")
def reference_result(reconstruct, tmp_path_factory):
    return reconstruct(write_cxi(tmp_path_factory.mktemp("reference")))


@pytest.fixture(scope="session")
def assert_reference_image(reference_result):
    """A function that asserts that a result has the image of the plain CXI file, bit for bit."""

    def compare_images(result_path):
        with h5py.File(result_path) as result, h5py.File(reference_result) as reference:
            for name in ("entry_1/frames/position", "entry_1/object/data"):
                np.testing.assert_array_equal(result[name], reference[name])

    return compare_images
