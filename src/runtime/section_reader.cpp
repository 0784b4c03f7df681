#include "runtime/section_reader.h"

#include "common/record_format.h"

namespace lockstep {

SectionReader::~SectionReader() {
  if (prefetch_id_) channel_.discard_reply(*prefetch_id_);
}

Status SectionReader::prefetch_page() {
  proto::ProcessMessage request;
  *request.mutable_read() = next_page_.value();
  LOCKSTEP_ASSIGN_OR_RETURN(prefetch_id_, channel_.send_prefetch(std::move(request)));
  return {};
}

Result<std::optional<SectionReader::Section>> SectionReader::read_next() {
  while (section_index_ == page_.sections_size()) {
    if (!next_page_) return std::nullopt;
    LOCKSTEP_RETURN_IF_ERROR(fetch_page());
  }
  const proto::Section& section = page_.sections(section_index_++);
  const ByteSpan file = mapping_.bytes();
  const uint64_t offset = section.has_file_offset() ? section.file_offset() : file_offset_;
  file_offset_ = offset + section.size_bytes();
  if (file_offset_ > file.size()) {
    return make_error(ErrorCode::kInternal, "section {} ends at byte {}, but the worker delivered {}",
                      section.key(), file_offset_, file.size());
  }
  return Section{section.key(), file.subspan(offset, section.size_bytes())};
}

Status SectionReader::fetch_page() {
  mapping_ = {};
  proto::ProcessMessage request;
  *request.mutable_read() = *next_page_;
  const std::optional<uint64_t> prefetch_id = std::exchange(prefetch_id_, std::nullopt);
  LOCKSTEP_ASSIGN_OR_RETURN(WorkerChannel::Message reply, prefetch_id
                                                              ? channel_.wait_for_reply(*prefetch_id)
                                                              : channel_.call_worker(std::move(request)));
  if (!reply.descriptors.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        mapping_, MemoryMapping::map_file(reply.descriptors[0].get(), MemoryMapping::Access::kReadOnly));
  }
  page_ = std::move(*reply.content.mutable_reply());
  section_index_ = 0;
  file_offset_ = 0;
  next_page_->set_cursor(page_.next_cursor());
  if (page_.next_cursor() == 0) next_page_.reset();
  return {};
}

Result<std::optional<ByteSpan>> InputReader::read_next() {
  while (unread_bytes_.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto section, sections_.read_next());
    if (!section) return std::nullopt;
    unread_bytes_ = section->content;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan record, pop_record(unread_bytes_));
  return record;
}

}  // namespace lockstep
