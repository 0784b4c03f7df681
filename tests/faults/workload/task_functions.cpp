#include "faults/workload/history.h"
#include "faults/workload/values.h"
#include "faults/workload/workload.h"

namespace lockstep::faults {

Status route_records(Task& task) {
  return visit_decoded_records(*task.open_input(), [&](const Record& record) {
    return task.write_record(record.key % task.output_partition_count(), encode_value(record));
  });
}

Status tag_records(Task& task) {
  const uint32_t partition_count = task.output_partition_count();
  const Record nonce = make_record(0, generate_nonce(), 0);
  for (uint32_t index = 0; index < partition_count; ++index) {
    LOCKSTEP_RETURN_IF_ERROR(task.write_record(index, encode_value(nonce)));
  }
  return visit_decoded_records(*task.open_input(), [&](const Record& record) {
    return task.write_record(record.key / partition_count % partition_count, encode_value(record));
  });
}

Status sum_records(Task& task) {
  const History history("sum", task.task_index(), task.attempt_number());
  history.enter_phase("task");
  uint64_t nonce_sum = 0;
  uint64_t value_sum = 0;
  LOCKSTEP_RETURN_IF_ERROR(visit_decoded_records(*task.open_input(), [&](const Record& record) {
    nonce_sum += record.origin;
    value_sum += record.get_value();
    return Status();
  }));
  return task.write_record(encode_value(make_record(task.task_index(), nonce_sum, value_sum)));
}

Status copy_records(Task& task) {
  return task.open_input()->visit_records([&](ByteSpan record) { return task.write_record(record); });
}

}  // namespace lockstep::faults
