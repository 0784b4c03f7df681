"""Faults that no tree neighbour of a gang notices."""

import json
import sys

from faults.checker import ABORT_LIMIT_SECONDS
from faults.isolation_trial import GANGS_BY_FAULT
from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import REPOSITORY_DIRECTORY, run_program


def test_all_ranks_exit_after_their_worker_is_stopped_or_cut_off(tmp_path, require_namespaces):  # noqa: F811
    command = [sys.executable, "-m", "faults.isolation_trial", tmp_path]
    output = run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=300).stdout
    abort_seconds = json.loads(output)
    assert abort_seconds.keys() == GANGS_BY_FAULT.keys()
    assert max(abort_seconds.values()) <= ABORT_LIMIT_SECONDS, abort_seconds
