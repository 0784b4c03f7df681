#include "worker/server/gpu_visibility.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <vector>

namespace lockstep {

std::string merge_gpu_lists(std::span<const std::string> rank_lists) {
  std::vector<std::istringstream> streams(rank_lists.begin(), rank_lists.end());
  std::vector<std::string> names;
  while (std::ranges::any_of(streams, &std::istringstream::good)) {
    for (std::istringstream& stream : streams) {
      if (std::string name; std::getline(stream, name, ',') && std::ranges::count(names, name) == 0)
        names.push_back(std::move(name));
    }
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace lockstep
