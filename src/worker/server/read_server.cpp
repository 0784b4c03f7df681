#include "worker/server/read_server.h"

#include "common/failure_message.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumPendingReadCount = 16;

std::string describe_source(const proto::Read& read) {
  if (read.is_checkpoint()) return "the checkpoint";
  if (!read.has_batch_index()) return fmt::format("input {}", read.input_index());
  return fmt::format("batch {} of input {}", read.batch_index(), read.input_index());
}

}  // namespace

Result<const proto::Manifest*> select_manifest(
    const proto::Read& read, const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs,
    const proto::Manifest* checkpoint) {
  if (read.is_checkpoint()) {
    if (checkpoint != nullptr) return checkpoint;
    return Status(ErrorCode::kNotFound, "the stage has no acknowledged checkpoint");
  }
  if (std::cmp_less(read.input_index(), inputs.size())) return &inputs[static_cast<int>(read.input_index())];
  return make_error(ErrorCode::kInvalidArgument, "input_index {} is not below input_count {}",
                    read.input_index(), inputs.size());
}

void ReadServer::serve_read(uint64_t request_id, const proto::Read& read,
                            const Result<const proto::Manifest*>& manifest, AttemptMemory* memory) {
  if (operations_.size() >= kMaximumPendingReadCount) {
    return process_.send_error(
        request_id, make_error(ErrorCode::kResourceExhausted, "a process may have at most {} pending reads",
                               kMaximumPendingReadCount));
  }
  if (!manifest.ok()) return process_.send_error(request_id, manifest.status());
  std::optional<AttemptMemory::Selection> selection;
  if (memory != nullptr) {
    if (auto page = memory->find_page(selection.emplace(**manifest, read)))
      return process_.send_reply(request_id, std::move(page->reply), std::move(page->memory_file));
  }
  const auto operation = operations_.emplace(operations_.end());
  auto on_read = [=, this, selection = std::move(selection)](SectionPage page) {
    const PendingOperation finished_operation = std::move(*operation);
    operations_.erase(operation);
    if (!page.status.ok()) return report_failure(read, page);
    if (memory != nullptr) memory->add_page(*selection, page);
    process_.send_reply(request_id, std::move(page.reply), std::move(page.memory_file));
  };
  const std::span keys(read.keys().data(), read.keys().size());
  *operation = storage_.read_sections(**manifest, keys, read.cursor(), std::move(on_read));
}

void ReadServer::report_failure(const proto::Read& read, const SectionPage& page) {
  const Status status =
      page.status.with_context(fmt::format("{} cannot read {}", process_.name(), describe_source(read)));
  proto::Failure failure = process_.make_failure(status, /*is_user_failure=*/false);
  if (page.suspect_worker_id != 0) failure.set_suspect_worker_id(page.suspect_worker_id);
  const auto on_failure = on_failure_;
  on_failure(std::move(failure));
}

}  // namespace lockstep
