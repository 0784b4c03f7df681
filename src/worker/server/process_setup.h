// The arguments, environment and priority of a stage's processes (docs/formats/runtime-protocol.md).
#pragma once

#include "cluster/configuration.h"
#include "common/runtime_protocol.h"
#include "process/forked_process.h"
#include "proto/worker.pb.h"

namespace lockstep {

inline constexpr char kGpuVariable[] = "CUDA_VISIBLE_DEVICES";

// Workers, coordinators and etcd must keep answering heartbeats while user code saturates the CPUs. Services
// precede other user code, because a detector does not wait for its receiver.
inline constexpr int kServiceNiceIncrement = 3;
inline constexpr int kSlotNiceIncrement = 15;

/// Whether the executable is one of the program's files.
bool is_uploaded(const proto::Program& program);

ProcessImage make_process_image(const WorkerConfiguration& configuration,
                                const proto::DefineStage& definition,
                                const std::filesystem::path& program_directory);

/// Returns the variables of the stage that do not depend on its job.
Environment make_program_environment(const WorkerConfiguration& configuration,
                                     const proto::DefineStage& definition);

/// Returns the variables that all processes of the stage share.
Environment make_stage_environment(const WorkerConfiguration& configuration,
                                   const proto::DefineStage& definition,
                                   const std::filesystem::path& program_directory);

/// Returns the worker's own variables, without those of the launcher that started it.
Environment get_inherited_environment();

/// Sets a variable from the form NAME=VALUE.
void set_variable(Environment& environment, std::string_view entry);

/// Returns the variables of both. Those of `overrides` take precedence.
Environment merge_environments(const Environment& defaults, Environment overrides);

}  // namespace lockstep
