// A member forwards a write to its Raft leader. If that leader has failed, the write is dropped and etcd
// answers only after 7 s. The store therefore polls every member's status, sends requests to the Raft leader,
// and abandons a request as soon as the term changes or only other members answer.
//
// Raft replicates requests, but each member evaluates their comparisons on its own database, which has no
// checksums. The store therefore returns the reads of a transaction only if a second member confirms them.
#include "metadata/etcd_store.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "common/log.h"
#include "common/thread.h"
#include "metadata/etcd_connection.h"
#include "metadata/etcd_protocol.h"

namespace lockstep {
namespace {

using etcd::MemberConnection;

constexpr Duration kStatusInterval = std::chrono::milliseconds(200);
constexpr Duration kStatusIntervalWithoutLeader = std::chrono::milliseconds(25);
constexpr Duration kStatusTimeout = std::chrono::milliseconds(1500);

/// After this time, which doubles with each attempt, the store asks the other member for a confirmation.
constexpr Duration kFirstConfirmationTimeout = std::chrono::milliseconds(200);
/// How long other members get the requests after one has returned a result that they contradict.
constexpr Duration kSuspicionDuration = std::chrono::seconds(10);

constexpr int kMaximumPageFailureCount = 5;

/// The member that gets the requests.
struct Route {
  size_t member_index = 0;
  uint64_t term = 0;
  bool is_leader = false;
  TimePoint interruption_time = TimePoint::max();  ///< Of a request in progress.
};

struct Member {
  std::unique_ptr<MemberConnection> status_connection;
  Result<etcd::MemberStatus> status = Status(ErrorCode::kUnavailable, "no response yet");
  TimePoint suspicion_end_time = TimePoint::min();
};

/// The state of one thread that executes requests.
struct Channel {
  std::vector<std::unique_ptr<MemberConnection>> connections;  ///< By member index.
  std::optional<Route> active_route;
  size_t last_member_index = 0;  ///< Of the latest request.
};

/// Executes a request on a channel, and returns the function that delivers its result.
using Request = std::function<std::function<void()>(Channel&)>;

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(EtcdOptions options, CallbackExecutor executor)
      : options_(std::move(options)),
        executor_(std::move(executor)),
        members_(options_.endpoints.size()),
        channels_(options_.connection_count) {}

  ~EtcdStore() override {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
      for (const Member& member : members_) {
        if (member.status_connection) member.status_connection->interrupt_request();
      }
      interrupt_requests_if([](const Route&) { return true; });
    }
    request_queued_.notify_all();
    route_changed_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  Status start_threads() {
    for (size_t index = 0; index < members_.size(); ++index) {
      LOCKSTEP_ASSIGN_OR_RETURN(members_[index].status_connection,
                                MemberConnection::create(options_, index, kStatusTimeout));
      for (Channel& channel : channels_) {
        LOCKSTEP_ASSIGN_OR_RETURN(channel.connections.emplace_back(),
                                  MemberConnection::create(options_, index, options_.request_timeout));
      }
    }
    for (Member& member : members_) {
      threads_.push_back(start_thread_without_signals([this, &member] { monitor_member(member); }));
    }
    for (Channel& channel : channels_) {
      threads_.push_back(start_thread_without_signals([this, &channel] { serve_requests(channel); }));
    }
    return {};
  }

  void execute_transaction(Transaction transaction, TransactionCallback callback) override {
    const bool is_urgent = transaction.is_urgent;
    const TimePoint deadline = Clock::now() + options_.request_timeout;
    enqueue_request(is_urgent, [this, deadline, transaction = std::move(transaction),
                                callback = std::move(callback)](Channel& channel) mutable {
      return [callback = std::move(callback),
              result = send_transaction(channel, transaction, deadline)]() mutable {
        callback(std::move(result));
      };
    });
  }

  void read_prefix(std::string prefix, SnapshotCallback callback) override {
    const TimePoint deadline = Clock::now() + options_.request_timeout;
    enqueue_request(/*is_urgent=*/false, [this, deadline, prefix = std::move(prefix),
                                          callback = std::move(callback)](Channel& channel) mutable {
      return [callback = std::move(callback), snapshot = read_pages(channel, prefix, deadline)]() mutable {
        callback(std::move(snapshot));
      };
    });
  }

