// The copy of a program's files that one executor or one node of a gang attempt may modify.
#pragma once

#include <filesystem>
#include <map>

#include "lockstep/status.h"
#include "proto/job.pb.h"

namespace lockstep {

/// Creates `destination` with the files of `program` in `source`. If one of them is unreadable or fails its
/// checksum, deletes it, so that it is no longer served, and returns kDataLoss. Blocks on the disk.
Status copy_program_files(const proto::Program& program, const std::filesystem::path& source,
                          const std::filesystem::path& destination);

using ModificationTimes = std::map<std::filesystem::path, std::filesystem::file_time_type>;

/// The result changes when a file of the copy in `directory` is written, added or removed.
ModificationTimes list_modification_times(const std::filesystem::path& directory);

}  // namespace lockstep
