"""Kills a rank and then workers of one reconstruction, whose retries must resume without their input."""

import json
import signal
import subprocess
import sys
from pathlib import Path

from faults.image_trial import read_image
from faults.namespace_cluster import NamespaceCluster, send_signal
from support.cluster import DEFAULT_TIMEOUT_SECONDS, LOCKSTEP, get_gang_stage, run_lockstep, wait_until

# One worker is a spare.
WORKER_COUNT = 6
# Every frame of a scan this dense has four holders.
SCAN_ARGUMENTS = ["--frames", 300, "--object-size", 56, "--probe-size", 32]
SCAN_ARGUMENTS += ["--detector-height", 32, "--detector-width", 32]
# From 100 rounds, trials of several hundred more would follow.
SOLVER_ARGUMENTS = ["--rounds", 99, "--probe-modes", 2, "--probe-interval", 2, "--checkpoint-interval", 5]
# It makes the rounds last for seconds on an idle host. More rounds would take minutes on a busy one.
LINK_MEGABITS_PER_SECOND = 20


def has_gang_started(cluster, job_id):
    if cluster.list_jobs()[-1]["job_id"] < job_id:
        return False
    attempts = get_gang_stage(cluster.get_job(job_id))["attempts"]
    return attempts and attempts[0]["state"] not in ("launching", "loading")


def wait_for_new_checkpoint(cluster, job_id, attempt_number):
    """Return the attempt's ranks once it has committed a checkpoint."""

    def find_ranks():
        stage = get_gang_stage(cluster.get_job(job_id))
        assert stage["state"] in ("queued", "running"), "the job has ended before its faults"
        attempts = stage["attempts"][attempt_number - 1:][-1:]
        if attempts and stage["acknowledged_round"] > attempts[0]["restored_round"]:
            return attempts[0]["ranks"]

    return wait_until(find_ranks, interval_seconds=0.01)


def run_trial(directory):
    cluster = NamespaceCluster(directory / "cluster", WORKER_COUNT, slot_count=2)
    scan_file, probe_file, result_file = (directory / name for name in ("scan.cxi", "probe.npy", "result.h5"))
    run_lockstep("simulate", *SCAN_ARGUMENTS, "--write-scan", scan_file, "--write-probe", probe_file)
    arguments = ["reconstruct", scan_file, "--probe", probe_file, *SOLVER_ARGUMENTS, "--output", result_file]
    expected_report = cluster.run_json(*arguments, "--ranks", 1)
    expected_image = read_image(result_file)
    result_file.unlink()
    assert expected_report["frame_counts"]["rejected"] > 0

    command = [LOCKSTEP, *map(str, arguments), "--ranks=10", "--minimum-ranks=8", "--json"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment)
    job_id = expected_report["job_id"] + 1
    # An earlier limit would delay the transfer of the program.
    wait_until(lambda: has_gang_started(cluster, job_id), interval_seconds=0.005)
    for worker in cluster.workers:
        cluster.network.limit_bandwidth(worker, LINK_MEGABITS_PER_SECOND)
    send_signal([wait_for_new_checkpoint(cluster, job_id, 1)[3]["pid"]], signal.SIGKILL)
    # The spare replaces the first node, and then the gang shrinks.
    for attempt_number, rank in ((2, 0), (3, 5)):
        worker_id = wait_for_new_checkpoint(cluster, job_id, attempt_number)[rank]["worker_id"]
        send_signal([cluster.get_node_pid(f"worker-{worker_id}")], signal.SIGKILL)
    report = json.loads(process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)[0])

    assert read_image(result_file) == expected_image
    for key in ("frame_counts", "warnings", "error"):
        assert report[key] == expected_report[key]
    assert len(get_gang_stage(cluster.get_job(job_id))["attempts"][-1]["ranks"]) == 8
    phases = [phase["name"] for phase in cluster.run_json("job", "explain", job_id)["phases"]]
    assert any(name.endswith(": retained input") for name in phases), phases


if __name__ == "__main__":
    run_trial(Path(sys.argv[1]))
