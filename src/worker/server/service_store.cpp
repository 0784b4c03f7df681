#include "worker/server/service_store.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/log.h"
#include "worker/server/program_cache.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr char kCommandFileName[] = "commands-v1";
constexpr size_t kMaximumCommandFileSizeBytes = size_t{256} << 20;

Result<StoredInstance> load_instance(const fs::path& directory) {
  const fs::path path = directory / kCommandFileName;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string content, read_file(path, kMaximumCommandFileSizeBytes));
  proto::CoordinatorMessage message;
  if (!message.ParseFromString(content) || message.commands_size() != 2)
    return make_error(ErrorCode::kDataLoss, "{} is corrupt", path.native());
  return StoredInstance{message.commands(0).define_stage(), message.commands(1).launch_task()};
}

}  // namespace

fs::path ServiceStore::get_instance_directory(AttemptId attempt_id) const {
  return directory_ / fmt::format("{:016x}", attempt_id.value);
}

fs::path ServiceStore::get_program_directory(AttemptId attempt_id) const {
  return get_instance_directory(attempt_id) / "program";
}

Status ServiceStore::store_instance(const StoredInstance& instance, const fs::path& program_directory) const {
  const AttemptId attempt_id{instance.launch.attempt().attempt_id()};
  const fs::path link_directory = get_program_directory(attempt_id);
  LOCKSTEP_RETURN_IF_ERROR(
      link_program_files(instance.definition.program(), program_directory, link_directory));
  for (const proto::ProgramFile& file : instance.definition.program().files()) {
    const fs::path path = link_directory / file.name();
    const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor.is_valid() || fsync(descriptor.get()) != 0) return make_errno_error(path.native());
  }
  LOCKSTEP_RETURN_IF_ERROR(sync_directory(link_directory));
  // The commands come last, because they mark the entry as complete.
  proto::CoordinatorMessage message;
  *message.add_commands()->mutable_define_stage() = instance.definition;
  *message.add_commands()->mutable_launch_task() = instance.launch;
  return write_file_atomically(get_instance_directory(attempt_id) / kCommandFileName,
                               message.SerializeAsString());
}

void ServiceStore::delete_instance(AttemptId attempt_id) const {
  // An entry that remains after an error is restored, and the coordinator then stops its instance again.
  std::error_code error;
  if (fs::remove_all(get_instance_directory(attempt_id), error) > 0) std::ignore = sync_directory(directory_);
}

std::vector<StoredInstance> ServiceStore::load_instances() const {
  std::vector<StoredInstance> instances;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
    if (Result<StoredInstance> instance = load_instance(entry.path()); instance.ok()) {
      instances.push_back(std::move(*instance));
    } else {
      log_warning("deleting a stored service instance: reason={:?}", instance.status().message());
      fs::remove_all(entry.path(), error);
    }
  }
  return instances;
}

}  // namespace lockstep
