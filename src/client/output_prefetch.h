// Reads the output that a running gang's checkpoints have stored, so that little remains after its commit.
#pragma once

#include <future>
#include <map>
#include <mutex>

#include "lockstep/records.h"
#include "proto/common.pb.h"

namespace lockstep {

/// Holds the records of blocks, which never change. A reader gets only those that its committed manifest
/// names, so it cannot see the output of an attempt that did not commit. Thread-safe.
class OutputPrefetcher {
 public:
  using Key = std::pair<JobId, uint32_t>;  ///< A stage.

  /// As StorageClient::open_manifest.
  using ManifestOpener = std::function<std::unique_ptr<RecordReader>(proto::Manifest)>;

  explicit OutputPrefetcher(ManifestOpener open_manifest) : open_manifest_(std::move(open_manifest)) {}
  /// Waits for the reads in progress.
  ~OutputPrefetcher();

  /// Reads the new blocks of `manifest` in the background, unless an earlier read of this stage is in
  /// progress. An error only leaves them to open_manifest.
  void prefetch_parts(Key key, proto::Manifest manifest);
  /// Like StorageClient::open_manifest. It takes the records that were prefetched for `key`.
  std::unique_ptr<RecordReader> open_manifest(Key key, proto::Manifest manifest);

  struct Blocks;

 private:
  struct Entry {
    std::shared_ptr<Blocks> blocks;
    std::future<void> read;  ///< It alone uses `blocks` until it is ready.
    TimePoint update_time;
  };

  ManifestOpener open_manifest_;
  std::mutex mutex_;
  std::map<Key, Entry> entries_;
};

}  // namespace lockstep
