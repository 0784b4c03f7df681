"""`--collectives lockstep`, and the C interface on which it is built."""

import json
import sys
from collections import Counter
from pathlib import Path

import pytest

from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_cluster, run_program

OPTIONS = ["--collectives=lockstep", "--env=LOCKSTEP_MPI_MINIMUM_BYTES=1"]
PYTHON_PROGRAM = """
import lockstep, numpy as np

def sum_ranks(gang):
    from mpi4py import MPI
    total = np.array([gang.rank])
    MPI.COMM_WORLD.Allreduce(MPI.IN_PLACE, total)
    return gang.allreduce(total)[0]

print(lockstep.run_gang_function(sum_ranks))
"""


@pytest.fixture(scope="module")
def mpi_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory, worker_count=2, slot_count=3) as cluster:
        yield cluster


def run_gang(cluster, tmp_path, rank_count, *command):
    """Return the lines of the output, and how often the timeline has each span."""
    options = ["--ranks", rank_count, f"--env=PYTHONPATH={BUILD_DIRECTORY}/python"]
    output = cluster.run("run", *OPTIONS, *options, "--", *command).stdout
    cluster.run("job", "timeline", cluster.list_jobs()[-1]["job_id"], "--output", tmp_path / "timeline.json")
    events = json.loads((tmp_path / "timeline.json").read_text())["traceEvents"]
    return sorted(output.split()), Counter(event["name"] for event in events)


@pytest.mark.parametrize("library", ["mpich", "openmpi"])
def test_collectives_have_the_results_that_mpi_defines(mpi_cluster, tmp_path, library):
    source, library_directory = Path(__file__).parent / "programs/mpi_collectives.c", BUILD_DIRECTORY / "lib"
    options = [f"-I{REPOSITORY_DIRECTORY}/include", f"-L{library_directory}"]
    options.append(f"-Wl,-rpath,{library_directory}")
    run_program(f"mpicc.{library}", source, *options, "-llockstep_rank", "-o", tmp_path / "program")
    lines, call_counts = run_gang(mpi_cluster, tmp_path, 5, tmp_path / "program")
    assert lines == list("01234")
    kinds = ["allreduce", "reduce", "reduce_scatter", "broadcast", "allgather"]
    assert [kind for kind in kinds if call_counts[f"wait {kind}"] == 0] == []
    # The first ranks of two nodes record seven calls in each of two communicators.
    assert call_counts["polled_collective"] == 2 * 7 * 2


def test_python_program_shares_its_gang_with_the_interposer(mpi_cluster, tmp_path):
    lines, call_counts = run_gang(mpi_cluster, tmp_path, 3, sys.executable, "-c", PYTHON_PROGRAM)
    assert lines == ["9"] * 3 and (call_counts["polled_collective"], call_counts["allreduce"]) == (1, 1)
