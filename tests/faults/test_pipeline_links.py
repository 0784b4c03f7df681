"""A pipeline continues when one of its services loses a link."""

import sys

import pytest

from faults.network import make_isolated_command
from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import REPOSITORY_DIRECTORY, run_program


@pytest.mark.usefixtures("require_namespaces")
def test_frames_that_exceed_a_freed_spool_disk_reach_their_scan(tmp_path):
    command = make_isolated_command(sys.executable, "-m", "faults.spool_disk_trial", tmp_path)
    run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=600)


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("trial", ["beamline", "cluster", "controller", "large_packets"])
def test_scan_succeeds_during_a_cut(tmp_path, trial):
    command = make_isolated_command(sys.executable, "-m", "faults.pipeline_link_trial", tmp_path, trial)
    run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=600)
