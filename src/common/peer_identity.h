// The authenticated identity of the other end of a connection.
#pragma once

#include <string>

namespace lockstep {

enum class PeerRole { kUser, kAdministrator, kWorker, kCoordinator };

inline std::string_view to_string(PeerRole role) {
  constexpr std::string_view kNames[] = {"user", "administrator", "worker", "coordinator"};
  return kNames[static_cast<size_t>(role)];
}

struct PeerIdentity {
  std::string name;
  PeerRole role = PeerRole::kUser;
};

}  // namespace lockstep
