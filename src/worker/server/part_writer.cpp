#include "worker/server/part_writer.h"

#include <sys/stat.h>

#include "storage/format/section_table.h"

namespace lockstep {
namespace {

/// A process's consecutive writes are stored when they reach either bound.
constexpr size_t kMaximumRetainedSizeBytes = size_t{4} << 20;
constexpr size_t kMaximumRetainedWriteCount = 16;
constexpr size_t kMaximumMergedSizeBytes = size_t{32} << 20;

}  // namespace

Result<MappedWrite> MappedWrite::map_write(proto::Write write, std::span<const FileDescriptor> descriptors) {
  struct stat file_status {};
  if (descriptors.size() != 1 || fstat(descriptors[0].get(), &file_status) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "a Write needs 1 memory file, but has {}",
                      descriptors.size());
  }
  const auto file_size_bytes = static_cast<uint64_t>(file_status.st_size);
  uint64_t size_bytes = 0;
  for (const proto::Section& section : write.sections()) {
    if (section.size_bytes() > file_size_bytes - size_bytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "section {} of a Write ends beyond its memory file of {} bytes", section.key(),
                        file_size_bytes);
    }
    size_bytes += section.size_bytes();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      MemoryMapping content,
      MemoryMapping::map_range(descriptors[0].get(), 0, size_bytes, MemoryMapping::Access::kReadOnly));
  return MappedWrite{std::move(write), std::move(content)};
}

PartWriter::PartWriter(EventLoop& loop, StorageService& storage, Options options)
    : storage_(storage), options_(std::move(options)), deferred_(loop) {}

void PartWriter::add_write(uint32_t process_index, MappedWrite write, Callback on_accepted) {
  LOCKSTEP_CHECK(!final_blocks_);
  Block addition{.size_bytes = write.content.bytes().size()};
  addition.contents.push_back(std::move(write.content));
  for (const proto::Section& section : write.write.sections()) {
    addition.part.add_section_keys(section.key());
    addition.part.add_section_sizes_bytes(section.size_bytes());
    addition.part.add_section_record_counts(section.record_count());
    addition.part.add_section_crc32cs(section.crc32c());
  }
  if (write.write.content_hash() != 0) addition.part.add_content_hashes(write.write.content_hash());
  std::list<Block>& blocks = blocks_by_process_[process_index];
  if (blocks.empty() || !blocks.back().is_retained()) blocks.emplace_back();
  Block& block = blocks.back();
  append_block(block, addition);
  if (block.size_bytes < kMaximumRetainedSizeBytes && block.contents.size() < kMaximumRetainedWriteCount)
    return on_accepted();
  store_block(block, std::move(on_accepted));
}

void PartWriter::finish_parts() {
  std::list<Block>& merged_blocks = final_blocks_.emplace();
  for (auto& [process_index, blocks] : blocks_by_process_) {
    // Only neighbouring blocks are merged, which keeps the sections of each key in the order of the
    // processes.
    if (!merged_blocks.empty() && merged_blocks.back().is_retained() && blocks.front().is_retained() &&
        merged_blocks.back().size_bytes + blocks.front().size_bytes <= kMaximumMergedSizeBytes) {
      append_block(merged_blocks.back(), blocks.front());
      blocks.pop_front();
    }
    merged_blocks.splice(merged_blocks.end(), blocks);
  }
  merged_blocks.remove_if(
      [](const Block& block) { return block.is_retained() && block.part.section_keys().empty(); });
  for (Block& block : merged_blocks) {
    if (block.is_retained()) store_block(block, [] {});
  }
  if (pending_block_count_ == 0) deferred_.post([this] { complete_if_stored(); });
}

void PartWriter::append_block(Block& target, Block& source) {
  target.part.MergeFrom(source.part);
  std::ranges::move(source.contents, std::back_inserter(target.contents));
  target.size_bytes += source.size_bytes;
}

void PartWriter::store_block(Block& block, Callback on_stored) {
  BlockWrite write{.writer_id = options_.writer_id,
                   .replication_factor = options_.replication_factor,
                   .required_labels = options_.required_labels,
                   .is_checkpoint = options_.is_checkpoint};
  for (const MemoryMapping& content : block.contents) {
    if (!content.bytes().empty()) write.ranges.push_back(content.bytes());
  }
  const auto owner = std::make_shared<std::pair<std::vector<MemoryMapping>, std::string>>(
      std::move(block.contents),
      options_.replication_factor == 0 ? storage::make_section_table(block.part) : "");
  if (!owner->second.empty()) write.ranges.push_back(to_bytes(owner->second));
  write.owner = owner;
  ++pending_block_count_;
  block.operation = storage_.write_block(
      std::move(write), [this, &block, on_stored = std::move(on_stored)](Result<proto::BlockRef> reference) {
        if (!options_.on_complete) return;
        if (!reference.ok()) return std::exchange(options_.on_complete, nullptr)(reference.status());
        *block.part.mutable_block() = std::move(*reference);
        --pending_block_count_;
        on_stored();
        complete_if_stored();
      });
}

void PartWriter::complete_if_stored() {
  if (!final_blocks_ || pending_block_count_ > 0) return;
  std::vector<proto::Part> parts;
  for (Block& block : *final_blocks_) parts.push_back(std::move(block.part));
  storage::remove_indexed_sections(parts);
  std::exchange(options_.on_complete, nullptr)(std::move(parts));
}

}  // namespace lockstep
