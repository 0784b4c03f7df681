// Summarizes where the time of a gang's nodes went (docs/explain.md).
#pragma once

#include "proto/profile.pb.h"

namespace lockstep {

using NodeProfiles = google::protobuf::RepeatedPtrField<proto::NodeProfile>;

proto::GangProfile summarize_profiles(const NodeProfiles& nodes);

}  // namespace lockstep
