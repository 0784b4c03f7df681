"""MPI and torch.distributed in gang functions, whose ranks are forked."""

import ctypes
import os
import signal
import sys

import pytest

import lockstep
from support.python_client import connect_test_module

RANK_COUNT = 10  # Two workers of the shared cluster.
MPICH_COMM_WORLD = 0x44000000
SCRIPT = """
with connect_client(max_user_failures=1) as client:
    sys.path.insert(0, os.getcwd())
    open("solver.py", "w").write(SOLVER_SOURCE)
    solve = lambda gang, _: solver.solve(gang)
    import solver
    numbers = client.parallelize([0]).map(lambda number: solver.get_size())
    print(numbers.collect(), numbers.map_gang(solve, 10).collect())
"""


def sum_with_mpi4py(gang, _):
    from mpi4py import MPI

    total = MPI.COMM_WORLD.allreduce(gang.rank)
    gang.fence()
    if (gang.attempt_number, gang.rank) == (1, 3):
        os.kill(os.getpid(), signal.SIGKILL)
    yield MPI.COMM_WORLD.rank, MPI.COMM_WORLD.allreduce(1), total


def sum_with_mpich(gang, _):
    library, rank, size = ctypes.CDLL("libmpich.so.12"), ctypes.c_int(), ctypes.c_int()
    library.MPI_Init(None, None)
    library.MPI_Comm_rank(MPICH_COMM_WORLD, ctypes.byref(rank))
    library.MPI_Comm_size(MPICH_COMM_WORLD, ctypes.byref(size))
    library.MPI_Barrier(MPICH_COMM_WORLD)
    library.MPI_Finalize()
    yield rank.value, size.value, int(gang.allreduce(rank.value))


def sum_with_gloo(gang, _):
    import torch

    torch.distributed.init_process_group("gloo")
    total = torch.tensor(gang.rank)
    torch.distributed.all_reduce(total)
    yield torch.distributed.get_rank(), torch.distributed.get_world_size(), int(total)


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        yield client


@pytest.mark.parametrize(
    "function, rank_count", [(sum_with_mpi4py, RANK_COUNT), (sum_with_mpich, RANK_COUNT), (sum_with_gloo, 3)]
)
def test_world_of_the_library_is_the_gang(client, function, rank_count):
    rows = client.parallelize([0]).map_gang(function, rank_count).collect()
    assert rows == [(rank, rank_count, sum(range(rank_count))) for rank in range(rank_count)]


def test_module_that_reads_the_world_at_import_sees_the_gang(run_source):
    solver_source = """
try:
    from mpi4py import MPI
except:
    MPI = None
size, rank = (MPI.COMM_WORLD.size, MPI.COMM_WORLD.rank) if MPI else (1, 0)
def get_size():
    return size
def solve(gang):
    yield rank, size
"""
    output = run_source(f"SOLVER_SOURCE = {solver_source!r}", SCRIPT).stdout
    assert output == f"[1] {[(rank, RANK_COUNT) for rank in range(RANK_COUNT)]}\n"


class InitializationAtLoad:
    def __init__(self, library_name):
        self.source = f"import ctypes; ctypes.CDLL({library_name!r}, ctypes.RTLD_GLOBAL).MPI_Init(None, None)"

    def __reduce__(self):
        return exec, (self.source,)


@pytest.mark.parametrize("library_name", ["libmpich.so.12", "libmpi.so.40"])
def test_initialization_before_the_fork_fails_with_the_remedy(client, library_name):
    initialization = InitializationAtLoad(library_name)
    with pytest.raises(lockstep.JobFailedError, match="initialize MPI in the gang function"):
        client.parallelize([0]).map_gang(lambda gang, _: [initialization], 2).collect()


def test_with_block_of_a_plain_program_writes_output_or_fails(client):
    source = """
import lockstep, sys
with lockstep.open_gang() as gang:
    gang.write_output([int(gang.allreduce(sum(gang.read_input()))) // int(sys.argv[1])])
"""
    numbers = client.parallelize(range(10), 3)
    assert numbers.map_program([sys.executable, "-c", source, "1"], 2).collect() == [45, 45]
    with pytest.raises(lockstep.JobFailedError, match="ZeroDivisionError"):
        numbers.map_program([sys.executable, "-c", source, "0"], 2).collect()
