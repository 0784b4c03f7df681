// What a worker needs to start its instances of stateful services after a restart, without a coordinator
// (docs/formats/runtime-protocol.md). Every function blocks on the disk.
#pragma once

#include <filesystem>
#include <vector>

#include "common/identifiers.h"
#include "lockstep/status.h"
#include "proto/worker.pb.h"

namespace lockstep {

struct StoredInstance {
  proto::DefineStage definition;
  proto::LaunchTask launch;
};

class ServiceStore {
 public:
  explicit ServiceStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Makes `instance` durable, with hard links to its files in `program_directory`.
  Status store_instance(const StoredInstance& instance, const std::filesystem::path& program_directory) const;
  void delete_instance(AttemptId attempt_id) const;
  /// Deletes the entries that are incomplete or unreadable.
  std::vector<StoredInstance> load_instances() const;
  std::filesystem::path get_program_directory(AttemptId attempt_id) const;

 private:
  std::filesystem::path get_instance_directory(AttemptId attempt_id) const;

  std::filesystem::path directory_;
};

}  // namespace lockstep
