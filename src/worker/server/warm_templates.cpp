#include "worker/server/warm_templates.h"

#include <fcntl.h>

#include <deque>

#include "common/log.h"
#include "common/runtime_protocol.h"
#include "utilities/unix_time.h"
#include "worker/server/job_isolation.h"
#include "worker/server/process_setup.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumTemplateCount = 4;
constexpr Duration kIdleTimeout = std::chrono::minutes(15);
/// A template may be loading further libraries, or waiting for a file system.
constexpr Duration kSpawnTimeout = std::chrono::seconds(10);
constexpr Duration kInspectionInterval = std::chrono::seconds(30);

/// Everything that a process takes from its job before it reads the program's files.
struct TemplateKey {
  TemplateKey(const WorkerConfiguration& configuration, const proto::DefineStage& definition)
      : user(definition.user()),
        arguments(definition.program().arguments().begin(), definition.program().arguments().end()),
        working_directory(definition.program().working_directory()),
        environment(make_program_environment(configuration, definition)) {}

  std::string user;
  std::vector<std::string> arguments;
  std::string working_directory;
  Environment environment;

  friend bool operator==(const TemplateKey&, const TemplateKey&) = default;
};

}  // namespace

struct WarmTemplates::PendingLaunch {
  void execute_program() {
    Status status = process.fork_process(launch.image, std::move(launch.extra_descriptor));
    if (status.ok()) status = process.execute_program(launch.environment);
    launch.on_started(status);
  }

  UserProcess& process;
  Launch launch;
};

struct WarmTemplates::Template {
  Template(WorkerContext& context, TemplateKey template_key)
      : key(std::move(template_key)),
        scope(context.supervisor),
        process(context, {}, kInspectionInterval),
        timer(context.loop) {}

  TemplateKey key;
  ProcessScope scope;
  UserProcess process;
  Timer timer;
  bool is_ready = false;  ///< It has loaded its first libraries.
  std::deque<std::weak_ptr<PendingLaunch>> launches;
};

WarmTemplates::WarmTemplates(WorkerContext& context) : context_(context) {}

WarmTemplates::~WarmTemplates() = default;

PendingOperation WarmTemplates::start_process(UserProcess& process, Launch launch) {
  struct Handle final : Operation {
    std::shared_ptr<PendingLaunch> pending;
  };
  const auto pending = std::make_shared<PendingLaunch>(process, std::move(launch));
  Template* source = find_template(pending->launch.definition);
  // A process can move only to a later scope.
  if (source == nullptr || !source->is_ready ||
      pending->launch.image.scope_id < source->scope.get_scope_id() || !send_spawn(*source, pending).ok())
    return pending->execute_program(), nullptr;
  auto handle = std::make_unique<Handle>();
  handle->pending = pending;
  return handle;
}

void WarmTemplates::load_libraries(const proto::DefineStage& definition, const std::string& libraries) {
  if (!definition.program().uses_runtime() || is_uploaded(definition.program())) return;
  Result<Template*> source = find_template(definition);
  if (*source == nullptr) source = create_template(definition);
  if (!source.ok())
    return log_warning("cannot start a warm template: reason={:?}", source.status().message());
  proto::SupervisorMessage message;
  message.set_load_libraries(libraries);
  (*source)->process.send_message(std::move(message));
}

WarmTemplates::Template* WarmTemplates::find_template(const proto::DefineStage& definition) {
  if (templates_.empty() || !definition.program().uses_runtime() ||
      definition.stage().kind() == proto::STAGE_KIND_SERVICE)
    return nullptr;
  const auto entry =
      std::ranges::find(templates_, TemplateKey(context_.configuration, definition), &Template::key);
  if (entry == templates_.end()) return nullptr;
  templates_.splice(templates_.begin(), templates_, entry);
  return &*entry;
}

