#include "coordinator/core/records/record_writer.h"

#include "proto/records.pb.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kChunkSizeBytes = 700'000;

}  // namespace

void RecordWriter::put_record(const std::string& key, const google::protobuf::MessageLite& record,
                              uint32_t format_version) {
  Mutation mutation = extract_chunk_deletion(key);
  proto::RecordEnvelope envelope;
  envelope.set_format_version(format_version);
  std::string body = record.SerializeAsString();
  if (body.size() <= kChunkSizeBytes) {
    envelope.set_body(std::move(body));
  } else {
    // New chunks have new keys and precede the envelope, so that the envelope's put switches the record.
    const std::string prefix =
        fmt::format("{}{}{}.{}/", key, kChunkSeparator, get_epoch(), ++chunked_record_count_);
    for (size_t offset = 0; offset < body.size(); offset += kChunkSizeBytes) {
      const std::string chunk_key = prefix + std::to_string(envelope.chunk_count());
      submit_mutation({.puts = {{chunk_key, body.substr(offset, kChunkSizeBytes)}}});
      envelope.set_chunk_count(envelope.chunk_count() + 1);
    }
    envelope.set_chunk_prefix(prefix);
    chunk_prefixes_[key] = prefix;
  }
  mutation.puts.push_back({key, envelope.SerializeAsString()});
  submit_mutation(std::move(mutation));
}

void RecordWriter::delete_record(const std::string& key) {
  Mutation mutation = extract_chunk_deletion(key);
  mutation.deletes.push_back({key});
  submit_mutation(std::move(mutation));
}

void RecordWriter::delete_records(const std::string& prefix) {
  submit_mutation(extract_prefix_deletion(prefix));
}

void RecordWriter::add_deletion_to_last_update(const std::string& prefix) {
  extend_mutation(get_next_mutation_index() - 1, extract_prefix_deletion(prefix));
}

Mutation RecordWriter::extract_prefix_deletion(const std::string& prefix) {
  auto entry = chunk_prefixes_.lower_bound(prefix);
  while (entry != chunk_prefixes_.end() && entry->first.starts_with(prefix))
    entry = chunk_prefixes_.erase(entry);
  return {.deletes = {{.key = prefix, .is_prefix = true}}};
}

void RecordWriter::delete_orphan_chunks(const RecordSnapshot& snapshot) {
  for (const std::string& key : snapshot.orphan_chunk_keys) submit_mutation({.deletes = {{key}}});
}

Mutation RecordWriter::extract_chunk_deletion(const std::string& key) {
  const auto prefix = chunk_prefixes_.extract(key);
  if (!prefix) return {};
  return {.deletes = {{.key = prefix.mapped(), .is_prefix = true}}};
}

}  // namespace lockstep::coordinator
