#include "storage/manifest_reader.h"

#include "common/record_format.h"
#include "storage/section_page.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kPageSizeBytes = uint64_t{40} << 20;

class ManifestReader final : public RecordReader {
 public:
  ManifestReader(ClientSession& session, proto::Manifest manifest)
      : session_(session), manifest_(std::move(manifest)), sections_(select_sections(manifest_, {})) {
    std::set<uint64_t> writer_ids;
    for (const proto::Part& part : manifest_.parts()) writer_ids.insert(part.block().id().writer_id());
    lease_ = session.acquire_lease(std::move(writer_ids));
    status_ = sections_.status();
    if (status_.ok()) start_next_page();
  }

  ~ManifestReader() override {
    run_on_loop(session_.get_loop(), [this] { fetch_.reset(); });
  }

  Result<std::optional<ByteSpan>> read_next() override {
    while (status_.ok() && unread_bytes_.empty() && next_page_) status_ = advance_page();
    LOCKSTEP_RETURN_IF_ERROR(status_);
    if (unread_bytes_.empty()) return std::nullopt;
    LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan record, pop_record(unread_bytes_));
    return record;
  }

 private:
  struct Buffer {
    std::unique_ptr<std::byte[]> bytes;
    size_t capacity_bytes = 0;
  };

  MutableByteSpan get_next_bytes() const { return {next_buffer_.bytes.get(), next_page_->get_size_bytes()}; }

  void start_next_page() {
    if (next_section_index_ == sections_->size()) {
      next_page_.reset();
      lease_.reset();
      return;
    }
    next_page_.emplace(manifest_, std::span(*sections_).subspan(next_section_index_), kPageSizeBytes, 0);
    next_section_index_ += next_page_->get_sections().size();
    if (const size_t size_bytes = next_page_->get_size_bytes(); size_bytes > next_buffer_.capacity_bytes) {
      next_buffer_ = {std::make_unique_for_overwrite<std::byte[]>(size_bytes), size_bytes};
    }
    next_status_ = start_on_loop<Status>(session_.get_loop(), [this](const auto& on_fetched) {
      fetch_ = fetch_ranges(session_.get_context(), next_page_->take_fetch_plan(get_next_bytes()),
                            [on_fetched](const FetchResult& result) { on_fetched(result.status); });
    });
  }

  Status advance_page() {
    LOCKSTEP_RETURN_IF_ERROR(next_status_.get());
    LOCKSTEP_RETURN_IF_ERROR(next_page_->remove_duplicates(get_next_bytes()));
    unread_bytes_ = get_next_bytes();
    std::swap(current_buffer_, next_buffer_);
    start_next_page();
    return {};
  }

  ClientSession& session_;
  const proto::Manifest manifest_;
  const Result<std::vector<SelectedSection>> sections_;
  std::shared_ptr<const void> lease_;
  Status status_;
  Buffer current_buffer_;
  ByteSpan unread_bytes_;

  size_t next_section_index_ = 0;
  // The loop's thread uses the next three until `next_status_` is ready.
  std::optional<PagePlan> next_page_;
  Buffer next_buffer_;
  PendingOperation fetch_;
  std::future<Status> next_status_;
};

}  // namespace

std::unique_ptr<RecordReader> open_manifest_reader(ClientSession& session, proto::Manifest manifest) {
  return std::make_unique<ManifestReader>(session, std::move(manifest));
}

}  // namespace lockstep::storage
