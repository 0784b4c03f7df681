// Answers ReadRanges requests from the worker's replicas and cached program files.
#pragma once

#include <list>
#include <map>

#include "storage/node/replica_files.h"
#include "storage/transfer/transfer_channel.h"

namespace lockstep::storage {

/// Used on the network thread, so that a read never waits for another file's sync. It needs no state of the
/// BlockStore, because the reader verifies the bytes.
class RangeServer {
 public:
  RangeServer(EventLoop& loop, const ReplicaFiles& files) : loop_(loop), files_(files) {}

  void serve_read(const wire::ReadRanges& request, TransferCallback on_result);
  /// Whether the program file is cached, or its block has a replica of full size here.
  bool has_program_file(const std::string& sha256, const proto::BlockRef& block);

  /// Between these two calls, requests for the program file wait for it.
  void begin_program_fetch(const std::string& sha256) { ++fetch_counts_[sha256]; }
  void end_program_fetch(const std::string& sha256);
  void offer_program_file(const std::string& sha256, std::filesystem::path path);

 private:
  struct WaitingRead {
    wire::ReadRanges request;
    TransferCallback on_result;
    Timer timer;
    Duration wait_duration{};
  };

  Result<std::unique_ptr<DiskFile>> open_program_file(const std::string& sha256);
  TransferResult read_ranges(const wire::ReadRanges& request);
  void answer_waiting_read(std::list<WaitingRead>::iterator read);

  EventLoop& loop_;
  const ReplicaFiles& files_;
  std::map<std::string, std::filesystem::path> program_paths_;
  std::map<std::string, size_t> fetch_counts_;
  std::list<WaitingRead> waiting_reads_;
};

}  // namespace lockstep::storage
