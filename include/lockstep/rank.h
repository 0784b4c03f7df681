// A rank's handle for C and for other languages. Link the shared library lockstep_rank. See docs/mpi.md.
//
// It is for programs without Program::uses_runtime, such as those of `lockstep run`. No function is
// thread-safe. One that returns an int returns 0, or else an error that lockstep_get_error describes.
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming)
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/// Ranks that call collectives together.
typedef struct LockstepGroup LockstepGroup;

/// As lockstep::CollectiveKind.
typedef enum {
  LOCKSTEP_BARRIER,
  LOCKSTEP_ALLREDUCE,
  LOCKSTEP_REDUCE,
  LOCKSTEP_REDUCE_SCATTER,
  LOCKSTEP_BROADCAST,
  LOCKSTEP_ALLGATHER,
  LOCKSTEP_GATHER = 7,
  LOCKSTEP_SCATTER,
  LOCKSTEP_ALL_TO_ALL,
} LockstepCollectiveKind;

/// As lockstep::DataType.
typedef enum {
  LOCKSTEP_BYTE,
  LOCKSTEP_INT32,
  LOCKSTEP_UINT32,
  LOCKSTEP_INT64,
  LOCKSTEP_UINT64,
  LOCKSTEP_FLOAT32,
  LOCKSTEP_FLOAT64,
  LOCKSTEP_COMPLEX64,
  LOCKSTEP_COMPLEX128,
  LOCKSTEP_INT8,
  LOCKSTEP_INT16,
  LOCKSTEP_UINT16,
  LOCKSTEP_FLOAT16,
  LOCKSTEP_BFLOAT16,
} LockstepDataType;

/// As lockstep::Reduction.
typedef enum {
  LOCKSTEP_SUM,
  LOCKSTEP_PRODUCT,
  LOCKSTEP_MINIMUM,
  LOCKSTEP_MAXIMUM,
  LOCKSTEP_BITWISE_AND,
  LOCKSTEP_BITWISE_OR,
  LOCKSTEP_BITWISE_XOR,
} LockstepReduction;

/// As lockstep::Collective.
typedef struct {
  LockstepCollectiveKind kind;
  const void* input;
  size_t input_size_bytes;
  void* output;
  size_t output_size_bytes;
  LockstepDataType type;
  LockstepReduction reduction;
  uint32_t root;
} LockstepCollective;

/// The bytes of a checkpoint. `shared` is equal on all ranks, and `own` is stored for each. Both may be
/// empty.
typedef struct {
  void* shared;
  size_t shared_size_bytes;
  void* own;
  size_t own_size_bytes;
} LockstepState;

/// Called repeatedly while a function waits for other ranks, so that another library can make progress.
typedef void (*LockstepPollFunction)(void);

/// Collective at the first call. Sets `*gang` to the group of all ranks. Calls may nest, also with
/// lockstep::open_gang, but none may follow the last lockstep_close_rank.
int lockstep_open_rank(LockstepGroup** gang);
/// Ends one lockstep_open_rank. The last call waits until the checkpoints are acknowledged, and must precede
/// the exit. A `failure` other than null fails the attempt at once, with that message.
int lockstep_close_rank(const char* failure);
/// Describes the latest error.
const char* lockstep_get_error(void);

uint32_t lockstep_get_rank(const LockstepGroup* group);
uint32_t lockstep_get_rank_count(const LockstepGroup* group);
uint32_t lockstep_get_node_count(const LockstepGroup* group);

/// Collective over `ranks` of the gang, which all pass the same list. `poll` may be null.
int lockstep_create_group(const uint32_t* ranks, uint32_t rank_count, LockstepPollFunction poll,
                          LockstepGroup** group);
/// Not collective. It must precede the last lockstep_close_rank.
void lockstep_destroy_group(LockstepGroup* group);

/// Runs `collective` to completion. With a `poll` function, it never sleeps and has no timeout.
int lockstep_run_collective(LockstepGroup* group, const LockstepCollective* collective,
                            LockstepPollFunction poll);

/// Collective. As Gang::save_checkpoint.
int lockstep_save_checkpoint(uint64_t round, const LockstepState* state);
/// Sets `*round` to that of the last checkpoint and fills `state`, which must have the saved sizes. Without a
/// checkpoint, sets `*round` to 0.
int lockstep_restore_checkpoint(uint64_t* round, const LockstepState* state);

/// For lockstep::open_gang. Returns a new lockstep::RankHandle that counts as one lockstep_open_rank, or null
/// after an error. `protocol_version` is that of the caller's runtime.
void* lockstep_create_cpp_handle(uint32_t protocol_version);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-*, readability-identifier-naming)
