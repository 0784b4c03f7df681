"""`cluster start --cores-per-worker`."""

import os

from support.cluster import run_lockstep


def test_workers_with_their_own_cores_are_separate_machines(start_cluster):
    cluster = start_cluster(worker_count=2, slot_count=1, start_arguments=["--cores-per-worker", 1])
    workers = cluster.get_status()["workers"]
    assert len({worker["host"] for worker in workers}) == 2
    result = cluster.run("run", "--ranks", 2, "--", "grep", "Cpus_allowed_list", "/proc/self/status")
    assert {int(line.split()[-1]) for line in result.stdout.splitlines()} == set(
        sorted(os.sched_getaffinity(0))[-2:]
    )


def test_cluster_that_needs_too_many_cores_is_refused(tmp_path):
    core_count = len(os.sched_getaffinity(0))
    arguments = ["--directory", tmp_path, "--workers", 2, "--cores-per-worker", core_count]
    result = run_lockstep("cluster", "start", *arguments, check=False)
    assert result.returncode == 1
    assert f"is {2 * core_count}, but this process may use only {core_count} cores" in result.stderr
