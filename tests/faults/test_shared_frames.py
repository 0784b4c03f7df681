"""A reconstruction on separate machines does not wait for one that cannot keep up or is lost."""

import sys

import pytest

from faults.network import make_isolated_command
from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import REPOSITORY_DIRECTORY, run_program


@pytest.mark.usefixtures("require_namespaces")
def test_rounds_and_checkpoints_continue_without_a_machine_whose_link_is_slow(tmp_path):
    command = make_isolated_command(sys.executable, "-m", "faults.slow_link_trial", tmp_path)
    run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=600)


@pytest.mark.usefixtures("require_namespaces")
def test_retries_resume_from_memory_with_a_spare_and_on_fewer_machines(tmp_path):
    command = make_isolated_command(sys.executable, "-m", "faults.memory_recovery_trial", tmp_path)
    run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=600)
