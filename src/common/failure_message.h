// Conversion of a Status to the failure of an attempt. Users of this header link lockstep_proto.
#pragma once

#include "common/error_message.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// Returns a failure that counts against Stage.max_infrastructure_failures.
inline proto::Failure make_infrastructure_failure(const Status& status) {
  proto::Failure failure;
  *failure.mutable_error() = to_proto(status);
  return failure;
}

}  // namespace lockstep
