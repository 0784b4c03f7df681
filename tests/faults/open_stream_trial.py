"""Injects faults while one gang runs on an open stream and another one loads, and then checks their outputs.

Usage: python3 -m faults.open_stream_trial DIRECTORY FAULT...
"""

import contextlib
import os
import sys
from pathlib import Path

from faults.checker import ABORT_LIMIT_SECONDS
from faults.fault_kinds import CONTROL_SCOPES, FAULT_KINDS, Target
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from faults.stream_job import StreamJob
from support.cluster import is_process_running, wait_until


def inject_fault(cluster, jobs, kind):
    attempts = [job.wait_for_attempt() for job in jobs]
    leader_number = cluster.find_leader_number()
    for job in jobs:
        job.append_segments(3)
    ranks = [attempt["ranks"][-1] for attempt in attempts]
    # A fault of a larger scope than one process has one target.
    victims = ranks if kind.scope == "process" else ranks[:1]
    with contextlib.ExitStack() as faults:
        for rank in victims:
            worker = f"worker-{rank['worker_id']}"
            faults.enter_context(kind.inject(Target(cluster, 0, rank["pid"], worker, "", leader_number, "")))
        for job, attempt, rank in zip(jobs, attempts, ranks):
            if rank in victims and kind.scope not in CONTROL_SCOPES:
                pids = [other["pid"] for other in attempt["ranks"] if other["worker_id"] != rank["worker_id"]]
                wait_until(lambda: not any(map(is_process_running, pids)), ABORT_LIMIT_SECONDS)
            job.append_segments(3)
            next_attempt = job.wait_for_attempt()
            if kind.scope in CONTROL_SCOPES:
                assert next_attempt["attempt_number"] == attempt["attempt_number"], job.get_stage()


def main():
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    cluster = NamespaceCluster(Path(sys.argv[1]), worker_count=6, slot_count=2)
    jobs = [StreamJob(cluster, state, 3, state, "shuffle") for state in ("loading", "running")]
    for name in sys.argv[2:]:
        inject_fault(cluster, jobs, FAULT_KINDS[name])
        jobs.reverse()
    for job in jobs:
        attempts = job.check_output()
        print(job.state, *(attempt["abort_reason"] for attempt in attempts[:-1]), sep="\n  ")
        assert attempts[-1]["restored_round"] > 0 or len(attempts) == 1, attempts


if __name__ == "__main__":
    main()
