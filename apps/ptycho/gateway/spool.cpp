#include "ptycho/gateway/spool.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <map>
#include <thread>

#include "ptycho/gateway/spool_directory.h"

namespace lockstep::ptycho {
namespace {

/// The resolution of sync_delay, and the interval between measurements of the free disk space.
constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(50);
constexpr Duration kReadProbeInterval = std::chrono::seconds(1);
constexpr Duration kRateInterval = std::chrono::seconds(1);

class FileSpool final : public Spool {
 public:
  FileSpool(SpoolDirectory directory, RecoveredSpool recovered, const SpoolOptions& options)
      : directory_(std::move(directory)),
        options_(options),
        identity_(recovered.header.identity),
        header_(recovered.header),
        files_(std::move(recovered.files)),
        end_sequence_number_(header_.range_start),
        free_disk_bytes_(directory_.get_free_disk_bytes()) {
    for (const SpoolFile& file : files_) total_file_size_bytes_ += file.size_bytes;
    // The previous process may have left records that are already due.
    sync_points_.push_back({Clock::now() - options_.sync_delay, end_sequence_number_});
    maintenance_thread_ = std::jthread(std::bind_front(&FileSpool::run_maintenance, this));
    probe_thread_ = std::jthread(std::bind_front(&FileSpool::probe_failed_reads, this));
  }

  ~FileSpool() override {
    probe_thread_ = {};
    maintenance_thread_ = {};
    if (find_file(header_.released_sequence_number) != files_.end()) {
      std::ignore = sync_records();
      return;
    }
    for (const SpoolFile& file : files_) directory_.delete_file(file);
    directory_.delete_spool();
  }

  uint64_t get_identity() const override { return identity_; }

  Result<uint64_t> append_record(SpoolRecordKind kind, double arrival_time, ByteSpan payload,
                                 Duration timeout) override {
    for (const TimePoint start_time = Clock::now();;) {
      write_start_time_ = Clock::now();
      Result<uint64_t> sequence_number =
          write_record({.kind = kind, .arrival_time = arrival_time, .payload = payload});
      write_start_time_ = TimePoint::max();
      if (sequence_number.ok()) return sequence_number;
      std::unique_lock lock(mutex_);
      append_error_ = sequence_number.status().message();
      const Duration remaining_time = timeout - (Clock::now() - start_time);
      if (remaining_time <= Duration::zero()) return Status(ErrorCode::kResourceExhausted, append_error_);
      space_freed_.wait_for(lock, std::min(remaining_time, kMaintenanceInterval));
    }
  }

  Result<uint64_t> read_records(uint64_t first_sequence_number, Duration timeout,
                                const RecordVisitor& visitor) override {
    std::unique_lock lock(mutex_);
    const auto get_first_number = [&] {
      return std::max(first_sequence_number, header_.released_sequence_number);
    };
    // A longer timeout would overflow the deadline.
    if (!record_appended_.wait_for(lock, std::min(timeout, Duration::max() / 2),
                                   [&] { return find_file(get_first_number()) != files_.end(); })) {
      return std::max(first_sequence_number, end_sequence_number_);
    }
    const SpoolFile file = *find_file(get_first_number());
    const uint64_t first_number = std::max(get_first_number(), file.first_sequence_number);
    const uint64_t offset = take_read_offset(file, first_number);
    std::vector<std::byte> buffer;
    if (!spare_buffers_.empty()) {
      buffer = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
    lock.unlock();

    LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan bytes, read_file(file, first_number, offset, buffer));
    Status status;
    std::pair next_read{first_number, offset};
    for (ByteSpan remainder = bytes; status.ok() && next_read.first < file.end_sequence_number;) {
      const std::optional<SpoolRecord> record = take_spool_record(remainder, identity_);
      const uint64_t intact_number =
          std::min(record ? record->sequence_number : UINT64_MAX, file.end_sequence_number);
      while (status.ok() && next_read.first < intact_number) {
        status = visitor({.sequence_number = next_read.first, .kind = SpoolRecordKind::kCorrupt});
        if (status.ok()) ++next_read.first;
      }
      if (!record || record->sequence_number != next_read.first) continue;
      status = visitor(*record);
      if (status.ok()) next_read = {record->sequence_number + 1, offset + bytes.size() - remainder.size()};
    }

    lock.lock();
    spare_buffers_.push_back(std::move(buffer));
    read_offsets_.insert(next_read);
    LOCKSTEP_RETURN_IF_ERROR(status);
    // Skips the unused numbers at the end of a reopened spool.
    return find_file(file.end_sequence_number) == files_.end() ? end_sequence_number_
                                                               : file.end_sequence_number;
  }

