#include "coordinator/core/records/record_snapshot.h"

#include "coordinator/core/coordinator_types.h"
#include "coordinator/core/records/record_keys.h"
#include "metadata/recovery_request.h"
#include "metadata/transaction_writer.h"
#include "proto/records.pb.h"

namespace lockstep::coordinator {
namespace {

using ChunkMap = std::map<std::string, std::string_view>;

Result<proto::RecordEnvelope> parse_envelope(const MetadataEntry& entry) {
  proto::RecordEnvelope envelope;
  if (!envelope.ParseFromString(entry.value)) {
    return make_error(ErrorCode::kDataLoss, "the envelope of metadata record {} is corrupt", entry.key);
  }
  if (envelope.format_version() != kRecordFormatVersion &&
      envelope.format_version() != kPagedOutputFormatVersion) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "metadata record {} has format version {}, but this coordinator reads versions {} and {}", entry.key,
        envelope.format_version(), kRecordFormatVersion, kPagedOutputFormatVersion);
  }
  return envelope;
}

// Removes the chunks that it uses from `chunks`.
Result<std::string> assemble_body(const proto::RecordEnvelope& envelope, ChunkMap& chunks) {
  std::string body = envelope.body();
  for (uint32_t index = 0; index < envelope.chunk_count(); ++index) {
    const std::string key = envelope.chunk_prefix() + std::to_string(index);
    const auto chunk = chunks.extract(key);
    if (!chunk) return make_error(ErrorCode::kDataLoss, "metadata chunk {} is missing", key);
    body += chunk.mapped();
  }
  return body;
}

bool is_chunk(const MetadataEntry& entry) { return entry.key.find(kChunkSeparator) != std::string::npos; }

}  // namespace

Result<RecordSnapshot> RecordSnapshot::decode(const MetadataSnapshot& snapshot) {
  RecordSnapshot records;
  ChunkMap chunks;
  std::vector<const MetadataEntry*> envelopes;
  for (const MetadataEntry& entry : snapshot.entries) {
    if (entry.key == kRecoveryRequestKey) records.recovery_request = entry.value;
    if (!entry.key.starts_with(kCoordinatorKeyPrefix)) continue;
    if (entry.key == kSequenceKey) {
      records.last_write_revision = entry.revision;
    } else if (is_chunk(entry)) {
      chunks.emplace(entry.key, entry.value);
    } else {
      envelopes.push_back(&entry);
    }
  }
  for (const MetadataEntry* entry : envelopes) {
    // A recovery needs no witnesses, and no checksum shows whether a backup has their record intact.
    if (records.recovery_request && entry->key == kWitnessesKey) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::RecordEnvelope envelope, parse_envelope(*entry));
    LOCKSTEP_ASSIGN_OR_RETURN(records.bodies[entry->key], assemble_body(envelope, chunks));
    if (envelope.chunk_count() > 0) records.chunk_prefixes[entry->key] = envelope.chunk_prefix();
  }
  for (const auto& [key, value] : chunks) records.orphan_chunk_keys.insert(key);
  return records;
}

std::vector<std::string> RecordSnapshot::list_keys(const std::string& prefix) const {
  std::vector<std::string> keys;
  for (auto entry = bodies.lower_bound(prefix); entry != bodies.end() && entry->first.starts_with(prefix);
       ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

Status RecordSnapshot::parse_record(const std::string& key, google::protobuf::MessageLite& record) const {
  if (record.ParseFromString(bodies.at(key))) return {};
  return make_error(ErrorCode::kDataLoss, "metadata record {} is corrupt", key);
}

}  // namespace lockstep::coordinator
