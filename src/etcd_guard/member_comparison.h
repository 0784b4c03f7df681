// Finds a corrupt member by comparing the members' keys (docs/formats/etcd-guard.md#corruption).
// The functions block, and can raise SIGPIPE.
#pragma once

#include <stop_token>

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

/// Returns kDataLoss if two running members differ in their revision, or in a key, its value or its revision.
/// Any other error leaves the question open.
Status compare_members(const EtcdConfiguration& configuration, const EtcdMember& first,
                       const EtcdMember& second, const std::stop_token& stop_token = {});

/// Compares the two members other than the configuration's own.
Status compare_peers(const EtcdConfiguration& configuration, const std::stop_token& stop_token = {});

/// Succeeds if the other two members are equal, or after electing the only one that matches their digest.
Status prepare_replacement_source(const EtcdConfiguration& configuration);

/// Succeeds if the own member equals one of the other two.
Status find_equal_peer(const EtcdConfiguration& configuration);

/// Repeats the comparison of the own member with its peers. Returns true once it is corrupt and its
/// replacement would copy an intact member, and false after a stop request.
bool wait_for_corruption(const EtcdConfiguration& configuration, const std::stop_token& stop_token);

}  // namespace lockstep::etcd_guard
