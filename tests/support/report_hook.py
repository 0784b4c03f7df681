"""Keeps the nodes' logs of a failed test, and fails a skipped test if LOCKSTEP_FAIL_SKIPPED_TESTS is set."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import pytest

from support.cluster import REPOSITORY_DIRECTORY

LOG_DIRECTORY = REPOSITORY_DIRECTORY / "build/failed-test-logs"


def copy_logs(source_directory, output_directory, start_time):
    """Copy the log files that were modified after `start_time`."""
    for directory, _, names in os.walk(source_directory):
        for path in (Path(directory, name) for name in names if name.endswith(".log")):
            with contextlib.suppress(FileNotFoundError):  # The test's cluster is still running.
                if path.stat().st_mtime >= start_time:
                    output_path = output_directory / path.relative_to(source_directory)
                    output_path.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, output_path)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.failed:
        output_directory = LOG_DIRECTORY / re.sub(r"\W+", "_", item.nodeid)[-200:]
        copy_logs(item.config._tmp_path_factory.getbasetemp(), output_directory, call.start)
        report.sections.append(("Logs of the nodes", str(output_directory)))
    elif report.skipped and not hasattr(report, "wasxfail") and os.environ.get("LOCKSTEP_FAIL_SKIPPED_TESTS"):
        report.outcome = "failed"
        report.longrepr = f"LOCKSTEP_FAIL_SKIPPED_TESTS is set, but the test was skipped: {report.longrepr}"
