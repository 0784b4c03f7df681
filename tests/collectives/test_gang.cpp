#include "collectives/test_gang.h"

#include <sys/resource.h>

#include <barrier>
#include <numeric>

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

uint32_t count_ranks(const Placement& placement) {
  return std::reduce(placement.node_rank_counts.begin(), placement.node_rank_counts.end());
}

bool has_block_per_receiver(CollectiveKind kind) {
  return kind == kScatterV || kind == kReduceScatterV || kind == kReduceScatter || kind == kScatter ||
         kind == kAllToAll || kind == kAllToAllV;
}

SharedBuffer allocate_values(Communicator& communicator, size_t count, bool is_shared) {
  if (is_shared) return communicator.allocate_buffer(count * sizeof(int64_t)).value();
  const auto values = std::make_shared<std::vector<int64_t>>(count);
  return {{values, reinterpret_cast<std::byte*>(values->data())}, count * sizeof(int64_t)};
}

}  // namespace

void PrintTo(const Placement& placement, std::ostream* stream) {
  *stream << testing::PrintToString(placement.node_rank_counts)
          << (placement.is_single_host ? " on one host" : "");
}

std::vector<Placement> list_placements() {
  return {{{1}},
          {{2}},
          {{5}},
          {{1, 1}},
          {{2, 2}},
          {{3, 1, 2}},
          {{2, 3, 2}, true},
          {{1, 2, 1, 1, 1, 1}},
          {std::vector<uint32_t>(9, 1), true}};
}

Status run_gang(const Placement& placement, const RankFunction& function,
                const std::function<void(CommunicatorOptions&)>& adjust_options) {
  // The ranks of a test share one process's descriptors.
  rlimit limit{};
  LOCKSTEP_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  LOCKSTEP_CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  return run_thread_gang(placement.node_rank_counts, function, std::chrono::seconds(60),
                         [&](CommunicatorOptions& options) {
                           options.host_rank_count = placement.is_single_host ? count_ranks(placement) : 0;
                           if (adjust_options) adjust_options(options);
                         });
}

std::vector<Status> run_failing_gang(const Placement& placement, const RankFunction& function,
                                     const std::function<void(CommunicatorOptions&)>& adjust_options) {
  std::vector<Status> outcomes(count_ranks(placement));
  std::barrier start_barrier(count_ranks(placement));
  EXPECT_OK(run_gang(
      placement,
      [&](Communicator& communicator) {
        start_barrier.arrive_and_wait();
        outcomes[communicator.rank()] = function(communicator);
        return Status();
      },
      [&](CommunicatorOptions& options) {
        options.timeout = std::chrono::seconds(10);
        if (adjust_options) adjust_options(options);
      }));
  return outcomes;
}

CheckedCollective::CheckedCollective(Communicator& communicator, CollectiveKind kind, size_t count,
                                     BufferKind buffer_kind, uint32_t seed)
    : communicator_(&communicator),
      kind_(kind),
      count_(count),
      seed_(seed),
      root_(seed % communicator.rank_count()),
      expected_output_(make_expected_output()) {
  const uint32_t rank = communicator.rank();
  for (uint32_t peer = 0; peer < communicator.rank_count(); ++peer) {
    input_counts_.push_back(get_block_size(kind == kScatterV ? root_ : rank, peer));
    output_counts_.push_back(get_block_size(peer, kind == kGatherV ? root_ : rank));
  }
  const auto is_shared = [&](uint32_t period) {
    return buffer_kind == BufferKind::kShared ||
           (buffer_kind != BufferKind::kHeap && (rank + seed) % period == 0);
  };
  const bool is_output_equal =
      kind == kAllreduce || kind == kBroadcast || kind == kAllgather || kind == kAllgatherV;
  output_ = buffer_kind == BufferKind::kNodeOutput && is_output_equal
                ? communicator.allocate_node_buffer(expected_output_.size() * sizeof(int64_t)).value()
                : allocate_values(communicator, expected_output_.size(), is_shared(3));
  const std::vector<int64_t> input = make_input();
  input_ = kind == kBroadcast ? output_ : allocate_values(communicator, input.size(), is_shared(2));
  std::ranges::copy(input, input_.as_span<int64_t>().begin());
}

size_t CheckedCollective::get_block_size(uint32_t sender, uint32_t receiver) const {
  if (kind_ == kBarrier) return 0;
  if (kind_ == kBroadcast || kind_ == kScatter) return sender == root_ ? count_ : 0;
  if (kind_ == kReduce || kind_ == kGather) return receiver == root_ ? count_ : 0;
  if (kind_ == kGatherV) return receiver == root_ ? get_unequal_count(sender) : 0;
  if (kind_ == kScatterV) return sender == root_ ? get_unequal_count(receiver) : 0;
  if (kind_ == kReduceScatterV) return get_unequal_count(receiver);
  if (kind_ == kAllgatherV) return get_unequal_count(sender);
  if (kind_ == kAllToAllV)
    return receiver == root_ ? communicator_->rank_count() * count_
                             : (count_ + 3) / 4 * ((sender + 2 * receiver) % 3);
  return count_;
}

std::vector<int64_t> CheckedCollective::make_block(uint32_t sender, uint32_t receiver) const {
  std::vector<int64_t> block(get_block_size(sender, receiver));
  const uint64_t hash = extend_hash(extend_hash(seed_, sender), has_block_per_receiver(kind_) ? receiver : 0);
  std::iota(block.data(), block.data() + block.size(), static_cast<int64_t>(hash >> 16));
  return block;
}

std::vector<int64_t> CheckedCollective::make_input() const {
  if (!has_block_per_receiver(kind_)) return make_block(communicator_->rank(), root_);
  std::vector<int64_t> input;
  for (uint32_t receiver = 0; receiver < communicator_->rank_count(); ++receiver) {
    const std::vector<int64_t> block = make_block(communicator_->rank(), receiver);
    input.insert(input.end(), block.begin(), block.end());
  }
  return input;
}

std::vector<int64_t> CheckedCollective::make_expected_output() const {
  std::vector<int64_t> output;
  for (uint32_t sender = 0; sender < communicator_->rank_count(); ++sender) {
    const std::vector<int64_t> block = make_block(sender, communicator_->rank());
    if (sender > 0 &&
        (kind_ == kAllreduce || kind_ == kReduce || kind_ == kReduceScatter || kind_ == kReduceScatterV)) {
      for (size_t index = 0; index < block.size(); ++index) output[index] += block[index];
    } else {
      output.insert(output.end(), block.begin(), block.end());
    }
  }
  return output;
}

Collective CheckedCollective::describe_collective() const {
  return {kind_,           input_.bytes(), output_.bytes(), DataType::kInt64,
          Reduction::kSum, root_,          input_counts_,   output_counts_};
}

Status CheckedCollective::check_output() const {
  if (std::ranges::equal(output_.as_span<int64_t>(), std::span(expected_output_))) return {};
  return make_error(ErrorCode::kInternal, "rank {} has a wrong output for kind {}, count {} and seed {}",
                    communicator_->rank(), static_cast<int>(kind_), count_, seed_);
}

Status CheckedCollective::run_and_check() const {
  LOCKSTEP_RETURN_IF_ERROR(communicator_->run(describe_collective()));
  return check_output();
}

std::vector<CollectiveKind> list_collective_kinds() {
  return {kBarrier, kAllreduce, kReduce,   kReduceScatter, kBroadcast, kAllgather, kAllgatherV,
          kGather,  kScatter,   kAllToAll, kAllToAllV,     kGatherV,   kScatterV,  kReduceScatterV};
}

}  // namespace lockstep::collectives