  void release_records(uint64_t end_sequence_number) override {
    std::vector<SpoolFile> released_files;
    {
      const std::lock_guard lock(mutex_);
      end_sequence_number = std::min(end_sequence_number, end_sequence_number_);
      if (end_sequence_number <= header_.released_sequence_number) return;
      header_.released_sequence_number = end_sequence_number;
      read_offsets_.erase(read_offsets_.begin(), read_offsets_.lower_bound(end_sequence_number));
      // The last file may still be appended to.
      for (; files_.size() > 1 && files_.front().end_sequence_number <= end_sequence_number;
           files_.pop_front()) {
        released_files.push_back(files_.front());
        total_file_size_bytes_ -= files_.front().size_bytes;
        free_disk_bytes_ += files_.front().size_bytes;
      }
    }
    std::ignore = write_state();  // After a failure, the next opening only repeats released records.
    for (const SpoolFile& file : released_files) directory_.delete_file(file);
    space_freed_.notify_all();
  }

  SpoolStatistics get_statistics() const override {
    const std::lock_guard lock(mutex_);
    SpoolStatistics statistics{.first_sequence_number = end_sequence_number_,
                               .end_sequence_number = end_sequence_number_,
                               .released_sequence_number = header_.released_sequence_number,
                               .synced_sequence_number = synced_sequence_number_,
                               .size_bytes = estimate_size_bytes(),
                               .free_bytes = get_free_bytes(),
                               .bytes_per_second = bytes_per_second_,
                               .is_full = !has_space(),
                               .alarm = append_error_.empty() ? sync_error_ : append_error_};
    const TimePoint alarm_time = Clock::now() - options_.io_timeout;
    if (write_start_time_.load() < alarm_time) statistics.alarm = describe_hang();
    for (const auto& [number, read] : unfinished_reads_) {
      if (number >= header_.released_sequence_number && read.start_time < alarm_time)
        statistics.read_alarm = read.error.empty() ? describe_hang() : read.error;
    }
    for (auto file = find_file(header_.released_sequence_number); file != files_.end(); ++file) {
      const uint64_t first_number = std::max(file->first_sequence_number, header_.released_sequence_number);
      statistics.first_sequence_number = std::min(statistics.first_sequence_number, first_number);
      statistics.record_count += file->end_sequence_number - first_number;
    }
    return statistics;
  }

 private:
  /// The records between the previous point and `end_sequence_number` were appended after `time`.
  struct SyncPoint {
    TimePoint time;
    uint64_t end_sequence_number = 0;
  };

  /// The attempts to read from one sequence number since the last success.
  struct UnfinishedRead {
    TimePoint start_time = Clock::now();
    std::string error;  ///< Empty during the first attempt.
  };

  std::string describe_hang() const {
    return fmt::format("the disk of {} has not answered for {} s", directory_.path().native(),
                       to_seconds(options_.io_timeout));
  }

  /// Reads `file` from `offset`, which is at or before the record `first_number`.
  Result<ByteSpan> read_file(const SpoolFile& file, uint64_t first_number, uint64_t offset,
                             std::vector<std::byte>& buffer) {
    std::unique_lock lock(mutex_);
    unfinished_reads_.try_emplace(first_number);
    lock.unlock();
    const Status status = sync_sequence_range();
    Result<ByteSpan> bytes = status.ok() ? directory_.read_file(file, offset, buffer) : status;
    lock.lock();
    if (bytes.ok()) {
      unfinished_reads_.erase(unfinished_reads_.lower_bound(first_number),
                              unfinished_reads_.lower_bound(file.end_sequence_number));
    } else {
      unfinished_reads_[first_number].error = bytes.status().message();
    }
    return bytes;
  }

