// What the storage benchmarks share: verifiable records, statistics and fault injection.
#pragma once

#include "lockstep/client.h"
#include "lockstep/program.h"
#include "utilities/unix_time.h"

namespace lockstep::storage_benchmark {

/// Fills `record` with `record_id` and then incompressible bytes that depend on it.
/// Its size is a nonzero multiple of 8.
void fill_record(uint64_t record_id, MutableByteSpan record);
/// Returns the record_id of fill_record, or kDataLoss if any byte differs.
Result<uint64_t> verify_record(ByteSpan record);
/// Returns kDataLoss unless the two values are equal.
Status check_equal(std::string_view name, uint64_t actual, uint64_t expected);

/// Returns the median, the 99th percentile and the maximum, in milliseconds.
std::string describe_durations(const std::vector<double>& seconds);
inline double get_seconds_since(TimePoint start_time) { return to_seconds(Clock::now() - start_time); }
/// For times that are compared between machines.

template <typename Options>
std::string encode_options(const Options& options) {
  return std::string(to_string_view(encode_value(options)));
}

template <typename Options>
Options decode_options(const StageContext& context) {
  return decode_value<Options>(to_bytes(context.parameters())).value();
}

/// Returns the job when it has succeeded, or else its error.
Result<JobInfo> wait_for_success(Client& client, JobId job_id);
/// Requires a cluster that this process has started.
Status signal_worker(Client& client, uint32_t worker_id, int signal_number);

}  // namespace lockstep::storage_benchmark
