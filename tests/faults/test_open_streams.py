"""Gangs that read an open stream, on real processes."""

import signal
import sys

import pytest

from faults.namespace_cluster import send_signal
from faults.stream_job import StreamJob
from faults.test_promises import require_namespaces  # noqa: F401
from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_program


@pytest.mark.parametrize(
    "faults",
    ["kill_leader kill_process kill_worker kill_worker", "pause_leader partition_worker pause_worker"],
)
def test_each_record_is_consumed_once_despite_faults(tmp_path, require_namespaces, faults):  # noqa: F811
    command = [sys.executable, "-m", "faults.open_stream_trial", tmp_path, *faults.split()]
    run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=300)


def test_retry_reads_the_segments_of_a_stream_again(shared_cluster):
    job = StreamJob(shared_cluster, "backlog", 3, "loading", "direct")
    job.append_segments(20)
    send_signal([job.wait_for_attempt()["ranks"][0]["pid"]], signal.SIGKILL)
    assert [attempt["state"] for attempt in job.check_output()] == ["fenced", "committed"]


def test_ready_gang_uses_the_slots_of_a_loading_gang(start_cluster):
    cluster = start_cluster(worker_count=3, slot_count=1)
    job = StreamJob(cluster, "loading", 3, "loading", "shuffle")
    job.append_segments(4)
    job.wait_for_attempt()
    cluster.run("run", "--ranks", 3, "--", "true")
    (attempt,) = job.check_output()
    assert attempt["slot_time"] > attempt["allocation_time"]


def test_sensor_monitor_example_reports_outliers(shared_cluster):
    program = BUILD_DIRECTORY / "bin/sensor_monitor"
    readings = "1 2\n2 5\n1 2\n1 7\n2 6\n"
    result = run_program(program, "sensors", client_file=shared_cluster.client_file, input=readings)
    assert sorted(result.stdout.splitlines()) == ["5 readings", "sensor 1: reading 3 is 7"]
