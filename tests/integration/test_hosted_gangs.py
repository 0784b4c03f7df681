"""MPI and PyTorch gangs whose ranks outlive their attempt, or never join it."""

import os
import re
import signal
import sys
from pathlib import Path

import pytest

from support.cluster import get_gang_stage, list_child_pids, wait_until

PROGRAM_PATH = Path(__file__).parent / "programs/attempt_sum.py"
EARLY_EXIT_PROGRAM = """
import os
if os.environ["RANK"] == "0":
    import torch.distributed
    print("imported", flush=True)
    torch.distributed.init_process_group("gloo")
"""
# After the initialization, rank 0 polls the store as it does during the rendezvous, for longer than the
# diagnosis takes.
RENDEZVOUS_PROGRAM = """
import os, sys, time
exiting_rank, world_size = map(int, sys.argv[1:])
rank = int(os.environ["RANK"])
if rank != exiting_rank:
    import torch.distributed
    torch.distributed.init_process_group("gloo", world_size=world_size)
    store = torch.distributed.distributed_c10d._get_default_store()
    for _ in range(1500 if rank == 0 else 0):
        store.add("counter", 1)
        time.sleep(0.01)
    torch.distributed.barrier()
"""


def test_ucx_uses_no_tcp_between_the_workers_of_one_host(shared_cluster):
    """With TCP, MPICH 4.0 often hangs in MPI_Finalize."""
    output = shared_cluster.run("run", "--ranks", 9, "--", "printenv", "UCX_TLS").stdout
    assert set(output.split()) == {"^posix,cma,tcp"}


def test_pmix_server_has_the_low_priority_of_its_ranks(shared_cluster):
    """The servers of a large gang must not delay the heartbeats of their host's workers."""
    source = "from mpi4py import MPI; import os, signal; print(os.nice(0), flush=True); signal.pause()"
    job_id = shared_cluster.submit_program("--ranks", 1, "--", sys.executable, "-c", source)
    [rank] = shared_cluster.wait_for_running_attempt(job_id)["ranks"]
    rank_output = wait_until(lambda: shared_cluster.run("job", "logs", job_id).stdout)
    nice_values = [
        os.getpriority(os.PRIO_PROCESS, pid)
        for pid in list_child_pids(shared_cluster.get_node_pid(f"worker-{rank['worker_id']}"))
        if b"lockstep-pmix-server" in Path(f"/proc/{pid}/cmdline").read_bytes()
    ]
    shared_cluster.run("job", "cancel", job_id)
    assert set(nice_values) == {int(rank_output.split()[-1])}


@pytest.mark.parametrize("library", ["mpi4py", "torch"])
def test_resumed_rank_of_a_fenced_attempt_changes_no_sum(start_cluster, tmp_path, library):
    cluster = start_cluster(worker_count=3, slot_count=1)
    job_id = cluster.submit_program("--ranks", 2, "--", sys.executable, PROGRAM_PATH, library, tmp_path)
    rank = cluster.wait_for_running_attempt(job_id)["ranks"][1]
    wait_until((tmp_path / "running-1").exists)
    # The worker stays paused, so it does not kill the rank.
    for pid in (cluster.get_node_pid(f"worker-{rank['worker_id']}"), rank["pid"]):
        os.kill(pid, signal.SIGSTOP)
    wait_until((tmp_path / "running-2").exists)
    os.kill(rank["pid"], signal.SIGCONT)
    (tmp_path / "resumed").touch()
    attempts = get_gang_stage(cluster.wait_for_job(job_id))["attempts"]
    assert [attempt["state"] for attempt in attempts] == ["fenced", "committed"]
    cluster.resume_node(f"worker-{rank['worker_id']}")


@pytest.fixture(scope="module")
def half_started_job(shared_cluster):
    """A job whose rank 1 has exited while rank 0 waits for it in init_process_group."""

    def find_job():
        job = shared_cluster.get_job(job_id)
        return job if job["state"] == "failed" or "user code" in job["wait_reason"] else None

    options = ["--ranks", 2, "--max-attempts", 1]
    job_id = shared_cluster.submit_program(*options, "--", sys.executable, "-c", EARLY_EXIT_PROGRAM)
    try:
        wait_until(lambda: "imported" in shared_cluster.run("job", "logs", job_id).stdout)
        return wait_until(find_job, timeout_seconds=40)
    finally:
        shared_cluster.run("job", "cancel", job_id, check=False)


def test_wait_reason_names_the_rank_that_has_exited_early(half_started_job):
    assert "waits for user code in rank 0; rank 1 finished" in half_started_job["wait_reason"]


def run_rendezvous(start_cluster, slot_count, exiting_rank, world_size):
    cluster = start_cluster(worker_count=3, slot_count=slot_count)
    command = [sys.executable, "-c", RENDEZVOUS_PROGRAM, exiting_rank, world_size]
    job_id = cluster.submit_program("--ranks", 3, "--max-attempts", 1, "--", *command)
    return cluster.wait_for_job(job_id)


@pytest.mark.parametrize("exiting_rank, slot_count", [(2, 1), (1, 3), (0, 1)])
def test_exit_before_the_initialization_of_pytorch_fails_the_attempt(start_cluster, exiting_rank, slot_count):
    job = run_rendezvous(start_cluster, slot_count, exiting_rank, world_size=3)
    assert job["state"] == "failed"
    assert re.search(f"rank {exiting_rank} exited with status 0 while .* rendezvous", job["error_message"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another local rank could serve MASTER_PORT")
def test_exit_of_rank_0_beside_other_ranks_fails_the_attempt(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=2)
    command = [sys.executable, "-c", RENDEZVOUS_PROGRAM, 0, 2]
    job_id = cluster.submit_program("--ranks", 2, "--max-attempts", 1, "--", *command)
    cluster.run("job", "wait", job_id, "--timeout", 25, check=False)
    assert cluster.get_job(job_id)["state"] == "failed"


def test_smaller_world_of_pytorch_continues_after_the_exit_of_another_rank(start_cluster):
    assert run_rendezvous(start_cluster, slot_count=1, exiting_rank=2, world_size=2)["state"] == "succeeded"


def test_closed_connection_to_the_master_port_fails_no_gang(start_cluster):
    program = """if True:
        import os, socket, time
        if os.environ["RANK"] == "1":
            address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
            time.sleep(20)  # The worker listens 10 s after the other ranks have begun to sleep.
            socket.socket().connect_ex(address)
            time.sleep(8)"""
    cluster = start_cluster(worker_count=2, slot_count=1)
    job_id = cluster.submit_program("--ranks", 2, "--max-attempts", 1, "--", sys.executable, "-c", program)
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
