#include "worker/server/program_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "common/checksum.h"
#include "common/file_descriptor.h"
#include "common/filesystem_error.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChunkSizeBytes = size_t{1} << 20;
/// A copy's times lie this far in the past, so that a write changes them at any timestamp resolution.
constexpr auto kTimestampOffset = std::chrono::seconds(10);

/// Whether user code does not write to `file`, so that all processes can share it. The kernel refuses writes
/// to a running executable, and the other two files belong to the Python package.
bool is_shared_file(const proto::Program& program, const proto::ProgramFile& file) {
  return program.uses_runtime() && !program.arguments().empty() &&
         (file.name() == program.arguments(0) || file.name() == "stages.pickle" ||
          file.name() == "modules.zip");
}

/// Writes the content of `path` to `output` if that is valid.
Status verify_file(const proto::ProgramFile& file, const fs::path& path, const FileDescriptor& output) {
  std::ifstream input(path, std::ios::binary);
  std::string buffer(std::min<uint64_t>(kChunkSizeBytes, file.block().size_bytes() + 1), '\0');
  uint64_t size_bytes = 0;
  uint32_t crc32c = 0;
  while (input.read(buffer.data(), std::ssize(buffer)).gcount() > 0) {
    const ByteSpan chunk = to_bytes(buffer).first(input.gcount());
    size_bytes += chunk.size();
    crc32c = compute_crc32c(chunk, crc32c);
    if (output.is_valid()) LOCKSTEP_RETURN_IF_ERROR(write_all(output.get(), chunk));
  }
  if (input.eof() && size_bytes == file.block().size_bytes() && crc32c == file.block().crc32c()) return {};
  unlink(path.c_str());
  return make_error(ErrorCode::kDataLoss, "the program file {} is unreadable or corrupt", path.native());
}

}  // namespace

Status copy_program_files(const proto::Program& program, const fs::path& source,
                          const fs::path& destination) try {
  fs::remove_all(destination);
  fs::create_directories(destination);
  const auto modification_time = fs::file_time_type::clock::now() - kTimestampOffset;
  for (const proto::ProgramFile& file : program.files()) {
    const fs::path path = destination / file.name();
    if (is_shared_file(program, file)) {
      LOCKSTEP_RETURN_IF_ERROR(verify_file(file, source / file.name(), {}));
      fs::create_hard_link(source / file.name(), path);
      continue;
    }
    const mode_t mode = file.is_executable() ? 0700 : 0600;
    const FileDescriptor output(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
    if (!output.is_valid()) return make_errno_error("create " + path.native());
    LOCKSTEP_RETURN_IF_ERROR(verify_file(file, source / file.name(), output));
    fs::last_write_time(path, modification_time);
  }
  return {};
} catch (const fs::filesystem_error& error) {
  return make_filesystem_error("copy the program to " + destination.native(), error.code());
}

ModificationTimes list_modification_times(const fs::path& directory) {
  ModificationTimes times;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    times[entry->path()] = entry->last_write_time(error);
  return times;
}

}  // namespace lockstep
