"""Faults of gang functions that communicate through their own libraries."""

import sys

from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, make_environment, run_program


def test_cut_link_of_mpi_aborts_a_gang_function(tmp_path, require_namespaces):  # noqa: F811
    command = [sys.executable, "-m", "faults.forked_library_trial", tmp_path]
    environment = make_environment() | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    output = run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", env=environment).stdout
    assert "is unreachable from worker" in output
