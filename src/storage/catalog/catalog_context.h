// The state that all parts of the storage catalog share.
#pragma once

#include <random>

#include "metadata/transaction_writer.h"
#include "storage/catalog/inventory_queue.h"
#include "storage/catalog/retention_clock.h"
#include "storage/catalog/storage_catalog.h"
#include "storage/catalog/worker_table.h"

namespace lockstep::storage {

struct CatalogContext {
  CatalogContext(const CatalogOptions& catalog_options, TransactionWriter& writer)
      : options(catalog_options), log(writer), random_engine(options.seed) {}

  /// Returns a random nonzero identifier.
  uint64_t generate_id() { return std::max<uint64_t>(random_engine(), 1); }
  /// A new leader does not know all replicas until the workers' inventories have arrived and are processed.
  bool knows_replicas() const { return uptime >= options.repair_delay && inventory_queue.is_empty(); }

  CatalogOptions options;
  TransactionWriter& log;
  std::mt19937_64 random_engine;
  WorkerTable workers;
  InventoryQueue inventory_queue;
  CatalogEffects effects;
  /// The catalog's clock: the time since it was loaded, without the pauses of its own process.
  Duration uptime{};
  RetentionClock clock{options.unix_time_seconds};
  uint64_t generation = 0;   ///< See StorageCatalog::set_generation.
  bool has_pages = false;    ///< A block that nothing in memory retains may belong to a paged-out dataset.
  bool has_started = false;  ///< The owner has called advance_time, so it has restored its own records.
};

}  // namespace lockstep::storage