  void read_constant_prefix(std::string prefix, size_t attempt_index, SnapshotCallback callback) override {
    enqueue_request(/*is_urgent=*/false, [this, attempt_index, prefix = std::move(prefix),
                                          callback = std::move(callback)](Channel& channel) mutable {
      return [callback = std::move(callback),
              snapshot = read_pages(channel, prefix, Clock::now() + options_.request_timeout,
                                    attempt_index)]() mutable { callback(std::move(snapshot)); };
    });
  }

  Status check_free_space() const override {
    if (!has_space_alarm_) return {};
    return {ErrorCode::kResourceExhausted,
            "etcd has raised its NOSPACE alarm and refuses writes; run `lockstep etcd reclaim` on a "
            "coordinator machine"};
  }

 private:
  void enqueue_request(bool is_urgent, Request request) {
    const std::scoped_lock lock(mutex_);
    requests_.insert(is_urgent ? requests_.begin() : requests_.end(), std::move(request));
    request_queued_.notify_one();
  }

  /// Returns an empty function when the store stops.
  Request wait_for_request() {
    std::unique_lock lock(mutex_);
    request_queued_.wait(lock, [&] { return is_stopping_ || !requests_.empty(); });
    if (is_stopping_) return {};
    Request request = std::move(requests_.front());
    requests_.pop_front();
    return request;
  }

  void serve_requests(Channel& channel) {
    while (const Request request = wait_for_request()) {
      executor_([deliver_result = request(channel), lifetime = std::weak_ptr(lifetime_token_)] {
        if (!lifetime.expired()) deliver_result();
      });
    }
    // Closing a TLS connection writes to it, which must happen on a thread that blocks SIGPIPE.
    channel.connections.clear();
  }

  TransactionResult send_transaction(Channel& channel, const Transaction& transaction, TimePoint deadline) {
    if (Status status = validate_transaction(transaction); !status.ok()) {
      return {.outcome = TransactionOutcome::kInvalid, .error = std::move(status)};
    }
    const Result<std::string> body =
        send_request(channel, etcd::kTransactionPath, etcd::encode_transaction(transaction), deadline);
    Result<TransactionResult> result =
        body.ok() ? etcd::decode_transaction_result(*body, transaction.reads.size()) : body.status();
    if (!result.ok()) return {.outcome = TransactionOutcome::kUnknown, .error = result.status()};
    if (members_.size() > 1 && !transaction.reads.empty()) {
      if (Status status = confirm_result(channel, transaction, *result); !status.ok())
        return {.outcome = TransactionOutcome::kUnknown, .error = std::move(status)};
    }
    return *std::move(result);
  }

  /// Succeeds if another member than the one that has returned `result` has its reads at its revision.
  Status confirm_result(Channel& channel, const Transaction& transaction, const TransactionResult& result) {
    const size_t source_index = channel.last_member_index;
    const TimePoint deadline = Clock::now() + options_.request_timeout;
    if (is_only_member(channel, source_index, deadline)) return {};
    const bool is_read_only = transaction.puts.empty() && transaction.deletes.empty();
    Transaction confirmation{.reads = transaction.reads};
    if (is_read_only) confirmation.comparisons = transaction.comparisons;
    const std::string request = etcd::encode_transaction(confirmation, result.revision);

    bool is_contradicted = false;
    std::deque<size_t> indices = list_confirming_members(source_index);
    for (Duration timeout = kFirstConfirmationTimeout; !indices.empty() && Clock::now() < deadline;
         timeout *= 2) {
      const size_t index = indices.front();
      indices.pop_front();
      const TimePoint interruption_time = indices.empty() ? deadline : Clock::now() + timeout;
      const Result<std::string> body =
          send_request(channel, etcd::kTransactionPath, request, deadline, index, interruption_time);
      const Result<TransactionResult> answer =
          body.ok() ? etcd::decode_transaction_result(*body, transaction.reads.size()) : body.status();
      if (answer.ok() && answer->reads == result.reads &&
          (!is_read_only || answer->outcome == result.outcome)) {
        confirming_member_index_ = index;
        return {};
      }
      // The outcome alone can differ because a compared key has changed since.
      if (answer.ok() ? answer->reads != result.reads : etcd::is_future_revision_error(answer.status())) {
        is_contradicted = true;
      } else if (Clock::now() >= interruption_time) {
        indices.push_back(index);
      }
    }
    if (is_contradicted) suspect_member(source_index);
    return make_error(ErrorCode::kUnavailable, "no second etcd member confirms the result at revision {}",
                      result.revision);
  }

