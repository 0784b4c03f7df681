#include "worker/server/stage_memory.h"

#include <algorithm>

#include "common/file_seals.h"

namespace lockstep {

void StageMemory::add_file(RetainedFile file) {
  const bool is_buffer = file.kind == RetainedFile::Kind::kBuffer;
  if (is_buffer) remove_buffer(file.buffer_key);
  const auto entry = files_.insert(files_.end(), std::move(file));
  MemoryUsage& usage = usage_by_kind_[entry->kind];
  usage = usage + MemoryUsage{entry->size_bytes, 1};
  if (is_buffer) buffers_[entry->buffer_key] = entry;
  for (const RetainedSection& section : entry->sections) sections_[section.identity] = {&*entry, &section};
}

std::optional<StageMemory::SectionLocation> StageMemory::find_section(const SectionIdentity& identity) const {
  const auto entry = sections_.find(identity);
  return entry == sections_.end() ? std::nullopt : std::optional(entry->second);
}

const RetainedFile* StageMemory::find_buffer(const std::string& key) const {
  const auto entry = buffers_.find(key);
  return entry == buffers_.end() ? nullptr : &*entry->second;
}

void StageMemory::remove_other_blocks(RetainedFile::Kind kind, const std::set<BlockIdentity>& blocks) {
  const auto is_needed = [&](const RetainedSection& section) {
    return blocks.contains(section.identity.block);
  };
  for (auto next = files_.begin(); next != files_.end();) {
    const auto file = next++;
    if (file->kind == kind && std::ranges::none_of(file->sections, is_needed)) remove_file(file);
  }
}

void StageMemory::seal_checkpoints() {
  for (auto next = files_.begin(); next != files_.end();) {
    const auto file = next++;
    if (file->kind != RetainedFile::Kind::kCheckpoint) continue;
    if (!seal_unmapped_file(file->file->get()).ok() || find_file_size(file->file->get()) != file->size_bytes)
      remove_file(file);
  }
}

void StageMemory::remove_buffer(const std::string& key) {
  if (const auto entry = buffers_.extract(key)) remove_file(entry.mapped());
}

void StageMemory::remove_file(FileIterator file) {
  for (const RetainedSection& section : file->sections) {
    const auto entry = sections_.find(section.identity);
    if (entry != sections_.end() && entry->second.first == &*file) sections_.erase(entry);
  }
  MemoryUsage& usage = usage_by_kind_[file->kind];
  usage = {usage.size_bytes - file->size_bytes, usage.file_count - 1};
  files_.erase(file);
}

MemoryUsage StageMemory::get_usage(RetainedFile::Kind kind) const {
  const auto entry = usage_by_kind_.find(kind);
  return entry == usage_by_kind_.end() ? MemoryUsage() : entry->second;
}

MemoryUsage StageMemory::get_total_usage() const {
  MemoryUsage total;
  for (const auto& [kind, usage] : usage_by_kind_) total = total + usage;
  return total;
}

}  // namespace lockstep
