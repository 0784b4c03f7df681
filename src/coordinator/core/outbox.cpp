#include "coordinator/core/outbox.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace lockstep::coordinator {
namespace {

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
  if (is_new) {
    proto::CoordinatorMessage header;
    header.set_generation(generation_);
    header.set_epoch(epoch_);
    header.set_incarnation(connection.incarnation);
    effects_.frames.push_back({connection.connection_id, header.SerializeAsString()});
  }
  std::string& frame = effects_.frames[entry->second].bytes;
  append_command_header(frame, command.ByteSizeLong() + shared_fields.size());
  command.AppendToString(&frame);
  frame += shared_fields;
}

void Outbox::send_response(ConnectionId connection_id, const proto::ClientResponse& response) {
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
