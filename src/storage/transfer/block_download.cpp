#include "storage/transfer/block_download.h"

#include "common/checksum.h"
#include "storage/format/block_key.h"
#include "storage/transfer/range_fetch.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kWindowSizeBytes = uint64_t{2} << 20;
constexpr int kMaximumMismatchCount = 4;

class DownloadOperation final : public Operation {
 public:
  DownloadOperation(TransferContext& context, BlockDownload download,
                    std::function<void(Status)> on_downloaded)
      : context_(context),
        download_(std::move(download)),
        on_downloaded_(std::move(on_downloaded)),
        buffer_(new std::byte[std::min(kWindowSizeBytes, download_.block.size_bytes())]) {
    fetch_window();
  }

 private:
  MutableByteSpan get_window() const {
    return {buffer_.get(), std::min(kWindowSizeBytes, download_.block.size_bytes() - offset_)};
  }

  void fetch_window() {
    FetchPlan plan{.blocks = {download_.block},
                   .ranges = {{.offset = offset_, .size_bytes = get_window().size()}},
                   .program_sha256 = download_.program_sha256,
                   .store_bytes = make_buffer_sink(buffer_.get())};
    plan.blocks[0].clear_worker_ids();
    for (const proto::WorkerAddress& holder : download_.holders) {
      if (plan.workers.emplace(holder.worker_id(), holder).second)
        plan.blocks[0].add_worker_ids(holder.worker_id());
    }
    fetch_ = fetch_ranges(context_, std::move(plan),
                          [this](const FetchResult& result) { receive_window(result); });
  }

  void receive_window(const FetchResult& result) {
    if (!result.status.ok()) return finish_download(result.status);
    std::erase_if(download_.holders, [&](const proto::WorkerAddress& holder) {
      return holder.worker_id() == result.last_holder.worker_id();
    });
    const ByteSpan window = get_window();
    crc32c_ = compute_crc32c(window, crc32c_);
    const bool is_last = offset_ + window.size() == download_.block.size_bytes();
    if (is_last && crc32c_ != download_.block.crc32c()) return restart_download(result.last_holder);

    // The next window comes from the same holder, so that a mismatch can be attributed to it.
    download_.holders.insert(download_.holders.begin(), result.last_holder);
    download_.store_window(std::exchange(offset_, offset_ + window.size()), {window, buffer_},
                           guard_callback(lifetime_, [this, is_last](const Status& status) {
                             if (is_last || !status.ok()) return finish_download(status);
                             fetch_window();
                           }));
  }

  void restart_download(const proto::WorkerAddress& corrupt_holder) {
    context_.peers.request_verification(corrupt_holder, download_.block.id());
    if (++mismatch_count_ == kMaximumMismatchCount) {
      return finish_download(make_error(ErrorCode::kDataLoss, "block {} from worker {} fails its checksum",
                                        format_block_key(to_block_key(download_.block.id())),
                                        corrupt_holder.worker_id()));
    }
    offset_ = 0;
    crc32c_ = 0;
    fetch_window();
  }

  void finish_download(Status status) { std::exchange(on_downloaded_, nullptr)(std::move(status)); }

  TransferContext& context_;
  BlockDownload download_;
  std::function<void(Status)> on_downloaded_;
  std::shared_ptr<std::byte[]> buffer_;
  uint64_t offset_ = 0;
  uint32_t crc32c_ = 0;  ///< Of the bytes before `offset_`.
  int mismatch_count_ = 0;
  PendingOperation fetch_;
  Lifetime lifetime_;
};

}  // namespace

PendingOperation download_block(TransferContext& context, BlockDownload download,
                                std::function<void(Status)> on_downloaded) {
  return std::make_unique<DownloadOperation>(context, std::move(download), std::move(on_downloaded));
}

}  // namespace lockstep::storage
