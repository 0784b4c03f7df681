#pragma once

#include <list>

#include "worker/server/input_cache.h"
#include "worker/server/user_process.h"

namespace lockstep {

/// Answers one process's Read requests from the block store.
class ReadServer {
 public:
  /// `on_failure` gets the reason why a block cannot be read. It may destroy the server.
  ReadServer(StorageService& storage, UserProcess& process, std::function<void(proto::Failure)> on_failure,
             InputCache* input_cache = nullptr)
      : storage_(storage), process_(process), on_failure_(std::move(on_failure)), input_cache_(input_cache) {}

  /// `checkpoint` is nullptr if the process has none.
  void serve_read(uint64_t request_id, const proto::Read& read,
                  const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs,
                  const proto::Manifest* checkpoint);
  bool has_pending_reads() const { return !operations_.empty(); }
  void cancel_reads() { operations_.clear(); }

 private:
  StorageService& storage_;
  UserProcess& process_;
  std::function<void(proto::Failure)> on_failure_;
  InputCache* input_cache_;
  std::list<PendingOperation> operations_;
};

}  // namespace lockstep
