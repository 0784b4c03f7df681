// Fetches a program file into a worker's cache.
#pragma once

#include "proto/job.pb.h"
#include "storage/node/disk_thread.h"
#include "storage/node/range_server.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

struct ProgramDownload {
  proto::ProgramFile file;
  std::vector<proto::WorkerAddress> holders;
  std::filesystem::path path;
};

/// Implements StorageService::fetch_program_file on the network thread.
[[nodiscard]] PendingOperation download_program_file(TransferContext& context, DiskThread& disk_thread,
                                                     RangeServer& server, ProgramDownload download,
                                                     StatusCallback on_downloaded);

}  // namespace lockstep::storage
