// Gangs of threads for the tests of the collectives.
#pragma once

#include "support/status_matchers.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::collectives {

struct Placement {
  std::vector<uint32_t> node_rank_counts;
  bool is_single_host = false;  ///< Selects other schedules and tile owners.
};

void PrintTo(const Placement& placement, std::ostream* stream);

/// One rank, one node, nodes of one rank, and prime and composite numbers of unequal nodes.
std::vector<Placement> list_placements();

using RankFunction = std::function<Status(Communicator&)>;

Status run_gang(const Placement& placement, const RankFunction& function,
                const std::function<void(CommunicatorOptions&)>& adjust_options = {});

/// Runs a gang that is expected to fail, with a short timeout, and returns the outcome of each rank.
std::vector<Status> run_failing_gang(const Placement& placement, const RankFunction& function,
                                     const std::function<void(CommunicatorOptions&)>& adjust_options = {});

enum class BufferKind : uint8_t {
  kHeap,
  kShared,
  kMixed,       ///< Inputs and outputs alternate between the heap and shared memory from rank to rank.
  kNodeOutput,  ///< An output that is equal on all ranks is one node buffer.
};

/// One rank's part of a collective of int64 values, whose result is computed without communication.
class CheckedCollective {
 public:
  /// `count` is the number of elements in a block. `seed` selects the values, the root and unequal counts.
  CheckedCollective(Communicator& communicator, CollectiveKind kind, size_t count, BufferKind buffer_kind,
                    uint32_t seed);

  Collective describe_collective() const;
  Status check_output() const;
  Status run_and_check() const;

 private:
  size_t get_unequal_count(uint32_t rank) const { return count_ * ((rank + seed_) % 3); }
  size_t get_block_size(uint32_t sender, uint32_t receiver) const;
  std::vector<int64_t> make_block(uint32_t sender, uint32_t receiver) const;
  std::vector<int64_t> make_input() const;
  std::vector<int64_t> make_expected_output() const;

  Communicator* communicator_;
  CollectiveKind kind_;
  size_t count_;
  uint32_t seed_;
  uint32_t root_;
  std::vector<uint64_t> input_counts_;
  std::vector<uint64_t> output_counts_;
  std::vector<int64_t> expected_output_;
  SharedBuffer input_;
  SharedBuffer output_;
};

/// All kinds except send and receive.
std::vector<CollectiveKind> list_collective_kinds();

}  // namespace lockstep::collectives
