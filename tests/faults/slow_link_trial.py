"""Limits one machine's link during the rounds of a reconstruction, which must continue without it."""

import json
import subprocess
import sys
from pathlib import Path

from faults.image_trial import read_image
from faults.namespace_cluster import NamespaceCluster
from support.cluster import DEFAULT_TIMEOUT_SECONDS, LOCKSTEP, get_gang_stage, run_lockstep, wait_until

WORKER_COUNT = 6
# Every frame of a scan this dense has four holders. A node receives about 100 KB in each round.
SCAN_ARGUMENTS = ["--frames", 120, "--object-size", 148, "--probe-size", 128]
SCAN_ARGUMENTS += ["--detector-height", 128, "--detector-width", 128]
ROUND_ARGUMENTS = ["--rounds", 99, "--probe-interval", 4, "--checkpoint-interval", 40]
# A node is detached only if it lags. On a busy host, the others are no faster than the first of these links.
LINK_MEGABITS_PER_SECOND = (10, 3, 1)


def has_gang_started(cluster, job_id):
    if cluster.list_jobs()[-1]["job_id"] < job_id:
        return False
    attempts = get_gang_stage(cluster.get_job(job_id))["attempts"]
    return attempts and attempts[0]["state"] not in ("launching", "loading")


def reconstruct_with_slow_link(cluster, arguments, megabits_per_second):
    """Return the solver's stage."""
    job_id = cluster.list_jobs()[-1]["job_id"] + 1
    command = [LOCKSTEP, *map(str, arguments), "--ranks", str(WORKER_COUNT), "--json"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment)
    wait_until(lambda: has_gang_started(cluster, job_id), interval_seconds=0.005)
    with cluster.network.limit_bandwidth_temporarily("worker-4", megabits_per_second, queue_seconds=0.05):
        report = json.loads(process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)[0])
    return get_gang_stage(cluster.get_job(report["job_id"]))


def run_trial(directory):
    cluster = NamespaceCluster(directory / "cluster", WORKER_COUNT, slot_count=1)
    scan_file, probe_file, result_file = (directory / name for name in ("scan.cxi", "probe.npy", "result.h5"))
    run_lockstep("simulate", *SCAN_ARGUMENTS, "--write-scan", scan_file, "--write-probe", probe_file)
    arguments = ["reconstruct", scan_file, "--probe", probe_file, *ROUND_ARGUMENTS, "--output", result_file]
    cluster.run(*arguments, "--ranks", 1)
    expected_image = read_image(result_file)

    for megabits_per_second in LINK_MEGABITS_PER_SECOND:
        result_file.unlink()
        stage = reconstruct_with_slow_link(cluster, arguments, megabits_per_second)
        assert [attempt["state"] for attempt in stage["attempts"]] == ["committed"]
        assert stage["acknowledged_round"] == 80
        assert read_image(result_file) == expected_image
        if stage["progress"]["metrics"]["detached_node_count"] >= 1:
            return
    raise AssertionError("no node was detached")


if __name__ == "__main__":
    run_trial(Path(sys.argv[1]))
