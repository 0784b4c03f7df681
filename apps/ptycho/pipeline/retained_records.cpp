#include "ptycho/pipeline/retained_records.h"

#include "ptycho/control/record_encoding.h"

namespace lockstep::ptycho {
namespace {

constexpr char kScanNameKey[] = "scan/1";
constexpr char kSourceScanKey[] = "scan/2";

}  // namespace

Status RetainedRecords::write_record(uint64_t number, std::string_view record,
                                     const std::vector<std::string>& labels) const {
  constexpr Duration kWriteTimeout = std::chrono::seconds(5);
  const std::string name = get_stream_name(number);
  LOCKSTEP_RETURN_IF_ERROR(client_->create_stream(name, {.required_labels = labels}));
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client_->get_dataset(name));
  if (stream.is_sealed) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client_->open_stream_writer(name, {.timeout = kWriteTimeout}));
  LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(record)).status());
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  return client_->seal_stream(name);
}

Result<std::string> RetainedRecords::read_record(uint64_t number) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader,
                            client_->open_intact_records(get_stream_name(number), [](const Status&) {}));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> record, reader->read_next());
  if (record) return std::string(to_string_view(*record));
  return make_error(ErrorCode::kNotFound, "{} has no record", get_stream_name(number));
}

Status RetainedRecords::delete_record(uint64_t number) const {
  return client_->delete_datasets({get_stream_name(number)});
}

Result<std::vector<uint64_t>> RetainedRecords::list_numbers() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<DatasetInfo> streams, client_->list_datasets(prefix_));
  std::vector<uint64_t> numbers;
  numbers.reserve(streams.size());
  for (const DatasetInfo& stream : streams)
    numbers.push_back(std::strtoull(&stream.name[prefix_.size()], nullptr, 16));
  return numbers;
}

Status RetainedRecords::replace_records(std::string_view record,
                                        const std::vector<std::string>& labels) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, list_numbers());
  const uint64_t next_number = numbers.empty() ? 1 : numbers.back() + 1;
  if (Status status = write_record(next_number, record, labels); !status.ok()) {
    std::ignore = delete_record(next_number);
    return status;
  }
  for (const uint64_t number : numbers) LOCKSTEP_RETURN_IF_ERROR(delete_record(number));
  return {};
}

Result<std::string> RetainedRecords::read_latest_record() const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> numbers, list_numbers());
  for (; !numbers.empty(); numbers.pop_back()) {
    Result<std::string> record = read_record(numbers.back());
    if (record.status().code() != ErrorCode::kNotFound) return record;
  }
  return make_error(ErrorCode::kNotFound, "no dataset {}* has a record", prefix_);
}

Status RetainedRecords::set_source_scan(const DescribedScan& scan) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, list_numbers());
  if (numbers.empty()) return {};
  return client_->set_stream_attribute(get_stream_name(numbers.back()), kSourceScanKey,
                                       encode_control_record(scan));
}

Result<DescribedScan> RetainedRecords::read_source_scan() const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<DatasetInfo> streams, client_->list_datasets(prefix_));
  if (streams.empty()) return DescribedScan();
  auto& attributes = streams.back().attributes;
  if (!attributes.contains(kSourceScanKey)) return DescribedScan{.name = attributes[kScanNameKey]};
  return decode_control_record<DescribedScan>(attributes[kSourceScanKey]);
}

}  // namespace lockstep::ptycho
