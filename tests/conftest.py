"""Fixtures for tests on real clusters."""

import contextlib
import os
from pathlib import Path

import pytest

from support.cluster import LocalCluster

LOG_TAIL_LINE_COUNT = 40


@contextlib.contextmanager
def run_cluster(tmp_path_factory, **options):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), **options)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.close()
        # pytest shows this output only for a failed test.
        for node_name in cluster.list_node_names():
            lines = cluster.read_log(node_name).splitlines()[-LOG_TAIL_LINE_COUNT:]
            print(f"--- {cluster.directory}/logs/{node_name}.log", *lines, sep="\n")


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