  /// After --force-new-cluster, one member is the whole cluster until the others join it.
  bool is_only_member(Channel& channel, size_t member_index, TimePoint deadline) {
    {
      const std::scoped_lock lock(mutex_);
      if (std::ranges::count_if(members_, [](const Member& member) { return member.status.ok(); }) > 1)
        return false;
    }
    const Result<std::string> body =
        send_request(channel, etcd::kMemberListPath, "{}", deadline, member_index);
    const Result<size_t> member_count = body.ok() ? etcd::decode_member_count(*body) : body.status();
    return member_count.ok() && *member_count == 1;
  }

  /// Returns the members other than `source_index`, beginning with the one that is most likely to answer.
  std::deque<size_t> list_confirming_members(size_t source_index) {
    const std::scoped_lock lock(mutex_);
    std::deque<size_t> indices;
    for (size_t index = 0; index < members_.size(); ++index) {
      if (index != source_index) indices.push_back(index);
    }
    std::ranges::sort(indices, std::greater(),
                      [&, preferred = confirming_member_index_.load()](size_t index) {
                        return std::pair(members_[index].status.ok(), index == preferred);
                      });
    return indices;
  }

  void suspect_member(size_t member_index) {
    const EtcdEndpoint& endpoint = options_.endpoints[member_index];
    log_warning("etcd result is contradicted by another member: etcd_member={}:{}", endpoint.host,
                endpoint.port);
    const std::scoped_lock lock(mutex_);
    members_[member_index].suspicion_end_time = Clock::now() + kSuspicionDuration;
    update_route();
  }

  /// With an `attempt_index`, it implements read_constant_prefix.
  Result<MetadataSnapshot> read_pages(Channel& channel, const std::string& prefix, TimePoint deadline,
                                      std::optional<size_t> attempt_index = std::nullopt) {
    std::optional<size_t> member_index;
    if (attempt_index > size_t{0}) {
      member_index = *attempt_index % members_.size();
      const EtcdEndpoint& endpoint = options_.endpoints[*member_index];
      log_info("reading metadata again: prefix={} etcd_member={}:{}", prefix, endpoint.host, endpoint.port);
    }
    MetadataSnapshot snapshot;
    etcd::RangeRequest request{.prefix = prefix,
                               .first_key = prefix,
                               .key_limit = std::min(etcd::kFirstPageKeyCount, options_.page_key_count)};
    for (int failure_count = 0;;) {
      const Result<std::string> body = send_request(
          channel, etcd::kRangePath, etcd::encode_range_request(request), deadline, member_index);
      const bool is_repeatable = attempt_index || etcd::is_response_size_error(body.status());
      if (!body.ok() && is_repeatable && ++failure_count < kMaximumPageFailureCount) {
        request.key_limit = 1;
        continue;
      }
      LOCKSTEP_RETURN_IF_ERROR(body.status());
      failure_count = 0;
      deadline = Clock::now() + options_.request_timeout;
      LOCKSTEP_ASSIGN_OR_RETURN(etcd::RangePage page, etcd::decode_range_page(*body));
      if (page.has_more && (page.entries.empty() || page.entries.back().key < request.first_key))
        return make_error(ErrorCode::kDataLoss, "the keys after {:?} in etcd are corrupt", request.first_key);
      if (snapshot.revision == 0) snapshot.revision = page.current_revision;
      if (!attempt_index) request.revision = snapshot.revision;
      const bool has_next_page = etcd::advance_range_request(request, page, prefix, options_.page_key_count);
      std::ranges::move(page.entries, std::back_inserter(snapshot.entries));
      if (!has_next_page) return snapshot;
    }
  }

