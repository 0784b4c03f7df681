#include "collectives/shared_work/link_transport.h"

namespace lockstep::collectives {
namespace {

using CallerScope = ProgressEngine::CallerScope;

class LinkTransport final : public NodeTransport {
 public:
  LinkTransport(Context& context, ProgressEngine& engine, OperationLog& log, Duration timeout,
                std::function<void()> count_communication)
      : context_(context),
        links_(context.node_links),
        engine_(engine),
        log_(log),
        timeout_(timeout),
        count_communication_(std::move(count_communication)) {
    const CallerScope scope(engine_);
    index_ = links_.open_transport();
  }

  ~LinkTransport() override {
    const CallerScope scope(engine_);
    links_.close_transport(index_);
  }

  bool is_single_host() const override { return context_.topology.is_single_host; }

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
    return context_.executor.status();
  }

  Status receive_messages(std::vector<NodeMessage>& messages) override {
    count_communication_();
    const CallerScope scope(engine_);
    std::vector<NodeMessage>& inbox = links_.get_inbox(index_);
    if (context_.topology.node_count > 1 && !std::exchange(has_just_waited_, false))
      engine_.run_ready_tasks();
    std::ranges::move(inbox, std::back_inserter(messages));
    inbox.clear();
    log_.end_wait(0);
    return context_.executor.status();
  }

  Status wait_for_message(const Wait& wait) override {
    const CallerScope scope(engine_);
    const std::vector<NodeMessage>& inbox = links_.get_inbox(index_);
    has_just_waited_ = true;
    return wait_until([&inbox] { return !inbox.empty(); }, wait);
  }

 private:
  bool check_peer(uint32_t node_index) const {
    const Topology& topology = context_.topology;
    if (node_index < topology.node_count && node_index != topology.node_index) return true;
    context_.executor.report_error(make_error(ErrorCode::kInvalidArgument,
                                              "node_index is {}, expected another node below node_count {}",
                                              node_index, topology.node_count));
    return false;
  }

  Status wait_until(const std::function<bool()>& is_done, const Wait& wait) {
    const Topology& topology = context_.topology;
    links_.set_awaited_node(wait.node_index);
    log_.begin_wait(wait.node_index ? std::optional(topology.first_ranks[*wait.node_index]) : std::nullopt);
    if (!engine_.run_until(is_done, timeout_)) {
      context_.executor.report_error(make_error(
          ErrorCode::kDeadlineExceeded, "collective timeout: rank {} made no progress for {:g} s in {}{}",
          topology.rank, to_seconds(timeout_), wait.description,
          wait.node_index ? fmt::format("; it waited for node {}", *wait.node_index) : ""));
    }
    log_.end_wait(0);
    links_.set_awaited_node(std::nullopt);
    return context_.executor.status();
  }

  Context& context_;
  NodeLinks& links_;
  ProgressEngine& engine_;
  OperationLog& log_;
  Duration timeout_;
  std::function<void()> count_communication_;
  uint32_t index_ = 0;
  bool has_just_waited_ = false;  ///< The wait has collected the poller's events.
};

}  // namespace

std::unique_ptr<NodeTransport> create_link_transport(Context& context, ProgressEngine& engine,
                                                     OperationLog& log, Duration timeout,
                                                     std::function<void()> count_communication) {
  return std::make_unique<LinkTransport>(context, engine, log, timeout, std::move(count_communication));
}

}  // namespace lockstep::collectives
