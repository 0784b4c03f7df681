#pragma once

#include <vector>

#include "ptycho/gateway/spool.h"

namespace lockstep::ptycho {

inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

struct CopiedRecord {
  uint64_t sequence_number = 0;
  SpoolRecordKind kind{};
  double arrival_time = 0;
  std::string payload;
};

/// Returns the records from `first_sequence_number` on, after waiting for `minimum_count` of them.
inline std::vector<CopiedRecord> copy_records(Spool& spool, size_t minimum_count = 0,
                                              uint64_t first_sequence_number = 0) {
  std::vector<CopiedRecord> records;
  const auto copy_record = [&](const SpoolRecord& record) {
    records.push_back({record.sequence_number, record.kind, record.arrival_time,
                       std::string(to_string_view(record.payload))});
    return Status();
  };
  for (uint64_t previous = UINT64_MAX, next = first_sequence_number; std::exchange(previous, next) != next;)
    next = spool.read_records(next, records.size() < minimum_count ? kTestTimeout : Duration(), copy_record)
               .value();
  return records;
}

}  // namespace lockstep::ptycho
