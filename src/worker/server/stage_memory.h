// The sealed memory files that a worker keeps for one gang stage (docs/retained-memory.md).
#pragma once

#include <list>
#include <map>
#include <set>

#include "common/file_descriptor.h"
#include "proto/common.pb.h"

namespace lockstep {

using SharedFile = std::shared_ptr<const FileDescriptor>;

/// A block's writer_id and unique_id.
using BlockIdentity = std::pair<uint64_t, uint64_t>;

inline BlockIdentity get_block_identity(const proto::Part& part) {
  return {part.block().id().writer_id(), part.block().id().unique_id()};
}

/// Determines the bytes of a section, because blocks are immutable and their identifiers are never reused.
struct SectionIdentity {
  BlockIdentity block;
  uint64_t block_offset = 0;
  uint64_t size_bytes = 0;
  uint64_t duplicate_record_count = 0;

  friend auto operator<=>(const SectionIdentity&, const SectionIdentity&) = default;
};

struct RetainedSection {
  SectionIdentity identity;
  uint64_t file_offset = 0;
  uint64_t size_bytes = 0;  ///< Without duplicate records.
  uint64_t record_count = 0;
};

/// The input from which a buffer was computed.
struct InputVersion {
  std::vector<uint64_t> batch_counts;  ///< For each input: the batches that the node's ranks have seen.
  uint64_t digest = 0;                 ///< Of their blocks, and those of the inputs without batches.

  friend bool operator==(const InputVersion&, const InputVersion&) = default;
};

/// Digests of the prefixes of each input's batches, as the latest attempt on this worker has seen them.
struct InputHistory {
  struct Prefixes {
    uint64_t first_batch_count = 0;
    std::vector<uint64_t> digests;  ///< By batch count, from the first on.
  };

  /// That attempt, and the one whose checkpoint it restored. Their checkpoints have consumed these batches.
  std::set<uint64_t> attempt_ids;
  std::vector<Prefixes> inputs;
};

struct RetainedFile {
  enum class Kind { kInput, kCheckpoint, kBuffer };

  Kind kind = Kind::kInput;
  SharedFile file;
  uint64_t size_bytes = 0;
  std::vector<RetainedSection> sections;
  /// Only for kBuffer.
  std::string buffer_key;
  InputVersion input_version;
};

struct MemoryUsage {
  uint64_t size_bytes = 0;
  uint64_t file_count = 0;

  MemoryUsage operator+(const MemoryUsage& other) const {
    return {size_bytes + other.size_bytes, file_count + other.file_count};
  }
  bool exceeds(const MemoryUsage& limit) const {
    return size_bytes > limit.size_bytes || file_count > limit.file_count;
  }
};

/// Results are valid until a file is removed.
class StageMemory {
 public:
  using SectionLocation = std::pair<const RetainedFile*, const RetainedSection*>;

  /// Replaces a buffer with the same key.
  void add_file(RetainedFile file);
  std::optional<SectionLocation> find_section(const SectionIdentity& identity) const;
  const RetainedFile* find_buffer(const std::string& key) const;

  /// Removes the files of `kind` that have no section of one of `blocks`.
  void remove_other_blocks(RetainedFile::Kind kind, const std::set<BlockIdentity>& blocks);
  /// Removes the checkpoint files that cannot be sealed.
  void seal_checkpoints();
  void remove_buffer(const std::string& key);

  InputHistory& get_input_history() { return input_history_; }
  MemoryUsage get_usage(RetainedFile::Kind kind) const;
  MemoryUsage get_total_usage() const;

 private:
  using FileIterator = std::list<RetainedFile>::iterator;

  void remove_file(FileIterator file);

  InputHistory input_history_;
  std::list<RetainedFile> files_;
  std::map<SectionIdentity, SectionLocation> sections_;
  std::map<std::string, FileIterator> buffers_;
  std::map<RetainedFile::Kind, MemoryUsage> usage_by_kind_;
};

}  // namespace lockstep
