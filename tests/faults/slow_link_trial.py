"""Limits one machine's link during the rounds of a reconstruction, which must continue without it."""

import json
import subprocess
import sys
from pathlib import Path

from faults.image_trial import read_image
from faults.namespace_cluster import NamespaceCluster
from support.cluster import DEFAULT_TIMEOUT_SECONDS, LOCKSTEP, get_gang_stage, run_lockstep, wait_until

WORKER_COUNT = 6
# Every frame of a scan this dense has four holders. A node receives about 20 KB in each round.
SCAN_ARGUMENTS = ["--frames", 300, "--object-size", 112, "--probe-size", 64]
SCAN_ARGUMENTS += ["--detector-height", 64, "--detector-width", 64]
ROUND_ARGUMENTS = ["--rounds", 1500, "--checkpoint-interval", 600]
LINK_MEGABITS_PER_SECOND = 2


def run_trial(directory):
    cluster = NamespaceCluster(directory / "cluster", WORKER_COUNT, slot_count=1)
    scan_file, probe_file, result_file = (directory / name for name in ("scan.cxi", "probe.npy", "result.h5"))
    run_lockstep("simulate", *SCAN_ARGUMENTS, "--write-scan", scan_file, "--write-probe", probe_file)
    arguments = ["reconstruct", scan_file, "--probe", probe_file, *ROUND_ARGUMENTS, "--output", result_file]
    previous_job_id = cluster.run_json(*arguments, "--ranks", 3)["job_id"]
    expected_image = read_image(result_file)
    result_file.unlink()

    command = [LOCKSTEP, *map(str, arguments), "--ranks", str(WORKER_COUNT), "--json"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment)

    def find_stage_in_rounds():
        job_id = cluster.list_jobs()[-1]["job_id"]
        stages = cluster.get_job(job_id)["stages"] if job_id > previous_job_id else []
        return next((stage for stage in stages if "error" in stage["progress"]["metrics"]), None)

    worker_id = wait_until(find_stage_in_rounds)["attempts"][0]["ranks"][3]["worker_id"]
    cluster.network.limit_bandwidth(f"worker-{worker_id}", LINK_MEGABITS_PER_SECOND)
    report = json.loads(process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)[0])

    stage = get_gang_stage(cluster.get_job(report["job_id"]))
    assert [attempt["state"] for attempt in stage["attempts"]] == ["committed"]
    assert stage["progress"]["metrics"]["detached_node_count"] >= 1
    assert stage["acknowledged_round"] == 1200
    assert read_image(result_file) == expected_image


if __name__ == "__main__":
    run_trial(Path(sys.argv[1]))
