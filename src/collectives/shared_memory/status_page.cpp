#include "collectives/shared_memory/status_page.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "lockstep/data_type.h"

namespace lockstep {
namespace {

constexpr int kMaximumReadAttemptCount = 8;

/// A sequence lock: `sequence_number` is 0 while the other fields change.
struct StoredRecord {
  std::atomic<uint64_t> sequence_number;
  std::atomic<uint64_t> hash;
  std::atomic<uint64_t> packed_arguments;
  std::atomic<uint64_t> count;
};

/// A release that changes this layout needs a new kRuntimeProtocolVersion.
struct alignas(64) RankEntry {
  std::atomic<uint64_t> entered_sequence_number;
  std::atomic<uint64_t> completed_sequence_number;
  std::atomic<uint32_t> is_waiting;
  std::atomic<uint32_t> awaited_peer_plus_one;
  std::array<StoredRecord, StatusPage::kHistoryLength> history;
  std::atomic<Duration> stall_timeout;
  std::atomic<uint32_t> is_idle;
  std::atomic<uint64_t> completed_call_count;
  std::atomic<uint64_t> packed_node_call;
};

uint64_t pack_node_call(NodeCallRecord record) {
  return record.step << 3 | static_cast<uint64_t>(record.kind) << 1 | (record.is_pending ? 1 : 0);
}

NodeCallRecord unpack_node_call(uint64_t packed) {
  return {packed >> 3, static_cast<NodeCallKind>(packed >> 1 & 3), (packed & 1) != 0};
}

struct KindFormat {
  std::string_view name;
  /// Formats the count {0}, the type {1}, the reduction {2} and the root {3}.
  std::string_view parameters;
};

constexpr KindFormat kKindFormats[] = {
    {"barrier", ""},
    {"allreduce", "count={0}, type={1}, reduction={2}"},
    {"reduce", "count={0}, type={1}, reduction={2}, root={3}"},
    {"reduce_scatter", "count={0}, type={1}, reduction={2}"},
    {"broadcast", "count={0}, type={1}, root={3}"},
    {"allgather", "count={0}, type={1}"},
    {"allgather_v", "counts_digest={0:x}, type={1}"},
    {"gather", "count={0}, type={1}, root={3}"},
    {"scatter", "count={0}, type={1}, root={3}"},
    {"all_to_all", "count={0}, type={1}"},
    {"all_to_all_v", "type={1}"},
    {"send", "count={0}, type={1}"},
    {"receive", "count={0}, type={1}"},
    {"node_allreduce", "count={0}, type={1}, reduction={2}"},
    {"plan_region_allreduce", "shapes_digest={0:x}"},
    {"region_allreduce", "plan={0}"},
    {"set_tuning", "digest={0:x}"},
    {"fence", ""},
    {"checkpoint", "round={0}"},
    {"node_reduce", "count={0}, type={1}, reduction={2}"},
    {"gather_v", "counts_digest={0:x}, type={1}, root={3}"},
    {"scatter_v", "counts_digest={0:x}, type={1}, root={3}"},
    {"reduce_scatter_v", "counts_digest={0:x}, type={1}, reduction={2}"},
    {"split", ""},
};
static_assert(std::size(kKindFormats) == static_cast<size_t>(OperationKind::kSplit) + 1);

constexpr std::string_view kTypeNames[kDataTypeCount] = {
    "byte",      "int32",      "uint32", "int64", "uint64", "float32", "float64",
    "complex64", "complex128", "int8",   "int16", "uint16", "float16", "bfloat16"};
constexpr std::string_view kReductionNames[] = {"sum",         "product",    "minimum",    "maximum",
                                                "bitwise_and", "bitwise_or", "bitwise_xor"};
constexpr std::string_view kNodeCallNames[] = {"node_barrier", "allocate_node_buffer", "run_on_first_ranks"};

std::string_view get_name(std::span<const std::string_view> names, size_t index) {
  return index < names.size() ? names[index] : "invalid";
}

std::string describe_type(const OperationArguments& arguments) {
  if (arguments.data_type != 0 || arguments.type_digest == 0)
    return std::string(get_name(kTypeNames, arguments.data_type));
  for (const char* name : {"bool", "uint8"}) {
    if (compute_type_digest(name) == arguments.type_digest) return name;
  }
  return fmt::format("opaque_{:04x}", arguments.type_digest);
}

RankEntry& get_entry(const MemoryMapping& mapping, uint32_t local_rank) {
  LOCKSTEP_CHECK(local_rank * sizeof(RankEntry) < mapping.bytes().size());
  return reinterpret_cast<RankEntry*>(mapping.bytes().data())[local_rank];
}

}  // namespace

Result<NodeFiles> create_node_files(uint32_t local_rank_count) {
  // The ranks inherit this limit, and each maps the whole file.
  rlimit address_space{};
  if (getrlimit(RLIMIT_AS, &address_space) != 0) return make_errno_error("read RLIMIT_AS");
  const size_t size_bytes =
      std::min<size_t>(kNodeMemorySizeBytes, std::bit_floor(address_space.rlim_cur / 2));
  NodeFiles files;
  LOCKSTEP_ASSIGN_OR_RETURN(files.memory, create_memory_file("lockstep-collectives", size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(files.status_page,
                            create_memory_file("lockstep-status-page", local_rank_count * sizeof(RankEntry)));
  return files;
}

uint64_t pack_arguments(const OperationArguments& arguments) {
  return static_cast<uint64_t>(arguments.kind) | uint64_t{arguments.data_type} << 8 |
         uint64_t{arguments.reduction} << 12 | uint64_t{arguments.type_digest} << 16 |
         uint64_t{arguments.root} << 32;
}

OperationArguments unpack_arguments(uint64_t packed, uint64_t count) {
  return {static_cast<OperationKind>(packed & 0xff), static_cast<uint8_t>(packed >> 8 & 0xf),
          static_cast<uint8_t>(packed >> 12 & 0xf),  static_cast<uint16_t>(packed >> 16),
          static_cast<uint32_t>(packed >> 32),       count};
}

std::string_view get_operation_name(OperationKind kind) {
  return kKindFormats[static_cast<size_t>(kind)].name;
}

std::string_view get_node_call_name(NodeCallKind kind) {
  return get_name(kNodeCallNames, static_cast<size_t>(kind));
}

std::string describe_arguments(const OperationArguments& arguments) {
  const auto kind_index = static_cast<size_t>(arguments.kind);
  if (kind_index >= std::size(kKindFormats)) return fmt::format("invalid operation {}", kind_index);
  const KindFormat& format = kKindFormats[kind_index];
  return fmt::format("{}({})", format.name,
                     fmt::format(fmt::runtime(format.parameters), arguments.count, describe_type(arguments),
                                 get_name(kReductionNames, arguments.reduction), arguments.root));
}

uint64_t extend_hash(uint64_t hash, uint64_t value) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  hash = ((hash ^ value) + 1) * kOddMultiplier;
  return hash ^ (hash >> 29);
}

uint64_t extend_hash(uint64_t hash, const OperationArguments& arguments) {
  return extend_hash(extend_hash(hash, pack_arguments(arguments)), arguments.count);
}

Result<StatusPage> StatusPage::map_file(int descriptor, uint32_t local_rank_count) {
  LOCKSTEP_ASSIGN_OR_RETURN(MemoryMapping mapping,
                            MemoryMapping::map_range(descriptor, 0, local_rank_count * sizeof(RankEntry),
                                                     MemoryMapping::Access::kReadWrite));
  return StatusPage(std::move(mapping));
}

RankStatus StatusPage::read_status(uint32_t local_rank) const {
  const RankEntry& entry = get_entry(mapping_, local_rank);
  if (local_rank > 0 && entry.is_idle) {
    const RankStatus first = read_status(0);
    return {.entered = first.entered,
            .completed_sequence_number = first.entered.sequence_number,
            .is_waiting = true,
            .completed_call_count = first.completed_call_count};
  }
  RankStatus status{.completed_sequence_number = entry.completed_sequence_number,
                    .is_waiting = entry.is_waiting != 0,
                    .stall_timeout = entry.stall_timeout,
                    .completed_call_count = entry.completed_call_count,
                    .node_call = unpack_node_call(entry.packed_node_call)};
  if (const uint32_t peer_plus_one = entry.awaited_peer_plus_one) status.awaited_peer = peer_plus_one - 1;
  for (int attempt = 0; attempt < kMaximumReadAttemptCount; ++attempt) {
    if (const auto record = find_record(local_rank, entry.entered_sequence_number)) {
      status.entered = *record;
      break;
    }
  }
  return status;
}

std::optional<OperationRecord> StatusPage::find_record(uint32_t local_rank, uint64_t sequence_number) const {
  if (get_entry(mapping_, local_rank).is_idle) local_rank = 0;
  const StoredRecord& stored = get_entry(mapping_, local_rank).history[sequence_number % kHistoryLength];
  if (sequence_number == 0 || stored.sequence_number != sequence_number) return std::nullopt;
  const OperationRecord record{sequence_number, stored.hash,
                               unpack_arguments(stored.packed_arguments, stored.count)};
  if (stored.sequence_number != sequence_number) return std::nullopt;
  return record;
}

std::optional<uint32_t> StatusPage::find_missing_local_rank(uint32_t local_rank) const {
  const NodeCallRecord call = unpack_node_call(get_entry(mapping_, local_rank).packed_node_call);
  if (!call.is_pending) return std::nullopt;
  for (uint32_t other_rank = 0; other_rank < mapping_.bytes().size() / sizeof(RankEntry); ++other_rank) {
    const RankEntry& other = get_entry(mapping_, other_rank);
    const NodeCallRecord other_call = unpack_node_call(other.packed_node_call);
    const bool has_entered =
        other_call.step == call.step ? other_call.kind == call.kind : other_call.step > call.step;
    if (!has_entered && !other.is_idle) return other_rank;
  }
  return std::nullopt;
}

void StatusPage::write_entered(uint32_t local_rank, const OperationRecord& record) {
  RankEntry& entry = get_entry(mapping_, local_rank);
  StoredRecord& stored = entry.history[record.sequence_number % kHistoryLength];
  stored.sequence_number.store(0, std::memory_order_release);
  stored.hash.store(record.hash, std::memory_order_release);
  stored.packed_arguments.store(pack_arguments(record.arguments), std::memory_order_release);
  stored.count.store(record.arguments.count, std::memory_order_release);
  stored.sequence_number.store(record.sequence_number, std::memory_order_release);
  entry.entered_sequence_number.store(record.sequence_number, std::memory_order_release);
}

void StatusPage::write_completed(uint32_t local_rank, uint64_t sequence_number) {
  get_entry(mapping_, local_rank).completed_sequence_number.store(sequence_number, std::memory_order_release);
  count_completed_call(local_rank);
}

void StatusPage::count_completed_call(uint32_t local_rank) {
  RankEntry& entry = get_entry(mapping_, local_rank);
  entry.completed_call_count.store(entry.completed_call_count + 1, std::memory_order_release);
}

void StatusPage::write_stall_timeout(uint32_t local_rank, Duration timeout) {
  get_entry(mapping_, local_rank).stall_timeout.store(timeout, std::memory_order_release);
}

void StatusPage::write_node_call(uint32_t local_rank, NodeCallRecord record) {
  get_entry(mapping_, local_rank).packed_node_call.store(pack_node_call(record), std::memory_order_release);
}

void StatusPage::write_idle(uint32_t local_rank, bool is_idle) {
  get_entry(mapping_, local_rank).is_idle.store(is_idle, std::memory_order_release);
}

void StatusPage::write_waiting(uint32_t local_rank, bool is_waiting, std::optional<uint32_t> awaited_peer) {
  RankEntry& entry = get_entry(mapping_, local_rank);
  entry.awaited_peer_plus_one.store(awaited_peer ? *awaited_peer + 1 : 0, std::memory_order_release);
  entry.is_waiting.store(is_waiting, std::memory_order_release);
}

}  // namespace lockstep
