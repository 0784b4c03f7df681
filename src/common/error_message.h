// Conversions between Status and its protocol message. Users of this header link lockstep_proto.
#pragma once

#include "lockstep/status.h"
#include "proto/common.pb.h"

namespace lockstep {

inline proto::Error to_proto(const Status& status) {
  proto::Error error;
  error.set_code(static_cast<uint32_t>(status.code()));
  error.set_message(status.message());
  return error;
}

inline Status to_status(const proto::Error& error) {
  return {static_cast<ErrorCode>(error.code()), error.message()};
}

}  // namespace lockstep
