#include "collectives/transport/node_links.h"

namespace lockstep::collectives {
namespace {

/// Holds the usual messages of one peer, so that one system call reads them.
constexpr size_t kReadBufferSizeBytes = 128 * kKibibyte;

iovec make_iovec(ByteSpan bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

void append_bytes(std::vector<std::byte>& destination, ByteSpan bytes) {
  destination.insert(destination.end(), bytes.begin(), bytes.end());
}

}  // namespace

uint32_t NodeLinks::open_transport(Granularity granularity) {
  if (topology_.rank_count > 1) {
    link_source_.expect_links();
    read_buffer_.resize(kReadBufferSizeBytes);
  }
  uint32_t& index = next_transport_indices_[static_cast<size_t>(granularity)];
  inboxes_.try_emplace(index);
  ++open_transport_count_;
  return std::exchange(index, index + 2);
}

void NodeLinks::close_transport(uint32_t transport_index) {
  inboxes_.erase(transport_index);
  --open_transport_count_;
}

void NodeLinks::prepare_link(uint32_t rank) {
  if (topology_.rank < rank) request_link(rank);
  links_[rank].is_requested = true;
}

void NodeLinks::request_link(uint32_t rank) {
  Link& link = links_[rank];
  if (link.connections.empty() && !std::exchange(link.is_requested, true))
    link_source_.request_link(rank, LinkChannel::kNodeMessages);
}

void NodeLinks::send_message(uint32_t transport_index, uint32_t rank, ByteSpan bytes, bool is_discardable) {
  if (!executor_.status().ok()) return;
  request_link(rank);
  Link& link = links_[rank];
  const MessageId id{transport_index, link.next_sent_number++};
  submit_message(rank, id, {}, bytes, is_discardable);
  if (!is_discardable) detours_.add_message(rank, id, bytes, link.sent_size_bytes, Clock::now());
}

void NodeLinks::send_detour_message(uint32_t rank, ByteSpan header, ByteSpan payload) {
  submit_message(rank, {kDetourTransportIndex}, header, payload, /*is_discardable=*/false);
}

void NodeLinks::submit_message(uint32_t rank, MessageId id, ByteSpan prefix, ByteSpan bytes,
                               bool is_discardable) {
  Link& link = links_[rank];
  const Header header{attempt_id_.value, id, prefix.size() + bytes.size(), Clock::now().time_since_epoch(),
                      std::exchange(link.next_reported_transit, link.minimum_transit)};
  const std::array<ByteSpan, 3> parts{std::as_bytes(std::span(&header, 1)), prefix, bytes};
  const size_t size_bytes = sizeof(header) + header.size_bytes;
  link.sent_size_bytes += size_bytes;
  size_t written_size_bytes = 0;
  if (!link.connections.empty()) {
    ByteChannel& channel = *link.connections.front().channel;
    std::array buffers{make_iovec(parts[0]), make_iovec(parts[1]), make_iovec(parts[2])};
    if (link.queue.empty() && channel.is_writable()) written_size_bytes = channel.write_some(buffers);
    if (written_size_bytes == size_bytes || channel.is_closed()) return;
  }
  queued_size_bytes_ += size_bytes - written_size_bytes;
  if (queued_size_bytes_ > kMaximumQueuedSizeBytes) {
    executor_.report_error(make_error(
        ErrorCode::kResourceExhausted,
        "rank {} has queued more than {} bytes for ranks that lag, of which {} messages are for rank {}",
        topology_.rank, kMaximumQueuedSizeBytes, link.queue.size(), rank));
    return;
  }
  QueuedMessage& message = link.queue.emplace_back(QueuedMessage{.transport_index = id.transport_index,
                                                                 .is_discardable = is_discardable,
                                                                 .has_begun = written_size_bytes > 0});
  message.bytes.reserve(size_bytes - written_size_bytes);
  for (const ByteSpan part : parts) {
    append_bytes(message.bytes, clip_span(part, written_size_bytes, part.size()));
    written_size_bytes -= std::min(written_size_bytes, part.size());
  }
}

LinkDetours::LinkStatus NodeLinks::get_link_status(uint32_t rank) {
  const auto entry = links_.find(rank);
  if (entry == links_.end()) return {};
  const Link& link = entry->second;
  return {!link.connections.empty() && !link.connections.front().channel->is_closed(),
          link.next_received_number, link.receive_time};
}

uint64_t NodeLinks::count_acknowledged_bytes(uint32_t rank) {
  const Link& link = links_[rank];
  if (link.connections.empty()) return 0;
  const ByteChannel& channel = *link.connections.front().channel;
  if (channel.is_closed()) return link.sent_size_bytes;
  uint64_t pending_size_bytes = channel.count_unacknowledged_bytes();
  for (const QueuedMessage& message : link.queue)
    pending_size_bytes += message.bytes.size() - message.written_size_bytes;
  return link.sent_size_bytes - std::min(pending_size_bytes, link.sent_size_bytes);
}

void NodeLinks::discard_messages(uint32_t transport_index, uint32_t rank) {
  Link& link = links_[rank];
  link.discarding_transports.insert(transport_index);
  link.queue.remove_if([&](const QueuedMessage& message) {
    if (!message.is_discardable || message.has_begun || message.transport_index != transport_index)
      return false;
    queued_size_bytes_ -= message.bytes.size();
    return true;
  });
}

std::optional<uint32_t> NodeLinks::find_unflushed_rank(uint32_t transport_index) const {
  for (const auto& [rank, link] : links_) {
    if (!link.discarding_transports.contains(transport_index) &&
        std::ranges::find(link.queue, transport_index, &QueuedMessage::transport_index) != link.queue.end())
      return rank;
  }
  return std::nullopt;
}

bool NodeLinks::advance_transfers() {
  while (std::optional<LinkSource::Link> link = link_source_.take_link(LinkChannel::kNodeMessages))
    links_[link->peer_rank].connections.push_back({std::move(link->bytes)});
  bool has_progress = false;
  for (auto& [rank, link] : links_) {
    if (!link.queue.empty() && !link.connections.empty()) has_progress |= write_messages(link);
    for (Connection& connection : link.connections) has_progress |= read_messages(rank, connection);
  }
  for (const NodeMessage& message : std::exchange(detour_messages_, {})) {
    if (!detours_.handle_message(message.node_index, message.bytes, Clock::now()))
      executor_.report_error(
          make_error(ErrorCode::kInternal, "rank {} sent a malformed detour message", message.node_index));
  }
  if (detours_.get_next_deadline() != TimePoint::max()) detours_.check_links(Clock::now());
  return has_progress;
}

bool NodeLinks::write_messages(Link& link) {
  ByteChannel& channel = *link.connections.front().channel;
  bool has_progress = false;
  // A rank that has closed its connection needs no message. If it has failed, the workers report that.
  while (!link.queue.empty() && (channel.is_writable() || channel.is_closed())) {
    QueuedMessage& message = link.queue.front();
    iovec buffer = make_iovec(ByteSpan(message.bytes).subspan(message.written_size_bytes));
    const size_t size_bytes = channel.is_closed() ? buffer.iov_len : channel.write_some({&buffer, 1});
    has_progress |= size_bytes > 0;
    message.has_begun |= size_bytes > 0;
    message.written_size_bytes += size_bytes;
    queued_size_bytes_ -= size_bytes;
    if (size_bytes == buffer.iov_len) link.queue.pop_front();
  }
  return has_progress;
}

bool NodeLinks::read_messages(uint32_t rank, Connection& connection) {
  bool has_progress = false;
  while (connection.channel->is_readable() && executor_.status().ok()) {
    iovec buffer = make_iovec(read_buffer_);
    ByteSpan bytes(read_buffer_.data(), connection.channel->read_some({&buffer, 1}));
    has_progress |= !bytes.empty();
    while (!bytes.empty() && executor_.status().ok()) parse_bytes(rank, connection, bytes);
  }
  return has_progress;
}

void NodeLinks::parse_bytes(uint32_t rank, Connection& connection, ByteSpan& bytes) {
  Header& header = connection.header;
  if (connection.header_size_bytes < sizeof(header)) {
    const ByteSpan part = clip_span(bytes, 0, sizeof(header) - connection.header_size_bytes);
    copy_bytes(part, reinterpret_cast<std::byte*>(&header) + connection.header_size_bytes);
    bytes = bytes.subspan(part.size());
    connection.header_size_bytes += part.size();
    if (connection.header_size_bytes < sizeof(header)) return;
    if (header.attempt_id != attempt_id_.value || header.size_bytes > kMaximumQueuedSizeBytes) {
      executor_.report_error(
          make_error(ErrorCode::kAborted,
                     "rejected a message of {} bytes from rank {} with attempt_id {:x}, expected {:x}",
                     header.size_bytes, rank, header.attempt_id, attempt_id_.value));
      return;
    }
    connection.payload.reserve(header.size_bytes);
  }
  const ByteSpan part = clip_span(bytes, 0, header.size_bytes - connection.payload.size());
  append_bytes(connection.payload, part);
  bytes = bytes.subspan(part.size());
  if (connection.payload.size() < header.size_bytes) return;
  // The difference of the clocks cancels in the sum of both directions.
  Link& link = links_[rank];
  link.receive_time = Clock::now();
  const Duration transit = link.next_reported_transit =
      link.receive_time.time_since_epoch() - header.send_time;
  link.minimum_transit = std::min(link.minimum_transit, transit);
  if (header.reverse_transit != kUnknownTransit)
    link.longest_round_trip =
        std::max(link.longest_round_trip.value_or(Duration()), transit + header.reverse_transit);
  connection.header_size_bytes = 0;
  std::vector<std::byte> payload = std::exchange(connection.payload, {});
  if (header.id.transport_index == kDetourTransportIndex) {
    detour_messages_.push_back({rank, std::move(payload)});
  } else if (!precedes(header.id.number,
                       link.next_received_number)) {  // Otherwise a detour has delivered it.
    deliver_message(rank, header.id, std::move(payload));
  }
}

void NodeLinks::deliver_message(uint32_t rank, MessageId id, std::vector<std::byte> bytes) {
  links_[rank].next_received_number = id.number + 1;
  if (id.transport_index >= next_transport_indices_[id.transport_index % 2] ||
      inboxes_.contains(id.transport_index))
    inboxes_[id.transport_index].push_back({rank, std::move(bytes)});
}

Duration NodeLinks::take_link_delay() {
  std::vector<Duration> round_trips;
  for (auto& [rank, link] : links_) {
    if (link.longest_round_trip) round_trips.push_back(*std::exchange(link.longest_round_trip, std::nullopt));
  }
  if (round_trips.empty()) return {};
  const auto median = round_trips.begin() + (std::ssize(round_trips) - 1) / 2;
  std::ranges::nth_element(round_trips, median);
  return *median;
}

std::optional<uint32_t> NodeLinks::find_disconnected_rank() const {
  const auto entry = awaited_rank_ ? links_.find(*awaited_rank_) : links_.end();
  const auto is_closed = [](const Connection& connection) { return connection.channel->is_closed(); };
  if (entry == links_.end() || std::ranges::none_of(entry->second.connections, is_closed))
    return std::nullopt;
  return entry->first;
}

}  // namespace lockstep::collectives
