#include "common/random.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "lockstep/status.h"

namespace lockstep {

std::string generate_random_bytes(size_t size_bytes) {
  constexpr size_t kMaximumEntropyBytes = 256;
  std::string bytes(size_bytes, '\0');
  for (size_t offset = 0; offset < size_bytes; offset += kMaximumEntropyBytes) {
    LOCKSTEP_CHECK(getentropy(bytes.data() + offset, std::min(kMaximumEntropyBytes, size_bytes - offset)) ==
                   0);
  }
  return bytes;
}

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) std::memcpy(&id, generate_random_bytes(sizeof(id)).data(), sizeof(id));
  return id;
}

}  // namespace lockstep
