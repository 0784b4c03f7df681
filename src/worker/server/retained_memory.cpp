#include "worker/server/retained_memory.h"

#include <algorithm>

#include "common/file_seals.h"

namespace lockstep {
namespace {

/// Each file holds a descriptor.
constexpr uint64_t kMinimumFileLimit = 1024;
constexpr uint64_t kFileLimitPerSlot = 32;
constexpr uint64_t kMaximumInlineCloseSizeBytes = uint64_t{4} << 20;

}  // namespace

RetainedMemory::Lease::Lease(RetainedMemory& memory, JobId job_id, uint32_t stage_index,
                             uint64_t requested_bytes)
    : memory_(memory), requested_bytes_(requested_bytes) {
  std::list<Stage>& stages = memory.stages_;
  stage_ = std::ranges::find_if(
      stages, [&](const Stage& stage) { return stage.job_id == job_id && stage.stage_index == stage_index; });
  if (stage_ == stages.end())
    stage_ = stages.insert(stages.end(), {job_id, stage_index, Timer(memory.loop_)});
  stages.splice(stages.end(), stages, stage_);
  stage_->expiry_timer.cancel();
  ++stage_->lease_count;
  memory.requested_bytes_ += requested_bytes;
  // A rank's request precedes all retained memory, also that of running attempts.
  for (auto stage = stages.begin(); !memory.reserve_space({}); ++stage) {
    stage =
        std::ranges::find_if(stage, stages.end(), [](const Stage& other) { return other.lease_count > 0; });
    stage->files = {};
  }
}

RetainedMemory::Lease::~Lease() {
  std::list<Stage>& stages = memory_.stages_;
  memory_.requested_bytes_ -= requested_bytes_;
  stage_->files.seal_checkpoints();
  if (--stage_->lease_count > 0) return;
  if (stage_->is_finished || stage_->files.get_total_usage().file_count == 0) {
    stages.erase(stage_);
    return;
  }
  stages.splice(stages.end(), stages, stage_);
  stage_->expiry_timer.start(memory_.options_.timeout, [&stages, stage = stage_] { stages.erase(stage); });
}

RetainedFile RetainedMemory::Lease::adopt_file(RetainedFile::Kind kind, FileDescriptor file) const {
  const std::optional<uint64_t> size_bytes =
      kind == RetainedFile::Kind::kCheckpoint ? find_file_size(file.get()) : find_sealed_size(file.get());
  if (!size_bytes) return {};
  const auto close_file = [&options = memory_.options_,
                           size_bytes = *size_bytes](FileDescriptor* descriptor) {
    if (size_bytes <= kMaximumInlineCloseSizeBytes) return delete descriptor;
    options.run_in_background([owner = std::shared_ptr<FileDescriptor>(descriptor)] { owner->reset(); });
  };
  return {kind, SharedFile(new FileDescriptor(std::move(file)), close_file), *size_bytes};
}

void RetainedMemory::Lease::offer_file(RetainedFile file) {
  if (file.file && memory_.reserve_space({file.size_bytes, 1})) stage_->files.add_file(std::move(file));
}

void RetainedMemory::release_job(JobId job_id) {
  for (Stage& stage : stages_) stage.is_finished |= stage.job_id == job_id;
  stages_.remove_if([](const Stage& stage) { return stage.is_finished && stage.lease_count == 0; });
}

MemoryUsage RetainedMemory::get_limit() const {
  const uint64_t total_bytes = options_.worker_memory_bytes;
  return {std::min(total_bytes / 2, total_bytes - std::min(total_bytes, requested_bytes_)),
          std::max(kMinimumFileLimit, kFileLimitPerSlot * options_.slot_count)};
}

MemoryUsage RetainedMemory::get_usage(bool includes_idle_stages) const {
  MemoryUsage usage;
  for (const Stage& stage : stages_) {
    if (includes_idle_stages || stage.lease_count > 0) usage = usage + stage.files.get_total_usage();
  }
  return usage;
}

bool RetainedMemory::reserve_space(MemoryUsage addition) {
  if ((get_usage(/*includes_idle_stages=*/false) + addition).exceeds(get_limit())) return false;
  while ((get_usage(/*includes_idle_stages=*/true) + addition).exceeds(get_limit()))
    stages_.erase(std::ranges::find(stages_, 0U, &Stage::lease_count));
  return true;
}

}  // namespace lockstep
