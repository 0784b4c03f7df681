#include "worker/server/attempt_memory.h"

#include "common/file_seals.h"
#include "storage/transfer/section_page.h"

namespace lockstep {
namespace {

using Kind = RetainedFile::Kind;

/// A larger input is not retained further. The first pages stay, because the next attempt reads those first.
constexpr MemoryUsage kInputLimitPerRank{.size_bytes = uint64_t{64} << 20, .file_count = 8};

void add_blocks(const proto::Manifest& manifest, std::set<BlockIdentity>& blocks) {
  for (const proto::Part& part : manifest.parts()) blocks.insert(get_block_identity(part));
}

}  // namespace

AttemptMemory::Selection::Selection(const proto::Manifest& manifest, const proto::Read& read)
    : kind(read.is_checkpoint() ? Kind::kCheckpoint : Kind::kInput), cursor(read.cursor()) {
  const auto selected = storage::select_sections(manifest, std::span(read.keys().data(), read.keys().size()));
  if (!selected.ok() || cursor >= selected->size()) return;
  for (const storage::SelectedSection& section : std::span(*selected).subspan(cursor)) {
    sections.emplace_back(section.key, SectionIdentity{get_block_identity(manifest.parts(section.part_index)),
                                                       section.block_offset, section.size_bytes,
                                                       section.duplicate_record_count});
  }
}

void AttemptMemory::start_attempt(const proto::GangData& data) {
  StageMemory& files = lease_.get_files();
  if (files.get_total_usage().file_count == 0) return;
  std::set<BlockIdentity> blocks;
  for (const proto::Manifest& input : data.inputs()) add_blocks(input, blocks);
  add_blocks(data.checkpoint(), blocks);
  for (const Kind kind : {Kind::kInput, Kind::kCheckpoint}) files.remove_other_blocks(kind, blocks);
}

std::optional<SectionPage> AttemptMemory::find_page(const Selection& selection) {
  SectionPage page;
  const RetainedFile* file = nullptr;
  for (const auto& [key, identity] : selection.sections) {
    const auto location = lease_.get_files().find_section(identity);
    if (!location || (file != nullptr && location->first != file)) {
      page.reply.set_next_cursor(selection.cursor + page.reply.sections_size());
      break;
    }
    file = location->first;
    proto::Section& section = *page.reply.add_sections();
    section.set_key(key);
    section.set_file_offset(location->second->file_offset);
    section.set_size_bytes(location->second->size_bytes);
    section.set_record_count(location->second->record_count);
  }
  if (file == nullptr) return std::nullopt;
  Result<FileDescriptor> descriptor = file->file->duplicate();
  if (!descriptor.ok()) return std::nullopt;
  page.memory_file = std::move(*descriptor);
  for (const proto::Section& section : page.reply.sections())
    traffic_[selection.kind].reused_bytes += section.size_bytes();
  return page;
}

void AttemptMemory::add_page(const Selection& selection, const SectionPage& page) {
  if (!page.memory_file.is_valid() || std::cmp_greater(page.reply.sections_size(), selection.sections.size()))
    return;
  std::vector<RetainedSection> sections;
  uint64_t size_bytes = 0;
  for (const proto::Section& section : page.reply.sections()) {
    sections.push_back({selection.sections[sections.size()].second, size_bytes, section.size_bytes(),
                        section.record_count()});
    size_bytes += section.size_bytes();
  }
  traffic_[selection.kind].fetched_bytes += size_bytes;
  const MemoryUsage input_limit{kInputLimitPerRank.size_bytes * local_rank_count_,
                                kInputLimitPerRank.file_count * local_rank_count_};
  if (selection.kind == Kind::kInput &&
      (lease_.get_files().get_usage(Kind::kInput) + MemoryUsage{size_bytes, 1}).exceeds(input_limit))
    return;
  Result<FileDescriptor> descriptor = page.memory_file.duplicate();
  if (!descriptor.ok() || !seal_unmapped_file(descriptor->get()).ok()) return;
  RetainedFile file = lease_.adopt_file(selection.kind, std::move(*descriptor));
  file.sections = std::move(sections);
  lease_.offer_file(std::move(file));
}

void AttemptMemory::add_checkpoint_write(const proto::Write& write, FileDescriptor file) {
  checkpoint_writes_.push_back({write, lease_.adopt_file(Kind::kCheckpoint, std::move(file))});
}

void AttemptMemory::handle_checkpoint_stored(const std::vector<proto::Part>& parts) {
  checkpoint_blocks_.clear();
  // Two ranks may have stored the same tile.
  std::map<std::tuple<uint64_t, uint64_t, uint32_t>, SectionIdentity> identities;
  for (const proto::Part& part : parts) {
    if (part.role() != proto::Part::ROLE_CONTENT) continue;
    checkpoint_blocks_.insert(get_block_identity(part));
    uint64_t offset = 0;
    for (int index = 0; index < part.section_keys_size(); ++index) {
      const uint64_t size_bytes = part.section_sizes_bytes(index);
      identities[{part.section_keys(index), size_bytes, part.section_crc32cs(index)}] = {
          get_block_identity(part), offset, size_bytes};
      offset += size_bytes;
    }
  }
  for (CheckpointWrite& entry : std::exchange(checkpoint_writes_, {})) {
    uint64_t offset = 0;
    for (const proto::Section& section : entry.write.sections()) {
      entry.file.sections.push_back({identities[{section.key(), section.size_bytes(), section.crc32c()}],
                                     offset, section.size_bytes()});
      offset += section.size_bytes();
    }
    lease_.offer_file(std::move(entry.file));
  }
}

void AttemptMemory::handle_checkpoint_acknowledged() {
  lease_.get_files().remove_other_blocks(Kind::kCheckpoint, checkpoint_blocks_);
}

}  // namespace lockstep
