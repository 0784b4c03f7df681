#include "process/process_inspection.h"
#include "worker/core/failure.h"
#include "worker/server/library_front_ends.h"
#include "worker/server/process_setup.h"
#include "worker/server/warm_templates.h"

namespace lockstep {
namespace {

constexpr size_t kDescriptorsPerRank = 3;
constexpr size_t kMaximumRanksPerFork = kMaximumDescriptorsPerFrame / kDescriptorsPerRank;
constexpr Duration kTemplateInspectionInterval = std::chrono::seconds(1);

class TemplateLauncher final : public RankLauncher {
 public:
  explicit TemplateLauncher(RankLaunch launch) : launch_(std::move(launch)), libraries_(launch_) {}

  Status create_processes() override {
    ProcessAssignment assignment =
        make_gang_assignment(launch_.machine, launch_.machine.topology().first_local_rank(), "the program");
    assignment.on_message = [this](const proto::ProcessMessage& message, auto /*descriptors*/) {
      handle_message(message);
    };
    assignment.on_exit = [this](ProcessExit exit) {
      if (!has_forked_) launch_.machine.handle_failure(template_->make_exit_failure(exit));
      template_.reset();
    };
    template_.emplace(launch_.context, std::move(assignment), kTemplateInspectionInterval);
    LOCKSTEP_RETURN_IF_ERROR(libraries_.prepare_launch());
    LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor pmi_socket, libraries_.create_template_pmi_socket());
    template_start_ = launch_.context.warm_templates->start_process(
        *template_, {launch_.machine.definition(), launch_.image, libraries_.make_node_environment(),
                     std::move(pmi_socket), std::bind_front(&TemplateLauncher::handle_started, this)});
    return {};
  }

  Status extend_start_rank(uint32_t local_rank, proto::StartRank& start,
                           std::vector<FileDescriptor>& descriptors) override {
    start.clear_environment();
    for (const auto& [name, value] : libraries_.make_start_environment())
      start.add_environment(name + "=" + value);
    LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), libraries_.create_pmi_socket(local_rank));
    return {};
  }

  std::string describe_launch_wait() const override {
    if (!template_ || !template_->is_running()) return {};
    const std::string wait_channel = read_wait_channel(template_->pid());
    return fmt::format("the program (pid {}) is still loading its libraries and code, and {}",
                       template_->pid(),
                       wait_channel.empty() ? "is running" : "waits in the kernel function " + wait_channel);
  }

  bool is_rendezvous_blocked(uint32_t running_rank_count) override {
    return libraries_.is_rendezvous_blocked(running_rank_count);
  }

 private:
  void handle_started(Status status) {
    if (!launch_.machine.is_active()) return;
    for (size_t index = 0; index < launch_.ranks.size() && status.ok(); index += kMaximumRanksPerFork)
      status = send_fork(index, std::min(index + kMaximumRanksPerFork, launch_.ranks.size()));
    if (!status.ok())
      launch_.machine.handle_failure(make_infrastructure_failure(status.with_context("launch the ranks")));
  }

  Status send_fork(size_t first_index, size_t end_index) {
    proto::SupervisorMessage message;
    message.mutable_fork()->set_has_more(end_index < launch_.ranks.size());
    std::vector<FileDescriptor> descriptors;
    for (size_t index = first_index; index < end_index; ++index) {
      RankSession& rank = launch_.ranks[index];
      proto::Fork::Child& child = *message.mutable_fork()->add_children();
      for (const auto& [name, value] : libraries_.make_rank_environment(index))
        child.add_environment(name + "=" + value);
      LOCKSTEP_ASSIGN_OR_RETURN(UserProcess::ChildDescriptors channels, rank.process().create_channels());
      descriptors.push_back(std::move(channels.socket));
      descriptors.push_back(std::move(channels.standard_output));
      descriptors.push_back(std::move(channels.standard_error));
    }
    template_->send_message(message, std::move(descriptors));
    return {};
  }

  void handle_message(const proto::ProcessMessage& message) {
    if (!launch_.machine.is_active() || std::exchange(has_forked_, true)) return;
    if (const Status status = adopt_ranks(message.forked()); !status.ok()) {
      return launch_.machine.handle_failure(template_->make_failure(status, /*is_user_failure=*/false));
    }
    launch_.on_launched();
  }

  Status adopt_ranks(const proto::Forked& forked) {
    if (std::cmp_not_equal(forked.pids_size(), launch_.ranks.size())) {
      return make_error(ErrorCode::kInternal, "the program forked {} ranks, expected {}", forked.pids_size(),
                        launch_.ranks.size());
    }
    for (int index = 0; index < forked.pids_size(); ++index) {
      UserProcess& process = launch_.ranks[index].process();
      LOCKSTEP_RETURN_IF_ERROR(
          process.adopt_process(static_cast<pid_t>(forked.pids(index))).with_context(process.name()));
    }
    return {};
  }

  RankLaunch launch_;
  LibraryFrontEnds libraries_;
  std::optional<UserProcess> template_;
  PendingOperation template_start_;
  bool has_forked_ = false;
};

}  // namespace

std::unique_ptr<RankLauncher> create_template_launcher(RankLaunch launch) {
  return std::make_unique<TemplateLauncher>(std::move(launch));
}

}  // namespace lockstep
