#include "storage/client/manifest_reader.h"

#include <bit>
#include <deque>

#include "common/process_bound.h"
#include "common/record_format.h"
#include "storage/transfer/section_page.h"
#include "utilities/huge_pages.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kPageSizeBytes = uint64_t{16} << 20;
/// The reader starts further pages while fewer bytes than this are ahead of the caller.
constexpr uint64_t kReadAheadSizeBytes = uint64_t{72} << 20;

class ManifestReader final : public RecordReader, public ProcessBound<ManifestReader> {
 public:
  ManifestReader(ClientSession& session, proto::Manifest manifest, std::string source_name,
                 std::function<void(const Status&)> handle_loss)
      : session_(session),
        source_name_(std::move(source_name)),
        handle_loss_(std::move(handle_loss)),
        manifest_(std::move(manifest)),
        sections_(select_sections(manifest_, {})) {
    std::set<uint64_t> writer_ids;
    for (const proto::Part& part : manifest_.parts()) writer_ids.insert(part.block().id().writer_id());
    lease_ = session.acquire_lease(std::move(writer_ids));
    status_ = sections_.status();
    if (status_.ok()) start_pages({});
    // The next leader knows only the leases that a renewal has made durable.
    if (!pages_.empty()) status_ = session.renew_leases();
  }

  ~ManifestReader() override {
    run_on_loop(session_.get_loop(), [this] { pages_.clear(); });
  }

  Result<std::optional<ByteSpan>> read_next() override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    while (status_.ok() && unread_bytes_.empty() && !pages_.empty()) status_ = advance_page();
    if (!status_.ok()) return status_.with_context("cannot read " + source_name_);
    if (unread_bytes_.empty()) return std::nullopt;
    LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan record, pop_record(unread_bytes_));
    return record;
  }

 private:
  struct Buffer {
    std::unique_ptr<std::byte[]> bytes;
    size_t capacity_bytes = 0;
  };

  /// The loop's thread uses a page until `status` is ready.
  struct Page {
    MutableByteSpan get_bytes() const { return {buffer.bytes.get(), plan.get_size_bytes()}; }

    PagePlan plan;
    Buffer buffer;
    PendingOperation fetch;
    std::future<Status> status;
  };

  /// Reuses `free_buffer`, which saves its page faults.
  void start_pages(Buffer free_buffer) {
    while (next_section_index_ < sections_->size() && read_ahead_bytes_ < kReadAheadSizeBytes) {
      // A page that may be omitted has a single section.
      PagePlan plan(manifest_, std::span(*sections_).subspan(next_section_index_),
                    handle_loss_ ? 0 : kPageSizeBytes, 0);
      next_section_index_ += plan.get_sections().size();
      read_ahead_bytes_ += plan.get_size_bytes();
      if (plan.get_size_bytes() > free_buffer.capacity_bytes) {
        const size_t capacity_bytes = std::bit_ceil(plan.get_size_bytes());
        free_buffer = {std::make_unique_for_overwrite<std::byte[]>(capacity_bytes), capacity_bytes};
        request_huge_pages(free_buffer.bytes.get(), capacity_bytes);
      }
      start_fetch(pages_.emplace_back(Page{std::move(plan), std::exchange(free_buffer, {})}));
    }
  }

  void start_fetch(Page& page) {
    page.status = start_on_loop<Status>(session_.get_loop(), [this, &page](const auto& on_fetched) {
      page.fetch = fetch_ranges(session_.get_context(),
                                page.plan.take_fetch_plan(make_buffer_sink(page.buffer.bytes.get())),
                                [&page, on_fetched](const FetchResult& result) {
                                  page.fetch.reset();
                                  on_fetched(result.status);
                                });
    });
  }

  Status advance_page() {
    Page& page = pages_.front();
    const Status status = page.status.get();
    read_ahead_bytes_ -= page.plan.get_size_bytes();
    if (handle_loss_ && status.code() == ErrorCode::kDataLoss) {
      handle_loss_(status);
    } else {
      LOCKSTEP_RETURN_IF_ERROR(status);
      LOCKSTEP_RETURN_IF_ERROR(page.plan.remove_duplicates(page.get_bytes()));
      unread_bytes_ = page.get_bytes();
    }
    Buffer free_buffer = std::exchange(current_buffer_, std::move(page.buffer));
    pages_.pop_front();
    start_pages(std::move(free_buffer));
    if (pages_.empty()) lease_.reset();
    return {};
  }

  ClientSession& session_;
  const std::string source_name_;
  const std::function<void(const Status&)> handle_loss_;
  const proto::Manifest manifest_;
  const Result<std::vector<SelectedSection>> sections_;
  std::shared_ptr<const void> lease_;
  Status status_;
  Buffer current_buffer_;
  ByteSpan unread_bytes_;
  size_t next_section_index_ = 0;
  uint64_t read_ahead_bytes_ = 0;
  std::deque<Page> pages_;
};

}  // namespace

std::unique_ptr<RecordReader> open_manifest_reader(ClientSession& session, proto::Manifest manifest,
                                                   std::string source_name,
                                                   std::function<void(const Status&)> handle_loss) {
  return std::make_unique<ManifestReader>(session, std::move(manifest), std::move(source_name),
                                          std::move(handle_loss));
}

}  // namespace lockstep::storage
