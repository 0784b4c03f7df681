"""A scan with four workers that reach only half of the others, and a fifth that is destroyed in the rounds.

From the tests directory: python3 -m faults.partial_reachability_trial NEW_DIRECTORY [WORKER_COUNT]
The default of 404 workers needs about 32 cores and a directory in memory. It prints a report as JSON.
"""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from support.cluster import LOCKSTEP, get_gang_stage, wait_until

DEFECTIVE_WORKER_COUNT = 4
FAULT_ROUND = 100
SCAN_SECONDS = 10
FRAMES_PER_RANK = 10
FRAME_SIZE_BYTES = 2 * 256 * 256
TIMEOUT_SECONDS = 300


def start_gateway_worker(cluster):
    """It shares the machine of the benchmark's sender, and ends with the PID namespace."""
    command = [LOCKSTEP, "worker", "--config", cluster.get_configuration_file("worker"), "--slots", "0"]
    command += ["--worker-id", str(len(cluster.workers) + 1), "--interface", "eth0", "--labels", "gateway"]
    with open(cluster.directory / "logs/gateway.log", "w") as log:
        subprocess.Popen([*command, "--data-directory", cluster.get_data_directory("gateway")], stderr=log)
    wait_until(lambda: len(cluster.get_status()["workers"]) > len(cluster.workers))


def start_scan(cluster):
    rank_count = len(cluster.workers) - DEFECTIVE_WORKER_COUNT
    frame_count = FRAMES_PER_RANK * rank_count
    command = [LOCKSTEP, "bench", "scan", "--preset", "small", "--cluster", cluster.client_file]
    command += ["--ranks", rank_count, "--minimum-ranks", rank_count - 1, "--external-fault"]
    command += ["--frames", frame_count, "--object-size", 128 + round(17 * frame_count**0.5)]
    command += ["--rate", frame_count * FRAME_SIZE_BYTES / SCAN_SECONDS / 1e9]
    command += ["--background-load", 0, "--gateway-labels", "gateway", "--json"]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, env=cluster.environment)


def wait_for_report(scan):
    output = scan.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert scan.returncode == 0, output.decode()
    return json.loads(output)


def wait_for_fault_round(cluster, scan):
    """Return the identifier of the solver's job."""

    def find_job_id():
        assert scan.poll() is None, f"the scan ended before round {FAULT_ROUND}: {scan.stdout.read()}"
        for job in cluster.list_jobs():
            stages = cluster.get_job(job["job_id"])["stages"]
            if any(stage.get("acknowledged_round", 0) >= FAULT_ROUND for stage in stages):
                return job["job_id"]

    return wait_until(find_job_id, TIMEOUT_SECONDS)


def run_trial(cluster):
    generator = random.Random(1)
    defective_ids = set(generator.sample(range(1, len(cluster.workers) + 1), DEFECTIVE_WORKER_COUNT))
    cut_links = [
        (f"worker-{worker_id}", peer)
        for worker_id in defective_ids
        for peer in generator.sample(cluster.workers, len(cluster.workers) // 2)
    ]
    with cluster.network.drop_packets(cut_links):
        scan = start_scan(cluster)
        job_id = wait_for_fault_round(cluster, scan)
        ranks = get_gang_stage(cluster.get_job(job_id))["attempts"][-1]["ranks"]
        destroyed_id = generator.choice(ranks)["worker_id"]
        destroyed = f"worker-{destroyed_id}"
        outgoing_links = [(destroyed, peer) for peer in cluster.network.machines]
        with cluster.network.drop_packets(outgoing_links), cluster.kill_nodes(destroyed):
            report = wait_for_report(scan)
            changes = list(cluster.read_coordinator_events("worker health changed"))
            attempts = get_gang_stage(cluster.get_job(job_id))["attempts"]
    reference_report = wait_for_report(start_scan(cluster))

    quarantine_seconds = {
        change["worker_id"]: round(change["time"] - attempts[0]["allocation_time"], 1)
        for change in reversed(changes)
        if change["health"] == "quarantined"
    }
    result = {
        "quarantine_seconds_after_launch": quarantine_seconds,
        "degraded_healthy_workers": {
            change["worker_id"]: change["reason"]
            for change in changes
            if change["health"] == "degraded" and change["worker_id"] not in {*defective_ids, destroyed_id}
        },
        "attempts": [(len(attempt["ranks"]), attempt["abort_reason"]) for attempt in attempts],
        "seconds": report["scan_to_result_seconds"],
        "fault_free_seconds": reference_report["scan_to_result_seconds"],
    }
    print(json.dumps(result, indent=2), flush=True)
    assert set(quarantine_seconds) == defective_ids, f"expected the quarantine of {defective_ids}"
    assert not result["degraded_healthy_workers"]
    assert max(quarantine_seconds.values()) <= 0, "a worker was quarantined only after the launch"
    assert [attempt["failed_worker_id"] for attempt in attempts[:-1]] == [destroyed_id]
    assert report["image_hash"] == reference_report["image_hash"]


def main():
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    worker_count = int(sys.argv[2]) if len(sys.argv) > 2 else 404
    cluster = NamespaceCluster(Path(sys.argv[1]).resolve(), worker_count, slot_count=1)
    start_gateway_worker(cluster)
    run_trial(cluster)


if __name__ == "__main__":
    main()
