#include "ptycho/solver/rounds/checkpoint_header.h"

#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {

std::string encode_checkpoint_header(const CheckpointHeader& header) {
  std::string bytes;
  FieldWriter writer(bytes);
  writer.write_values(header.model, header.is_compact);
  writer.write_array(header.writers);
  writer.write_array(header.speeds);
  return bytes;
}

Result<CheckpointHeader> read_checkpoint_header(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, gang.restore_shared_state());
  CheckpointHeader header;
  FieldReader reader(to_bytes(bytes));
  reader.read_values(header.model, header.is_compact);
  reader.read_array(header.writers);
  reader.read_array(header.speeds);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("checkpoint's shared state"));
  return header;
}

}  // namespace lockstep::ptycho
