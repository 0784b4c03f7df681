#pragma once

#include <map>
#include <optional>

#include "worker/server/part_writer.h"

namespace lockstep {

/// Stores the Writes of a node's ranks for the commits of one attempt. Commits are counted from 0. A rank may
/// write output for a commit while earlier ones are pending.
class CommitWriter {
 public:
  /// `options.on_complete` gets the parts of each commit, or the first error. It may destroy the writer.
  CommitWriter(EventLoop& loop, StorageService& storage, PartWriter::Options options)
      : loop_(loop), storage_(storage), options_(std::move(options)) {}

  PartWriter& get_writer(uint64_t commit_index, proto::Part::Role role);
  /// Call it after the last write of the oldest commit, and not again before that commit is complete.
  void finish_commit();

 private:
  struct RoleWriter {
    std::optional<PartWriter> writer;
    std::optional<std::vector<proto::Part>> parts;
  };

  void handle_stored(proto::Part::Role role, Result<std::vector<proto::Part>> parts);

  EventLoop& loop_;
  StorageService& storage_;
  PartWriter::Options options_;
  std::map<uint64_t, std::map<proto::Part::Role, RoleWriter>> commits_;
  uint64_t completed_count_ = 0;
};

}  // namespace lockstep
