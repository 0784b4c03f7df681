#pragma once

#include "collectives/communicator_factory.h"

namespace lockstep {

/// Gets connections to other nodes' ranks from the worker, through the link socket of StartRank.
class WorkerLinkProvider final : public LinkProvider {
 public:
  explicit WorkerLinkProvider(FileDescriptor socket) : socket_(std::move(socket)) {}

  Status request_link(uint32_t peer_rank, uint32_t channel) override;
  int poll_descriptor() const override { return socket_.get(); }
  Result<std::optional<OpenedLink>> receive_link() override;

 private:
  FileDescriptor socket_;
};

}  // namespace lockstep
