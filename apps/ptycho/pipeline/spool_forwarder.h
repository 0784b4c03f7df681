// Moves the records of one spool to the cluster, as the controller routes them.
#pragma once

#include <future>
#include <thread>

#include "ptycho/pipeline/part_upload.h"

namespace lockstep::ptycho {

struct CaptureProgress {
  bool is_active = true;          ///< Further records may be appended.
  double spooled_until_time = 0;  ///< Every message that arrived earlier is in the spool.
};

/// One thread adds the spool's records to a PartTable, and one for each part uploads it. Thread-safe.
class SpoolForwarder {
 public:
  /// `published` is the cluster's last report about the spool, if any. The references must stay valid.
  SpoolForwarder(Client& client, Spool& spool, SpoolContent content, const SpoolReport& published,
                 std::vector<std::string> replica_labels, ChangeSignal& report_signal);
  ~SpoolForwarder();

  void set_capture_progress(CaptureProgress progress);
  void set_routes(const Routes& routes);
  void handle_report_published(const SpoolReport& report);
  /// See PartTable::is_series_in_progress.
  bool is_series_in_progress(double time, double idle_timeout_seconds);
  /// Adds the state of this spool to `report`.
  void fill_report(GatewayReport& report);

 private:
  void index_records(const std::stop_token& stop_token);
  /// Returns false if the table has no room.
  bool add_record(const SpoolRecord& record);
  void start_uploads();

  ForwardingContext context_;
  // The context's mutex guards these five.
  CaptureProgress capture_progress_;
  uint64_t indexed_sequence_number_ = 0;  ///< The spool's end when it last had no further record.
  uint64_t malformed_message_count_ = 0;
  std::string malformed_message_error_;
  Status read_status_;

  std::map<PartId, std::future<void>> uploads_;  ///< Only `index_thread_` uses it.
  std::jthread index_thread_;
};

}  // namespace lockstep::ptycho
