// The memory through which a worker observes the collectives of its ranks. Link lockstep_status_page.
#pragma once

#include <optional>
#include <string>

#include "common/memory_mapping.h"
#include "lockstep/types.h"

namespace lockstep {

#ifdef __SANITIZE_THREAD__
// ThreadSanitizer leaves a process about 1 TiB of address space, for all the ranks of a test.
inline constexpr size_t kNodeMemorySizeBytes = size_t{1} << 31;
#else
inline constexpr size_t kNodeMemorySizeBytes = size_t{1} << 39;
#endif

/// The memory files that all ranks of one attempt on one node share.
struct NodeFiles {
  FileDescriptor memory;  ///< Sparse and very large; only ranks map it.
  FileDescriptor status_page;
};

Result<NodeFiles> create_node_files(uint32_t local_rank_count);

/// Continues the values of CollectiveKind with the other operations that have a sequence number.
enum class OperationKind : uint8_t {
  kNodeAllreduce = 13,
  kRegionPlan,
  kRegionAllreduce,
  kTuning,
  kFence,
  kCheckpoint,
  kNodeReduce,
  kSplit = 23,
};

/// The arguments on which all ranks must agree. Unused fields are zero.
struct OperationArguments {
  OperationKind kind{};
  uint8_t data_type : 4 = 0;
  uint8_t reduction : 4 = 0;
  uint16_t type_digest = 0;
  uint32_t root = 0;
  uint64_t count = 0;  ///< Elements, a digest of several counts, a plan or a round, depending on `kind`.

  friend bool operator==(const OperationArguments&, const OperationArguments&) = default;
};

/// Converts all fields except `count` to and from one integer.
uint64_t pack_arguments(const OperationArguments& arguments);
OperationArguments unpack_arguments(uint64_t packed, uint64_t count);

std::string_view get_operation_name(OperationKind kind);
/// Returns text such as "allreduce(count=4, type=int64, reduction=sum)". Accepts any field values.
std::string describe_arguments(const OperationArguments& arguments);

/// Returns the running hash after `value`.
uint64_t extend_hash(uint64_t hash, uint64_t value);
uint64_t extend_hash(uint64_t hash, const OperationArguments& arguments);

struct OperationRecord {
  uint64_t sequence_number = 0;  ///< From 1; 0 before the first operation.
  uint64_t hash = 0;             ///< Of the arguments of operations 1 to `sequence_number`.
  OperationArguments arguments;
};

/// The calls that involve only the ranks of one node, and therefore have no sequence number.
enum class NodeCallKind : uint8_t { kBarrier, kAllocation, kRunOnFirstRanks };

/// Accepts any value.
std::string_view get_node_call_name(NodeCallKind kind);

struct NodeCallRecord {
  uint64_t step = 0;  ///< The step of the node's barrier with which the call begins; 0 before any call.
  NodeCallKind kind = NodeCallKind::kBarrier;
  bool is_pending = false;
};

/// Ranks disagree if their hashes differ at one sequence number. While a rank has an incomplete operation,
/// the ranks that have not entered it are the missing ones.
struct RankStatus {
  OperationRecord entered;                 ///< The latest operation that the rank has called.
  uint64_t completed_sequence_number = 0;  ///< The rank has seen this and all earlier operations complete.
  /// False while the rank computes, also if it has asynchronous operations that it has not waited for.
  bool is_waiting = false;
  std::optional<uint32_t> awaited_peer;  ///< The other rank, if it waits for a send or a receive.
  Duration stall_timeout{};              ///< The argument of Communicator::set_stall_timeout.
  uint64_t completed_call_count = 0;     ///< Also of the calls that have no sequence number.
  NodeCallRecord node_call;              ///< The latest one that the rank has entered.
};

/// Each rank writes its own entry from one thread. Reads never block, whatever state a writer is in.
class StatusPage {
 public:
  static constexpr uint64_t kHistoryLength = 32;

  static Result<StatusPage> map_file(int descriptor, uint32_t local_rank_count);

  RankStatus read_status(uint32_t local_rank) const;
  /// Returns nothing unless the operation is among the last kHistoryLength that the rank has entered.
  std::optional<OperationRecord> find_record(uint32_t local_rank, uint64_t sequence_number) const;
  /// Returns a local rank that has not entered the node call in which `local_rank` waits.
  std::optional<uint32_t> find_missing_local_rank(uint32_t local_rank) const;

  void write_entered(uint32_t local_rank, const OperationRecord& record);
  void write_completed(uint32_t local_rank, uint64_t sequence_number);
  /// For a call that has no sequence number in the gang.
  void count_completed_call(uint32_t local_rank);
  void write_waiting(uint32_t local_rank, bool is_waiting, std::optional<uint32_t> awaited_peer = {});
  void write_stall_timeout(uint32_t local_rank, Duration timeout);
  void write_node_call(uint32_t local_rank, NodeCallRecord record);
  /// While a rank is idle in run_on_first_ranks, readers see it wait after the operations of local rank 0.
  void write_idle(uint32_t local_rank, bool is_idle);

 private:
  explicit StatusPage(MemoryMapping mapping) : mapping_(std::move(mapping)) {}

  MemoryMapping mapping_;
};

}  // namespace lockstep
