"""Datatypes with absolute addresses under `--collectives lockstep`."""

import pytest

from support.cluster import run_program

PROGRAM = """
#include <mpi.h>

int main(void) {
  static int values[1 << 16];
  int rank, count = 1 << 16;
  MPI_Aint address;
  MPI_Datatype type;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  values[count - 1] = rank + 7;
  MPI_Get_address(values, &address);
  MPI_Type_create_hindexed(1, &count, &address, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Bcast(MPI_BOTTOM, 1, type, 0, MPI_COMM_WORLD);
  MPI_Type_free(&type);
  MPI_Finalize();
  return values[count - 1] != 7;
}
"""
REFUSES_NULL_BUFFER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/gangs/interposer-packs-mpi-bottom.md"
)


@pytest.mark.parametrize("collectives", ["library", pytest.param("lockstep", marks=REFUSES_NULL_BUFFER)])
def test_mpich_broadcasts_from_mpi_bottom(shared_cluster, tmp_path, collectives):
    (tmp_path / "program.c").write_text(PROGRAM)
    run_program("mpicc.mpich", tmp_path / "program.c", "-o", tmp_path / "program")
    options = ["--ranks", 2, "--max-attempts", 1, "--collectives", collectives]
    result = shared_cluster.run("run", *options, "--", tmp_path / "program", check=False)
    assert result.returncode == 0, result.stderr
