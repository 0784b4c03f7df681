#include "scan/speed_trace.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <random>
#include <sstream>

#include "ptycho/formats/files/file_io.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumFileSizeBytes = 64 << 20;
constexpr size_t kSlowRowCount = 2;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

std::vector<size_t> shuffle_indices(size_t count, std::mt19937_64& generator) {
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, generator);
  return indices;
}

}  // namespace

Result<SpeedTrace> parse_speed_trace(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  SpeedTrace trace;
  std::istringstream lines{std::string(text)};
  size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    std::ranges::replace_if(
        line, [](char letter) { return letter == ',' || letter == ';' || letter == '"'; }, ' ');
    std::vector<double> row;
    std::istringstream fields(line);
    for (std::string field; fields >> field;) {
      double percentage = -1;
      const char* end = field.data() + field.size();
      if (std::from_chars(field.data(), end, percentage).ptr != end ||
          !(percentage >= 0 && percentage <= 100)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "line {} has \"{:.40}\", expected a percentage from 0 to 100", line_number, field);
      }
      row.push_back(percentage / 100);
    }
    if (row.empty()) continue;
    if (!trace.empty() && row.size() != trace.front().size()) {
      return make_error(ErrorCode::kInvalidArgument, "line {} has {} values, but the first row has {}",
                        line_number, row.size(), trace.front().size());
    }
    trace.push_back(std::move(row));
  }
  return trace;
}

Result<SpeedTrace> read_speed_trace(const std::filesystem::path& path, size_t minimum_row_count) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, read_input_file(path, kMaximumFileSizeBytes));
  LOCKSTEP_ASSIGN_OR_RETURN(SpeedTrace trace, add_path_to_error(path, parse_speed_trace(text)));
  if (trace.size() >= minimum_row_count) return trace;
  return make_error(ErrorCode::kInvalidArgument, "{} has {} rows, but the cluster has {} workers",
                    path.native(), trace.size(), minimum_row_count);
}

std::vector<size_t> assign_trace_rows(const SpeedTrace& trace, const std::vector<bool>& is_in_gang,
                                      uint64_t seed) {
  LOCKSTEP_CHECK(trace.size() >= std::max(is_in_gang.size(), kSlowRowCount));
  std::mt19937_64 generator(seed);
  std::vector<size_t> row_indices = shuffle_indices(trace.size(), generator);
  const auto get_mean_speed = [&](size_t row_index) { return compute_mean(trace[row_index]); };
  for (auto first = row_indices.begin(); first != row_indices.begin() + kSlowRowCount; ++first)
    std::iter_swap(first, std::ranges::min_element(first, row_indices.end(), {}, get_mean_speed));

  std::vector<size_t> worker_indices = shuffle_indices(is_in_gang.size(), generator);
  std::ranges::stable_partition(worker_indices, [&](size_t index) { return is_in_gang[index]; });
  std::vector<size_t> assignment(is_in_gang.size());
  for (size_t index = 0; index < assignment.size(); ++index)
    assignment[worker_indices[index]] = row_indices[index];
  return assignment;
}

}  // namespace lockstep::ptycho
