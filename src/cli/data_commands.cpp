#include "cli/output.h"
#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/record_format.h"
#include "utilities/exclusive_file.h"

namespace lockstep::cli {
namespace {

constexpr size_t kWriteSizeBytes = size_t{1} << 20;

Status write_records(RecordReader& reader, std::string_view format, int descriptor) {
  std::string buffer;
  LOCKSTEP_RETURN_IF_ERROR(reader.visit_records([&](ByteSpan record) -> Status {
    if (format == "records") {
      append_record(buffer, record);
    } else {
      buffer.append(to_string_view(record)).append(format == "lines" ? "\n" : "");
    }
    if (buffer.size() < kWriteSizeBytes) return {};
    return write_all(descriptor, to_bytes(std::exchange(buffer, {})));
  }));
  return write_all(descriptor, to_bytes(buffer));
}

}  // namespace

Status list_datasets(Client& client, const GlobalOptions& global, const std::string& name_prefix) {
  return print_result(global, client.list_datasets(name_prefix));
}

Status share_datasets(Client& client, const std::string& name, const ShareOptions& options) {
  std::vector<std::string> names;
  if (options.is_recursive) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets, client.list_datasets(name));
    for (const DatasetInfo& dataset : datasets) {
      if (dataset.name == name || name.ends_with('/') || dataset.name[name.size()] == '/')
        names.push_back(dataset.name);
    }
  }
  if (names.empty()) names.push_back(name);
  for (const std::string& dataset_name : names) {
    for (const std::string& user : options.users)
      LOCKSTEP_RETURN_IF_ERROR(client.set_dataset_shared(dataset_name, user, !options.revokes));
  }
  return {};
}

Status export_records(RecordReader& reader, const ExportOptions& options) {
  const std::filesystem::path path = options.output_file;
  std::error_code error;
  const std::filesystem::file_status existing = symlink_status(path, error);
  // An empty file, as from mktemp, holds nothing to lose.
  if (exists(existing) && !(is_regular_file(existing) && is_empty(path, error))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "--output {} already exists; delete it or choose another path", path.string());
  }
  return create_file_exclusively(path, [&](const std::filesystem::path& temporary_path) {
    return produce_file_atomically(temporary_path, 0666, [&](int descriptor) {
      return write_records(reader, options.format, descriptor);
    });
  });
}

Status export_job_output(Client& client, JobId job_id, const std::string& stage_name,
                         const ExportOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, {}));
  std::unique_ptr<RecordReader> output;
  Status error = make_error(ErrorCode::kNotFound, "job {} has no stage named \"{}\"", job_id, stage_name);
  for (auto index = static_cast<uint32_t>(job.stages.size()); index-- > 0;) {
    const bool is_selected =
        stage_name.empty() ? index + 1 == job.stages.size()
                           : stage_name == job.stages[index].name || stage_name == fmt::format("#{}", index);
    if (!is_selected) continue;
    Result<std::unique_ptr<RecordReader>> reader = client.open_output(job_id, StageIndex{index});
    if (!reader.ok()) {
      error = reader.status();
      if (error.code() == ErrorCode::kNotFound) continue;
      return error;
    }
    if (output) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "job {} has several outputs named \"{}\"; select one by its index, such as --stage '#{}'", job_id,
          stage_name, index);
    }
    output = *std::move(reader);
  }
  return output ? export_records(*output, options) : error;
}

}  // namespace lockstep::cli
