#include "storage/node/page_read.h"

#include <unistd.h>

#include "common/memory_mapping.h"
#include "storage/format/containers.h"
#include "storage/format/disk.h"
#include "storage/transfer/section_lookup.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kPageSizeBytes = uint64_t{64} << 20;
/// Each page of a partition repeats the lookups in this many section tables.
constexpr int kWindowPartCount = 2048;
/// A cursor is the index of a window's first part, followed by this many bits for a section's index in it.
constexpr int kSectionIndexBitCount = 32;

class PageRead final : public Operation {
 public:
  PageRead(TransferContext& context, PageCallback on_read)
      : context_(context), on_read_(std::move(on_read)) {}

  /// `next_window_cursor` is 0 if `window` ends with the manifest's last part.
  void start_lookup(proto::Manifest window, std::vector<uint64_t> keys, uint64_t cursor,
                    uint64_t next_window_cursor) {
    window_ = std::move(window);
    const auto on_selected = [=, this](const FetchResult& result,
                                       const std::vector<SelectedSection>& selection) {
      if (!result.status.ok()) return on_read_({result.status, result.last_holder.worker_id()});
      auto [plan, next_cursor] = plan_page(window_, selection, cursor, context_.peers.get_local_worker_id());
      start_fetch(std::move(plan), next_cursor != 0 ? next_cursor : next_window_cursor);
    };
    Result<PendingOperation> lookup = look_up_sections(context_, window_, std::move(keys), on_selected);
    if (!lookup.ok()) return on_read_({lookup.status()});
    lookup_ = std::move(*lookup);
  }

  void start_fetch(PagePlan plan, uint64_t next_cursor) {
    plan_ = std::move(plan);
    page_.reply.set_next_cursor(next_cursor);
    Result<FileDescriptor> memory_file = create_memory_file("lockstep-input", plan_->get_size_bytes());
    if (!memory_file.ok()) return on_read_({memory_file.status()});
    page_.memory_file = std::move(*memory_file);
    // Unlike stores to a mapping, writes neither clear the new pages nor build page tables.
    const RangeSink sink = [this](uint64_t offset, ByteSpan bytes) {
      return write_file_range(page_.memory_file.get(), offset, bytes, "the input's memory file");
    };
    fetch_ = fetch_ranges(context_, plan_->take_fetch_plan(sink), [this](const FetchResult& result) {
      if (!result.status.ok()) return on_read_({result.status, result.last_holder.worker_id()});
      page_.status = complete_page();
      on_read_(std::move(page_));
    });
  }

  /// Returns the page at `cursor`, and the cursor of the next one, which is 0 at the end of `selection`.
  static std::pair<PagePlan, uint64_t> plan_page(const proto::Manifest& manifest,
                                                 std::span<const SelectedSection> selection, uint64_t cursor,
                                                 uint32_t local_worker_id) {
    const uint64_t section_index = cursor % (uint64_t{1} << kSectionIndexBitCount);
    selection = selection.subspan(std::min<size_t>(section_index, selection.size()));
    PagePlan plan(manifest, selection, kPageSizeBytes, local_worker_id);
    const size_t section_count = plan.get_sections().size();
    return {std::move(plan), section_count < selection.size() ? cursor + section_count : 0};
  }

 private:
  Status remove_duplicates() {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const MemoryMapping mapping,
        MemoryMapping::map_file(page_.memory_file.get(), MemoryMapping::Access::kReadWrite));
    LOCKSTEP_RETURN_IF_ERROR(plan_->remove_duplicates(mapping.bytes()));
    if (ftruncate(page_.memory_file.get(), static_cast<off_t>(plan_->get_size_bytes())) == 0) return {};
    return make_errno_error("resize the input's memory file");
  }

  Status complete_page() {
    if (plan_->has_duplicates()) LOCKSTEP_RETURN_IF_ERROR(remove_duplicates());
    if (plan_->get_size_bytes() == 0) page_.memory_file.reset();
    for (const SelectedSection& selected : plan_->get_sections()) {
      proto::Section& section = *page_.reply.add_sections();
      section.set_key(selected.key);
      section.set_size_bytes(selected.size_bytes);
      section.set_record_count(selected.record_count);
    }
    return {};
  }

  TransferContext& context_;
  PageCallback on_read_;
  proto::Manifest window_;
  std::optional<PagePlan> plan_;
  SectionPage page_;
  PendingOperation lookup_;
  PendingOperation fetch_;
};

PageReadStart plan_indexed_read(const proto::Manifest& manifest, std::span<const uint64_t> keys,
                                uint64_t cursor) {
  const auto& parts = manifest.parts();
  const auto first_index =
      static_cast<int>(std::min<uint64_t>(cursor >> kSectionIndexBitCount, parts.size()));
  // The sections of several keys are ordered by key, so they need one window of all parts.
  const int end_index =
      keys.size() == 1 ? std::min(first_index + kWindowPartCount, parts.size()) : parts.size();
  const auto window = std::make_shared<proto::Manifest>();
  window->mutable_parts()->Add(parts.begin() + first_index, parts.begin() + end_index);
  *window->mutable_workers() = manifest.workers();
  const uint64_t next_window_cursor =
      end_index < parts.size() ? static_cast<uint64_t>(end_index) << kSectionIndexBitCount : 0;
  return [=, keys = to_vector(keys)](TransferContext& context, PageCallback on_read) {
    auto read = std::make_unique<PageRead>(context, std::move(on_read));
    read->start_lookup(std::move(*window), keys, cursor, next_window_cursor);
    return read;
  };
}

}  // namespace

PageReadStart plan_page_read(const proto::Manifest& manifest, std::span<const uint64_t> keys, uint64_t cursor,
                             uint32_t local_worker_id) {
  if (std::ranges::any_of(manifest.parts(), &proto::Part::has_section_table))
    return plan_indexed_read(manifest, keys, cursor);
  const Result<std::vector<SelectedSection>> selection = select_sections(manifest, keys);
  if (!selection.ok()) {
    return [status = selection.status()](TransferContext&, const PageCallback& on_read) {
      on_read({status});
      return PendingOperation();
    };
  }
  return [page = PageRead::plan_page(manifest, *selection, cursor, local_worker_id)](
             TransferContext& context, PageCallback on_read) mutable {
    auto read = std::make_unique<PageRead>(context, std::move(on_read));
    read->start_fetch(std::move(page.first), page.second);
    return read;
  };
}

}  // namespace lockstep::storage
