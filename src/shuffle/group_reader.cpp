// An external merge sort of the records of a PairWriter.
#include <fcntl.h>

#include <array>
#include <queue>
#include <stdexcept>

#include "common/checksum.h"
#include "common/memory_mapping.h"
#include "common/record_format.h"
#include "lockstep/shuffle.h"

namespace lockstep {
namespace {

constexpr size_t kSpillChunkSizeBytes = size_t{64} << 10;

/// Collects pairs in memory and sorts them into a run: a sequence of records in key order.
class RunBuilder {
 public:
  Status add_pair(ByteSpan record) {
    ByteSpan value = record;
    const Result<ByteSpan> key = pop_record(value);
    if (!key.ok())
      return make_error(ErrorCode::kInvalidArgument, "the input has a record that no PairWriter wrote");
    uint64_t key_prefix = 0;
    std::memcpy(&key_prefix, key->data(), std::min(key->size(), sizeof(key_prefix)));
    entries_.push_back({__builtin_bswap64(key_prefix), records_.size(), static_cast<uint32_t>(key->size()),
                        static_cast<uint32_t>(record.size())});
    records_ += to_string_view(record);
    return {};
  }

  /// Includes the sorted copy that take_run makes.
  size_t get_memory_bytes() const { return 2 * records_.size() + entries_.size() * sizeof(Entry); }

  std::string take_run() {
    std::sort(entries_.begin(), entries_.end(), [this](const Entry& left, const Entry& right) {
      if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
      return std::pair(get_key(left), left.offset) < std::pair(get_key(right), right.offset);
    });
    std::string run;
    run.reserve(records_.size() + entries_.size() * kRecordHeaderSizeBytes);
    for (const Entry& entry : entries_)
      append_record(run, to_bytes(records_).subspan(entry.offset, entry.size_bytes));
    entries_.clear();
    records_.clear();
    return run;
  }

 private:
  struct Entry {
    uint64_t key_prefix;  // Big-endian, so that most comparisons do not touch the record.
    size_t offset;
    uint32_t key_size_bytes;
    uint32_t size_bytes;
  };

  std::string_view get_key(const Entry& entry) const {
    return {records_.data() + entry.offset + kRecordHeaderSizeBytes, entry.key_size_bytes};
  }

  std::vector<Entry> entries_;
  std::string records_;
};

Result<MemoryMapping> spill_run(std::string_view run) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  const FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_errno_error("create a spill file in TMPDIR");
  LOCKSTEP_RETURN_IF_ERROR(
      write_all(file.get(), to_bytes(run)).with_context("spill to " + directory.native()));
  return MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadOnly);
}

/// A run in a file. The kernel may read a mapped page from the disk again at any time, so only verified
/// copies are used.
class SpilledRun {
 public:
  Status write_run(std::string_view run) {
    for (ByteSpan records = to_bytes(run); !records.empty();) {
      const ByteSpan start = records;
      while (!records.empty() && start.size() - records.size() < kSpillChunkSizeBytes)
        LOCKSTEP_RETURN_IF_ERROR(pop_record(records).status());
      const ByteSpan chunk = start.first(start.size() - records.size());
      chunks_.push_back({chunk.size(), compute_crc32c(chunk)});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(mapping_, spill_run(run));
    return {};
  }

  /// Returns the next whole records, or none at the end. They stay valid until the second next call.
  Result<ByteSpan> read_chunk() {
    if (next_chunk_index_ == chunks_.size()) return ByteSpan();
    const Chunk& chunk = chunks_[next_chunk_index_];
    std::string& buffer = buffers_[next_chunk_index_++ % buffers_.size()];
    buffer = to_string_view(mapping_.bytes().subspan(offset_, chunk.size_bytes));
    if (compute_crc32c(to_bytes(buffer)) != chunk.crc32c) {
      return make_error(ErrorCode::kDataLoss, "a spill file in TMPDIR fails its checksum at offset {}",
                        offset_);
    }
    offset_ += chunk.size_bytes;
    return to_bytes(buffer);
  }

 private:
  struct Chunk {
    size_t size_bytes;
    uint32_t crc32c;
  };

  MemoryMapping mapping_;
  std::vector<Chunk> chunks_;
  size_t next_chunk_index_ = 0;
  size_t offset_ = 0;
  std::array<std::string, 2> buffers_;
};

class MergingGroupReader final : public GroupReader {
 public:
  Status load_runs(std::span<RecordReader* const> inputs, size_t memory_limit_bytes) {
    RunBuilder builder;
    const RecordVisitor add_pair = [&](ByteSpan record) -> Status {
      if (builder.get_memory_bytes() >= memory_limit_bytes) {
        LOCKSTEP_RETURN_IF_ERROR(spilled_runs_.emplace_back().write_run(builder.take_run()));
      }
      return builder.add_pair(record);
    };
    for (RecordReader* input : inputs) LOCKSTEP_RETURN_IF_ERROR(input->visit_records(add_pair));
    last_run_ = builder.take_run();
    for (size_t run_index = 0; run_index < spilled_runs_.size(); ++run_index) push_cursor(run_index, {});
    push_cursor(spilled_runs_.size(), to_bytes(last_run_));
    return status_;
  }

