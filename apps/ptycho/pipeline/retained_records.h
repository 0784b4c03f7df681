// What a pipeline keeps for scans that need it after its job was replaced or its scan was deleted
// (docs/formats/pipeline-protocol.md).
#pragma once

#include "lockstep/client.h"
#include "ptycho/control/control_records.h"

namespace lockstep::ptycho {

/// A handle to the numbered records of one kind, which must not outlive its Client.
class RetainedRecords {
 public:
  RetainedRecords(Client& client, std::string_view pipeline_name, std::string_view kind)
      : client_(&client), prefix_(fmt::format("{}/control/{}-", pipeline_name, kind)) {}

  /// Has no effect if the record `number` exists.
  Status write_record(uint64_t number, std::string_view record, const std::vector<std::string>& labels) const;
  /// Returns kNotFound unless the record was written completely.
  Result<std::string> read_record(uint64_t number) const;
  Status delete_record(uint64_t number) const;
  /// In ascending order.
  Result<std::vector<uint64_t>> list_numbers() const;

  /// Writes `record` under the next number, and then deletes the others.
  Status replace_records(std::string_view record, const std::vector<std::string>& labels) const;
  Result<std::string> read_latest_record() const;
  /// Names the scan of which the latest record is a copy.
  Status set_source_scan(const DescribedScan& scan) const;
  /// Returns that scan. Earlier releases stored no order, or neither a name nor an order.
  Result<DescribedScan> read_source_scan() const;

 private:
  std::string get_stream_name(uint64_t number) const { return fmt::format("{}{:016x}", prefix_, number); }

  Client* client_;
  std::string prefix_;
};

}  // namespace lockstep::ptycho
