#include "ptycho/records/scan_plan.h"

#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {

std::string encode_scan_plan(const ScanPlan& plan) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(plan.frame_shape, plan.grid, plan.is_probe_deferred, plan.has_late_positions);
  writer.write_array(plan.positions);
  return record;
}

Result<ScanPlan> read_scan_plan(RecordReader& reader) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, reader.read_next());
  ScanPlan plan;
  FieldReader fields(record.value_or(ByteSpan()));
  fields.read_values(plan.frame_shape, plan.grid, plan.is_probe_deferred, plan.has_late_positions);
  fields.read_array(plan.positions);
  LOCKSTEP_RETURN_IF_ERROR(fields.get_status("scan plan"));
  return plan;
}

}  // namespace lockstep::ptycho
