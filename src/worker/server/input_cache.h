// Lets the next attempt of a gang reuse the input that a worker has already fetched.
#pragma once

#include <list>
#include <map>

#include "storage/node/storage_service.h"

namespace lockstep {

/// The pages of input that one node's ranks have read. It holds up to 64 MiB and 8 pages for each rank.
class InputCache {
 public:
  explicit InputCache(uint32_t rank_count = 0) : rank_count_(rank_count) {}

  std::optional<SectionPage> find_page(const proto::Read& read);
  /// A full cache keeps its earlier pages, because the next attempt reads those first.
  void add_page(const proto::Read& read, const SectionPage& page);

  /// The sizes of the pages that were added and found.
  struct Usage {
    uint64_t fetched_bytes = 0;
    uint64_t reused_bytes = 0;
  };
  /// Returns the usage since the previous call.
  Usage take_usage() { return std::exchange(usage_, {}); }

 private:
  uint32_t rank_count_;
  std::map<std::string, SectionPage> pages_;  ///< By the serialized request.
  uint64_t size_bytes_ = 0;
  Usage usage_;
};

/// Equal for two attempts on a worker if they have as many ranks there, and their input has the same content.
struct InputIdentity {
  JobId job_id;
  uint32_t stage_index = 0;
  uint32_t rank_count = 0;
  std::vector<uint64_t> content;  ///< From identify_content.

  friend bool operator==(const InputIdentity&, const InputIdentity&) = default;
};

/// Returns values that determine the content of `inputs`, and do not depend on the blocks' locations.
std::vector<uint64_t> identify_content(const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs);

/// Keeps the caches of a worker's aborted attempts, for at most as many ranks as the worker has slots.
class RetainedInputs {
 public:
  RetainedInputs(EventLoop& loop, uint32_t slot_count, Duration timeout = std::chrono::seconds(60))
      : loop_(loop), slot_count_(slot_count), timeout_(timeout) {}

  /// Returns an empty cache if none is retained for `identity`.
  InputCache take_cache(const InputIdentity& identity);
  /// Keeps `cache` until it is taken, its job ends, newer caches displace it or `timeout` expires.
  void retain_cache(InputIdentity identity, InputCache cache);
  void release_job(JobId job_id);

 private:
  struct Entry {
    InputIdentity identity;
    InputCache cache;
    Timer expiry_timer;
  };

  EventLoop& loop_;
  uint32_t slot_count_;
  Duration timeout_;
  std::list<Entry> entries_;  ///< The newest is first.
};

}  // namespace lockstep
