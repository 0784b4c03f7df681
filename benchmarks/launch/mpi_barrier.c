// The smallest MPI program that needs a complete wire-up. Fails unless the world has argv[1] ranks.
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int world_size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return argc == 2 && world_size == atoi(argv[1]) ? EXIT_SUCCESS : EXIT_FAILURE;
}
