// A gateway's queue of messages on its local disk (docs/formats/spool.md).
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

/// The values are part of the disk format.
enum class SpoolRecordKind : uint8_t {
  kSeriesStart = 1,       ///< See captured_message.h for the payload of this kind and the next two.
  kFrame = 2,             ///< One image message.
  kSeriesEnd = 3,         ///< The end message.
  kMalformedMessage = 4,  ///< The payload is the text of the parser's error.
  kPosition = 5,          ///< The position recorder defines the payload.
  kInterruption = 6,      ///< The connection to the position source was lost. It has no payload.
  kCorrupt = 255,  ///< Never stored. It replaces a corrupt or unreadable record, and has only a number.
};

struct SpoolRecord {
  /// Increases by 1 with each record, and by more when the spool is opened again. A number that read_records
  /// has returned is never given to another record, even after a power loss or on an older copy of the disk.
  uint64_t sequence_number = 0;
  SpoolRecordKind kind = SpoolRecordKind::kFrame;
  double arrival_time = 0;  ///< Seconds since the Unix epoch, on the gateway's clock.
  ByteSpan payload;
};

struct SpoolOptions {
  /// The spool is full at this size, or when its file system has less than `reserved_disk_bytes` free.
  uint64_t maximum_size_bytes = UINT64_MAX;
  uint64_t reserved_disk_bytes = uint64_t{64} << 20;
  size_t file_size_bytes = size_t{16} << 20;  ///< Disk space is freed in files of about this size.
  /// An unreleased record is fsynced when it has been in the spool for this time.
  Duration sync_delay = std::chrono::seconds(1);
  /// A write that hangs for this time raises an alarm, and so does a read that hangs or keeps failing.
  Duration io_timeout = std::chrono::seconds(5);
};

struct SpoolStatistics {
  uint64_t first_sequence_number = 0;     ///< Every lower number is released or unused.
  uint64_t end_sequence_number = 0;       ///< The number of the next appended record.
  uint64_t released_sequence_number = 0;  ///< Every lower number is released.
  uint64_t synced_sequence_number = 0;    ///< Every unreleased record with a lower number is durable.
  uint64_t record_count = 0;              ///< Of unreleased records.
  uint64_t size_bytes = 0;                ///< Of unreleased records, approximately.
  uint64_t free_bytes = 0;                ///< What can still be appended.
  double bytes_per_second = 0;            ///< Appended during the latest second with appends; 0 before any.
  bool is_full = false;                   ///< Only a release of records makes room for further ones.
  /// Why append_record or fsync fails, such as a full spool or a disk error. Otherwise empty.
  std::string alarm;
  /// Why an unreleased record has been unreadable for SpoolOptions::io_timeout. Otherwise empty.
  std::string read_alarm;

  /// Returns the time until the spool is full if nothing is released, or nothing if no rate is known.
  std::optional<double> get_capacity_seconds() const {
    if (bytes_per_second == 0) return std::nullopt;
    return static_cast<double>(free_bytes) / bytes_per_second;
  }
};

/// An appended record survives the process at once, and a power loss after SpoolOptions::sync_delay.
/// All methods are thread-safe.
class Spool {
 public:
  /// Creates a spool in `directory`, or opens the existing one without its torn or corrupt records.
  /// Returns kUnavailable while another Spool has the directory open.
  static Result<std::unique_ptr<Spool>> open(const std::filesystem::path& directory,
                                             const SpoolOptions& options = {});
  /// Fsyncs the unreleased records. If there are none, deletes the spool's files and `directory`, so that
  /// the next open creates a new identity.
  virtual ~Spool() = default;

  /// Returns a random nonzero number that lasts as long as the spool's files.
  virtual uint64_t get_identity() const = 0;

  /// Copies `payload` and returns its sequence number. While the spool is full or its disk fails, waits for
  /// at most `timeout` and then returns kResourceExhausted; the call can be repeated.
  virtual Result<uint64_t> append_record(SpoolRecordKind kind, double arrival_time, ByteSpan payload,
                                         Duration timeout) = 0;

  using RecordVisitor = std::function<Status(const SpoolRecord&)>;
  /// Visits, in order, a batch of the unreleased records from `first_sequence_number` on. Waits for at most
  /// `timeout` if there is none. Returns the number to pass to the next call, or the visitor's first error.
  /// It visits at least one record if the spool has any from that number on; see SpoolRecordKind::kCorrupt.
  /// A payload is valid during its visit. The visitor may block and may call the spool's other methods.
  virtual Result<uint64_t> read_records(uint64_t first_sequence_number, Duration timeout,
                                        const RecordVisitor& visitor) = 0;

  /// Discards the records below `end_sequence_number`. After a power loss, some of them may return.
  virtual void release_records(uint64_t end_sequence_number) = 0;

  virtual SpoolStatistics get_statistics() const = 0;
};

}  // namespace lockstep::ptycho
