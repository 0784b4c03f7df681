// Checks the collectives that the interposer serves against their definitions. It also saves a checkpoint
// through lockstep/rank.h, and kills a rank of the first attempt.
#include <lockstep/rank.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCount = 1001, kMaximumRankCount = 8, kLargeSizeBytes = 1 << 24 };

#define CHECK(condition) \
  if (!(condition)) fprintf(stderr, "line %d: %s\n", __LINE__, #condition), abort()

static int values[2 * kMaximumRankCount * kCount];
static int results[2 * kMaximumRankCount * kCount];

static void fill_values(int rank) {
  for (int index = 0; index < 2 * kMaximumRankCount * kCount; ++index) values[index] = index + 7 * rank;
}

static void check_reductions(MPI_Comm group, int rank, int rank_count) {
  const int offset_sum = 7 * rank_count * (rank_count - 1) / 2;
  fill_values(rank);
  MPI_Allreduce(values, results, kCount, MPI_INT, MPI_MAX, group);
  for (int index = 0; index < kCount; ++index) CHECK(results[index] == index + 7 * (rank_count - 1));
  MPI_Reduce(rank == 1 ? MPI_IN_PLACE : values, rank == 1 ? values : NULL, kCount, MPI_INT, MPI_SUM, 1,
             group);
  for (int index = 0; rank == 1 && index < kCount; ++index)
    CHECK(values[index] == rank_count * index + offset_sum);
  fill_values(rank);
  MPI_Reduce_scatter_block(MPI_IN_PLACE, values, kCount, MPI_INT, MPI_SUM, group);
  for (int index = 0; index < kCount; ++index)
    CHECK(values[index] == rank_count * (rank * kCount + index) + offset_sum);
  double numbers[2] = {rank, 0.5};
  MPI_Allreduce(MPI_IN_PLACE, numbers, 1, MPI_C_DOUBLE_COMPLEX, MPI_SUM, group);
  CHECK(7 * numbers[0] == offset_sum && numbers[1] == 0.5 * rank_count);
  int location[2] = {-rank, rank};  // The library runs this one.
  MPI_Allreduce(MPI_IN_PLACE, location, 1, MPI_2INT, MPI_MINLOC, group);
  CHECK(location[1] == rank_count - 1);
}

/// Odd ranks describe each block with a type that skips every other element.
static void check_movements(MPI_Comm group, int rank, int rank_count) {
  MPI_Datatype strided_type;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &strided_type);
  MPI_Type_commit(&strided_type);
  const int stride = 1 + rank % 2;
  MPI_Datatype type = stride == 2 ? strided_type : MPI_INT;
  fill_values(rank);
  MPI_Bcast(values, kCount, type, 1, group);
  for (int index = 0; index < kCount; ++index) CHECK(values[stride * index] == 2 * index + 7);
  CHECK(stride == 1 || values[1] == 1 + 7 * rank);
  fill_values(rank);
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, values, kCount, type, group);
  for (int index = 0; index < rank_count * kCount; ++index)
    CHECK(values[stride * index] == (1 + index / kCount % 2) * index + 7 * (index / kCount));
  MPI_Type_free(&strided_type);
}

/// The last rank enters the collective only after a message that needs the first rank's progress.
static void check_progress(MPI_Comm group, int rank, int rank_count) {
  char* message = calloc(kLargeSizeBytes, 1);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Isend(message, kLargeSizeBytes, MPI_BYTE, rank_count - 1, 0, group, &request);
  if (rank == rank_count - 1) MPI_Recv(message, kLargeSizeBytes, MPI_BYTE, 0, 0, group, MPI_STATUS_IGNORE);
  MPI_Allreduce(values, results, kCount, MPI_INT, MPI_BXOR, group);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  free(message);
}

static void check_group(MPI_Comm group) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(group, &rank);
  MPI_Comm_size(group, &rank_count);
  check_progress(group, rank, rank_count);
  check_reductions(group, rank, rank_count);
  check_movements(group, rank, rank_count);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  LockstepGroup* gang = NULL;
  CHECK(lockstep_open_rank(&gang) == 0);
  int rank = (int)lockstep_get_rank(gang);
  int saved_rank = -1;
  uint64_t round = 0;
  CHECK(lockstep_restore_checkpoint(&round, &(LockstepState){.own = &saved_rank, .own_size_bytes = 4}) == 0);
  if (round == 0) {
    CHECK(lockstep_save_checkpoint(1, &(LockstepState){.own = &rank, .own_size_bytes = 4}) == 0);
    CHECK(lockstep_save_checkpoint(2, &(LockstepState){.own = &rank, .own_size_bytes = 4}) == 0);
    if (rank == 1) raise(SIGKILL);
  }
  check_group(MPI_COMM_WORLD);
  MPI_Comm group;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &group);
  check_group(group);
  MPI_Comm_free(&group);
  MPI_Finalize();
  CHECK(lockstep_close_rank(NULL) == 0);
  printf("%d\n", saved_rank);
  return 0;
}
