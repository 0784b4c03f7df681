#include "simulation/model/simulated_batch_reader.h"

#include <numeric>

#include "simulation/model/block_access.h"

namespace lockstep::simulation {

SimulatedBatchReader::SimulatedBatchReader(GangMachine& machine, SimulatedTransfers& transfers,
                                           InputVersions& versions, const proto::GangData& data)
    : machine_(machine), transfers_(transfers), versions_(versions) {
  for (const proto::BatchPrefix& prefix : data.consumed_prefixes())
    restored_counts_.push_back(prefix.batch_count());
  read_counts_ = restored_counts_;
}

void SimulatedBatchReader::read_next_batch(Callback on_read) {
  on_read_ = std::move(on_read);
  handle_input_changed();
}

void SimulatedBatchReader::handle_input_changed() {
  if (!on_read_) return;
  const BatchLog& batches = machine_.get_batches();
  for (; input_index_ < read_counts_.size(); ++input_index_) {
    if (!machine_.definition().stage().inputs(static_cast<int>(input_index_)).is_batched()) continue;
    const uint64_t number = read_counts_[input_index_];
    LOCKSTEP_CHECK(batches.check_request(input_index_, number).ok());
    machine_.handle_batch_request(input_index_, number);
    const proto::Manifest* batch = batches.find_batch(input_index_, number);
    if (batch == nullptr && batches.is_sealed(input_index_)) continue;
    if (batch == nullptr) return;
    versions_.record_batch(input_index_, number);
    transfer_ = transfers_.read_sections(
        {{*batch}},
        [this, on_read = std::exchange(on_read_, {})](const std::vector<Sections>& sections) {
          ++read_counts_[input_index_];
          const uint64_t position =
              std::reduce(read_counts_.begin(), read_counts_.begin() + input_index_ + 1);
          on_read({{position, sum_sections(sections.front())}});
        },
        std::bind_front(&GangMachine::handle_failure, &machine_));
    return;
  }
  std::exchange(on_read_, {})(std::nullopt);
}

void SimulatedBatchReader::add_consumed_counts(proto::Checkpoint& checkpoint) const {
  const uint64_t window = get_batch_window(machine_.definition().stage());
  for (size_t index = 0; index < read_counts_.size(); ++index) {
    checkpoint.add_consumed_batch_counts(
        std::max(restored_counts_[index], read_counts_[index] - std::min(read_counts_[index], window)));
  }
}

}  // namespace lockstep::simulation
