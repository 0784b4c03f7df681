"""Checks P1 and P3 for MPI and PyTorch programs on machines with separate network namespaces.

Usage: python3 -m faults.hosted_trial DIRECTORY LIBRARY:PHASE:FAULT...
"""

import json
import os
import signal
import sys
import time
from contextlib import nullcontext
from pathlib import Path

from faults.namespace_cluster import NamespaceCluster, pause_processes
from faults.network import make_isolated_command
from support.cluster import get_gang_stage, is_process_running, wait_until

RANK_COUNT = 3
MAXIMUM_ABORT_SECONDS = 10
PROGRAM_PATH = Path(__file__).with_name("hosted_program.py")


def inject_fault(cluster, fault, ranks):
    """Return a context manager during which the fault affects the last of `ranks`."""
    first_worker, worker = (f"worker-{ranks[index]['worker_id']}" for index in (0, -1))
    if signal_number := dict(kill_rank=signal.SIGKILL, pause_rank=signal.SIGSTOP).get(fault):
        return nullcontext(os.kill(ranks[-1]["pid"], signal_number))
    if fault == "kill_worker":
        return cluster.kill_nodes(worker)
    if fault == "pause_machine":
        return pause_processes(cluster.list_node_pids(worker))
    peers = dict(cut_link={first_worker}, cut_machine=set(cluster.network.machines) - {worker})[fault]
    return cluster.network.drop_packets([link for peer in peers for link in [(worker, peer), (peer, worker)]])


def run_trial(cluster, library, phase, fault):
    def list_attempts():
        return get_gang_stage(cluster.get_job(job_id))["attempts"]

    job_id = cluster.submit_program("--ranks", RANK_COUNT, "--", sys.executable, PROGRAM_PATH, library, phase)
    ranks = cluster.wait_for_running_attempt(job_id)["ranks"]
    wait_until(lambda: "waiting" in cluster.run("job", "logs", job_id).stdout)
    pids = [rank["pid"] for rank in (ranks[:-1] if fault == "pause_machine" else ranks)]
    start_time = time.monotonic()
    with inject_fault(cluster, fault, ranks):
        wait_until(lambda: not any(map(is_process_running, pids)) and list_attempts()[0]["state"] == "fenced")
        abort_seconds = time.monotonic() - start_time
    assert abort_seconds <= MAXIMUM_ABORT_SECONDS, abort_seconds
    assert cluster.wait_for_job(job_id)["state"] == "succeeded", list_attempts()
    attempt_count = len(list_attempts())
    expected_line = f"attempt {attempt_count} has the sum {attempt_count * RANK_COUNT}\n"
    assert cluster.run("job", "logs", job_id, "--follow").stdout.count(expected_line) == RANK_COUNT
    cluster.wait_until_healthy()
    return dict(abort_seconds=round(abort_seconds, 2), attempt_count=attempt_count)


def main():
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    cluster = NamespaceCluster(Path(sys.argv[1]), worker_count=RANK_COUNT + 1, slot_count=1)
    for plan in sys.argv[2:]:
        print(json.dumps(dict(plan=plan, **run_trial(cluster, *plan.split(":")))), flush=True)


if __name__ == "__main__":
    main()
