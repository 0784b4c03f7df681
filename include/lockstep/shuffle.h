// Key-value shuffles with bounded memory. Link lockstep_shuffle.
#pragma once

#include <unordered_map>

#include "lockstep/stage_context.h"

namespace lockstep {

inline constexpr size_t kDefaultShuffleMemoryBytes = size_t{128} << 20;

/// Merges `value` into `accumulator`. It must be associative.
using Combiner = std::function<void(std::string& accumulator, std::string_view value)>;

/// The map side: writes each pair to the output partition of its key. A combiner merges the values of a key
/// first, so a hot key sends one pair per `memory_limit_bytes` of distinct pairs, however frequent it is.
class PairWriter {
 public:
  /// Calls `produce` with a writer for the output of `context`, and then writes the buffered pairs.
  static Status write_pairs(StageContext& context, const Combiner& combiner,
                            const std::function<Status(PairWriter&)>& produce,
                            size_t memory_limit_bytes = kDefaultShuffleMemoryBytes);

  Status write_pair(std::string_view key, std::string_view value);

 private:
  struct KeyHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  PairWriter(StageContext& context, const Combiner& combiner, size_t memory_limit_bytes);
  ~PairWriter() { context_.exchange_flush_callback(std::move(outer_flush_callback_)); }

  Status emit_pair(std::string_view key, std::string_view value);
  Status flush();

  StageContext& context_;
  const Combiner& combiner_;
  size_t memory_limit_bytes_;
  size_t buffered_bytes_ = 0;
  std::unordered_map<std::string, std::string, KeyHash, std::equal_to<>> accumulators_;
  std::string record_;
  std::function<Status()> outer_flush_callback_;
};

/// The reduce side: iterates over the keys of a PairWriter's records in byte order, and over each key's
/// values in input order. Beyond `memory_limit_bytes` it spills sorted runs to unnamed files in TMPDIR, so
/// neither the input nor one key's values need to fit in memory.
class GroupReader : public RecordReader {
 public:
  /// Reads all of `inputs`, in order.
  static Result<std::unique_ptr<GroupReader>> group_pairs(
      std::span<RecordReader* const> inputs, size_t memory_limit_bytes = kDefaultShuffleMemoryBytes);

  /// Advances to the next key, which is valid until the next call. read_next then returns its values.
  /// If a spill file is corrupt, read_next returns kDataLoss and this throws std::runtime_error.
  virtual std::optional<std::string_view> read_next_key() = 0;
};

/// Calls `visitor` once for each key in `input`, with the combination of its values.
Status reduce_pairs(RecordReader& input, const Combiner& combiner,
                    const std::function<Status(std::string_view key, std::string_view value)>& visitor,
                    size_t memory_limit_bytes = kDefaultShuffleMemoryBytes);

}  // namespace lockstep