  /// `deadline` bounds the wait for a route. `member_index` replaces the member of the route.
  Result<std::string> send_request(Channel& channel, const char* path, const std::string& body,
                                   TimePoint deadline, std::optional<size_t> member_index = std::nullopt,
                                   TimePoint interruption_time = TimePoint::max()) {
    std::unique_lock lock(mutex_);
    route_changed_.wait_until(lock, deadline, [&] { return is_stopping_ || route_; });
    if (is_stopping_ || !route_) return describe_missing_route();
    channel.active_route = route_;
    channel.active_route->member_index = member_index.value_or(route_->member_index);
    channel.active_route->interruption_time = interruption_time;
    channel.last_member_index = channel.active_route->member_index;
    MemberConnection& connection = *channel.connections[channel.active_route->member_index];
    lock.unlock();
    Result<std::string> response = connection.send_request(path, body);
    lock.lock();
    channel.active_route.reset();
    return response;
  }

  Status describe_missing_route() const {
    std::string causes;
    for (const Member& member : members_) {
      if (!member.status.ok()) causes += "; " + member.status.status().message();
    }
    return make_error(ErrorCode::kUnavailable, "no etcd member reports a Raft leader{}", causes);
  }

  void monitor_member(Member& member) {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      lock.unlock();
      const Result<std::string> body = member.status_connection->send_request(etcd::kStatusPath, "{}");
      lock.lock();
      member.status = body.ok() ? etcd::decode_member_status(*body) : body.status();
      update_route();
      if (member.status.ok() && member.status->is_leader) {
        const bool has_alarm = body->find("alarm:NOSPACE") != std::string::npos;
        if (!has_space_alarm_.exchange(has_alarm) && has_alarm)
          log_warning("metadata store is full: reason={:?}", check_free_space().message());
      }
      const Duration interval = route_ && route_->is_leader ? kStatusInterval : kStatusIntervalWithoutLeader;
      route_changed_.wait_for(lock, interval, [&] { return is_stopping_; });
    }
    member.status_connection.reset();
  }

  // The callers of the next two functions hold `mutex_`.

  void update_route() {
    const bool had_route = std::exchange(route_, std::nullopt).has_value();
    const TimePoint now = Clock::now();
    const auto get_priority = [&](size_t index) {
      const Member& member = members_[index];
      return std::tuple(member.status->term, now >= member.suspicion_end_time, member.status->is_leader);
    };
    for (size_t index = 0; index < members_.size(); ++index) {
      const Result<etcd::MemberStatus>& status = members_[index].status;
      if (!status.ok() || !status->has_leader) continue;
      if (!route_ || get_priority(index) > get_priority(route_->member_index)) {
        route_ = Route{index, status->term, status->is_leader};
      }
    }
    if (!route_) return;
    if (!had_route) route_changed_.notify_all();
    interrupt_requests_if([&](const Route& route) {
      return route.term < route_->term || !members_[route.member_index].status.ok() ||
             now >= route.interruption_time;
    });
  }

  void interrupt_requests_if(const std::function<bool(const Route&)>& is_obsolete) {
    for (Channel& channel : channels_) {
      if (channel.active_route && is_obsolete(*channel.active_route)) {
        channel.connections[channel.active_route->member_index]->interrupt_request();
      }
    }
  }

  const EtcdOptions options_;
  const CallbackExecutor executor_;
  /// Expires with the store, which drops the results that `executor_` still holds.
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();

  std::mutex mutex_;
  std::condition_variable request_queued_;
  std::condition_variable route_changed_;
  std::vector<Member> members_;
  std::vector<Channel> channels_;
  std::deque<Request> requests_;
  std::optional<Route> route_;
  bool is_stopping_ = false;
  std::atomic<size_t> confirming_member_index_ = 0;  ///< Of the latest confirmation.
  std::atomic<bool> has_space_alarm_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> open_etcd_store(const EtcdOptions& options,
                                                       MetadataStore::CallbackExecutor executor) {
  if (options.endpoints.empty() || options.connection_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "EtcdOptions needs an endpoint and a nonzero connection_count");
  }
  auto store = std::make_unique<EtcdStore>(options, std::move(executor));
  LOCKSTEP_RETURN_IF_ERROR(store->start_threads());
  return store;
}

}  // namespace lockstep