  std::optional<std::string_view> read_next_key() override {
    while (has_next_value()) pop_value();
    if (!status_.ok()) throw std::runtime_error(status_.message());
    key_ = cursors_.empty() ? std::nullopt : std::optional(cursors_.top().key);
    return key_;
  }

  Result<std::optional<ByteSpan>> read_next() override {
    LOCKSTEP_RETURN_IF_ERROR(status_);
    return has_next_value() ? std::optional(pop_value()) : std::nullopt;
  }

 private:
  struct Cursor {
    std::string_view key;
    size_t run_index;
    ByteSpan value;
    ByteSpan unread_records;

    bool operator>(const Cursor& other) const {
      return std::tie(key, run_index) > std::tie(other.key, other.run_index);
    }
  };

  bool has_next_value() const { return !cursors_.empty() && cursors_.top().key == key_; }

  void push_cursor(size_t run_index, ByteSpan records) {
    if (records.empty() && run_index < spilled_runs_.size()) {
      const Result<ByteSpan> chunk = spilled_runs_[run_index].read_chunk();
      if (!chunk.ok()) status_ = chunk.status();
      if (chunk.ok()) records = *chunk;
    }
    if (records.empty()) return;
    ByteSpan value = *pop_record(records);
    const std::string_view key = to_string_view(*pop_record(value));
    cursors_.push({key, run_index, value, records});
  }

  ByteSpan pop_value() {
    const Cursor cursor = cursors_.top();
    cursors_.pop();
    push_cursor(cursor.run_index, cursor.unread_records);
    return cursor.value;
  }

  std::vector<SpilledRun> spilled_runs_;
  std::string last_run_;
  std::priority_queue<Cursor, std::vector<Cursor>, std::greater<>> cursors_;
  std::optional<std::string> key_;
  Status status_;
};

}  // namespace

Result<std::unique_ptr<GroupReader>> GroupReader::group_pairs(std::span<RecordReader* const> inputs,
                                                              size_t memory_limit_bytes) {
  auto reader = std::make_unique<MergingGroupReader>();
  LOCKSTEP_RETURN_IF_ERROR(reader->load_runs(inputs, memory_limit_bytes));
  return reader;
}

Status reduce_pairs(RecordReader& input, const Combiner& combiner,
                    const std::function<Status(std::string_view key, std::string_view value)>& visitor,
                    size_t memory_limit_bytes) {
  RecordReader* const inputs[] = {&input};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto groups, GroupReader::group_pairs(inputs, memory_limit_bytes));
  std::string accumulator;
  const RecordVisitor combine_value = [&](ByteSpan value) {
    combiner(accumulator, to_string_view(value));
    return Status();
  };
  while (const std::optional<std::string_view> key = groups->read_next_key()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> first_value, groups->read_next());
    accumulator = to_string_view(*first_value);
    LOCKSTEP_RETURN_IF_ERROR(groups->visit_records(combine_value));
    LOCKSTEP_RETURN_IF_ERROR(visitor(*key, accumulator));
  }
  return {};
}

}  // namespace lockstep
