#include "simulation/model/simulated_retained_buffer.h"

namespace lockstep::simulation {
namespace {

bool have_different_origins(const Value& first, const Value& second) {
  return std::ranges::any_of(first.origins, [&](const auto& origin) {
    const auto other = second.origins.find(origin.first);
    return other != second.origins.end() && other->second != origin.second;
  });
}

}  // namespace

SimulatedRetainedBuffer::SimulatedRetainedBuffer(Kernel& kernel, GangMachine& machine, proto::GangData data,
                                                 RetainedStage& stage)
    : kernel_(kernel),
      job_id_(machine.launch().job_id()),
      data_(std::move(data)),
      stage_(stage),
      versions_(machine.attempt_id().value, data_, machine.get_batches(), stage.history),
      has_earlier_buffer_(stage.buffer_version.has_value()) {}

void SimulatedRetainedBuffer::add_input(const Value& input, const Value& state) {
  if (has_earlier_buffer_) find_earlier_buffer();
  kernel_.check_invariant(
      !have_different_origins(found_content_, input) && !have_different_origins(found_content_, state),
      "job {} reused a retained buffer of other input", job_id_);
  content_.add_value(input);
  if (has_earlier_buffer_) return;
  stage_.buffer_version = versions_.find_version(versions_.get_seen_batch_counts());
  stage_.buffer = content_;
}

void SimulatedRetainedBuffer::find_earlier_buffer() {
  const std::vector<uint64_t>& batch_counts = stage_.buffer_version.value().batch_counts;
  const std::optional<InputVersion> version = versions_.find_version(batch_counts);
  if (!version) return;
  has_earlier_buffer_ = false;
  if (version != stage_.buffer_version) return kernel_.count_branch("retained buffer had other input");
  kernel_.count_branch("retained buffer reused");
  found_content_ = stage_.buffer;
  content_.add_value(found_content_);
  for (uint32_t input_index = 0; input_index < batch_counts.size(); ++input_index) {
    if (batch_counts[input_index] > 0) versions_.record_batch(input_index, batch_counts[input_index] - 1);
  }
}

}  // namespace lockstep::simulation
