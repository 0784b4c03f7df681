#include "ptycho/solver/screening/sample_regions.h"

#include <numeric>
#include <set>

#include "ptycho/solver/screening/frame_neighbours.h"

namespace lockstep::ptycho {
namespace {

// journal/bugs/solver/screening.md has the reasons for these values.

/// The pattern distance of a partly covered beam exceeds this value, and this multiple of the median.
constexpr double kMinimumPatternDistance = 0.03;
constexpr double kPatternDistanceRatio = 2;
/// A frame shows the beam if signal / total is at least this fraction of its median.
constexpr double kMinimumConcentrationRatio = 0.1;
/// The fraction of an opaque area's border at which the signal decreases gradually.
constexpr double kMinimumGradualFraction = 0.75;
/// Consecutive frames with fewer abrupt borders can be the irregular border of an opaque area.
constexpr int64_t kMinimumAbruptCount = 4;
/// Random faults can be adjacent up to this count, and their patterns can differ as at the edge of a hole.
constexpr size_t kMaximumFaultFrameCount = 4;

bool is_candidate(const FrameSummary& frame) { return frame.frame_class != FrameClass::kRegular; }

bool is_attenuated(double intensity, double reference_intensity) {
  return intensity < kAttenuatedFraction * reference_intensity &&
         exceeds_photon_noise(reference_intensity - intensity, std::max(reference_intensity, 0.0));
}

std::vector<Position> collect_positions(std::span<const FrameSummary> frames) {
  std::vector<Position> positions(frames.size());
  std::ranges::transform(frames, positions.begin(), &FrameSummary::position);
  return positions;
}

struct RegionMember {
  const FrameSummary* frame;
  FrameNeighbours neighbours;
};

/// Connected frames of one class, by ascending frame index.
using Region = std::vector<RegionMember>;

/// The pairs of a blank or dim frame and a brighter neighbour, by how the signal decreases between them.
struct BorderCounts {
  int64_t gradual_count = 0;
  int64_t abrupt_count = 0;
};

class RegionAnalysis {
 public:
  RegionAnalysis(std::span<const FrameSummary> frames, FrameShape shape)
      : frames_(frames),
        index_(collect_positions(frames), std::max(shape.height, shape.width) / 2.0),
        median_distance_(compute_regular_median([](const auto& frame) { return frame.pattern_distance; })),
        median_total_(compute_regular_median([](const auto& frame) { return frame.total; })),
        median_concentration_(compute_regular_median(
            [](const auto& frame) { return frame.total > 0 ? frame.signal / frame.total : 0; })) {}

  std::vector<uint64_t> find_explained_frames() {
    const std::map<uint32_t, Region> regions = find_regions();
    for (const auto& [root, region] : regions) {
      if (frames_[root].frame_class != FrameClass::kBlank) continue;
      for (const RegionMember& member : find_opaque_area(region))
        opaque_frame_indices_.insert(member.frame->frame_index);
    }
    std::vector<uint64_t> frame_indices(opaque_frame_indices_.begin(), opaque_frame_indices_.end());
    for (const auto& [root, region] : regions) {
      if (frames_[root].frame_class == FrameClass::kDim) {
        for (const RegionMember& member : find_opaque_area(region))
          frame_indices.push_back(member.frame->frame_index);
      }
      if (frames_[root].frame_class != FrameClass::kBright) continue;
      const double maximum_total = kUpperGapRatio * find_explained_total(region);
      for (const RegionMember& member : region) {
        if (member.frame->total <= maximum_total) frame_indices.push_back(member.frame->frame_index);
      }
    }
    std::ranges::sort(frame_indices);
    return frame_indices;
  }

 private:
  double compute_regular_median(float (*get_value)(const FrameSummary&)) const {
    std::vector<float> values;
    for (const FrameSummary& frame : frames_) {
      if (frame.frame_class == FrameClass::kRegular && !std::isnan(get_value(frame)))
        values.push_back(get_value(frame));
    }
    if (values.empty()) return 0;
    const auto middle = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, middle);
    return *middle;
  }

