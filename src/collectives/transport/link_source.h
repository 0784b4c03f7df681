#pragma once

#include <deque>

#include "collectives/communicator_factory.h"
#include "collectives/executor.h"
#include "collectives/transport/byte_channel.h"

namespace lockstep::collectives {

/// Node messages have their own connections, so that a backlog of them delays no collective.
enum class LinkChannel : uint8_t { kCollectives, kNodeMessages };

/// Divides the links of a LinkProvider between the channels. It reports errors to the executor.
class LinkSource {
 public:
  struct Link {
    uint32_t peer_rank;
    std::unique_ptr<ByteChannel> bytes;
  };

  LinkSource(Poller& poller, Executor& executor, std::unique_ptr<LinkProvider> provider)
      : poller_(poller), executor_(executor), provider_(std::move(provider)) {}

  /// Makes the poller watch for links. Until then, take_link returns none.
  void expect_links();
  void request_link(uint32_t peer_rank, LinkChannel channel);
  /// Uses the events that the poller has collected.
  std::optional<Link> take_link(LinkChannel channel);

 private:
  Status accept_links();

  Poller& poller_;
  Executor& executor_;
  std::unique_ptr<LinkProvider> provider_;
  std::optional<Poller::Readiness> readiness_;
  std::array<std::deque<Link>, 2> accepted_links_;  ///< By channel.
};

}  // namespace lockstep::collectives
