#include "collectives/transport/packed_transfer.h"

namespace lockstep::collectives {
namespace {

MutableByteSpan get_bytes(const iovec& buffer) {
  return {static_cast<std::byte*>(buffer.iov_base), buffer.iov_len};
}

}  // namespace

Task send_packed(Messenger& messenger, Envelope envelope, BufferList values) {
  const auto packed =
      std::make_unique_for_overwrite<std::byte[]>(get_maximum_packed_size(values.size_bytes()));
  std::byte* end = packed.get();
  for (const iovec& buffer : values.release_buffers()) end = pack_integers(get_bytes(buffer), end);
  const Task send = messenger.send_message(envelope, BufferList(ByteSpan(packed.get(), end)));
  co_await send;
}

Task receive_packed(Messenger& messenger, Envelope envelope, BufferList values, UnpackMode mode) {
  size_t size_bytes = get_maximum_packed_size(values.size_bytes());
  const auto packed = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
  const Task receive =
      messenger.receive_message(envelope, BufferList(ByteSpan(packed.get(), size_bytes)), &size_bytes);
  co_await receive;
  ByteSpan input(packed.get(), size_bytes);
  bool is_valid = true;
  for (const iovec& buffer : values.release_buffers())
    is_valid &= unpack_integers(input, get_bytes(buffer), mode);
  if (is_valid && input.empty()) co_return;
  const Status error = make_malformed_payload_error(envelope.peer_rank);
  co_await messenger.executor().report_error(error);
}

Task forward_packed(Messenger& messenger, std::optional<Envelope> source, std::vector<Envelope> destinations,
                    MutableByteSpan values) {
  size_t size_bytes = get_maximum_packed_size(values.size());
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
  if (source) {
    const Task receive =
        messenger.receive_message(*source, BufferList(ByteSpan(buffer.get(), size_bytes)), &size_bytes);
    co_await receive;
  } else if (!destinations.empty()) {
    size_bytes = pack_integers(values, buffer.get()) - buffer.get();
  }
  ByteSpan packed(buffer.get(), size_bytes);
  std::vector<Task> sends;
  sends.reserve(destinations.size());
  for (const Envelope& destination : destinations)
    sends.push_back(messenger.send_message(destination, BufferList(packed)));
  if (source && (!unpack_integers(packed, values, UnpackMode::kReplace) || !packed.empty())) {
    const Status error = make_malformed_payload_error(source->peer_rank);
    co_await messenger.executor().report_error(error);
  }
  for (const Task& send : sends) co_await send;
}

}  // namespace lockstep::collectives
