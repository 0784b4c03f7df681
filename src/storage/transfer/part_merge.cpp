#include "storage/transfer/part_merge.h"

#include "common/checksum.h"
#include "storage/format/containers.h"
#include "storage/transfer/replicated_write.h"
#include "storage/transfer/section_page.h"

namespace lockstep::storage {
namespace {

proto::Part describe_merged_sections(const std::vector<SelectedSection>& sections, ByteSpan bytes) {
  proto::Part part;
  for (auto section = sections.begin(); section != sections.end();) {
    const uint64_t key = section->key;
    uint64_t size_bytes = 0;
    uint64_t record_count = 0;
    for (; section != sections.end() && section->key == key; ++section) {
      size_bytes += section->size_bytes;
      record_count += section->record_count;
    }
    part.add_section_keys(key);
    part.add_section_sizes_bytes(size_bytes);
    part.add_section_record_counts(record_count);
    part.add_section_crc32cs(compute_crc32c(bytes.first(size_bytes)));
    bytes = bytes.subspan(size_bytes);
  }
  return part;
}

class PartMerge final : public Operation {
 public:
  PartMerge(TransferContext& context, PagePlan plan, BlockWrite write,
            std::function<void(Result<proto::Part>)> on_merged)
      : context_(context),
        plan_(std::move(plan)),
        write_(std::move(write)),
        on_merged_(std::move(on_merged)),
        buffer_(new std::byte[plan_.get_size_bytes()]) {
    transfer_ = fetch_ranges(context, plan_.take_fetch_plan(make_buffer_sink(buffer_.get())),
                             [this](const FetchResult& result) { write_block(result.status); });
  }

 private:
  void write_block(Status status) {
    if (status.ok()) status = plan_.remove_duplicates({buffer_.get(), plan_.get_size_bytes()});
    if (!status.ok()) return finish_merge(status);
    write_.ranges = {ByteSpan(buffer_.get(), plan_.get_size_bytes())};
    write_.owner = buffer_;
    transfer_ = write_replicated_block(context_, write_, [this](const Result<proto::BlockRef>& block) {
      if (!block.ok()) return finish_merge(block.status());
      proto::Part part = describe_merged_sections(plan_.get_sections(), write_.ranges[0]);
      *part.mutable_block() = *block;
      finish_merge(std::move(part));
    });
  }

  void finish_merge(Result<proto::Part> result) { std::exchange(on_merged_, nullptr)(std::move(result)); }

  TransferContext& context_;
  PagePlan plan_;
  BlockWrite write_;
  std::function<void(Result<proto::Part>)> on_merged_;
  std::shared_ptr<std::byte[]> buffer_;
  PendingOperation transfer_;
};

}  // namespace

Result<PendingOperation> merge_parts(TransferContext& context, const wire::MergeParts& command,
                                     std::function<void(Result<proto::Part>)> on_merged) {
  BlockWrite write{.writer_id = command.block_writer_id(),
                   .replication_factor = command.replication_factor(),
                   .required_labels = to_vector(command.required_labels()),
                   .preferred_targets = to_vector(command.targets())};
  if (!command.index_content().empty()) {
    const Payload content = make_payload(command.index_content());
    write.ranges = {content.bytes};
    write.owner = content.owner;
    return write_replicated_block(context, write,
                                  [on_merged = std::move(on_merged)](const Result<proto::BlockRef>& block) {
                                    if (!block.ok()) return on_merged(block.status());
                                    proto::Part part;
                                    *part.mutable_block() = *block;
                                    on_merged(std::move(part));
                                  });
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<SelectedSection> sections,
                            select_sections(command.sources(), {}));
  PagePlan plan(command.sources(), sections, UINT64_MAX, context.peers.get_local_worker_id());
  return std::make_unique<PartMerge>(context, std::move(plan), std::move(write), std::move(on_merged));
}

}  // namespace lockstep::storage
