// What the readers and writers of one StorageClient share: its requests, leases and connections.
#pragma once

#include <future>
#include <set>

#include "storage/client/storage_client.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

/// Runs `start` on the thread of `loop` and returns the value that it passes to its argument, now or later.
template <typename Value>
std::future<Value> start_on_loop(EventLoop& loop, std::function<void(std::function<void(Value)>)> start) {
  const auto promise = std::make_shared<std::promise<Value>>();
  std::future<Value> future = promise->get_future();
  loop.post([promise, start = std::move(start)] {
    start([promise](Value value) { promise->set_value(std::move(value)); });
  });
  return future;
}

/// Runs `work` on the thread of `loop`, and waits for it.
void run_on_loop(EventLoop& loop, const Callback& work);

/// Created and destroyed on the loop's thread.
class ClientSession {
 public:
  using ResponseCallback = std::function<void(Result<wire::CatalogResponse>)>;

  ClientSession(EventLoop& loop, StorageClientOptions options);

  EventLoop& get_loop() const { return loop_; }

  // These are used on the loop's thread.
  TransferContext& get_context() { return context_; }
  /// The catalog's refusal of the request arrives as an error.
  void send_request(const wire::CatalogRequest& request, ResponseCallback on_response);
  /// Keeps `lease`, a result of acquire_lease, for `duration`.
  void hold_lease(std::shared_ptr<const void> lease, Duration duration);
  /// Connects to a few of `workers` at a time, because many first packets at once can take seconds.
  void prepare_connections(std::span<const proto::WorkerAddress> workers);

  // These are used on other threads.
  Result<wire::CatalogResponse> execute_request(const wire::CatalogRequest& request);
  /// Executes a request that changes something. Its repetitions after a lost response have no effect.
  Status execute_request_once(wire::CatalogRequest request);
  /// Protects the blocks of `writer_ids` from the next renewal on, until the result is destroyed.
  /// The result may outlive the session. `required_labels` restrict the repair of an upload.
  std::shared_ptr<const void> acquire_lease(std::set<uint64_t> writer_ids,
                                            const std::vector<std::string>& required_labels = {});
  /// Waits until the catalog knows all current leases.
  Status renew_leases();
  /// Ends all leases, before the session is destroyed.
  void release_leases();

 private:
  struct LeaseSet {
    std::mutex mutex;
    std::multiset<uint64_t> writer_ids;
    std::map<std::vector<std::string>, std::set<uint64_t>> writer_ids_by_labels;
    uint64_t sequence_number = 0;
    bool is_known_to_catalog = false;  ///< The last renewal was not empty.
  };

  /// Returns nothing if neither the session nor the catalog has a lease.
  std::optional<wire::CatalogRequest> make_renewal(bool releases_all);
  std::future<Result<wire::CatalogResponse>> start_request(const wire::CatalogRequest& request);
  void send_periodic_renewal();
  void prepare_next_connections();
  void send_lookup(wire::Lookup lookup, LookupCallback on_result);

  EventLoop& loop_;
  StorageClientOptions options_;
  TransferContext context_;
  const std::shared_ptr<LeaseSet> leases_ = std::make_shared<LeaseSet>();
  std::multimap<TimePoint, std::shared_ptr<const void>> held_leases_;  ///< By expiry time.
  std::mutex request_numbers_mutex_;                                   ///< Guards the next two members.
  uint64_t last_request_number_ = 0;
  std::set<uint64_t> pending_request_numbers_;
  bool is_renewal_in_flight_ = false;
  Timer renewal_timer_;
  std::map<uint32_t, proto::WorkerAddress> unprepared_workers_;
  Timer preparation_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace lockstep::storage
