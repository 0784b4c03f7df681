// Blocking requests to one running etcd member. They can raise SIGPIPE.
#pragma once

#include "cluster/etcd_configuration.h"
#include "metadata/etcd_connection.h"

namespace lockstep::etcd_guard {

inline constexpr Duration kRequestTimeout = std::chrono::seconds(3);

EtcdOptions make_member_options(const EtcdConfiguration& configuration, const EtcdMember& server);
Result<std::unique_ptr<etcd::MemberConnection>> connect_to_member(const EtcdConfiguration& configuration,
                                                                  const EtcdMember& server,
                                                                  Duration timeout = kRequestTimeout);

/// Returns once `server` has applied a new log entry, which changes no key.
Status commit_empty_write(const EtcdConfiguration& configuration, const EtcdMember& server);

/// Writes kRecoveryRequestKey through the configuration's own member, and deposes the leading coordinator.
Status request_recovery(const EtcdConfiguration& configuration);

/// Returns the etcd version that `server` runs, such as "3.4.23".
Result<std::string> query_member_version(const EtcdConfiguration& configuration, const EtcdMember& server);

/// Makes `target` the Raft leader.
Status transfer_leadership(const EtcdConfiguration& configuration, const EtcdMember& target);

/// Removes the configuration's own member through `server` and adds it under a new member ID.
/// Returns the value for its --initial-cluster. Can be repeated after a failure at any step.
Result<std::string> replace_own_member(const EtcdConfiguration& configuration, const EtcdMember& server);

/// Returns the result of an interrupted replace_own_member, if `server` and the own member, which has never
/// started, are the only members. They have no quorum with which to repeat the replacement.
std::optional<std::string> find_interrupted_join(const EtcdConfiguration& configuration,
                                                 const EtcdMember& server);

/// Discards old revisions, defragments every member and clears their NOSPACE alarms.
Status reclaim_space(const EtcdConfiguration& configuration);

std::string format_url(const Endpoint& endpoint);

}  // namespace lockstep::etcd_guard
