// The StreamWriter of a client: batches records on the caller's thread and drives a SegmentWriter.
#pragma once

#include "storage/client/client_session.h"

namespace lockstep::storage {

/// Opens the stream writers of one client, and keeps track of them. Thread-safe, and outlives the writers.
class StreamWriterSet {
 public:
  struct Member;

  Result<std::unique_ptr<StreamWriter>> open_writer(ClientSession& session, std::string_view stream_name,
                                                    StreamWriterOptions options);
  /// Closes the writers of `stream_name`, also while other threads use them. Fails if a writer has lost
  /// records and no call has reported that yet.
  Status close_writers(std::string_view stream_name);

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<Member>> members_;
};

}  // namespace lockstep::storage
