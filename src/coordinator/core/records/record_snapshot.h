// Decodes the records that earlier leaders wrote (docs/formats/records.md).
#pragma once

#include <google/protobuf/message_lite.h>

#include <map>
#include <set>

#include "metadata/transaction.h"

namespace lockstep::coordinator {

struct RecordSnapshot {
  /// Returns kDataLoss for a corrupt envelope, and kFailedPrecondition for an unknown format version.
  static Result<RecordSnapshot> decode(const MetadataSnapshot& snapshot);

  /// Returns the keys of the records under `prefix`, in ascending order.
  std::vector<std::string> list_keys(const std::string& prefix) const;
  /// Parses the existing record of `key` into `record`.
  Status parse_record(const std::string& key, google::protobuf::MessageLite& record) const;

  Revision last_write_revision = 0;
  std::optional<std::string> recovery_request;        ///< The value of kRecoveryRequestKey.
  std::map<std::string, std::string> bodies;          ///< By key.
  std::map<std::string, std::string> chunk_prefixes;  ///< By key, for the records that have chunks.
  std::set<std::string> orphan_chunk_keys;            ///< Left by a leader that stopped during a write.
};

}  // namespace lockstep::coordinator
