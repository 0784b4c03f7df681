// Encodes the coordinator's records as mutations of the metadata store (docs/formats/records.md).
#pragma once

#include "coordinator/core/records/record_keys.h"
#include "coordinator/core/records/record_snapshot.h"
#include "metadata/transaction_writer.h"

namespace lockstep::coordinator {

/// The leader's only writer. The storage catalog submits its mutations to the same sequence.
class RecordWriter : public TransactionWriter {
 public:
  RecordWriter(Revision epoch, const RecordSnapshot& snapshot, MetadataDigest digest = {})
      : TransactionWriter(epoch, snapshot.last_write_revision, std::move(digest)),
        chunk_prefixes_(snapshot.chunk_prefixes) {}

  /// Atomically replaces the record of `key`, whatever its size.
  void put_record(const std::string& key, const google::protobuf::MessageLite& record,
                  uint32_t format_version = kRecordFormatVersion);
  void delete_record(const std::string& key);
  /// Deletes every record whose key starts with `prefix`.
  void delete_records(const std::string& prefix);
  /// The same, atomically with the update that was queued last, in this step.
  void add_deletion_to_last_update(const std::string& prefix);
  void delete_orphan_chunks(const RecordSnapshot& snapshot);

 private:
  /// Returns the deletion of the chunks of the current record of `key`, if it has any.
  Mutation extract_chunk_deletion(const std::string& key);
  Mutation extract_prefix_deletion(const std::string& prefix);

  std::map<std::string, std::string> chunk_prefixes_;
  uint64_t chunked_record_count_ = 0;
};

}  // namespace lockstep::coordinator
