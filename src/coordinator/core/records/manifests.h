// Pure functions on manifests.
#pragma once

#include <optional>

#include "lockstep/status.h"
#include "proto/worker.pb.h"
#include "storage/format/fingerprint.h"

namespace lockstep::coordinator {

/// Checks that the sections of each part add up to its block, and have keys in [`first_key`, `end_key`).
Status validate_dataset_manifest(const proto::Manifest& manifest, uint64_t first_key, uint64_t end_key);

/// Like validate_dataset_manifest, but a part may also have a section table.
Status validate_unreplicated_shuffle_manifest(const proto::Manifest& manifest, uint32_t partition_count);
/// Checks that the sections of each part add up to its block, that the state has `expected_key_count`
/// distinct keys, and that the keys of stage output are below `partition_count`.
Status validate_checkpoint_manifest(const proto::Manifest& manifest, uint64_t expected_key_count,
                                    uint32_t partition_count);

/// Returns the manifest that `commit` publishes: the stage output that it keeps from `previous_checkpoint`,
/// followed by its own parts.
proto::Manifest make_commit_manifest(const proto::Manifest& previous_checkpoint,
                                     const proto::CommitGang& commit);
/// Returns `checkpoint` without its stage output.
proto::Manifest select_checkpoint_state(const proto::Manifest& checkpoint);

/// Removes the locations, which are never stored.
void clear_locations(proto::Manifest& manifest);

}  // namespace lockstep::coordinator
