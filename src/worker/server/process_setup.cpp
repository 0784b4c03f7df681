#include "worker/server/process_setup.h"

#include <unistd.h>

#include "common/rank_resources.h"
#include "worker/server/worker_directory.h"

namespace lockstep {
namespace {

bool is_launcher_variable(std::string_view entry) {
  return entry.starts_with("PMI_") || (entry.starts_with("PMIX_") && !entry.starts_with("PMIX_MCA_")) ||
         entry.starts_with("LOCKSTEP_CLUSTER=") || entry.starts_with("LOCKSTEP_RUNTIME_FD=");
}

/// A copy of a program in the worker's cache cannot find the libraries of the relocatable archive by itself.
void add_bundled_libraries(Environment& environment) {
  static const std::filesystem::path directory = [] {
    std::error_code error;
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
    return std::filesystem::canonical(program.parent_path() / "../lib/bundled", error);
  }();
  if (directory.empty()) return;
  std::string& search_path = environment["LD_LIBRARY_PATH"];
  search_path += (search_path.empty() ? "" : ":") + directory.native();
}

}  // namespace

bool is_uploaded(const proto::Program& program) {
  return !program.arguments().empty() &&
         std::ranges::count(program.files(), program.arguments(0), &proto::ProgramFile::name) > 0;
}

ProcessImage make_process_image(const WorkerConfiguration& configuration,
                                const proto::DefineStage& definition,
                                const std::filesystem::path& program_directory) {
  const proto::Program& program = definition.program();
  ProcessImage image{.arguments = {program.arguments().begin(), program.arguments().end()},
                     .working_directories = {program.working_directory(),
                                             configuration.data_directory / kWorkingDirectoryName},
                     .nice_increment = definition.stage().kind() == proto::STAGE_KIND_SERVICE
                                           ? kServiceNiceIncrement
                                           : kSlotNiceIncrement};
  if (const char* search_path = std::getenv("PATH")) image.search_path = search_path;
  for (const std::string& entry : program.environment()) {
    if (entry.starts_with("PATH=")) image.search_path = entry.substr(entry.find('=') + 1);
  }
  if (is_uploaded(program)) image.arguments[0] = program_directory / image.arguments[0];
  return image;
}

Environment make_program_environment(const WorkerConfiguration& configuration,
                                     const proto::DefineStage& definition) {
  Environment environment = get_inherited_environment();
  // A slot is one core, so numerical libraries must not start a thread for each core of the machine.
  environment.try_emplace("OMP_NUM_THREADS", "1");
  if (const uint32_t core_count = get_rank_resources(definition.stage()).core_count;
      core_count > 1 || definition.program().uses_runtime()) {
    for (const char* name : {"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"})
      environment[name] = std::to_string(core_count);
  }
  for (const std::string& entry : definition.program().environment()) set_variable(environment, entry);
  if (definition.program().uses_runtime() && is_uploaded(definition.program()))
    add_bundled_libraries(environment);
  environment["LOCKSTEP_WORKER_ID"] = std::to_string(configuration.worker_id);
  const proto::StageKind kind = definition.stage().kind();
  if (definition.program().uses_runtime() || kind == proto::STAGE_KIND_GANG) {
    environment["LOCKSTEP_RUNTIME_FD"] = std::to_string(kRuntimeDescriptor);
  }
  if (kind == proto::STAGE_KIND_SERVICE) {
    environment["LOCKSTEP_USER"] = definition.user();
    environment["LOCKSTEP_WORKER_HOST"] = configuration.advertised_host;
  }
  return environment;
}

Environment make_stage_environment(const WorkerConfiguration& configuration,
                                   const proto::DefineStage& definition,
                                   const std::filesystem::path& program_directory) {
  Environment environment = make_program_environment(configuration, definition);
  environment["LOCKSTEP_JOB_ID"] = std::to_string(definition.job_id());
  environment["LOCKSTEP_PROGRAM_DIRECTORY"] = program_directory;
  return environment;
}

Environment get_inherited_environment() {
  Environment environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!is_launcher_variable(*entry)) set_variable(environment, *entry);
  }
  return environment;
}

void set_variable(Environment& environment, std::string_view entry) {
  const std::string_view name = entry.substr(0, entry.find('='));
  environment[std::string(name)] = entry.substr(std::min(name.size() + 1, entry.size()));
}

Environment merge_environments(const Environment& defaults, Environment overrides) {
  overrides.insert(defaults.begin(), defaults.end());
  return overrides;
}

}  // namespace lockstep
