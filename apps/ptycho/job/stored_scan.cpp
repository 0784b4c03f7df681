#include "ptycho/job/stored_scan.h"

#include <fmt/chrono.h>

#include <random>

namespace lockstep::ptycho {
namespace {

Status ignore_not_found(Status status) {
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

}  // namespace

Status StoredScan::append_description_record(std::string_view record,
                                             const std::vector<std::string>& labels) const {
  LOCKSTEP_RETURN_IF_ERROR(client_->create_stream(get_description_name(), {.required_labels = labels}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client_->open_stream_writer(get_description_name()));
  LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(record)).status());
  return writer->close();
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

Status StoredScan::seal_streams() const {
  LOCKSTEP_RETURN_IF_ERROR(client_->seal_stream(name_));
  return ignore_not_found(client_->seal_stream(get_description_name()));
}

Status StoredScan::delete_datasets() const {
  for (const std::string& name : {get_result_name(), get_description_name(), name_}) {
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(client_->delete_dataset(name)));
  }
  return {};
}

std::string generate_unique_name(std::string_view prefix) {
  return fmt::format("{}-{:%Y%m%d-%H%M%S}-{:08x}", prefix, fmt::gmtime(std::time(nullptr)),
                     std::random_device()());
}

double get_unix_time() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace lockstep::ptycho
