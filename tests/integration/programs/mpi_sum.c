// Prints "ATTEMPT RANK WORLD_SIZE NODE_SIZE SUM", where SUM is the sum of all ranks. argv[1] selects a fault.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  const int attempt_number = atoi(getenv("LOCKSTEP_ATTEMPT_NUMBER"));
  const int is_faulty_rank = atoi(getenv("LOCKSTEP_RANK")) == 1;
  if (is_faulty_rank && strcmp(mode, "skip-init") == 0) return 0;

  MPI_Init(&argc, &argv);
  MPI_Comm node;
  int rank, world_size, node_size, sum;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &node_size);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("%d %d %d %d %d\n", attempt_number, rank, world_size, node_size, sum);
  fflush(stdout);

  if (is_faulty_rank && strcmp(mode, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
  if (is_faulty_rank && strcmp(mode, "skip-finalize") == 0) return 0;
  while (attempt_number == 1 && strcmp(mode, "loop-in-first-attempt") == 0) {
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(100000);
  }
  if (strcmp(mode, "late-finalize") == 0) {
    // The last rank's large messages need a flush, which it requests after its peers have stopped polling.
    enum { kBlockSizeBytes = 1 << 20 };
    MPI_Alltoall(calloc(world_size, kBlockSizeBytes), kBlockSizeBytes, MPI_CHAR,
                 calloc(world_size, kBlockSizeBytes), kBlockSizeBytes, MPI_CHAR, MPI_COMM_WORLD);
    if (rank == world_size - 1) sleep(1);
  }
  MPI_Finalize();
  return 0;
}
