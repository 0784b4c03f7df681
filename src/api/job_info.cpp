#include "lockstep/job_info.h"

#include <array>

namespace lockstep {

std::string_view to_string(JobState state) {
  return std::array{"queued", "running", "succeeded", "failed", "cancelled"}.at(static_cast<size_t>(state));
}

std::string_view to_string(AttemptState state) {
  return std::array{"launching", "running", "fenced", "committed"}.at(static_cast<size_t>(state));
}

std::string_view to_string(StageKind kind) {
  return std::array{"task", "gang", "service"}.at(static_cast<size_t>(kind));
}

}  // namespace lockstep