  /// The key of a region is the index of one of its frames.
  std::map<uint32_t, Region> find_regions() const {
    std::vector<uint32_t> parents(frames_.size());
    std::iota(parents.begin(), parents.end(), 0);
    const auto find_root = [&](uint32_t index) {
      while (parents[index] != index) index = parents[index] = parents[parents[index]];
      return index;
    };
    std::vector<std::pair<uint32_t, FrameNeighbours>> candidates;
    for (uint32_t index = 0; index < frames_.size(); ++index) {
      if (!is_candidate(frames_[index])) continue;
      for (const auto neighbour : candidates.emplace_back(index, index_.find_neighbours(index)).second) {
        if (neighbour && frames_[*neighbour].frame_class == frames_[index].frame_class)
          parents[find_root(index)] = find_root(*neighbour);
      }
    }
    std::map<uint32_t, Region> regions;
    for (const auto& [index, neighbours] : candidates)
      regions[find_root(index)].push_back({&frames_[index], neighbours});
    return regions;
  }

  int64_t count_neighbours(const RegionMember& member, FrameClass frame_class) const {
    return std::ranges::count_if(member.neighbours, [&](std::optional<uint32_t> neighbour) {
      return neighbour && frames_[*neighbour].frame_class == frame_class;
    });
  }

  /// Returns whether `member` shows the beam, and has a neighbour with a similar total along each axis. The
  /// boundary of the scan may replace one of the two.
  bool is_corroborated(const RegionMember& member) const {
    if (member.frame->signal < kMinimumConcentrationRatio * median_concentration_ * member.frame->total)
      return false;
    std::array<bool, 2> has_similar_total{};
    std::array<bool, 2> is_at_boundary{};
    for (size_t direction = 0; direction < member.neighbours.size(); ++direction) {
      const std::optional<uint32_t> neighbour = member.neighbours[direction];
      is_at_boundary[direction / 2] |= !neighbour;
      has_similar_total[direction / 2] |=
          neighbour && kUpperGapRatio * frames_[*neighbour].total >= member.frame->total;
    }
    return has_similar_total[0] ? has_similar_total[1] || is_at_boundary[1]
                                : has_similar_total[1] && is_at_boundary[0];
  }

  /// Returns whether most frames at the border have another pattern than the typical frame, as they do if an
  /// edge covers a part of the beam. Another exposure only multiplies the pattern.
  bool has_partly_covered_border(const Region& region) const {
    const double limit = std::max(kMinimumPatternDistance, kPatternDistanceRatio * median_distance_);
    int64_t vote_sum = 0;
    for (const RegionMember& member : region) {
      if (count_neighbours(member, FrameClass::kRegular) > 0)
        vote_sum += member.frame->pattern_distance > limit ? 1 : -1;
    }
    return vote_sum > 0;
  }

  /// Returns whether a regular frame at the border is brighter than most. Adjacent frames overlap, so some of
  /// them see a part of a hole.
  bool has_brighter_neighbour(const Region& region) const {
    return std::ranges::any_of(region, [&](const RegionMember& member) {
      return std::ranges::any_of(member.neighbours, [&](std::optional<uint32_t> neighbour) {
        return neighbour && !is_candidate(frames_[*neighbour]) &&
               median_total_ < kAttenuatedFraction * frames_[*neighbour].total;
      });
    });
  }

  /// Returns whether the total also rises before or behind most of the border. Another exposure is a single
  /// step.
  bool has_gradual_border(const Region& region) const {
    int64_t vote_sum = 0;
    for (const RegionMember& member : region) {
      for (size_t direction = 0; direction < member.neighbours.size(); ++direction) {
        const std::optional<uint32_t> outer = member.neighbours[direction];
        const std::optional<uint32_t> inner = member.neighbours[direction ^ 1];
        if (!outer || frames_[*outer].frame_class == FrameClass::kBright) continue;
        const std::optional<uint32_t> next = index_.find_neighbours(*outer)[direction];
        const bool rises_before = next && is_attenuated(frames_[*next].total, frames_[*outer].total);
        const bool rises_behind = inner && member.frame->total < kAttenuatedFraction * frames_[*inner].total;
        vote_sum += rises_before || rises_behind ? 1 : -1;
      }
    }
    return vote_sum > 0;
  }

  /// Returns the greatest total in a bright `region` that the sample explains, or 0.
  double find_explained_total(const Region& region) const {
    float peak_total = 0;
    for (const RegionMember& member : region) {
      if (is_corroborated(member)) peak_total = std::max(peak_total, member.frame->total);
    }
    const bool can_be_hole = region.size() > kMaximumFaultFrameCount || has_brighter_neighbour(region);
    return (can_be_hole && has_partly_covered_border(region)) || has_gradual_border(region) ? peak_total : 0;
  }

