"""Unmodified MPICH, Open MPI, mpi4py and torch.distributed programs as gangs."""

import importlib.util
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

from support.cluster import get_gang_stage, run_cluster, run_program, wait_until
from support.python_client import connect_test_module

RANK_COUNT = 3


@pytest.fixture(scope="module")
def mpi_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=3, slot_count=2) as cluster:
        yield cluster


@pytest.fixture(scope="module", params=["mpich", "openmpi"])
def mpi_program(request, tmp_path_factory):
    compiler = f"mpicc.{request.param}"
    if not shutil.which(compiler):
        pytest.skip(f"{compiler} is not installed")
    program = tmp_path_factory.mktemp("mpi") / f"sum-{request.param}"
    run_program(compiler, Path(__file__).parent / "programs/mpi_sum.c", "-o", program)
    return program


def parse_rows(output):
    return sorted(tuple(map(int, line.split())) for line in output.splitlines() if line[:1].isdigit())


def make_expected_rows(attempt_number):
    return [(attempt_number, rank, RANK_COUNT, node_size, 3) for rank, node_size in enumerate([2, 2, 1])]


def test_ranks_see_the_world_size_their_node_and_a_sum_across_workers(mpi_cluster, mpi_program):
    result = mpi_cluster.run("run", "--ranks", RANK_COUNT, "--", mpi_program)
    assert parse_rows(result.stdout) == make_expected_rows(1)
    assert "PMIX ERROR" not in result.stderr


@pytest.mark.parametrize("mpi_program", ["mpich"], indirect=True)
def test_finalization_over_tcp_ends(mpi_cluster, mpi_program):
    options = ["--ranks", RANK_COUNT, "--max-attempts", 1, "--env=UCX_TLS=tcp,self"]
    result = mpi_cluster.run("run", *options, "--env=UCX_NET_DEVICES=lo", "--", mpi_program, "late-finalize")
    assert parse_rows(result.stdout) == make_expected_rows(1)


@pytest.mark.parametrize("mpi_program", ["mpich"], indirect=True)
def test_other_unread_bytes_release_no_rank_from_the_finalization(mpi_cluster, mpi_program, tmp_path):
    options = ["--ranks", RANK_COUNT, "--max-attempts", 1]
    mpi_cluster.run("run", *options, "--", mpi_program, "unread-socket", tmp_path / "marker")


@pytest.mark.parametrize("signal_number, reason", [(signal.SIGKILL, "SIGKILL"), (signal.SIGSTOP, "stopped")])
def test_gang_retries_after_a_signal_to_one_rank(mpi_cluster, mpi_program, signal_number, reason):
    job_id = mpi_cluster.submit_program("--ranks", RANK_COUNT, "--", mpi_program, "loop-in-first-attempt")
    attempt = mpi_cluster.wait_for_running_attempt(job_id)
    wait_until(lambda: mpi_cluster.run("job", "logs", job_id).stdout.count("\n") == RANK_COUNT)
    os.kill(attempt["ranks"][2]["pid"], signal_number)
    first_attempt, second_attempt = get_gang_stage(mpi_cluster.wait_for_job(job_id))["attempts"]
    assert "rank 2" in first_attempt["abort_reason"] and reason in first_attempt["abort_reason"]
    assert second_attempt["state"] == "committed"
    assert "2 2 3 1 3\n" in mpi_cluster.run("job", "logs", job_id).stdout
    wait_until(lambda: not list(mpi_cluster.directory.glob("data/worker-*/attempts/*")))


@pytest.mark.parametrize(
    "mode, message",
    [
        ("abort", "with status 7"),
        ("skip-finalize", "rank 1 exited with status 0 without calling MPI_Finalize"),
        ("skip-init", "rank 1 exited with status 0 while rank"),
    ],
)
def test_faulty_rank_fails_the_job(mpi_cluster, mpi_program, mode, message):
    options = ["--ranks", RANK_COUNT, "--max-attempts", 1]
    result = mpi_cluster.run("run", *options, "--", mpi_program, mode, check=False)
    assert result.returncode != 0 and message in result.stderr


@pytest.mark.parametrize("library", ["mpi4py", "torch"])
def test_python_program_commits_output_after_a_killed_and_a_paused_rank(mpi_cluster, library):
    if not importlib.util.find_spec(library):
        pytest.skip(f"{library} is not installed")
    command = [sys.executable, str(Path(__file__).parent / "programs/resumable_sum.py"), library]
    with connect_test_module(mpi_cluster, __name__) as client:
        rows = client.parallelize(range(100), 7).map_program(command, RANK_COUNT).collect()
    attempt_number, restored_round, total = 3, 2, 3 * sum(range(100))
    assert rows == [(rank, RANK_COUNT, attempt_number, restored_round, total) for rank in range(RANK_COUNT)]
