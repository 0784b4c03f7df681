// Converts a StageKey to and from its stored form.
#pragma once

#include "proto/scheduling_records.pb.h"
#include "scheduler/scheduling_types.h"

namespace lockstep {

inline proto::StageReference encode_stage_key(StageKey stage) {
  proto::StageReference reference;
  reference.set_job_id(stage.job_id.value);
  reference.set_stage_index(stage.stage_index);
  return reference;
}

inline StageKey decode_stage_key(const proto::StageReference& reference) {
  return {{reference.job_id()}, reference.stage_index()};
}

}  // namespace lockstep
