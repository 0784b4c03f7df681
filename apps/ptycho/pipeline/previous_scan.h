// What a scan takes from the previous one, which a user may have deleted.
#pragma once

#include <mutex>

#include "ptycho/control/scan_status.h"
#include "ptycho/job/stored_scan.h"
#include "ptycho/pipeline/retained_records.h"

namespace lockstep::ptycho {

/// Thread-safe. It must not outlive its Client.
class PreviousScan {
 public:
  PreviousScan(Client& client, std::string_view pipeline_name, std::vector<std::string> labels)
      : client_(client),
        labels_(std::move(labels)),
        metadata_records_(client, pipeline_name, "metadata"),
        probe_records_(client, pipeline_name, "probe") {}

  /// These two keep a copy for the time after the scan's deletion.
  Status retain_metadata(const ScanStatus& scan, const ScanMetadata& metadata);
  Status retain_probe(const Probe& probe);

  /// Returns what the start message of `successor.previous_scan_name`, or else its copy, says about the
  /// detector and the beam. Only after kDeadlineExceeded must a repetition eventually succeed: a restored
  /// backup can list datasets without replicas.
  Result<ScanMetadata> read_metadata(const ScanStatus& successor);
  /// Likewise for the probe of the scan's result.
  Result<Probe> read_probe(const std::string& scan_name);

 private:
  Client& client_;
  const std::vector<std::string> labels_;
  std::mutex mutex_;  ///< Guards the members below, and their datasets.
  const RetainedRecords metadata_records_;
  const RetainedRecords probe_records_;
  std::string retained_metadata_;
};

}  // namespace lockstep::ptycho
