#include "scan/program/used_schedule.h"

#include "ptycho/solver/update_rule.h"

namespace lockstep::ptycho {

UpdateSchedule find_used_schedule(const SolverParameters& parameters, uint32_t probe_mode_count,
                                  PositionMode position_mode) {
  ScanModel model;
  model.mode_count = probe_mode_count;
  model.placement.position_mode = position_mode;
  const UpdateRule rule = make_update_rule(parameters, model);
  return {.mode = rule.object_delay > 0 ? UpdateMode::kPipelined : UpdateMode::kSynchronous,
          .object_delay = rule.object_delay,
          .probe_interval = rule.probe_interval,
          .probe_delay = rule.probe_delay};
}

}  // namespace lockstep::ptycho
