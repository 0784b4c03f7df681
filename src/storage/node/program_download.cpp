#include "storage/node/program_download.h"

#include <sys/stat.h>
#include <unistd.h>

#include "common/filesystem_error.h"
#include "common/random.h"
#include "storage/transfer/block_download.h"

namespace lockstep::storage {
namespace {

class ProgramOperation final : public Operation {
 public:
  ProgramOperation(TransferContext& context, DiskThread& disk_thread, RangeServer& server,
                   ProgramDownload program, StatusCallback on_downloaded)
      : disk_thread_(disk_thread),
        server_(server),
        program_(std::move(program)),
        temporary_path_(fmt::format("{}.{:x}.tmp", program_.path.native(), generate_random_id())),
        on_downloaded_(std::move(on_downloaded)) {
    server_.begin_program_fetch(program_.file.sha256());
    BlockDownload download{program_.file.block(), program_.holders, program_.file.sha256(),
                           std::bind_front(&ProgramOperation::store_window, this)};
    // Without the file, the local worker would wait for this very download.
    const uint32_t local_worker_id = context.peers.get_local_worker_id();
    std::erase_if(download.holders,
                  [&](const auto& holder) { return holder.worker_id() == local_worker_id; });
    if (server_.has_program_file(download.program_sha256, download.block)) {
      download.holders.emplace(download.holders.begin())->set_worker_id(local_worker_id);
    }
    download_ =
        download_block(context, std::move(download), [this](const Status& status) { install_file(status); });
  }

  ~ProgramOperation() override {
    if (on_downloaded_) end_fetch(false);
  }

 private:
  void store_window(uint64_t offset, Payload window, StatusCallback on_stored) {
    disk_thread_.submit_task(
        [path = temporary_path_, offset, window = std::move(window)](BlockStore&) -> Status {
          std::error_code error;
          if (offset == 0) std::filesystem::create_directories(path.parent_path(), error);
          if (error) return make_filesystem_error("create " + path.parent_path().native(), error);
          LOCKSTEP_ASSIGN_OR_RETURN(
              const auto file, open_local_file(path, offset == 0 ? OpenMode::kCreate : OpenMode::kWrite));
          return file->write_range(offset, window.bytes);
        },
        std::move(on_stored));
  }

  void install_file(const Status& download_status) {
    if (!download_status.ok()) return finish_download(download_status);
    const mode_t mode = program_.file.is_executable() ? 0700 : 0600;
    disk_thread_.submit_task(
        [source = temporary_path_, destination = program_.path, mode](BlockStore&) {
          if (chmod(source.c_str(), mode) == 0 && rename(source.c_str(), destination.c_str()) == 0)
            return Status();
          return make_errno_error("create " + destination.native());
        },
        guard_callback(lifetime_, [this](const Status& status) { finish_download(status); }));
  }

  void finish_download(const Status& status) {
    end_fetch(status.ok());
    std::exchange(on_downloaded_, nullptr)(status.with_context("program file " + program_.file.name()));
  }

  void end_fetch(bool has_succeeded) {
    server_.end_program_fetch(program_.file.sha256());
    if (has_succeeded) return server_.offer_program_file(program_.file.sha256(), program_.path);
    disk_thread_.submit_work([path = temporary_path_](BlockStore&) { unlink(path.c_str()); });
  }

  DiskThread& disk_thread_;
  RangeServer& server_;
  ProgramDownload program_;
  std::filesystem::path temporary_path_;
  StatusCallback on_downloaded_;  ///< Empty once the download has finished.
  PendingOperation download_;
  Lifetime lifetime_;
};

}  // namespace

PendingOperation download_program_file(TransferContext& context, DiskThread& disk_thread, RangeServer& server,
                                       ProgramDownload download, StatusCallback on_downloaded) {
  return std::make_unique<ProgramOperation>(context, disk_thread, server, std::move(download),
                                            std::move(on_downloaded));
}

}  // namespace lockstep::storage
