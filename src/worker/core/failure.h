#pragma once

#include "common/error_message.h"
#include "common/failure_message.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// Returns a failure of one rank or task that counts against Stage.max_user_failures.
inline proto::Failure make_user_failure(const Status& status, uint32_t process_index) {
  proto::Failure failure = make_infrastructure_failure(status);
  failure.set_is_user_failure(true);
  failure.set_process_index(process_index);
  return failure;
}

}  // namespace lockstep