Result<WarmTemplates::Template*> WarmTemplates::create_template(const proto::DefineStage& definition) {
  if (templates_.size() == kMaximumTemplateCount)
    discard_template(templates_.back(), "a newer one replaces it");
  std::list<Template> created;
  Template& source = created.emplace_back(context_, TemplateKey(context_.configuration, definition));
  const auto handle_failure = [this, &source](const proto::Failure& failure) {
    discard_template(source, failure.error().message() + "\n" + failure.log_tail());
  };
  source.process.assign_work(
      {.name = "the template",
       .on_message = [this, &source](const proto::ProcessMessage& message,
                                     auto) { handle_message(source, message); },
       .on_exit = [=, &source](ProcessExit exit) { handle_failure(source.process.make_exit_failure(exit)); },
       .on_failure = handle_failure});
  ProcessImage image = make_process_image(context_.configuration, definition, {});
  LOCKSTEP_RETURN_IF_ERROR(context_.isolation.isolate_template(definition, image));
  source.scope.mark_image(image);
  Environment environment = source.key.environment;
  environment[kWarmTemplateVariable] = fmt::format("{:.3f}", get_unix_time());
  // The placeholder keeps a library from taking the number of a rank's PMI socket.
  LOCKSTEP_RETURN_IF_ERROR(
      source.process.fork_process(image, FileDescriptor(open("/dev/null", O_RDONLY | O_CLOEXEC))));
  LOCKSTEP_RETURN_IF_ERROR(source.process.execute_program(environment));
  templates_.splice(templates_.begin(), created);
  restart_timer(source);
  return &source;
}

Status WarmTemplates::send_spawn(Template& source, const std::shared_ptr<PendingLaunch>& pending) {
  const ProcessImage& image = pending->launch.image;
  proto::SupervisorMessage message;
  proto::Spawn& spawn = *message.mutable_spawn();
  for (const auto& entry : pending->launch.environment) {
    const auto inherited = source.key.environment.find(entry.first);
    if (inherited == source.key.environment.end() || *inherited != entry)
      spawn.add_environment(entry.first + "=" + entry.second);
  }
  spawn.mutable_working_directories()->Add(image.working_directories.begin(),
                                           image.working_directories.end());
  spawn.set_is_isolated(image.user_namespace != nullptr);
  spawn.set_scope_limit(get_scope_limit(image.scope_id));
  LOCKSTEP_ASSIGN_OR_RETURN(UserProcess::ChildDescriptors channels, pending->process.create_channels());
  std::vector<FileDescriptor> descriptors = std::move(channels).list_by_number();
  if (pending->launch.extra_descriptor.is_valid()) {
    LOCKSTEP_ASSIGN_OR_RETURN(descriptors.emplace_back(), pending->launch.extra_descriptor.duplicate());
  }
  source.process.send_message(std::move(message), std::move(descriptors));
  source.launches.push_back(pending);
  if (source.launches.size() == 1) restart_timer(source);
  return {};
}

void WarmTemplates::handle_message(Template& source, const proto::ProcessMessage& message) {
  if (!message.has_forked()) {
    if (!std::exchange(source.is_ready, true))
      log_info("warm template is ready: pid={}", source.process.pid());
    return;
  }
  if (source.launches.empty() || message.forked().pids_size() != 1)
    return discard_template(source, "it sent an unexpected answer");
  const std::shared_ptr<PendingLaunch> pending = source.launches.front().lock();
  source.launches.pop_front();
  restart_timer(source);
  // The process of a cancelled launch ends with its scope, or when it finds its socket closed.
  if (!pending) return;
  pending->launch.extra_descriptor.reset();
  pending->launch.on_started(pending->process.adopt_process(static_cast<pid_t>(message.forked().pids(0))));
}

void WarmTemplates::discard_template(Template& source, std::string_view reason) {
  log_info("warm template has ended: pid={} reason={:?}", source.process.pid(), reason);
  const auto launches = std::move(source.launches);
  templates_.remove_if([&](const Template& other) { return &other == &source; });
  // These get new channels, so a process that the template has already forked for one finds its socket
  // closed.
  for (const auto& launch : launches) {
    if (const std::shared_ptr<PendingLaunch> pending = launch.lock()) pending->execute_program();
  }
}

void WarmTemplates::restart_timer(Template& source) {
  const bool is_idle = source.launches.empty();
  source.timer.start(is_idle ? kIdleTimeout : kSpawnTimeout, [=, this, &source] {
    discard_template(source, is_idle ? "it is unused" : "it does not answer");
  });
}

}  // namespace lockstep
