#pragma once

#include <filesystem>
#include <list>

#include "lockstep/status.h"
#include "net/event_loop.h"
#include "proto/worker.pb.h"

namespace lockstep {

class StorageService;

struct ProgramCacheOptions {
  std::filesystem::path directory;  ///< Must be empty.
  proto::WorkerAddress own_address;
  /// These bound the programs that no process uses. The least recently used ones are deleted first.
  uint64_t maximum_unused_size_bytes = uint64_t{512} << 20;
  size_t maximum_unused_program_count = 8;
};

/// Creates `destination`, with a hard link to each of the files of `program` in `source`.
Status link_program_files(const proto::Program& program, const std::filesystem::path& source,
                          const std::filesystem::path& destination);

/// Keeps one directory for each distinct set of program files, and fetches them from other workers. User
/// code never gets that directory, only a verified copy of its own.
class ProgramCache {
 public:
  using ReadyCallback = std::function<void(Result<std::filesystem::path> program_directory)>;

  ProgramCache(EventLoop& loop, StorageService& storage, ProgramCacheOptions options);
  ~ProgramCache();

  /// Calls `on_ready` with a new copy of the stage's program, which exists until the returned operation
  /// is destroyed. `preferred_holder` may be nullptr, or a worker that is still fetching the program.
  /// Without `on_ready`, it only keeps the program in the cache.
  [[nodiscard]] PendingOperation acquire_program(const proto::DefineStage& definition,
                                                 const proto::WorkerAddress* preferred_holder,
                                                 ReadyCallback on_ready);
  /// Adds a program whose files are in `directory`, so that the next acquire_program needs no other worker.
  /// Blocks on the disk.
  Status import_program(const proto::Program& program, const std::filesystem::path& directory);

 private:
  struct Entry;
  class Lease;

  Entry& find_or_fetch_program(const proto::DefineStage& definition,
                               const proto::WorkerAddress* preferred_holder);
  std::filesystem::path allocate_directory();
  void delete_directory(std::filesystem::path directory);
  void start_fetches(Entry& entry, const proto::DefineStage& definition,
                     const proto::WorkerAddress* preferred_holder);
  void handle_file_fetched(Entry& entry, const Status& status);
  bool has_cached_file(const std::string& sha256) const;
  void evict_unused_programs();

  EventLoop& loop_;
  StorageService& storage_;
  ProgramCacheOptions options_;
  std::list<Entry> entries_;  ///< The most recently acquired comes first.
  uint64_t directory_count_ = 0;
};

}  // namespace lockstep
