// A stream is a named dataset that grows until it is sealed. It is kept until it is deleted.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep {

struct StreamOptions {
  std::vector<std::string> required_labels;  ///< Restricts the replicas to workers with these labels.
  /// If nonzero, the stream is sealed when it has records and receives none for this long.
  Duration idle_timeout{};
  std::map<std::string, std::string> attributes;  ///< The initial DatasetInfo::attributes.
};

struct StreamWriterOptions {
  /// Appends are idempotent by this name and their sequence number. The default is a random name.
  /// A writer that replaces a failed one of the same name repeats its unacknowledged records.
  std::string writer_name;
  uint64_t first_sequence_number = 0;
  /// A segment is sealed, and its records reach the consumers, at this size or age.
  size_t segment_size_bytes = size_t{16} << 20;
  Duration segment_duration = std::chrono::milliseconds(500);
  size_t maximum_unacknowledged_bytes = size_t{64} << 20;
  Duration timeout = std::chrono::seconds(60);  ///< The longest wait without an acknowledgement.
};

/// Not thread-safe, and must not outlive its Client. After an error, every call returns that error.
/// The destructor flushes, but can only log a failure, so call close.
class StreamWriter {
 public:
  virtual ~StreamWriter() = default;

  /// Copies `record`, sends it in the background and returns its sequence number. Blocks while
  /// maximum_unacknowledged_bytes are in flight. Returns kFailedPrecondition if the stream is sealed.
  virtual Result<uint64_t> append_record(ByteSpan record) = 0;
  /// Every record with a lower sequence number is durable.
  virtual uint64_t get_acknowledged_sequence_number() const = 0;
  /// Waits until every appended record is durable.
  virtual Status flush() = 0;
  /// Ends the current segment after the appended records, without waiting. They then reach the consumers as
  /// soon as they are durable.
  virtual void end_segment() = 0;
  /// Flushes, and seals this writer's last segment.
  virtual Status close() = 0;
  /// Gives up the unacknowledged records, of which the stream may keep a prefix. Thread-safe: a blocked call
  /// and all later ones return kCancelled.
  virtual void abandon() = 0;
};

/// Describes a stream or a saved dataset. They share one namespace.
struct DatasetInfo {
  std::string name;
  std::string user;
  bool is_stream = false;
  bool is_sealed = true;
  uint64_t record_count = 0;  ///< Of an open stream: in its sealed segments.
  uint64_t size_bytes = 0;
  double creation_time = 0;  ///< Seconds since the Unix epoch.
  std::map<std::string, std::string> attributes;
  std::vector<std::string> readers;  ///< The users with whom it is shared. "*" stands for all users.
  /// A lower bound of the time since its creation, which one wrong clock cannot increase. It omits the time
  /// in which the cluster had no leader. Base deletions on it.
  double age_seconds = 0;
};

/// A position in the cluster's sequence of dataset changes. The default precedes all changes.
struct DatasetCursor {
  uint64_t epoch = 0;
  uint64_t change_count = 0;
  /// Changes rarely. A cursor with only this field is a coarse position that stays valid across failovers.
  uint64_t page_out_count = 0;
};

/// The same state of a dataset can be reported more than once.
struct DatasetChanges {
  std::vector<DatasetInfo> datasets;  ///< The current state of those that were created or changed.
  std::vector<std::string> deleted_names;
  /// `datasets` has all existing datasets, and `deleted_names` is empty. This is the case for the default
  /// cursor, after a failover, and after very many changes.
  bool is_full_listing = false;
  DatasetCursor next_cursor;
};

}  // namespace lockstep
