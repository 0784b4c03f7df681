#include "worker/server/read_server.h"

#include "common/failure_message.h"
#include "storage/node/storage_service.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumPendingReadCount = 16;

Status check_read(const proto::Read& read, int input_count, bool has_checkpoint, size_t pending_read_count) {
  if (pending_read_count >= kMaximumPendingReadCount) {
    return make_error(ErrorCode::kResourceExhausted, "a process may have at most {} pending reads",
                      kMaximumPendingReadCount);
  }
  if (read.is_checkpoint()) {
    return has_checkpoint ? Status()
                          : Status(ErrorCode::kNotFound, "the stage has no acknowledged checkpoint");
  }
  if (std::cmp_less(read.input_index(), input_count)) return {};
  return make_error(ErrorCode::kInvalidArgument, "input_index {} is not below input_count {}",
                    read.input_index(), input_count);
}

}  // namespace

void ReadServer::serve_read(uint64_t request_id, const proto::Read& read,
                            const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs,
                            const proto::Manifest* checkpoint) {
  if (const Status status = check_read(read, inputs.size(), checkpoint != nullptr, operations_.size());
      !status.ok()) {
    proto::Reply reply;
    *reply.mutable_error() = to_proto(status);
    return process_.send_reply(request_id, std::move(reply));
  }
  InputCache* cache = read.is_checkpoint() ? nullptr : input_cache_;
  if (auto page = cache != nullptr ? cache->find_page(read) : std::nullopt) {
    return process_.send_reply(request_id, std::move(page->reply), std::move(page->memory_file));
  }
  const proto::Manifest& manifest =
      read.is_checkpoint() ? *checkpoint : inputs[static_cast<int>(read.input_index())];
  const std::string source =
      read.is_checkpoint() ? "the checkpoint" : fmt::format("input {}", read.input_index());
  const auto operation = operations_.emplace(operations_.end());
  const std::span keys(read.keys().data(), read.keys().size());
  *operation = storage_.read_sections(manifest, keys, read.cursor(), [=, this](SectionPage page) {
    const PendingOperation finished_operation = std::move(*operation);
    operations_.erase(operation);
    const auto on_failure = on_failure_;
    if (page.status.ok()) {
      if (cache != nullptr) cache->add_page(read, page);
      return process_.send_reply(request_id, std::move(page.reply), std::move(page.memory_file));
    }
    const Status status = page.status.with_context(fmt::format("{} cannot read {}", process_.name(), source));
    proto::Failure failure = process_.make_failure(status, /*is_user_failure=*/false);
    if (page.suspect_worker_id != 0) failure.set_suspect_worker_id(page.suspect_worker_id);
    on_failure(std::move(failure));
  });
}

}  // namespace lockstep
