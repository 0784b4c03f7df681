// The sealed memory files that a worker keeps for one gang stage (docs/retained-memory.md).
#pragma once

#include <list>
#include <map>
#include <set>

#include "common/file_descriptor.h"
#include "worker/core/input_versions.h"

namespace lockstep {

using SharedFile = std::shared_ptr<const FileDescriptor>;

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
