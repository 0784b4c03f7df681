#include "coordinator/core/outbox.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "common/error_message.h"
#include "common/message_limits.h"

namespace lockstep::coordinator {
namespace {

/// A larger command has a frame of its own.
constexpr size_t kMaximumSharedFrameSizeBytes = size_t{4} << 20;

void append_command_header(std::string& frame, size_t command_size_bytes) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedWireType = 2;
  constexpr uint32_t kTag = (proto::CoordinatorMessage::kCommandsFieldNumber << 3) | kLengthDelimitedWireType;
  std::array<uint8_t, 16> header{};
  uint8_t* end = CodedOutputStream::WriteTagToArray(kTag, header.data());
  end = CodedOutputStream::WriteVarint64ToArray(command_size_bytes, end);
  frame.append(reinterpret_cast<const char*>(header.data()), end - header.data());
}

}  // namespace

void Outbox::send_command(WorkerConnection connection, const proto::Command& command,
                          std::string_view shared_fields) {
  const auto [entry, is_new] =
      worker_frame_indices_.try_emplace(connection.connection_id, effects_.frames.size());
  const size_t size_bytes = command.ByteSizeLong() + shared_fields.size();
  if (is_new || effects_.frames[entry->second].bytes.size() + size_bytes > kMaximumSharedFrameSizeBytes) {
    entry->second = effects_.frames.size();
    proto::CoordinatorMessage header;
    header.set_generation(generation_);
    header.set_epoch(epoch_);
    header.set_incarnation(connection.incarnation);
    effects_.frames.push_back({connection.connection_id, header.SerializeAsString()});
  }
  std::string& frame = effects_.frames[entry->second].bytes;
  append_command_header(frame, size_bytes);
  command.AppendToString(&frame);
  frame += shared_fields;
}

void Outbox::send_response(ConnectionId connection_id, const proto::ClientResponse& response) {
  if (const size_t size_bytes = response.ByteSizeLong(); size_bytes > kMaximumCoordinatorMessageSizeBytes) {
    proto::ClientResponse refusal;
    refusal.set_request_id(response.request_id());
    *refusal.mutable_error() =
        to_proto(make_error(ErrorCode::kResourceExhausted, "the response has {} bytes; the limit is {} bytes",
                            size_bytes, kMaximumCoordinatorMessageSizeBytes));
    return send_response(connection_id, refusal);
  }
  effects_.frames.push_back({connection_id, response.SerializeAsString()});
}

void Outbox::close_connection(ConnectionId connection_id) {
  effects_.closed_connections.push_back(connection_id);
}

CoordinatorEffects Outbox::take_effects() {
  // clear() would cost as much as the largest batch so far.
  for (const auto& frame : effects_.frames) worker_frame_indices_.erase(frame.connection_id);
  return std::exchange(effects_, {});
}

}  // namespace lockstep::coordinator
