#include "ptycho/job/stored_scan.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "lockstep/interruption.h"
#include "ptycho/job/scan_settings.h"
#include "ptycho/records/input_records.h"

namespace lockstep::ptycho {
namespace {

constexpr char kCreatorKey[] = "creator/1";
/// The limit of Client::delete_datasets, less the four datasets of a first version.
constexpr size_t kMaximumVersionDatasetCount = 96;

Result<bool> has_creator(Client& client, const std::string& name, const std::string& creator_id) {
  Result<DatasetInfo> stream = client.get_dataset(name);
  if (stream.status().code() == ErrorCode::kPermissionDenied) return false;
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(stream.status()));
  return stream.ok() && stream->attributes[kCreatorKey] == creator_id;
}

Status append_durable_record(Client& client, const std::string& stream_name, std::string_view record) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(stream_name));
  LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(record)).status());
  return writer->close();
}

Result<std::unique_ptr<RecordReader>> open_records(Client& client, const std::string& name,
                                                   const StoredScan::LossHandler& handle_loss) {
  return handle_loss ? client.open_intact_records(name, handle_loss) : client.open_dataset(name);
}

Status copy_records(Client& client, const std::string& source, const std::string& target,
                    const std::vector<std::string>& labels,
                    const std::function<void(ByteSpan)>& observe_record = {}) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_dataset(source));
  LOCKSTEP_RETURN_IF_ERROR(client.create_stream(target, {.required_labels = labels}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(target, {.writer_name = source}));
  LOCKSTEP_RETURN_IF_ERROR(reader->visit_records([&](ByteSpan record) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    if (observe_record) observe_record(record);
    return writer->append_record(record).status();
  }));
  return writer->close();
}

}  // namespace

Status StoredScan::create_exclusively(const std::string& creator_id, const Settings& settings,
                                      const std::vector<std::string>& labels) const {
  const auto make_conflict_error = [](const std::string& name) {
    return make_error(ErrorCode::kAlreadyExists, "a dataset named {} already exists", name);
  };
  const auto create_stream = [&](const std::string& name, StreamOptions options) -> Status {
    options.attributes[kCreatorKey] = creator_id;
    LOCKSTEP_RETURN_IF_ERROR(client_->create_stream(name, options));
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_created, has_creator(*client_, name, creator_id));
    return is_created ? Status() : make_conflict_error(name);
  };
  LOCKSTEP_RETURN_IF_ERROR(create_stream(name_, make_scan_stream_options(settings, labels)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto versions, client_->list_datasets(get_version_prefix()));
  if (!versions.empty()) return make_conflict_error(versions.front().name);
  return create_stream(get_description_name(), {.required_labels = labels});
}

Status StoredScan::delete_created_streams(const std::string& creator_id) const {
  std::vector<std::string> names;
  for (const std::string& name : {name_, get_description_name()}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_created, has_creator(*client_, name, creator_id));
    if (is_created) names.push_back(name);
  }
  return client_->delete_datasets(names);
}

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

Result<std::unique_ptr<RecordReader>> StoredScan::open_frames(const LossHandler& handle_loss) const {
  return open_records(*client_, name_, handle_loss);
}

Result<ScanDescription> StoredScan::read_description(const LossHandler& handle_loss) const {
  ScanDescription description;
  const auto records = open_records(*client_, get_description_name(), handle_loss);
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(records.status()));
  if (records.ok()) {
    LOCKSTEP_ASSIGN_OR_RETURN(description, read_scan_description(**records));
  }
  if (description.metadata.detector_shape.pixel_count() > 0) return description;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto frames, open_frames(handle_loss));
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

Status StoredScan::copy_scans(
    std::span<const std::string> sources, const std::vector<std::string>& labels,
    const std::function<Status(size_t, ScanDescription&)>& correct_description) const {
  std::vector<Translation> translations;
  for (const std::string& source : sources) {
    LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description, StoredScan(*client_, source).read_description());
    LOCKSTEP_RETURN_IF_ERROR(correct_description(&source - sources.data(), description));
    const std::vector<Translation>& own = description.translations;
    translations.resize(std::max(translations.size(), own.size()), {NAN, NAN});
    for (size_t index = 0; index < own.size(); ++index) {
      if (std::isnan(translations[index].x)) translations[index] = own[index];
    }
    // Where the scans disagree, the one that has the frame knows its position.
    LOCKSTEP_RETURN_IF_ERROR(copy_records(*client_, source, name_, labels, [&](ByteSpan record) {
      const Result<StoredFrame> frame = parse_stored_frame(record);
      if (frame.ok() && frame->frame_index < own.size() && !std::isnan(own[frame->frame_index].x))
        translations[frame->frame_index] = own[frame->frame_index];
    }));
  }
  LOCKSTEP_RETURN_IF_ERROR(copy_description(sources.front(), labels));
  LOCKSTEP_RETURN_IF_ERROR(append_description_record(encode_translations_record(0, translations), labels));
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

Status StoredScan::delete_datasets(std::span<const std::string> additional_names,
                                   const DatasetInfo* unchanged_stream) const {
  const Result<DatasetInfo> stream = client_->get_dataset(name_);
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(stream.status()));
  // Only a pipeline adds further datasets to a scan, so any others below this name are the user's.
  if (stream.ok() && stream->attributes.contains(kCreatorKey))
    return delete_created_streams(stream->attributes.at(kCreatorKey));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<DatasetInfo> versions, client_->list_datasets(get_version_prefix()));
  std::ranges::sort(versions, std::greater(), &DatasetInfo::creation_time);
  for (const std::string& name : additional_names) versions.emplace_back().name = name;
  // The latest version has the data of these.
  for (; versions.size() > kMaximumVersionDatasetCount; versions.pop_back())
    LOCKSTEP_RETURN_IF_ERROR(client_->delete_datasets({versions.back().name}, unchanged_stream));
  std::vector<std::string> names{name_, get_description_name(), get_probe_name(), get_result_name()};
  for (const DatasetInfo& dataset : versions) names.push_back(dataset.name);
  return client_->delete_datasets(names, unchanged_stream);
}

Result<std::string> resolve_scan_name(Client& client, const std::string& name) {
  const Status status = client.get_dataset(name).status();
  if (status.ok()) return name;
  if (status.code() != ErrorCode::kNotFound || fnmatch("*/+([0-9])", name.c_str(), FNM_EXTMATCH) != 0)
    return status;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> datasets, client.list_datasets(name + "-"));
  std::vector<std::string> names;
  for (const DatasetInfo& dataset : datasets) {
    const auto is_status = [](const auto& attribute) { return attribute.first.starts_with("status/"); };
    if (dataset.name.rfind('/') < name.size() && std::ranges::any_of(dataset.attributes, is_status))
      names.push_back(dataset.name);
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
