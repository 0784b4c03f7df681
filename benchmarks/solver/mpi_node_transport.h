// The messages of a SumExchange, on MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include <list>

#include "lockstep/node_transport.h"

namespace lockstep {

/// Each rank counts as one node. No message is ever discarded, so no node may be detached.
class MpiNodeTransport final : public NodeTransport {
 public:
  MpiNodeTransport(int transport_index, bool is_single_host)
      : tag_(kFirstTag + transport_index), is_single_host_(is_single_host) {}

  bool is_single_host() const override { return is_single_host_; }
  void prepare_link(uint32_t) override {}

  void send_message(uint32_t node_index, ByteSpan bytes, bool) override {
    Send& send = sends_.emplace_back(Send{{bytes.begin(), bytes.end()}});
    MPI_Isend(send.bytes.data(), static_cast<int>(bytes.size()), MPI_BYTE, static_cast<int>(node_index), tag_,
              MPI_COMM_WORLD, &send.request);
  }
  void discard_messages(uint32_t) override {}
  Status flush_messages() override {
    for (Send& send : sends_) MPI_Wait(&send.request, MPI_STATUS_IGNORE);
    sends_.clear();
    return {};
  }

  Status receive_messages(std::vector<NodeMessage>& messages) override {
    sends_.remove_if([](Send& send) {
      int has_ended = 0;
      MPI_Test(&send.request, &has_ended, MPI_STATUS_IGNORE);
      return has_ended != 0;
    });
    while (true) {
      int has_message = 0;
      int size_bytes = 0;
      MPI_Status envelope;
      MPI_Iprobe(MPI_ANY_SOURCE, tag_, MPI_COMM_WORLD, &has_message, &envelope);
      if (has_message == 0) return {};
      MPI_Get_count(&envelope, MPI_BYTE, &size_bytes);
      messages.push_back({static_cast<uint32_t>(envelope.MPI_SOURCE), std::vector<std::byte>(size_bytes)});
      MPI_Recv(messages.back().bytes.data(), size_bytes, MPI_BYTE, envelope.MPI_SOURCE, tag_, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
    }
  }
  Status wait_for_message(const Wait&) override {
    MPI_Probe(MPI_ANY_SOURCE, tag_, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return {};
  }

  Duration take_link_delay() override { return {}; }

 private:
  /// Above the tags of the solver's sends.
  static constexpr int kFirstTag = 1000;

  struct Send {
    std::vector<std::byte> bytes;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  int tag_;
  bool is_single_host_;
  std::list<Send> sends_;
};

}  // namespace lockstep
