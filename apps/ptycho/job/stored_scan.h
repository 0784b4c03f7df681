// A scan in the cluster: a stream of frames and a stream that describes them (docs/formats/stored-scan.md).
#pragma once

#include "lockstep/client.h"
#include "ptycho/records/image.h"
#include "ptycho/stages/scan_records.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {

/// A handle, which must not outlive its Client. Every method can be repeated, also by other processes.
class StoredScan {
 public:
  /// As for Client::open_intact_records. Without a handler, a loss is an error.
  using LossHandler = std::function<void(const Status&)>;

  StoredScan(Client& client, std::string name) : client_(&client), name_(std::move(name)) {}

  /// Also the name of the stream of frames.
  const std::string& get_name() const { return name_; }
  std::string get_description_name() const { return name_ + "/description"; }
  /// The stream whose last record is the initial probe of a pipeline's job.
  std::string get_probe_name() const { return name_ + "/probe"; }
  /// The dataset in which a pipeline saves the solver's output.
  std::string get_result_name() const { return name_ + "/result"; }

  /// Creates the streams of the frames and the description, and marks them with `creator_id`. Returns
  /// kAlreadyExists if another creator has one of them, or if a dataset has the name of a later version.
  Status create_exclusively(const std::string& creator_id, const Settings& settings,
                            const std::vector<std::string>& labels) const;
  /// Deletes only what create_exclusively has created for `creator_id`.
  Status delete_created_streams(const std::string& creator_id) const;

  /// Creates the description if necessary, and returns once read_description finds `record`.
  Status append_description_record(std::string_view record, const std::vector<std::string>& labels) const;
  /// If no record states the detector's shape, it is that of the first stored frame.
  Result<ScanDescription> read_description(const LossHandler& handle_loss = {}) const;
  Result<std::unique_ptr<RecordReader>> open_frames(const LossHandler& handle_loss = {}) const;

  /// Creates the probe's stream if necessary, also if there is no `probe` to append.
  Status store_initial_probe(const std::optional<Probe>& probe, const std::vector<std::string>& labels) const;

  /// Adds the records of the sealed scan `source`, and creates the stream if necessary.
  Status copy_frames(const std::string& source, const std::vector<std::string>& labels) const;
  Status copy_description(const std::string& source, const std::vector<std::string>& labels) const;
  /// Creates and seals this scan, with the frames and positions of all `sources` and the metadata of the
  /// first. `correct_description` gets the index of each source, and may change its translations.
  Status copy_scans(std::span<const std::string> sources, const std::vector<std::string>& labels,
                    const std::function<Status(size_t, ScanDescription&)>& correct_description) const;

  /// Returns the name of the latest sealed version, which also has the frames that arrived late.
  Result<std::string> find_latest_version() const;

  /// Seals the frames and the description.
  Status seal_streams() const;
  /// Also deletes the later versions and `additional_names`. After an error, the scan is intact.
  Status delete_datasets(std::span<const std::string> additional_names = {},
                         const DatasetInfo* unchanged_stream = nullptr) const;

 private:
  std::string get_version_prefix() const { return name_ + "/version-"; }

  Client* client_;
  std::string name_;
};

/// Returns `name` if that dataset exists, and for "PIPELINE/NUMBER" otherwise the pipeline's only scan that
/// is named "`name`-UNIQUE_ID". Returns kNotFound if there is none, and kInvalidArgument with the full names
/// if there are several.
Result<std::string> resolve_scan_name(Client& client, const std::string& name);

Status ignore_not_found(Status status);
Status delete_datasets_with_prefix(Client& client, const std::string& name_prefix);

/// Returns "`prefix`-DATE-TIME-RANDOM".
std::string generate_unique_name(std::string_view prefix);

}  // namespace lockstep::ptycho
