#include "worker/server/gang_network.h"

#include "process/descriptor_pair.h"
#include "worker/core/failure.h"
#include "worker/core/gang_machine.h"

namespace lockstep {
namespace {

/// A fragment crosses a link of 1 Mbit/s that eight children share within the shortest heartbeat timeout.
constexpr size_t kFragmentSizeBytes = size_t{16} << 10;
/// Bounds the bytes that precede a ping, in the send queue and again in the socket.
constexpr size_t kMaximumUnsentSizeBytes = 2 * kFragmentSizeBytes;
constexpr size_t kMaximumPeerMessageSizeBytes = size_t{256} << 20;
constexpr size_t kMaximumLinkRequestSizeBytes = 64;

proto::LinkOpened describe_link(uint32_t peer_rank, uint32_t channel, bool is_initiator) {
  proto::LinkOpened description;
  description.set_peer_rank(peer_rank);
  description.set_channel(channel);
  description.set_is_initiator(is_initiator);
  return description;
}

}  // namespace

GangNetwork::GangNetwork(EventLoop& loop, GangPort& port, GangMachine& machine)
    : loop_(loop), port_(port), machine_(machine) {
  port_.add_receiver(machine_.attempt_id(), std::bind_front(&GangNetwork::handle_accepted, this));
}

GangNetwork::~GangNetwork() { port_.remove_receiver(machine_.attempt_id()); }

proto::GangHello GangNetwork::make_hello(uint32_t target_node_index) const {
  proto::GangHello hello;
  hello.set_attempt_id(machine_.attempt_id().value);
  hello.set_source_node_index(machine_.topology().node_index());
  hello.set_target_node_index(target_node_index);
  return hello;
}

void GangNetwork::handle_accepted(const proto::GangHello& hello, FileDescriptor socket) {
  const GangTopology& topology = machine_.topology();
  const uint32_t node_index = hello.source_node_index();
  if (hello.target_node_index() != topology.node_index() || node_index >= topology.node_count()) return;
  if (!hello.has_rank_link()) {
    if (topology.find_child(node_index) && !peers_[node_index].connection)
      attach_peer(node_index, std::move(socket));
    return;
  }
  const proto::GangHello::RankLink& link = hello.rank_link();
  const uint32_t local_rank = link.target_rank() - topology.first_local_rank();
  if (local_rank >= topology.local_rank_count()) return;
  machine_.handle_link_opened(node_index);
  watch_connection(socket, node_index, local_rank);
  deliver_rank_link(
      {local_rank, describe_link(link.source_rank(), link.channel(), false), std::move(socket)});
}

void GangNetwork::send_to_peer(uint32_t node_index, const proto::PeerMessage& message) {
  std::string bytes = message.SerializeAsString();
  const std::unique_ptr<Connection>& connection = peers_[node_index].connection;
  if (connection && bytes.size() <= kFragmentSizeBytes && (message.has_ping() || message.has_abort()))
    return connection->send(std::move(bytes));
  if (bytes.size() <= kFragmentSizeBytes) return send_frame(node_index, std::move(bytes));
  proto::PeerMessage envelope;
  envelope.set_attempt_id(message.attempt_id());
  for (size_t offset = 0; offset < bytes.size(); offset += kFragmentSizeBytes) {
    envelope.mutable_fragment()->set_content(bytes.substr(offset, kFragmentSizeBytes));
    envelope.mutable_fragment()->set_is_last(offset + kFragmentSizeBytes >= bytes.size());
    send_frame(node_index, envelope.SerializeAsString());
  }
}

void GangNetwork::send_frame(uint32_t node_index, std::string frame) {
  Peer& peer = peers_[node_index];
  peer.unsent_frames.push_back(std::move(frame));
  if (peer.connection) return send_queued_frames(peer);
  if (peer.connect_operation || node_index > machine_.topology().node_index()) return;
  peer.connect_operation = port_.connect_to_peer(
      machine_.launch().nodes(node_index).address(), make_hello(node_index),
      machine_.get_connection_timeout(), [this, node_index](Result<FileDescriptor> socket) {
        if (!socket.ok()) return machine_.handle_peer_disconnected(node_index, socket.status());
        attach_peer(node_index, std::move(*socket));
      });
}

void GangNetwork::send_queued_frames(Peer& peer) {
  while (!peer.unsent_frames.empty() && peer.connection->get_queued_size_bytes() < kMaximumUnsentSizeBytes) {
    peer.connection->send(std::move(peer.unsent_frames.front()));
    peer.unsent_frames.pop_front();
  }
}

void GangNetwork::watch_connection(const FileDescriptor& socket, uint32_t node_index,
                                   std::optional<uint32_t> local_rank) {
  if (local_rank) {
    // More frequent retransmissions of full segments by many connections would fill a slow link.
    limit_retransmission_delay(socket, machine_.get_connection_timeout() / 4);
  } else {
    limit_retransmission_delay(socket);
  }
  Result<FileDescriptor> duplicate = socket.duplicate();
  if (!duplicate.ok()) return machine_.handle_failure(make_infrastructure_failure(duplicate.status()));
  watched_connections_.push_back({node_index, local_rank, *std::move(duplicate)});
}

std::optional<uint32_t> GangNetwork::find_stalled_connection(Duration active_time, Duration timeout) {
  for (WatchedConnection& connection : watched_connections_) {
    connection.progress.add_sample(sample_connection(connection.socket), active_time);
    if (connection.progress.get_stall_duration() >= timeout) return connection.node_index;
  }
  return std::nullopt;
}

bool GangNetwork::is_transferring(uint32_t local_rank) const {
  return std::ranges::any_of(watched_connections_, [&](const WatchedConnection& connection) {
    return connection.local_rank == local_rank && connection.progress.is_transferring();
  });
}

bool GangNetwork::has_closed_link(uint32_t local_rank) const {
  return std::ranges::any_of(watched_connections_, [&](const WatchedConnection& connection) {
    return connection.local_rank == local_rank && sample_connection(connection.socket).is_closed;
  });
}

void GangNetwork::attach_peer(uint32_t node_index, FileDescriptor socket) {
  Peer& peer = peers_[node_index];
  ConnectionCallbacks callbacks{.on_frame =
                                    std::bind_front(&GangNetwork::handle_peer_frame, this, node_index)};
  callbacks.on_closed = [this, node_index, &peer](const Status& reason) {
    // A healthy peer that ends the attempt during the handshake closes without a message.
    machine_.handle_peer_disconnected(
        node_index, peer.has_sent_message ? reason : Status(ErrorCode::kAborted, reason.message()));
  };
  callbacks.on_drained = [&peer] { send_queued_frames(peer); };
  watch_connection(socket, node_index, std::nullopt);
  limit_unsent_bytes(socket, kMaximumUnsentSizeBytes);
  peer.connection = Connection::create(loop_, std::move(socket), std::move(callbacks),
                                       {.maximum_frame_size_bytes = 2 * kFragmentSizeBytes});
  send_queued_frames(peer);
}

void GangNetwork::handle_peer_frame(uint32_t node_index, const Frame& frame) {
  Peer& peer = peers_[node_index];
  peer.has_sent_message = true;
  proto::PeerMessage message;
  bool is_valid =
      message.ParseFromString(frame.bytes) && peer.received_fragments.size() < kMaximumPeerMessageSizeBytes;
  if (is_valid && message.has_fragment()) {
    peer.received_fragments += message.fragment().content();
    if (message.fragment().is_last())
      is_valid = message.ParseFromString(std::exchange(peer.received_fragments, {}));
  }
  if (is_valid) return machine_.handle_peer_message(node_index, std::move(message));
  machine_.handle_peer_disconnected(
      node_index, make_error(ErrorCode::kInvalidArgument, "a message is malformed or exceeds {} bytes",
                             kMaximumPeerMessageSizeBytes));
}

Result<FileDescriptor> GangNetwork::create_link_socket() {
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
  const auto local_rank = static_cast<uint32_t>(link_sockets_.size());
  link_sockets_.push_back(
      Connection::create(loop_, std::move(sockets.parent_end),
                         {.on_frame = std::bind_front(&GangNetwork::open_rank_link, this, local_rank)},
                         {.maximum_frame_size_bytes = kMaximumLinkRequestSizeBytes}));
  for (RankLink& link : std::exchange(early_links_, {})) deliver_rank_link(std::move(link));
  return std::move(sockets.child_end);
}

void GangNetwork::open_rank_link(uint32_t local_rank, const Frame& frame) {
  const GangTopology& topology = machine_.topology();
  const uint32_t rank = topology.first_local_rank() + local_rank;
  proto::OpenLink request;
  if (!request.ParseFromString(frame.bytes) || request.peer_rank() >= topology.rank_count()) {
    return machine_.handle_failure(make_user_failure(
        make_error(ErrorCode::kInvalidArgument, "rank {} sent an invalid OpenLink", rank), rank));
  }
  const uint32_t node_index = topology.get_node_of_rank(request.peer_rank());
  proto::GangHello hello = make_hello(node_index);
  hello.mutable_rank_link()->set_source_rank(rank);
  hello.mutable_rank_link()->set_target_rank(request.peer_rank());
  hello.mutable_rank_link()->set_channel(request.channel());
  machine_.handle_link_requested(node_index);
  const auto operation = link_operations_.emplace(link_operations_.end());
  *operation = port_.connect_to_peer(
      machine_.launch().nodes(node_index).address(), std::move(hello), machine_.get_connection_timeout(),
      [=, this](Result<FileDescriptor> socket) {
        if (!socket.ok()) return machine_.handle_peer_disconnected(node_index, socket.status());
        machine_.handle_link_opened(node_index);
        watch_connection(*socket, node_index, local_rank);
        deliver_rank_link(
            {local_rank, describe_link(request.peer_rank(), request.channel(), true), std::move(*socket)});
        link_operations_.erase(operation);
      });
}

void GangNetwork::deliver_rank_link(RankLink link) {
  if (link.local_rank >= link_sockets_.size()) return early_links_.push_back(std::move(link));
  std::vector<FileDescriptor> descriptors;
  descriptors.push_back(std::move(link.socket));
  link_sockets_[link.local_rank]->send(link.description.SerializeAsString(), std::move(descriptors));
}

}  // namespace lockstep
