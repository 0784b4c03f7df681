#pragma once

#include "storage/node/storage_service.h"

namespace lockstep {

/// Records operations, which the test completes.
struct FakeStorageService : StorageService {
  struct Write {
    std::string content;
    BlockCallback on_written;
  };
  struct Fetch {
    std::vector<proto::WorkerAddress> holders;
    std::filesystem::path path;
    std::function<void(Status)> on_fetched;
  };

  PendingOperation write_block(BlockWrite write, BlockCallback on_written) override {
    writes.push_back({.on_written = std::move(on_written)});
    for (const ByteSpan range : write.ranges) writes.back().content += to_string_view(range);
    return std::make_unique<Operation>();
  }

  PendingOperation fetch_program_file(const proto::ProgramFile&, std::vector<proto::WorkerAddress> holders,
                                      std::filesystem::path path,
                                      std::function<void(Status)> on_fetched) override {
    fetches.push_back({std::move(holders), std::move(path), std::move(on_fetched)});
    return std::make_unique<Operation>();
  }

  PendingOperation read_sections(const proto::Manifest&, std::span<const uint64_t>, uint64_t,
                                 std::function<void(SectionPage)>) override {
    return nullptr;
  }
  void run_on_disk_thread(Callback work) override { work(); }
  DiskSpeed take_disk_speed() override { return {}; }
  uint16_t get_port() const override { return 0; }
  void handle_coordinator_connected() override {}
  void handle_coordinator_disconnected() override {}
  void handle_command(const proto::StorageCommand&) override {}
  void offer_program_file(std::string, std::filesystem::path) override {}

  std::vector<Write> writes;
  std::vector<Fetch> fetches;
};

}  // namespace lockstep
