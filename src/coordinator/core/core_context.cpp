#include "coordinator/core/core_context.h"

#include "coordinator/core/records/manifests.h"

namespace lockstep::coordinator {

CoreContext::CoreContext(const CoordinatorOptions& coordinator_options,
                         std::unique_ptr<RecordWriter> record_writer,
                         std::unique_ptr<StorageCatalog> storage_catalog, TimePoint now)
    : options(coordinator_options),
      clock(now, options.unix_time_seconds),
      owned_writer(std::move(record_writer)),
      outbox(options.epoch),
      catalog(std::move(storage_catalog)),
      rollback_detector(options.seed, writer, *catalog, outbox),
      membership(options, clock, writer, outbox, scheduler, *catalog, health) {}

AttemptId CoreContext::generate_attempt_id() {
  const Fingerprint leader = combine_fingerprints(options.seed, options.epoch);
  return {std::max<uint64_t>(combine_fingerprints(leader, ++generated_id_count), 1)};
}

}  // namespace lockstep::coordinator
