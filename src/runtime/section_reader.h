// Reads sections of stage input and of checkpoints through the worker.
#pragma once

#include "common/memory_mapping.h"
#include "lockstep/records.h"
#include "runtime/worker_channel.h"

namespace lockstep {

class SectionReader {
 public:
  struct Section {
    uint64_t key = 0;
    ByteSpan content;
  };

  /// Reads the sections that `selection` names; without a selection, none.
  SectionReader(WorkerChannel& channel, std::optional<proto::Read> selection)
      : channel_(channel), next_page_(std::move(selection)) {}
  SectionReader(const SectionReader&) = delete;
  SectionReader& operator=(const SectionReader&) = delete;
  ~SectionReader();

  /// May precede the first read_next. Starts to fetch the first page, unless many such reads are pending.
  Status prefetch_page();
  /// Returns the next section, which is valid until the next call, or nothing after the last.
  Result<std::optional<Section>> read_next();

 private:
  Status fetch_page();

  WorkerChannel& channel_;
  std::optional<proto::Read> next_page_;
  std::optional<uint64_t> prefetch_id_;
  proto::Reply page_;
  int section_index_ = 0;
  MemoryMapping mapping_;
  uint64_t file_offset_ = 0;  // The end of the previous section.
};

/// Splits the sections of a dataset into records.
class InputReader final : public RecordReader {
 public:
  InputReader(WorkerChannel& channel, std::optional<proto::Read> selection)
      : sections_(channel, std::move(selection)) {}

  Status prefetch_page() { return sections_.prefetch_page(); }
  Result<std::optional<ByteSpan>> read_next() override;

 private:
  SectionReader sections_;
  ByteSpan unread_bytes_;
};

/// Reports invalid arguments of the call that opened it.
class FailedReader final : public RecordReader {
 public:
  explicit FailedReader(Status error) : error_(std::move(error)) {}

  Result<std::optional<ByteSpan>> read_next() override { return error_; }

 private:
  Status error_;
};

}  // namespace lockstep
