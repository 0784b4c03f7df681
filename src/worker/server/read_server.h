#pragma once

#include <list>

#include "worker/server/attempt_memory.h"
#include "worker/server/user_process.h"

namespace lockstep {

/// Returns the manifest that `read` names. `checkpoint` is nullptr if the process has none.
Result<const proto::Manifest*> select_manifest(
    const proto::Read& read, const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs,
    const proto::Manifest* checkpoint);

/// Answers one process's Read requests from retained memory or the block store.
class ReadServer {
 public:
  /// `on_failure` gets the reason why a block cannot be read. It may destroy the server.
  ReadServer(StorageService& storage, UserProcess& process, std::function<void(proto::Failure)> on_failure)
      : storage_(storage), process_(process), on_failure_(std::move(on_failure)) {}

  /// An error in `manifest` becomes the Reply. `memory` must outlive the read.
  void serve_read(uint64_t request_id, const proto::Read& read,
                  const Result<const proto::Manifest*>& manifest, AttemptMemory* memory = nullptr);
  /// The same for the manifest that select_manifest returns.
  void serve_read(uint64_t request_id, const proto::Read& read,
                  const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs,
                  const proto::Manifest* checkpoint, AttemptMemory* memory = nullptr) {
    serve_read(request_id, read, select_manifest(read, inputs, checkpoint), memory);
  }
  bool has_pending_reads() const { return !operations_.empty(); }
  void cancel_reads() { operations_.clear(); }

 private:
  void report_failure(const proto::Read& read, const SectionPage& page);

  StorageService& storage_;
  UserProcess& process_;
  std::function<void(proto::Failure)> on_failure_;
  std::list<PendingOperation> operations_;
};

}  // namespace lockstep
