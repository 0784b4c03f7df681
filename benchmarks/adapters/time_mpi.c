// An ordinary MPI program. For each "OPERATION BYTES" pair of its arguments, rank 0 prints the slowest rank's
// seconds per call. BYTES is the size of one rank's block.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void run_operation(const char* name, float* input, float* output, int count) {
  if (strcmp(name, "allreduce") == 0) MPI_Allreduce(input, output, count, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
  if (strcmp(name, "reduce") == 0) MPI_Reduce(input, output, count, MPI_FLOAT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (strcmp(name, "reduce_scatter") == 0)
    MPI_Reduce_scatter_block(input, output, count, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
  if (strcmp(name, "broadcast") == 0) MPI_Bcast(output, count, MPI_FLOAT, 0, MPI_COMM_WORLD);
  if (strcmp(name, "allgather") == 0)
    MPI_Allgather(input, count, MPI_FLOAT, output, count, MPI_FLOAT, MPI_COMM_WORLD);
}

static double time_calls(const char* name, float* input, float* output, int count, int call_count) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  for (int index = 0; index < call_count; ++index) run_operation(name, input, output, count);
  double seconds = (MPI_Wtime() - start_time) / call_count;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds;
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (int index = 1; index + 1 < argument_count; index += 2) {
    const char* name = arguments[index];
    const int count = atoi(arguments[index + 1]) / (int)sizeof(float);
    const int has_blocks = strcmp(name, "reduce_scatter") == 0 || strcmp(name, "allgather") == 0;
    const size_t total_count = (size_t)count * (has_blocks ? rank_count : 1);
    float* input = malloc(total_count * sizeof(float));
    float* output = calloc(total_count, sizeof(float));
    for (size_t element = 0; element < total_count; ++element) input[element] = 1;
    time_calls(name, input, output, count, 2);
    const int call_count = 3 + (int)(0.03 / time_calls(name, input, output, count, 2));
    const double seconds = time_calls(name, input, output, count, call_count);
    if (strcmp(name, "allreduce") == 0 && output[count - 1] != (float)rank_count)
      MPI_Abort(MPI_COMM_WORLD, 1);
    if (rank == 0) printf("%s %s %g\n", name, arguments[index + 1], seconds);
    free(input);
    free(output);
  }
  MPI_Finalize();
  return 0;
}