  /// Ends the read alarm when the disk works again, even if the reader has given up.
  void probe_failed_reads(const std::stop_token& stop_token) {
    std::condition_variable_any timer;
    std::unique_lock lock(mutex_);
    while (
        !timer.wait_for(lock, stop_token, kReadProbeInterval, [&] { return stop_token.stop_requested(); })) {
      unfinished_reads_.erase(unfinished_reads_.begin(),
                              unfinished_reads_.lower_bound(header_.released_sequence_number));
      if (unfinished_reads_.empty() || unfinished_reads_.begin()->second.error.empty()) continue;
      const uint64_t number = unfinished_reads_.begin()->first;
      lock.unlock();
      std::ignore = read_records(number, {}, [](const SpoolRecord&) { return Status(); });
      lock.lock();
    }
  }

  /// Returns the first file with a record from `sequence_number` on.
  std::deque<SpoolFile>::const_iterator find_file(uint64_t sequence_number) const {
    return std::ranges::upper_bound(files_, sequence_number, {}, &SpoolFile::end_sequence_number);
  }

  /// Returns the offset in `file` of the record with `sequence_number`, or of an earlier one.
  uint64_t take_read_offset(const SpoolFile& file, uint64_t sequence_number) {
    auto entry = read_offsets_.upper_bound(sequence_number);
    if (entry == read_offsets_.begin() || (--entry)->first <= file.first_sequence_number)
      return sizeof(SpoolHeader);
    return entry->first == sequence_number ? read_offsets_.extract(entry).mapped() : entry->second;
  }

  /// Assumes that the records of the first file have equal sizes.
  uint64_t estimate_size_bytes() const {
    if (find_file(header_.released_sequence_number) == files_.end()) return 0;
    const auto& [first_number, end_number, size_bytes] = files_.front();
    const uint64_t released_count =
        std::clamp(header_.released_sequence_number, first_number, end_number) - first_number;
    return total_file_size_bytes_ - size_bytes * released_count / (end_number - first_number);
  }

  uint64_t get_free_bytes() const {
    return std::min(
        free_disk_bytes_ - std::min(free_disk_bytes_, options_.reserved_disk_bytes),
        options_.maximum_size_bytes - std::min(options_.maximum_size_bytes, estimate_size_bytes()));
  }

  /// One file's worth of records may use the reserved disk space, so that they keep flowing to the cluster
  /// when other data has filled the disk.
  bool has_space() const {
    return get_free_bytes() > 0 ||
           estimate_size_bytes() < std::min(options_.file_size_bytes, options_.maximum_size_bytes);
  }

  Result<uint64_t> write_record(SpoolRecord record) {
    const std::lock_guard append_lock(append_mutex_);
    std::unique_lock lock(mutex_);
    if (!has_space()) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the spool {} is full: it holds {} bytes, and its disk has {} free",
                        directory_.path().native(), estimate_size_bytes(), free_disk_bytes_);
    }
    record.sequence_number = end_sequence_number_;
    const bool starts_file =
        !last_file_descriptor_.is_valid() || files_.back().size_bytes >= options_.file_size_bytes;
    const SpoolFile file = starts_file ? SpoolFile{record.sequence_number} : files_.back();
    const SpoolHeader header = header_;
    lock.unlock();

    FileDescriptor new_descriptor;
    if (starts_file) {
      LOCKSTEP_ASSIGN_OR_RETURN(new_descriptor, directory_.create_file(file, header));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes,
                              directory_.write_record(starts_file ? new_descriptor : last_file_descriptor_,
                                                      file, record, identity_));
    if (starts_file) last_file_descriptor_ = std::move(new_descriptor);

    lock.lock();
    if (starts_file) total_file_size_bytes_ += files_.emplace_back(file).size_bytes;
    files_.back().end_sequence_number = ++end_sequence_number_;
    files_.back().size_bytes += size_bytes;
    total_file_size_bytes_ += size_bytes;
    rate_interval_bytes_ += size_bytes;
    free_disk_bytes_ -= std::min(free_disk_bytes_, size_bytes);
    append_error_.clear();
    lock.unlock();
    record_appended_.notify_all();
    return record.sequence_number;
  }

  Status write_state() {
    const std::lock_guard state_lock(state_file_mutex_);
    std::unique_lock lock(mutex_);
    const SpoolHeader header = header_;
    lock.unlock();
    return directory_.write_state(header);
  }

