"""Checks P3 for faults that no tree neighbour of a gang notices. Each fault has a gang of its own.

Usage: python3 -m faults.isolation_trial DIRECTORY
"""

import contextlib
import json
import os
import sys
import time
from pathlib import Path

from faults.fault_kinds import FAULT_KINDS, Target
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from support.cluster import is_process_running, wait_until

OBSERVATION_SECONDS = 12
ONE_WORKER_GANG = ["--ranks", 1, "--", "sh", "-c", 'test "$LOCKSTEP_ATTEMPT_NUMBER" -gt 1 || sleep 600']
MPI_GANG = ["--ranks", 3, "--env", "OMPI_MCA_pml=ob1", "--env", "OMPI_MCA_btl=self,tcp"]
MPI_GANG += ["--", sys.executable, Path(__file__).with_name("ring_program.py")]
GANGS_BY_FAULT = {
    "block_link_tcp": MPI_GANG,
    "pause_worker": ONE_WORKER_GANG,
    "partition_worker": ONE_WORKER_GANG,
    "partition_worker_from_heads": ONE_WORKER_GANG,
}


def measure_abort_seconds(cluster):
    """Return the time until the last rank's exit for each fault after which the ranks have exited."""
    job_ids = {name: cluster.submit_program(*arguments) for name, arguments in GANGS_BY_FAULT.items()}
    ranks = {name: cluster.wait_for_running_attempt(job_id)["ranks"] for name, job_id in job_ids.items()}
    wait_until(lambda: "connected" in cluster.run("job", "logs", job_ids["block_link_tcp"]).stdout)
    start_times, abort_seconds = {}, {}
    with contextlib.ExitStack() as faults:
        for name, job_id in job_ids.items():
            workers = [f"worker-{rank['worker_id']}" for rank in ranks[name][-2:]]
            target = Target(cluster, job_id, None, workers[0], workers[-1], leader_number=0, etcd_member="")
            faults.enter_context(FAULT_KINDS[name].inject(target))
            start_times[name] = time.monotonic()
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while len(abort_seconds) < len(ranks) and time.monotonic() < deadline:
            for name in ranks.keys() - abort_seconds.keys():
                if not any(is_process_running(rank["pid"]) for rank in ranks[name]):
                    abort_seconds[name] = round(time.monotonic() - start_times[name], 2)
            time.sleep(0.02)
    for name in abort_seconds:
        assert cluster.wait_for_job(job_ids[name])["state"] == "succeeded", name
    return abort_seconds


def main():
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    cluster = NamespaceCluster(Path(sys.argv[1]), worker_count=8, slot_count=1)
    command = [sys.executable, Path(__file__).with_name("late_accept_program.py")]
    healthy_job_id = cluster.submit_program("--ranks", 2, "--max-attempts", 1, "--", *command)
    print(json.dumps(measure_abort_seconds(cluster)))
    healthy_job = cluster.wait_for_job(healthy_job_id)
    assert healthy_job["state"] == "succeeded", healthy_job["error_message"]


if __name__ == "__main__":
    main()
