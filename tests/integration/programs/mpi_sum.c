// Prints "ATTEMPT RANK WORLD_SIZE NODE_SIZE SUM", where SUM is the sum of all ranks. argv[1] selects a fault.
#include <mpi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

// Leaves one unread byte in a TCP socket of this process.
static void create_unread_socket(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size_bytes = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (struct sockaddr*)&address, size_bytes) != 0 || listen(listener, 1) != 0 ||
      getsockname(listener, (struct sockaddr*)&address, &size_bytes) != 0 ||
      connect(client, (struct sockaddr*)&address, size_bytes) != 0 || accept(listener, NULL, NULL) < 0 ||
      write(client, "x", 1) != 1)
    abort();
}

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
  if (strcmp(mode, "unread-socket") == 0) {
    // Rank 1 creates the directory argv[2] before MPI_Finalize, so every rank must find it afterwards.
    create_unread_socket();
    if (is_faulty_rank) {
      sleep(4);
      mkdir(argv[2], S_IRWXU);
    }
    MPI_Finalize();
    return access(argv[2], F_OK) != 0;
  }
  MPI_Finalize();
  return 0;
}
