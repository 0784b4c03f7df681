#include "storage/node/storage_service.h"

#include <pthread.h>
#include <unistd.h>

#include "common/error_message.h"
#include "common/random.h"
#include "storage/node/disk_watchdog.h"
#include "storage/node/page_read.h"
#include "storage/node/program_download.h"
#include "storage/node/storage_directory.h"
#include "storage/node/storage_node.h"
#include "storage/transfer/replicated_write.h"

namespace lockstep::storage {
namespace {

/// Passes calls from the worker's thread to the StorageNode, and its results back.
class Service final : public StorageService {
 public:
  Service(EventLoop& worker_loop, StorageServiceOptions options)
      : worker_loop_(worker_loop), options_(std::move(options)) {}

  ~Service() override {
    network_loop_.stop();
    if (network_thread_.joinable()) network_thread_.join();
  }

  Status start_node() {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t disk_id,
                              open_storage_directory(options_.directory, options_.cluster_id));
    std::unique_ptr<Disk> disk = open_local_disk(options_.directory);
    const BlockStoreOptions store_options{generate_random_id(), disk_id, options_.quota_bytes};
    LOCKSTEP_ASSIGN_OR_RETURN(BlockStore store, BlockStore::open(*disk, store_options));
    std::ignore = store.probe_disk();  // Creates the probe's file. The watchdog reports errors.
    node_.emplace(network_loop_, options_, std::move(disk), std::move(store),
                  std::bind_front(&Service::post_report, this));
    LOCKSTEP_ASSIGN_OR_RETURN(
        port_, node_->get_transfer_server().start_listening({options_.listen_host, options_.port},
                                                            options_.data_key, options_.worker_id));
    watchdog_.emplace(worker_loop_, node_->get_disk_thread(), options_.disk_probe_interval,
                      [this] { report_disk_status(); });
    network_thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "storage-network");
      network_loop_.run();
    });
    return {};
  }

  uint16_t get_port() const override { return port_; }

  void handle_coordinator_connected() override {
    network_loop_.post(
        [this, number = ++connection_number_] { node_->handle_coordinator_connected(number); });
    is_connected_ = true;
    if (!watchdog_->get_status().ok()) report_disk_status();
  }

  void handle_coordinator_disconnected() override {
    ++connection_number_;
    is_connected_ = false;
  }

  void handle_command(const proto::StorageCommand& command) override {
    network_loop_.post([this, command] { node_->handle_command(command); });
  }

  PendingOperation write_block(BlockWrite write, BlockCallback on_written) override {
    return start_operation(std::move(on_written), [this, write = std::move(write)](BlockCallback on_done) {
      return write_replicated_block(node_->get_context(), write, std::move(on_done));
    });
  }

  PendingOperation read_sections(const proto::Manifest& manifest, std::span<const uint64_t> keys,
                                 uint64_t cursor, std::function<void(SectionPage)> on_read) override {
    return start_operation(std::move(on_read),
                           [this, start = plan_page_read(manifest, keys, cursor, options_.worker_id)](
                               const auto& on_done) { return start(node_->get_context(), on_done); });
  }

  PendingOperation fetch_program_file(const proto::ProgramFile& file,
                                      std::vector<proto::WorkerAddress> holders, std::filesystem::path path,
                                      StatusCallback on_fetched) override {
    ProgramDownload download{file, std::move(holders), std::move(path)};
    return start_operation(
        std::move(on_fetched), [this, download = std::move(download)](StatusCallback on_done) {
          return download_program_file(node_->get_context(), node_->get_disk_thread(),
                                       node_->get_range_server(), download, std::move(on_done));
        });
  }

  void offer_program_file(std::string sha256, std::filesystem::path path) override {
    network_loop_.post([this, sha256 = std::move(sha256), path = std::move(path)] {
      node_->get_range_server().offer_program_file(sha256, path);
    });
  }

  DiskSpeed take_disk_speed() override { return node_->get_disk_thread().take_disk_speed(); }

  void run_on_disk_thread(Callback work) override {
    node_->get_disk_thread().submit_work([work = std::move(work)](BlockStore&) { work(); });
  }

 private:
  /// The worker's handle of an operation that runs on the network thread.
  template <typename Outcome>
  struct OperationHandle final : Operation {
    explicit OperationHandle(EventLoop& loop) : disk_timer(loop) {}
    ~OperationHandle() override { cancel(); }

    void complete_operation(Outcome outcome) {
      disk_timer.cancel();
      std::exchange(cancel, [] {})();
      if (on_done) std::exchange(on_done, nullptr)(std::move(outcome));
    }

    Callback cancel;
    std::function<void(Outcome)> on_done;
    Timer disk_timer;
    Lifetime lifetime;
  };

  /// Calls `start` on the network thread, with a callback that passes the outcome to `on_done`.
  template <typename Outcome, typename Start>
  PendingOperation start_operation(std::function<void(Outcome)> on_done, Start start) {
    const uint64_t operation_id = ++last_operation_id_;
    const Callback destroy_operation = [this, operation_id] {
      network_loop_.post([this, operation_id] { operations_.erase(operation_id); });
    };
    auto handle = std::make_unique<OperationHandle<Outcome>>(worker_loop_);
    handle->cancel = destroy_operation;
    handle->on_done = std::move(on_done);
    auto deliver = guard_callback(handle->lifetime, [&target = *handle](Outcome& outcome) {
      target.cancel = [] {};
      target.complete_operation(std::move(outcome));
    });
    // The network thread reads from the disk, so a hung disk also stops the operation's own timeouts.
    handle->disk_timer.start_periodic(options_.disk_probe_interval, [this, &target = *handle] {
      if (!watchdog_->is_disk_hung()) return;
      target.complete_operation(
          Outcome{make_error(ErrorCode::kUnavailable, "the disk of worker {} hangs", options_.worker_id)});
    });
    std::function<void(Outcome)> post_outcome = [this, destroy_operation, deliver](Outcome outcome) {
      worker_loop_.post(
          [deliver, shared = std::make_shared<Outcome>(std::move(outcome))] { deliver(*shared); });
      destroy_operation();
    };
    network_loop_.post([this, operation_id, start = std::move(start), post_outcome]() mutable {
      operations_[operation_id] = start(post_outcome);
    });
    return handle;
  }

  /// Bypasses the node, whose threads may be waiting for the disk.
  void report_disk_status() {
    if (!is_connected_) return;
    wire::WorkerStorageReport report;
    *report.mutable_disk_status() = to_proto(watchdog_->get_status());
    proto::StorageReport envelope;
    envelope.set_body(report.SerializeAsString());
    options_.send_report(std::move(envelope));
  }

  void post_report(uint64_t connection_number, proto::StorageReport report) {
    worker_loop_.post(guard_callback(lifetime_, [this, connection_number, report = std::move(report)] {
      if (connection_number == connection_number_) options_.send_report(report);
    }));
  }

  // Used on the worker's thread.
  EventLoop& worker_loop_;
  const StorageServiceOptions options_;
  uint16_t port_ = 0;
  /// Changes with each connection and disconnection. The node knows only the numbers of connections.
  uint64_t connection_number_ = 1;
  bool is_connected_ = false;
  uint64_t last_operation_id_ = 0;
  std::optional<DiskWatchdog> watchdog_;
  Lifetime lifetime_;

  // Used on the network thread.
  EventLoop network_loop_;
  std::optional<StorageNode> node_;
  std::map<uint64_t, PendingOperation> operations_;
  std::thread network_thread_;
};

}  // namespace
}  // namespace lockstep::storage

namespace lockstep {

Result<std::unique_ptr<StorageService>> StorageService::start(EventLoop& loop,
                                                              StorageServiceOptions options) {
  auto service = std::make_unique<storage::Service>(loop, std::move(options));
  LOCKSTEP_RETURN_IF_ERROR(service->start_node().with_context("cannot start the block store"));
  return service;
}

}  // namespace lockstep
