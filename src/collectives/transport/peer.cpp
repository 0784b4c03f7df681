#include "collectives/transport/peer.h"

namespace lockstep::collectives {
namespace {

constexpr size_t kMaximumBufferCount = 256;

bool is_same_message(const MessageHeader& left, const MessageHeader& right) {
  return left.sequence_number == right.sequence_number && left.tag == right.tag &&
         left.communicator_id == right.communicator_id;
}

OperationRecord get_record(const MessageHeader& header) {
  return {header.sequence_number, header.hash, unpack_arguments(header.packed_arguments, header.count)};
}

bool is_untyped(const OperationArguments& arguments) {
  return arguments.data_type == 0 && arguments.type_digest == 0;
}

bool has_matching_type(const MessageHeader& left, const MessageHeader& right) {
  const OperationArguments first = get_record(left).arguments;
  const OperationArguments second = get_record(right).arguments;
  if (is_untyped(first) || is_untyped(second)) return true;
  return first.data_type == second.data_type && first.type_digest == second.type_digest;
}

void fill_buffers(Transfer& receive, ByteSpan bytes) {
  while (!bytes.empty()) {
    const iovec& buffer = receive.buffers[receive.buffer_index];
    const size_t size_bytes = std::min(bytes.size(), buffer.iov_len);
    std::memcpy(buffer.iov_base, bytes.data(), size_bytes);
    receive.consume_bytes(size_bytes);
    bytes = bytes.subspan(size_bytes);
  }
}

}  // namespace

Status make_mismatch_error(uint32_t rank, const OperationRecord& record, uint32_t other_rank,
                           const OperationRecord& other_record) {
  if (record.arguments == other_record.arguments) {
    const bool has_counts = record.arguments.kind == static_cast<OperationKind>(CollectiveKind::kAllToAllV);
    return make_error(
        ErrorCode::kInvalidArgument,
        "collective mismatch: rank {} and rank {} both called {}, but {}after different collectives", rank,
        other_rank, describe_arguments(record.arguments),
        has_counts
            ? "with input_counts and output_counts that disagree for a block that passes between them, or "
            : "");
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "collective mismatch at sequence number {}: rank {} called {}, but rank {} called {}",
                    record.sequence_number, rank, describe_arguments(record.arguments), other_rank,
                    describe_arguments(other_record.arguments));
}

void Transfer::consume_bytes(size_t size_bytes) {
  while (size_bytes > 0) {
    iovec& buffer = buffers[buffer_index];
    const size_t consumed_bytes = std::min(size_bytes, buffer.iov_len);
    buffer = {static_cast<std::byte*>(buffer.iov_base) + consumed_bytes, buffer.iov_len - consumed_bytes};
    size_bytes -= consumed_bytes;
    if (buffer.iov_len == 0) ++buffer_index;
  }
}

void Peer::add_channel(std::unique_ptr<ByteChannel> channel) {
  connections_.emplace_back().channel = std::move(channel);
}

bool Peer::is_closed() const {
  return std::ranges::any_of(connections_,
                             [](const Connection& connection) { return connection.channel->is_closed(); });
}

bool Peer::has_unmatched_receive(uint64_t communicator_id) const {
  return std::ranges::any_of(unmatched_receives_, [&](const Transfer* receive) {
    return receive->header.communicator_id == communicator_id;
  });
}

void Peer::post_send(Transfer& transfer) {
  transfer.buffers.insert(transfer.buffers.begin(), {&transfer.header, sizeof(MessageHeader)});
  sends_.push_back(&transfer);
  write_messages();
}

void Peer::post_receive(Transfer& transfer) {
  ++receive_count_;
  attempt_id_ = transfer.header.attempt_id;
  const auto message = std::ranges::find_if(buffered_messages_, [&](const BufferedMessage& candidate) {
    return !candidate.receive && is_same_message(candidate.transfer.header, transfer.header);
  });
  if (message == buffered_messages_.end()) return unmatched_receives_.push_back(&transfer);
  if (!accept_header(transfer, message->transfer.header)) return;
  message->receive = &transfer;
  if (message->transfer.is_complete) deliver_message(message);
}

bool Peer::advance_transfers() {
  bool has_progress = write_messages();
  for (Connection& connection : connections_) has_progress |= read_messages(connection);
  return has_progress;
}

bool Peer::write_messages() {
  if (connections_.empty()) return false;
  ByteChannel& channel = *connections_.front().channel;
  bool has_progress = false;
  while (!sends_.empty() && channel.is_writable()) {
    Transfer& send = *sends_.front();
    const size_t size_bytes =
        channel.write_some(clip_span(std::span(send.buffers), send.buffer_index, kMaximumBufferCount));
    has_progress |= size_bytes > 0;
    send.consume_bytes(size_bytes);
    send.is_complete = send.buffer_index == send.buffers.size();
    if (send.is_complete) sends_.pop_front();
  }
  return has_progress;
}

bool Peer::read_messages(Connection& connection) {
  bool has_progress = false;
  for (; receive_count_ > 0 && executor_.status().ok(); has_progress = true) {
    if (!connection.receive && connection.unparsed.size() >= sizeof(MessageHeader)) {
      begin_message(connection);
    } else if (connection.receive && connection.remaining_size_bytes == 0) {
      end_message(connection);
    } else if (!connection.channel->is_readable() || !read_bytes(connection)) {
      break;
    }
  }
  return has_progress;
}

// One call reads the rest of a payload and the start of the next message.
bool Peer::read_bytes(Connection& connection) {
  std::array<iovec, kMaximumBufferCount + 1> buffers;
  size_t buffer_count = 0;
  size_t payload_size_bytes = 0;
  for (; payload_size_bytes < connection.remaining_size_bytes && buffer_count < kMaximumBufferCount;
       ++buffer_count) {
    iovec buffer = connection.receive->buffers[connection.receive->buffer_index + buffer_count];
    buffer.iov_len = std::min(buffer.iov_len, connection.remaining_size_bytes - payload_size_bytes);
    payload_size_bytes += buffer.iov_len;
    buffers[buffer_count] = buffer;
  }
  const size_t unparsed_size_bytes = connection.unparsed.size();
  if (unparsed_size_bytes > 0) {
    std::memmove(connection.read_buffer.data(), connection.unparsed.data(), unparsed_size_bytes);
  }
  if (payload_size_bytes == connection.remaining_size_bytes) {
    buffers[buffer_count++] = {&connection.read_buffer[unparsed_size_bytes],
                               connection.read_buffer.size() - unparsed_size_bytes};
  }
  const size_t size_bytes = connection.channel->read_some({buffers.data(), buffer_count});
  payload_size_bytes = std::min(payload_size_bytes, size_bytes);
  if (connection.receive) connection.receive->consume_bytes(payload_size_bytes);
  connection.remaining_size_bytes -= payload_size_bytes;
  connection.unparsed = {connection.read_buffer.data(),
                         unparsed_size_bytes + size_bytes - payload_size_bytes};
  return size_bytes > 0;
}

void Peer::begin_message(Connection& connection) {
  MessageHeader header;
  std::memcpy(&header, connection.unparsed.data(), sizeof(header));
  if (header.attempt_id != attempt_id_) {
    executor_.report_error(make_error(ErrorCode::kAborted,
                                      "rejected a message from rank {} with attempt_id {:x}, expected {:x}",
                                      peer_rank_, header.attempt_id, attempt_id_));
    return;
  }
  const auto match = std::ranges::find_if(
      unmatched_receives_, [&](const Transfer* receive) { return is_same_message(receive->header, header); });
  if (match != unmatched_receives_.end()) {
    if (!accept_header(**match, header)) return;
    connection.receive = *match;
    unmatched_receives_.erase(match);
  } else {
    BufferedMessage& message = buffered_messages_.emplace_back();
    message.payload.reset(new (std::nothrow) std::byte[header.size_bytes]);
    if (!message.payload) {
      executor_.report_error(make_error(ErrorCode::kResourceExhausted,
                                        "cannot buffer a message of {} bytes from rank {}", header.size_bytes,
                                        peer_rank_));
      return;
    }
    message.transfer = {header, {{message.payload.get(), header.size_bytes}}};
    connection.receive = &message.transfer;
  }
  const ByteSpan payload_start = clip_span(connection.unparsed, sizeof(header), header.size_bytes);
  fill_buffers(*connection.receive, payload_start);
  connection.unparsed = connection.unparsed.subspan(sizeof(header) + payload_start.size());
  connection.remaining_size_bytes = header.size_bytes - payload_start.size();
}

void Peer::end_message(Connection& connection) {
  Transfer* transfer = std::exchange(connection.receive, nullptr);
  transfer->is_complete = true;
  const auto message = std::ranges::find_if(
      buffered_messages_, [&](const BufferedMessage& candidate) { return &candidate.transfer == transfer; });
  if (message == buffered_messages_.end()) {
    --receive_count_;
  } else if (message->receive) {
    deliver_message(message);
  }
}

bool Peer::accept_header(Transfer& receive, const MessageHeader& header) {
  const MessageHeader& expected = receive.header;
  if (header.hash != expected.hash) {
    executor_.report_error(
        make_mismatch_error(own_rank_, get_record(expected), peer_rank_, get_record(header)));
  } else if (header.sequence_number == 0 && !has_matching_type(header, expected)) {
    executor_.report_error(make_error(
        ErrorCode::kInvalidArgument, "type mismatch for tag {}: rank {} called {}, but rank {} called {}",
        header.tag, peer_rank_, describe_arguments(get_record(header).arguments), own_rank_,
        describe_arguments(get_record(expected).arguments)));
  } else if (header.size_bytes > expected.size_bytes ||
             (header.size_bytes < expected.size_bytes && !receive.accepts_shorter_message)) {
    executor_.report_error(make_error(
        ErrorCode::kInvalidArgument, "rank {} sent {} bytes with tag {}, but rank {} expected {} bytes",
        peer_rank_, header.size_bytes, header.tag, own_rank_, expected.size_bytes));
  }
  receive.header = header;
  return executor_.status().ok();
}

void Peer::deliver_message(std::list<BufferedMessage>::iterator message) {
  fill_buffers(*message->receive, {message->payload.get(), message->transfer.header.size_bytes});
  message->receive->is_complete = true;
  --receive_count_;
  buffered_messages_.erase(message);
}

}  // namespace lockstep::collectives
