#include "ptycho/job/stored_scan.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <random>

#include "lockstep/interruption.h"
#include "ptycho/solver/records/input_records.h"

namespace lockstep::ptycho {
namespace {

Status append_durable_record(Client& client, const std::string& stream_name, std::string_view record) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(stream_name));
  LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(record)).status());
  return writer->close();
}

Status copy_records(Client& client, const std::string& source, const std::string& target,
                    const std::vector<std::string>& labels) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_dataset(source));
  LOCKSTEP_RETURN_IF_ERROR(client.create_stream(target, {.required_labels = labels}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(target, {.writer_name = source}));
  LOCKSTEP_RETURN_IF_ERROR(reader->visit_records([&](ByteSpan record) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    return writer->append_record(record).status();
  }));
  return writer->close();
}

}  // namespace

Status StoredScan::append_description_record(std::string_view record,
                                             const std::vector<std::string>& labels) const {
  LOCKSTEP_RETURN_IF_ERROR(client_->create_stream(get_description_name(), {.required_labels = labels}));
  return append_durable_record(*client_, get_description_name(), record);
}

Status StoredScan::store_initial_probe(const std::optional<Probe>& probe,
                                       const std::vector<std::string>& labels) const {
  LOCKSTEP_RETURN_IF_ERROR(client_->create_stream(get_probe_name(), {.required_labels = labels}));
  return probe ? append_durable_record(*client_, get_probe_name(), encode_probe_record(*probe)) : Status();
}

Result<ScanDescription> StoredScan::read_description() const {
  ScanDescription description;
  const auto records = client_->open_dataset(get_description_name());
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(records.status()));
  if (records.ok()) {
    LOCKSTEP_ASSIGN_OR_RETURN(description, read_scan_description(**records));
  }
  if (description.metadata.detector_shape.pixel_count() > 0) return description;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto frames, client_->open_dataset(name_));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, frames->read_next());
  if (!record) return description;
  LOCKSTEP_ASSIGN_OR_RETURN(const StoredFrame first, parse_stored_frame(*record));
  description.metadata.detector_shape = first.window ? first.window->detector_shape : first.frame.shape;
  description.metadata.pixel_type = first.frame.pixel_type;
  return description;
}

Status StoredScan::copy_frames(const std::string& source, const std::vector<std::string>& labels) const {
  return copy_records(*client_, source, name_, labels);
}

Status StoredScan::copy_description(const std::string& source, const std::vector<std::string>& labels) const {
  const std::string source_name = StoredScan(*client_, source).get_description_name();
  return ignore_not_found(copy_records(*client_, source_name, get_description_name(), labels));
}

Status StoredScan::copy_scans(std::span<const std::string> sources,
                              const std::vector<std::string>& labels) const {
  for (const std::string& source : sources) LOCKSTEP_RETURN_IF_ERROR(copy_frames(source, labels));
  LOCKSTEP_RETURN_IF_ERROR(copy_description(sources.front(), labels));
  return seal_streams();
}

Result<std::string> StoredScan::find_latest_version() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets,
                            client_->list_datasets(get_version_prefix()));
  std::string name = name_;
  for (const DatasetInfo& dataset : datasets) {
    // The list is sorted by name, so a longer or later one has a higher number.
    if (dataset.is_sealed && dataset.name.rfind('/') == name_.size() && dataset.name.size() >= name.size())
      name = dataset.name;
  }
  return name;
}

Status StoredScan::seal_streams() const {
  LOCKSTEP_RETURN_IF_ERROR(client_->seal_stream(name_));
  return ignore_not_found(client_->seal_stream(get_description_name()));
}

Status StoredScan::delete_datasets() const {
  LOCKSTEP_RETURN_IF_ERROR(delete_datasets_with_prefix(*client_, get_version_prefix()));
  for (const std::string& name : {get_result_name(), get_probe_name(), get_description_name(), name_}) {
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client_->delete_dataset(name)));
  }
  return {};
}

Result<std::string> resolve_scan_name(Client& client, const std::string& name) {
  const Status status = client.get_dataset(name).status();
  if (status.ok()) return name;
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(status));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets, client.list_datasets(name + "-"));
  std::vector<std::string> names;
  for (const DatasetInfo& dataset : datasets) {
    if (dataset.name.rfind('/') < name.size()) names.push_back(dataset.name);
  }
  if (names.empty()) return status;
  if (names.size() == 1) return names.front();
  return make_error(ErrorCode::kInvalidArgument, "several scans have the series number of {}; give one of {}",
                    name, fmt::join(names, ", "));
}

Status ignore_not_found(Status status) {
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

Status delete_datasets_with_prefix(Client& client, const std::string& name_prefix) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets, client.list_datasets(name_prefix));
  for (const DatasetInfo& dataset : datasets)
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client.delete_dataset(dataset.name)));
  return {};
}

std::string generate_unique_name(std::string_view prefix) {
  return fmt::format("{}-{:%Y%m%d-%H%M%S}-{:08x}", prefix, fmt::gmtime(std::time(nullptr)),
                     std::random_device()());
}

}  // namespace lockstep::ptycho
