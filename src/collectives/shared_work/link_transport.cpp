#include "collectives/shared_work/link_transport.h"

namespace lockstep::collectives {
namespace {

using CallerScope = ProgressEngine::CallerScope;

class LinkTransport final : public NodeTransport {
 public:
  LinkTransport(Endpoint& endpoint, OperationLog& log)
      : endpoint_(endpoint), links_(endpoint.node_links), engine_(endpoint.engine), log_(log) {
    const CallerScope scope(engine_);
    index_ = links_.open_transport();
  }

  ~LinkTransport() override {
    const CallerScope scope(engine_);
    links_.close_transport(index_);
  }

  bool is_single_host() const override { return endpoint_.topology.is_single_host; }

  void prepare_link(uint32_t node_index) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.prepare_link(node_index);
  }

  void send_message(uint32_t node_index, ByteSpan bytes, bool is_discardable) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.send_message(index_, node_index, bytes, is_discardable);
  }

  void discard_messages(uint32_t node_index) override {
    const CallerScope scope(engine_);
    if (check_peer(node_index)) links_.discard_messages(index_, node_index);
  }

  Status flush_messages() override {
    const CallerScope scope(engine_);
    while (const std::optional<uint32_t> node_index = links_.find_unflushed_node(index_)) {
      LOCKSTEP_RETURN_IF_ERROR(wait_until([&] { return links_.find_unflushed_node(index_) != node_index; },
                                          {node_index, "sending its queued messages"}));
    }
    return endpoint_.executor.status();
  }

  Status receive_messages(std::vector<NodeMessage>& messages) override {
    endpoint_.count_communication();
    const CallerScope scope(engine_);
    std::vector<NodeMessage>& inbox = links_.get_inbox(index_);
    if (endpoint_.topology.node_count > 1 && !std::exchange(has_just_waited_, false))
      engine_.run_ready_tasks();
    std::ranges::move(inbox, std::back_inserter(messages));
    inbox.clear();
    log_.end_wait(0);
    return endpoint_.executor.status();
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
  bool check_peer(uint32_t node_index) const {
    const Topology& topology = endpoint_.topology;
    if (node_index < topology.node_count && node_index != topology.node_index) return true;
    endpoint_.executor.report_error(make_error(ErrorCode::kInvalidArgument,
                                               "node_index is {}, expected another node below node_count {}",
                                               node_index, topology.node_count));
    return false;
  }

  Status wait_until(const std::function<bool()>& is_done, const Wait& wait) {
    const Topology& topology = endpoint_.topology;
    links_.set_awaited_node(wait.node_index);
    log_.begin_wait(wait.node_index ? std::optional(topology.first_ranks[*wait.node_index]) : std::nullopt);
    if (!engine_.run_until(is_done, endpoint_.timeout)) {
      endpoint_.executor.report_error(make_error(
          ErrorCode::kDeadlineExceeded, "collective timeout: rank {} made no progress for {:g} s in {}{}",
          topology.rank, to_seconds(endpoint_.timeout), wait.description,
          wait.node_index ? fmt::format("; it waited for node {}", *wait.node_index) : ""));
    }
    log_.end_wait(0);
    links_.set_awaited_node(std::nullopt);
    return endpoint_.executor.status();
  }

  Endpoint& endpoint_;
  NodeLinks& links_;
  ProgressEngine& engine_;
  OperationLog& log_;
  uint32_t index_ = 0;
  bool has_just_waited_ = false;  ///< The wait has collected the poller's events.
};

}  // namespace

std::unique_ptr<NodeTransport> create_link_transport(Endpoint& endpoint, OperationLog& log) {
  return std::make_unique<LinkTransport>(endpoint, log);
}

}  // namespace lockstep::collectives
