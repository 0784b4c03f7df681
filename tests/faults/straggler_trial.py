"""Limits one worker's link before or during a gang's rounds, and prints the attempts as JSON.

From the tests directory: python3 -m faults.straggler_trial DIRECTORY none|reservation|rounds...
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import lockstep
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from support.cluster import get_gang_stage, wait_until

ROUND_COUNT = 300
RANK_COUNT = 5
ROUND_SECONDS = 0.025
FAULT_ROUND = 100
SCAN_SECONDS = 10


def run_rounds(gang, _):
    checkpoint = gang.restore_checkpoint(shared_state=0)
    total = checkpoint.shared_state
    for round_number in range(checkpoint.round_number + 1, ROUND_COUNT + 1):
        time.sleep(ROUND_SECONDS)
        gang.report_work(1, ROUND_SECONDS)
        total += int(gang.allreduce(np.full(100_000, round_number))[-1])
        if gang.rank == 0:
            gang.report_progress(round_number, ROUND_COUNT)
        if round_number % 10 == 0:
            gang.save_checkpoint(round_number, shared_state=total)
    yield total


def run_trial(cluster, client, phase):
    scan = client.parallelize([SCAN_SECONDS], partition_count=1).map(time.sleep).repartition(1)
    job = scan.map_gang(run_rounds, RANK_COUNT, reserves_slots=True, replaces_stragglers=True).submit()

    def get_stage():
        return get_gang_stage(cluster.get_job(job.job_id))

    slow_worker_id = None
    if phase == "reservation":
        time.sleep(SCAN_SECONDS / 2)
        workers = [worker for worker in cluster.get_status()["workers"] if worker["health"] == "healthy"]
        slow_worker_id = workers[2]["worker_id"]
    elif phase == "rounds":
        wait_until(lambda: get_stage()["acknowledged_round"] >= FAULT_ROUND)
        slow_worker_id = get_stage()["attempts"][-1]["ranks"][2]["worker_id"]
    if slow_worker_id:
        cluster.network.limit_bandwidth(f"worker-{slow_worker_id}", megabits_per_second=50)
    assert job.collect() == [RANK_COUNT * sum(range(ROUND_COUNT + 1))] * RANK_COUNT
    stage = get_stage()
    assert slow_worker_id not in {rank["worker_id"] for rank in stage["attempts"][-1]["ranks"]}, stage
    assert len(stage["attempts"]) == (2 if phase == "rounds" else 1), stage
    return {
        "phase": phase,
        "slow_worker_id": slow_worker_id,
        "gang_seconds": stage["end_time"] - stage["attempts"][0]["ready_time"],
        "abort_reasons": [attempt["abort_reason"] for attempt in stage["attempts"][:-1]],
        "worker_ids": [rank["worker_id"] for rank in stage["attempts"][-1]["ranks"]],
        "health_reasons": {
            worker["worker_id"]: worker["health_reason"]
            for worker in cluster.get_status()["workers"]
            if worker["health_reason"]
        },
    }


def main():
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    cluster = NamespaceCluster(Path(sys.argv[1]), slot_count=1)
    with lockstep.connect(cluster.client_file, options=lockstep.JobOptions(shows_progress=False)) as client:
        for phase in sys.argv[2:]:
            print(json.dumps(run_trial(cluster, client, phase)), flush=True)


if __name__ == "__main__":
    main()
