// Helpers for tests that run a StorageCatalog on a MemoryDatabase.
#pragma once

#include "metadata/leader_election.h"
#include "metadata/memory_store.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::storage {

/// Deposes the previous leader of `database`, and loads the catalog of the next one. Replaces `writer`.
inline std::unique_ptr<StorageCatalog> elect_catalog(MemoryDatabase& database, TransactionWriter& writer,
                                                     CatalogOptions options, TimePoint now) {
  const TransactionResult election = database.execute_transaction(
      {.puts = {{compare_leader_epoch(1).key, "test"}}, .reads = {kSequenceKey}});
  writer = TransactionWriter(election.revision, election.reads[0].value_or(MetadataEntry()).revision);
  options.seed += election.revision;
  return StorageCatalog::load(options, database.read_prefix(kStorageKeyPrefix), writer, now).value();
}

/// Each worker is a failure domain.
inline proto::WorkerAddress make_worker_address(uint32_t worker_id, uint16_t storage_port = 0) {
  proto::WorkerAddress address;
  address.set_worker_id(worker_id);
  address.set_host("127.0.0.1");
  address.set_storage_port(storage_port);
  address.set_failure_domain(std::to_string(worker_id));
  return address;
}

template <typename Envelope, typename Body>
Envelope make_envelope(const Body& body) {
  Envelope envelope;
  envelope.set_body(body.SerializeAsString());
  return envelope;
}

template <typename Body, typename Envelope>
Body parse_envelope(const Envelope& envelope) {
  Body body;
  const bool is_valid = body.ParseFromString(envelope.body());
  LOCKSTEP_CHECK(is_valid);
  return body;
}

}  // namespace lockstep::storage
