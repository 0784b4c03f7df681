#include "client/output_prefetch.h"

#include "common/thread.h"
#include "storage/format/block_key.h"
#include "storage/transfer/section_page.h"

namespace lockstep {

struct OutputPrefetcher::Blocks {
  /// The records of each section, by block and key.
  std::map<storage::BlockKey, std::map<uint64_t, std::vector<std::string>>> sections;
  uint64_t size_bytes = 0;
};

namespace {

using Blocks = OutputPrefetcher::Blocks;

/// Less is read quickly after the commit, without disturbing the gang.
constexpr uint64_t kMinimumPrefetchSizeBytes = uint64_t{1} << 20;
constexpr uint64_t kMaximumPrefetchSizeBytes = uint64_t{2} << 30;
/// The caller may never open the output, as after the job's failure.
constexpr Duration kEntryLifetime = std::chrono::minutes(2);

storage::BlockKey get_block_key(const proto::Manifest& manifest, const storage::SelectedSection& section) {
  return storage::to_block_key(manifest.parts(section.part_index).block().id());
}

/// Returns the leading parts of `manifest` that are not in `blocks`, up to `maximum_size_bytes`.
proto::Manifest select_missing_parts(proto::Manifest manifest, const Blocks& blocks,
                                     uint64_t maximum_size_bytes) {
  google::protobuf::RepeatedPtrField<proto::Part> parts;
  parts.Swap(manifest.mutable_parts());
  for (proto::Part& part : parts) {
    if (blocks.sections.contains(storage::to_block_key(part.block().id()))) continue;
    if (part.block().size_bytes() > maximum_size_bytes) break;
    maximum_size_bytes -= part.block().size_bytes();
    *manifest.add_parts() = std::move(part);
  }
  return manifest;
}

Status read_parts(const OutputPrefetcher::ManifestOpener& open_manifest, const proto::Manifest& manifest,
                  Blocks& blocks) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto sections, storage::select_sections(manifest, {}));
  const std::unique_ptr<RecordReader> reader = open_manifest(manifest);
  // A block's sections are not consecutive, so none is added before all are read.
  Blocks added;
  for (const storage::SelectedSection& section : sections) {
    std::vector<std::string>& records = added.sections[get_block_key(manifest, section)][section.key];
    if (!records.empty()) return {ErrorCode::kFailedPrecondition, "a block has two sections with one key"};
    while (records.size() < section.record_count) {
      LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, reader->read_next());
      if (!record) return {ErrorCode::kDataLoss, "a section has fewer records than its manifest states"};
      records.emplace_back(to_string_view(*record));
    }
    added.size_bytes += section.size_bytes;
  }
  blocks.sections.merge(added.sections);
  blocks.size_bytes += added.size_bytes;
  return {};
}

/// Takes each section of a manifest from the prefetched blocks, or else from the reader of the other parts.
class MergingReader final : public RecordReader {
 public:
  MergingReader(const OutputPrefetcher::ManifestOpener& open_manifest, proto::Manifest manifest,
                std::vector<storage::SelectedSection> sections, std::shared_ptr<Blocks> blocks)
      : manifest_(std::move(manifest)),
        sections_(std::move(sections)),
        blocks_(std::move(blocks)),
        other_parts_(open_manifest(select_missing_parts(manifest_, *blocks_, UINT64_MAX))) {}

  Result<std::optional<ByteSpan>> read_next() override {
    for (; section_index_ < sections_.size(); ++section_index_, record_index_ = 0) {
      const storage::SelectedSection& section = sections_[section_index_];
      if (record_index_ == section.record_count) continue;
      const size_t index = record_index_++;
      const auto block = blocks_->sections.find(get_block_key(manifest_, section));
      if (block == blocks_->sections.end()) return other_parts_->read_next();
      record_ = std::move(block->second.at(section.key).at(index));
      return to_bytes(record_);
    }
    return other_parts_->read_next();
  }

 private:
  const proto::Manifest manifest_;
  const std::vector<storage::SelectedSection> sections_;
  const std::shared_ptr<Blocks> blocks_;
  const std::unique_ptr<RecordReader> other_parts_;
  size_t section_index_ = 0;
  uint64_t record_index_ = 0;
  std::string record_;
};

}  // namespace

OutputPrefetcher::~OutputPrefetcher() {
  for (const auto& [key, entry] : entries_) {
    if (entry.read.valid()) entry.read.wait();
  }
}

void OutputPrefetcher::prefetch_parts(Key key, proto::Manifest manifest) {
  const std::lock_guard lock(mutex_);
  const auto is_reading = [](const Entry& entry) {
    return entry.read.valid() && entry.read.wait_for(Duration()) != std::future_status::ready;
  };
  const TimePoint now = Clock::now();
  Entry& entry = entries_[key];
  entry.update_time = now;
  std::erase_if(entries_, [&](const auto& other) {
    return now > other.second.update_time + kEntryLifetime && !is_reading(other.second);
  });
  if (is_reading(entry)) return;
  if (!entry.blocks) entry.blocks = std::make_shared<Blocks>();
  manifest = select_missing_parts(
      std::move(manifest), *entry.blocks,
      kMaximumPrefetchSizeBytes - std::min(entry.blocks->size_bytes, kMaximumPrefetchSizeBytes));
  uint64_t size_bytes = 0;
  for (const proto::Part& part : manifest.parts()) size_bytes += part.block().size_bytes();
  if (size_bytes < kMinimumPrefetchSizeBytes) return;
  const auto is_done = std::make_shared<std::promise<void>>();
  entry.read = is_done->get_future();
  start_thread_without_signals([this, manifest = std::move(manifest), blocks = entry.blocks, is_done] {
    static_cast<void>(read_parts(open_manifest_, manifest, *blocks));
    is_done->set_value();
  }).detach();
}

std::unique_ptr<RecordReader> OutputPrefetcher::open_manifest(Key key, proto::Manifest manifest) {
  std::unique_lock lock(mutex_);
  const auto node = entries_.extract(key);
  lock.unlock();
  if (!node || !node.mapped().read.valid()) return open_manifest_(std::move(manifest));
  node.mapped().read.wait();
  Result<std::vector<storage::SelectedSection>> sections = storage::select_sections(manifest, {});
  if (!sections.ok()) return open_manifest_(std::move(manifest));
  return std::make_unique<MergingReader>(open_manifest_, std::move(manifest), std::move(*sections),
                                         node.mapped().blocks);
}

}  // namespace lockstep
