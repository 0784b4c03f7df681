#pragma once

#include <span>
#include <string>

namespace lockstep {

/// Returns the CUDA_VISIBLE_DEVICES of a node from those of its ranks: first each rank's first GPU, then each
/// rank's second, and so on, without repetitions. Device LOCAL_RANK is therefore the rank's own, unless ranks
/// share GPUs.
std::string merge_gpu_lists(std::span<const std::string> rank_lists);

}  // namespace lockstep
