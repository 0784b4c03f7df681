"""Fixtures for tests on real clusters."""

import contextlib
import os
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.report_hook import pytest_runtest_makereport  # noqa: F401


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a cluster with the keyword arguments of LocalCluster."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(tmp_path_factory, **options))


@pytest.fixture
def cluster(start_cluster):
    """A new cluster of 4 workers with 8 slots each."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A cluster of 4 workers with 8 slots each, for tests that fail no node and leave no job running."""
    with run_cluster(tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def test_data_directory():
    if "LOCKSTEP_TEST_DATA" not in os.environ:
        pytest.skip("LOCKSTEP_TEST_DATA is not set")
    return Path(os.environ["LOCKSTEP_TEST_DATA"])
