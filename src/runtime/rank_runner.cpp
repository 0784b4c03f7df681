#include "runtime/rank_runner.h"

#include "runtime/span_sender.h"
#include "runtime/user_function.h"
#include "runtime/worker_link_provider.h"

namespace lockstep {
namespace {

// The worker's timeout must expire first, because its error names the missing ranks.
constexpr Duration kTimeoutMargin = std::chrono::seconds(5);

CommunicatorOptions make_communicator_options(WorkerChannel& channel, const proto::StartRank& command,
                                              std::vector<FileDescriptor> descriptors) {
  LOCKSTEP_CHECK(descriptors.size() == 3);
  CommunicatorOptions options{
      .rank = command.rank(),
      .node_rank_counts = {command.node_rank_counts().begin(), command.node_rank_counts().end()},
      .attempt_id = {command.attempt_id()},
      .timeout = from_seconds(command.stage().collective_timeout_seconds()) + kTimeoutMargin,
      .files = {.memory = std::move(descriptors[0]), .status_page = std::move(descriptors[1])},
      .link_provider = std::make_unique<WorkerLinkProvider>(std::move(descriptors[2])),
      .host_rank_count = command.host_rank_count(),
      .span_sink = create_span_sender(channel, command),
      .uses_single_host_schedules = command.uses_single_host_schedules(),
  };
  if (command.rank() == 0) {
    options.on_first_barrier = [&channel] {
      proto::ProcessMessage message;
      message.set_has_completed_barrier(true);
      static_cast<void>(channel.send_message(message));  // Only the reported wire-up time depends on it.
    };
  }
  return options;
}

class OpenRank final : public RankHandle {
 public:
  OpenRank(WorkerChannel channel, proto::StartRank start)
      : channel_(std::move(channel)), start_(std::move(start)) {}

  Status start_rank(std::vector<FileDescriptor> descriptors, RankOptions options) {
    LOCKSTEP_ASSIGN_OR_RETURN(communicator_, create_communicator(make_communicator_options(
                                                 channel_, start_, std::move(descriptors))));
    return context_.emplace(channel_, start_, *communicator_).start_function(options);
  }

  Gang& gang() override { return *context_; }

  Status close(const Status& outcome) override {
    const Status status = context_ ? context_->finish_function(outcome) : outcome;
    LOCKSTEP_RETURN_IF_ERROR(
        send_finish(channel_, status, status.ok() ? communicator_->collective_hash() : 0));
    return status;
  }

 private:
  WorkerChannel channel_;
  proto::StartRank start_;
  std::unique_ptr<RuntimeCommunicator> communicator_;
  std::optional<GangContext> context_;
};

}  // namespace

Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, RankOptions options) {
  const proto::StartRank& start = command.content.start_rank();
  const auto communicator =
      create_communicator(make_communicator_options(channel, start, std::move(command.descriptors)));
  const Status outcome = communicator.ok()
                             ? GangContext(channel, start, **communicator).run_function(function, options)
                             : communicator.status();
  LOCKSTEP_RETURN_IF_ERROR(
      send_finish(channel, outcome, outcome.ok() ? (*communicator)->collective_hash() : 0));
  return outcome;
}

Result<std::unique_ptr<RankHandle>> open_rank(WorkerChannel channel, WorkerChannel::Message command,
                                              RankOptions options) {
  auto rank = std::make_unique<OpenRank>(std::move(channel), command.content.start_rank());
  if (const Status status = rank->start_rank(std::move(command.descriptors), options); !status.ok())
    return rank->close(status);
  return std::unique_ptr<RankHandle>(std::move(rank));
}

}  // namespace lockstep