  void run_maintenance(const std::stop_token& stop_token) {
    std::condition_variable_any timer;
    TimePoint rate_interval_start = Clock::now();
    while (!stop_token.stop_requested()) {
      const TimePoint start_time = Clock::now();
      Status status = sync_sequence_range();
      if (status.ok() && is_sync_due()) status = sync_records();
      const uint64_t free_disk_bytes = directory_.get_free_disk_bytes();

      std::unique_lock lock(mutex_);
      sync_error_ = status.message();
      free_disk_bytes_ = free_disk_bytes;
      timer.wait_for(lock, stop_token, kMaintenanceInterval, [] { return false; });
      sync_points_.push_back({start_time, end_sequence_number_});
      if (Clock::now() - rate_interval_start < kRateInterval) continue;
      const double seconds = to_seconds(Clock::now() - std::exchange(rate_interval_start, Clock::now()));
      if (rate_interval_bytes_ > 0)
        bytes_per_second_ = static_cast<double>(std::exchange(rate_interval_bytes_, 0)) / seconds;
    }
  }

  /// Makes range_start durable, once. It must precede the first read, because a power loss could otherwise
  /// lead to the reuse of sequence numbers that a reader has seen. Appends do not wait for it.
  Status sync_sequence_range() {
    const std::lock_guard lock(range_mutex_);
    if (is_range_durable_) return {};
    LOCKSTEP_RETURN_IF_ERROR(write_state());
    LOCKSTEP_RETURN_IF_ERROR(directory_.sync_state());
    is_range_durable_ = true;
    return {};
  }

  bool is_sync_due() {
    const std::lock_guard lock(mutex_);
    const uint64_t safe_number = std::max(synced_sequence_number_, header_.released_sequence_number);
    while (!sync_points_.empty() && sync_points_.front().end_sequence_number <= safe_number)
      sync_points_.pop_front();
    return !sync_points_.empty() &&
           Clock::now() + kMaintenanceInterval - sync_points_.front().time >= options_.sync_delay;
  }

  Status sync_records() {
    std::unique_lock lock(mutex_);
    const uint64_t end_number = end_sequence_number_;
    const std::vector<SpoolFile> files(
        find_file(std::max(synced_sequence_number_, header_.released_sequence_number)), files_.cend());
    lock.unlock();
    LOCKSTEP_RETURN_IF_ERROR(directory_.sync_files(files));
    lock.lock();
    synced_sequence_number_ = end_number;
    return {};
  }

  const SpoolDirectory directory_;
  const SpoolOptions options_;
  const uint64_t identity_;

  std::mutex append_mutex_;
  FileDescriptor last_file_descriptor_;
  std::atomic<TimePoint> write_start_time_ = TimePoint::max();  ///< Of the append that is in progress.
  std::mutex range_mutex_;
  bool is_range_durable_ = false;
  std::mutex state_file_mutex_;

  /// Guards all members below. It is locked last, and never held during I/O.
  mutable std::mutex mutex_;
  std::condition_variable record_appended_;
  std::condition_variable space_freed_;
  SpoolHeader header_;
  std::deque<SpoolFile> files_;  ///< Each has at least one record.
  uint64_t end_sequence_number_;
  uint64_t total_file_size_bytes_ = 0;
  uint64_t free_disk_bytes_;
  /// The file offset at which each reader has stopped, by sequence number.
  std::multimap<uint64_t, uint64_t> read_offsets_;
  std::vector<std::vector<std::byte>> spare_buffers_;
  std::deque<SyncPoint> sync_points_;
  uint64_t synced_sequence_number_ = 0;
  uint64_t rate_interval_bytes_ = 0;
  double bytes_per_second_ = 0;
  std::string append_error_;
  std::string sync_error_;
  std::map<uint64_t, UnfinishedRead> unfinished_reads_;  ///< By their first sequence number.
  std::jthread maintenance_thread_;
  std::jthread probe_thread_;
};

}  // namespace

Result<std::unique_ptr<Spool>> Spool::open(const std::filesystem::path& directory,
                                           const SpoolOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(SpoolDirectory spool_directory, SpoolDirectory::open(directory));
  LOCKSTEP_ASSIGN_OR_RETURN(RecoveredSpool recovered, spool_directory.recover_spool());
  return std::make_unique<FileSpool>(std::move(spool_directory), std::move(recovered), options);
}

}  // namespace lockstep::ptycho
