#include "lockstep/records.h"

namespace lockstep {

Status RecordReader::visit_records(const RecordVisitor& visitor) {
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, read_next());
    if (!record) return {};
    LOCKSTEP_RETURN_IF_ERROR(visitor(*record));
  }
}

Result<std::vector<std::string>> RecordReader::read_all() {
  std::vector<std::string> records;
  LOCKSTEP_RETURN_IF_ERROR(visit_records([&](ByteSpan record) {
    records.emplace_back(to_string_view(record));
    return Status();
  }));
  return records;
}

}  // namespace lockstep
