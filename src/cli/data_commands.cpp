#include <fcntl.h>
#include <unistd.h>

#include "cli/output.h"
#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/random.h"
#include "common/record_format.h"

namespace lockstep::cli {
namespace {

constexpr size_t kWriteSizeBytes = size_t{1} << 20;

Status write_records(RecordReader& reader, std::string_view format, const FileDescriptor& file) {
  std::string buffer;
  LOCKSTEP_RETURN_IF_ERROR(reader.visit_records([&](ByteSpan record) -> Status {
    if (format == "records") {
      append_record(buffer, record);
    } else {
      buffer.append(to_string_view(record)).append(format == "lines" ? "\n" : "");
    }
    if (buffer.size() < kWriteSizeBytes) return {};
    return write_all(file.get(), to_bytes(std::exchange(buffer, {})));
  }));
  return write_all(file.get(), to_bytes(buffer));
}

}  // namespace

Status list_datasets(Client& client, const GlobalOptions& global, const std::string& name_prefix) {
  return print_result(global, client.list_datasets(name_prefix));
}

Status export_records(RecordReader& reader, const ExportOptions& options) {
  const std::filesystem::path path = options.output_file;
  std::error_code error;
  if (exists(path, error) && !is_regular_file(symlink_status(path, error))) {
    return make_error(ErrorCode::kInvalidArgument, "--output {} exists and is not a regular file",
                      path.string());
  }
  const std::string temporary_path = fmt::format("{}.{:x}.tmp", path.string(), generate_random_id());
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.is_valid()) return make_errno_error("cannot create " + path.string());
  Status status = write_records(reader, options.format, file);
  if (status.ok() && (::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = make_errno_error("cannot write " + path.string());
  }
  if (status.ok()) return sync_directory(absolute(path).parent_path());
  ::unlink(temporary_path.c_str());
  return status;
}

Status export_job_output(Client& client, JobId job_id, const std::string& stage_name,
                         const ExportOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, {}));
  for (auto index = static_cast<uint32_t>(job.stages.size()); index-- > 0;) {
    if (!stage_name.empty() && job.stages[index].name != stage_name) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_output(job_id, StageIndex{index}));
    return export_records(*reader, options);
  }
  return make_error(ErrorCode::kNotFound, "job {} has no stage named \"{}\"", job_id, stage_name);
}

}  // namespace lockstep::cli
