#include "collectives/shared_work/link_transport.h"

namespace lockstep::collectives {
namespace {

using CallerScope = ProgressEngine::CallerScope;

class LinkTransport final : public NodeTransport {
 public:
  LinkTransport(std::shared_ptr<Endpoint> endpoint, OperationLog& log, Granularity granularity)
      : endpoint_(std::move(endpoint)),
        links_(endpoint_->node_links),
        engine_(endpoint_->engine),
        log_(log),
        has_all_ranks_(granularity == Granularity::kRank) {
    const CallerScope scope(engine_);
    index_ = links_.open_transport(granularity);
  }

  ~LinkTransport() override {
    const CallerScope scope(engine_);
    links_.close_transport(index_);
  }

  bool is_single_host() const override { return endpoint_->topology.is_single_host; }

  void prepare_link(uint32_t node_index) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.prepare_link(get_rank(node_index));
  }

  void send_message(uint32_t node_index, ByteSpan bytes, bool is_discardable) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.send_message(index_, get_rank(node_index), bytes, is_discardable);
  }

  void discard_messages(uint32_t node_index) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.discard_messages(index_, get_rank(node_index));
  }

  Status flush_messages() override {
    const CallerScope scope(engine_);
    while (const std::optional<uint32_t> rank = links_.find_unflushed_rank(index_)) {
      LOCKSTEP_RETURN_IF_ERROR(wait_until([&] { return links_.find_unflushed_rank(index_) != rank; },
                                          {get_node_index(*rank), "sending its queued messages"}));
    }
    return endpoint_->executor.status();
  }

  Status receive_messages(std::vector<NodeMessage>& messages) override {
    endpoint_->count_communication();
    const CallerScope scope(engine_);
    std::vector<NodeMessage>& inbox = links_.get_inbox(index_);
    if (get_node_count() > 1 && !std::exchange(has_just_waited_, false)) engine_.run_ready_tasks();
    for (NodeMessage& message : inbox)
      messages.push_back({get_node_index(message.node_index), std::move(message.bytes)});
    inbox.clear();
    log_.end_wait(0);
    return endpoint_->executor.status();
  }

  Status wait_for_message(const Wait& wait) override {
    const CallerScope scope(engine_);
    const std::vector<NodeMessage>& inbox = links_.get_inbox(index_);
    has_just_waited_ = true;
    return wait_until([&inbox] { return !inbox.empty(); }, wait);
  }

  Duration take_link_delay() override {
    const CallerScope scope(engine_);
    return links_.take_link_delay();
  }

 private:
  uint32_t get_node_count() const {
    return has_all_ranks_ ? endpoint_->topology.rank_count : endpoint_->topology.node_count;
  }
  uint32_t get_rank(uint32_t node_index) const {
    return has_all_ranks_ ? node_index : endpoint_->topology.first_ranks[node_index];
  }
  uint32_t get_node_index(uint32_t rank) const {
    return has_all_ranks_ ? rank : endpoint_->topology.find_node(rank);
  }

  bool check_peer(uint32_t node_index) const {
    if (node_index < get_node_count() && get_rank(node_index) != endpoint_->topology.rank) return true;
    endpoint_->executor.report_error(make_error(ErrorCode::kInvalidArgument,
                                                "node_index is {}, expected another node below node_count {}",
                                                node_index, get_node_count()));
    return false;
  }

  Status wait_until(const std::function<bool()>& is_done, const Wait& wait) {
    const std::optional<uint32_t> rank =
        wait.node_index ? std::optional(get_rank(*wait.node_index)) : std::nullopt;
    links_.set_awaited_rank(rank);
    log_.begin_wait(rank);
    if (!engine_.run_until(is_done, endpoint_->timeout)) {
      endpoint_->executor.report_error(make_error(
          ErrorCode::kDeadlineExceeded, "collective timeout: rank {} made no progress for {:g} s in {}{}",
          endpoint_->topology.rank, to_seconds(endpoint_->timeout), wait.description,
          rank ? fmt::format("; it waited for rank {}", *rank) : ""));
    }
    log_.end_wait(0);
    links_.set_awaited_rank(std::nullopt);
    return endpoint_->executor.status();
  }

  std::shared_ptr<Endpoint> endpoint_;
  NodeLinks& links_;
  ProgressEngine& engine_;
  OperationLog& log_;
  bool has_all_ranks_;
  uint32_t index_ = 0;
  bool has_just_waited_ = false;  ///< The wait has collected the poller's events.
};

}  // namespace

std::unique_ptr<NodeTransport> create_link_transport(std::shared_ptr<Endpoint> endpoint, OperationLog& log,
                                                     Granularity granularity) {
  return std::make_unique<LinkTransport>(std::move(endpoint), log, granularity);
}

}  // namespace lockstep::collectives