  /// Returns the part of a blank or dim `region` towards which the signal decreases gradually. A loss of the
  /// beam is abrupt and affects consecutive frames, which separates it from an adjacent opaque area.
  Region find_opaque_area(const Region& region) const {
    Region area;
    for (auto begin = region.begin(), end = begin; begin != region.end(); begin = end) {
      while (end != region.end() && end->frame - begin->frame == end - begin) ++end;
      const auto [gradual_count, abrupt_count] = count_borders({begin, end});
      if (abrupt_count < std::max(kMinimumAbruptCount, gradual_count)) area.insert(area.end(), begin, end);
    }
    const auto [gradual_count, abrupt_count] = count_borders(area);
    const bool is_opaque =
        gradual_count > 0 && static_cast<double>(gradual_count) >=
                                 kMinimumGradualFraction * static_cast<double>(gradual_count + abrupt_count);
    return is_opaque ? area : Region();
  }

  BorderCounts count_borders(std::span<const RegionMember> members) const {
    BorderCounts counts;
    for (const RegionMember& member : members) {
      for (size_t direction = 0; direction < member.neighbours.size(); ++direction) {
        const std::optional<uint32_t> neighbour = member.neighbours[direction];
        if (!neighbour) continue;
        const FrameClass neighbour_class = frames_[*neighbour].frame_class;
        if (neighbour_class == FrameClass::kBlank || neighbour_class == member.frame->frame_class) continue;
        const double signal = std::max(frames_[*neighbour].signal, 0.0F);
        const bool is_significant = exceeds_photon_noise(signal - member.frame->signal, signal);
        const std::optional<uint32_t> next = index_.find_neighbours(*neighbour)[direction];
        if (is_significant && !next) continue;
        const std::optional<uint32_t> inner = member.neighbours[direction ^ 1];
        // A loss of the beam is darker than its partly exposed first and last frames too.
        const bool falls_behind = inner && opaque_frame_indices_.contains(frames_[*inner].frame_index) &&
                                  is_attenuated(frames_[*inner].signal, member.frame->signal);
        const bool is_gradual = !is_significant ||
                                (member.frame->frame_class == FrameClass::kDim && falls_behind) ||
                                (next && signal < kAttenuatedFraction * frames_[*next].signal);
        ++(is_gradual ? counts.gradual_count : counts.abrupt_count);
      }
    }
    return counts;
  }

  std::span<const FrameSummary> frames_;
  NeighbourIndex index_;
  double median_distance_;
  double median_total_;
  double median_concentration_;
  std::set<uint64_t> opaque_frame_indices_;  ///< Of the blank frames that the sample explains.
};

}  // namespace

Result<std::vector<uint64_t>> find_sample_frames(Communicator& communicator,
                                                 std::span<const FrameSummary> frames, FrameShape shape) {
  const bool has_candidates = std::ranges::any_of(frames, is_candidate);
  uint32_t candidate_rank_count = has_candidates;
  LOCKSTEP_RETURN_IF_ERROR(
      communicator.allreduce<uint32_t>(std::span(&candidate_rank_count, 1), Reduction::kSum));
  if (candidate_rank_count == 0) return std::vector<uint64_t>();

  const size_t size_bytes = frames.size_bytes();
  std::vector<size_t> sizes(communicator.rank_count());
  LOCKSTEP_RETURN_IF_ERROR(communicator.allgather<size_t>(std::span(&size_bytes, 1), sizes));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(std::reduce(sizes.begin(), sizes.end())));
  LOCKSTEP_RETURN_IF_ERROR(communicator.allgather_v<std::byte>(std::as_bytes(frames), buffer.bytes(), sizes));
  const std::span<FrameSummary> scan_frames = buffer.as_span<FrameSummary>();
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  if (communicator.local_rank() == 0) std::ranges::sort(scan_frames, {}, &FrameSummary::frame_index);
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  if (!has_candidates) return std::vector<uint64_t>();
  return RegionAnalysis(scan_frames, shape).find_explained_frames();
}

}  // namespace lockstep::ptycho
