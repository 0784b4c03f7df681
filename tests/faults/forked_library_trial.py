"""Checks P3 for a gang function whose MPI traffic crosses a cut link that the engine itself does not use.

Usage: python3 -m faults.forked_library_trial DIRECTORY
"""

import os
import sys
import time
from pathlib import Path

import lockstep
from faults.hosted_trial import MAXIMUM_ABORT_SECONDS
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from support.cluster import get_gang_stage, wait_until


def exchange_messages(gang, _):
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    world.Barrier()
    print("connected", flush=True)
    while gang.attempt_number == 1:
        if world.rank > 0:
            world.sendrecv(None, 3 - world.rank, source=3 - world.rank)
        time.sleep(0.01)
    yield world.allreduce(gang.attempt_number)


def main():
    def list_attempts():
        return get_gang_stage(cluster.get_job(job.job_id))["attempts"]

    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", __spec__.name, *sys.argv[1:])
        os.execvp(command[0], command)
    cluster = NamespaceCluster(Path(sys.argv[1]), worker_count=4, slot_count=1)
    with lockstep.connect(cluster.client_file, options=lockstep.JobOptions(shows_progress=False)) as client:
        job = client.parallelize([0]).map_gang(exchange_messages, 3).submit()
        ranks = cluster.wait_for_running_attempt(job.job_id)["ranks"]
        wait_until(lambda: cluster.run("job", "logs", job.job_id).stdout.count("connected") == 3)
        link = [f"worker-{rank['worker_id']}" for rank in ranks[1:]]
        start_time = time.monotonic()
        with cluster.network.drop_packets([link, link[::-1]]):
            wait_until(lambda: list_attempts()[0]["state"] == "fenced")
            abort_seconds = time.monotonic() - start_time
        assert abort_seconds <= MAXIMUM_ABORT_SECONDS, abort_seconds
        sums = job.collect()
        attempts = list_attempts()
        assert sums == [3 * len(attempts)] * 3
        print(f"{abort_seconds:.1f} s: {attempts[0]['abort_reason']}")


if __name__ == "__main__":
    main()
