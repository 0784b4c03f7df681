#pragma once

#include <cstdint>

namespace lockstep {

/// A program keeps the runtime with which it was linked, and runs only under a worker of the same version.
/// Increase it in each release that changes proto/runtime.proto or the status page.
inline constexpr uint32_t kRuntimeProtocolVersion = 2;

/// Converts the field `protocol_version`, which the messages of version 1 lack.
constexpr uint32_t get_protocol_version(uint32_t field_value) { return field_value == 0 ? 1 : field_value; }

/// The descriptor of a rank's PMI-1 socket.
inline constexpr int kPmiDescriptor = 4;

/// The descriptor of a process's socket to its worker.
inline constexpr int kRuntimeDescriptor = 3;
/// Makes a program a warm template. Its value is the Unix time before the template's exec.
inline constexpr char kWarmTemplateVariable[] = "LOCKSTEP_TEMPLATE_START_TIME";

}  // namespace lockstep
