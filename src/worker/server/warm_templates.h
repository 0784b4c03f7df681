// Starts programs by forking a process that has already loaded their libraries (docs/warm-templates.md).
#pragma once

#include <list>

#include "worker/server/user_process.h"

namespace lockstep {

class WarmTemplates {
 public:
  struct Launch {
    const proto::DefineStage& definition;
    ProcessImage image;
    Environment environment;
    FileDescriptor extra_descriptor;  ///< As in UserProcess::fork_process.
    /// The process exists, or cannot be created. Its first command must follow.
    std::function<void(const Status&)> on_started;
  };

  explicit WarmTemplates(WorkerContext& context);
  ~WarmTemplates();

  /// Starts `process` from a template if one is ready. Otherwise executes the program, and calls on_started
  /// before it returns. The result must not outlive `process` or the definition.
  [[nodiscard]] PendingOperation start_process(UserProcess& process, Launch launch);
  /// Makes the template of the stage's program load `libraries`, and creates it if necessary.
  void load_libraries(const proto::DefineStage& definition, const std::string& libraries);

 private:
  struct Template;
  struct PendingLaunch;

  Template* find_template(const proto::DefineStage& definition);
  Result<Template*> create_template(const proto::DefineStage& definition);
  Status send_spawn(Template& source, const std::shared_ptr<PendingLaunch>& pending);
  void handle_message(Template& source, const proto::ProcessMessage& message);
  /// Executes the programs that wait for it instead.
  void discard_template(Template& source, std::string_view reason);
  void restart_timer(Template& source);

  WorkerContext& context_;
  std::list<Template> templates_;  ///< The most recently used is first.
};

}  // namespace lockstep
