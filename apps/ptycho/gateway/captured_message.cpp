#include "ptycho/gateway/captured_message.h"

#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {

void encode_captured_message(const CapturedMessage& message, std::string& payload) {
  FieldWriter writer(payload);
  writer.write_values(message.series.number, message.frame_index);
  writer.write_array(message.series.unique_id);
  payload.append(to_string_view(message.body));
}

Result<CapturedMessage> parse_captured_message(ByteSpan payload) {
  FieldReader reader(payload);
  CapturedMessage message;
  reader.read_values(message.series.number, message.frame_index);
  reader.read_array(message.series.unique_id);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("captured message"));
  message.body = reader.get_remaining_bytes();
  return message;
}

}  // namespace lockstep::ptycho
