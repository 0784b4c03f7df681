#include "etcd_guard/record_verification.h"

#include "etcd_guard/membership.h"
#include "metadata/metadata_digest.h"
#include "net/event_loop.h"

namespace lockstep::etcd_guard {

Status verify_records(const EtcdConfiguration& configuration, const EtcdMember& server) {
  EventLoop loop;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto store, open_etcd_store(make_member_options(configuration, server),
                                                              std::bind_front(&EventLoop::post, &loop)));
  MetadataSnapshot snapshot;
  // The pages take longest and change least often, so they come first.
  std::vector<const char*> prefixes{kPageKeyPrefix};
  prefixes.insert(prefixes.end(), kCoveredPrefixes.begin(), kCoveredPrefixes.end());
  for (const char* prefix : prefixes) {
    std::optional<Result<MetadataSnapshot>> part;
    store->read_constant_prefix(prefix, 0,
                                [&](Result<MetadataSnapshot> result) { part = std::move(result); });
    while (!part) loop.run_until([&] { return part.has_value(); }, std::chrono::minutes(1));
    LOCKSTEP_RETURN_IF_ERROR(part->status());
    std::ranges::move((*part)->entries, std::back_inserter(snapshot.entries));
  }
  return verify_snapshot_and_pages(snapshot);
}

}  // namespace lockstep::etcd_guard
