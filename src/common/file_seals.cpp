#include "common/file_seals.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace lockstep {
namespace {

constexpr int kSizeSeals = F_SEAL_SHRINK | F_SEAL_GROW;
/// F_SEAL_FUTURE_WRITE, which the headers of older C libraries lack.
constexpr int kFutureWriteSeal = 0x10;

Status add_seals(int descriptor, int seals) {
  return fcntl(descriptor, F_ADD_SEALS, seals) == 0 ? Status() : make_errno_error("seal memory file");
}

}  // namespace

Status seal_mapped_file(int descriptor) { return add_seals(descriptor, kSizeSeals | F_SEAL_WRITE); }

Status seal_unmapped_file(int descriptor) { return add_seals(descriptor, kSizeSeals | kFutureWriteSeal); }

std::optional<uint64_t> find_file_size(int descriptor) {
  struct stat file_status {};
  return fstat(descriptor, &file_status) == 0 ? std::optional<uint64_t>(file_status.st_size) : std::nullopt;
}

std::optional<uint64_t> find_sealed_size(int descriptor) {
  const int seals = fcntl(descriptor, F_GET_SEALS);
  const bool is_sealed =
      seals >= 0 && (seals & kSizeSeals) == kSizeSeals && (seals & (F_SEAL_WRITE | kFutureWriteSeal)) != 0;
  return is_sealed ? find_file_size(descriptor) : std::nullopt;
}

}  // namespace lockstep
