// Excludes the pixels and frames that contradict the statistics of the whole scan (docs/input-formats.md).
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/records/parameters.h"
#include "ptycho/solver/input/rank_input.h"
#include "ptycho/solver/screening/screening_context.h"
#include "ptycho/solver/screening/typical_frame.h"

namespace lockstep::ptycho {

inline constexpr std::string_view kOutlierReason = "outlier";

/// Returns nothing if a scan with `used_count` frames can be expected to have `outlier_count` outliers.
std::optional<std::string> make_outlier_warning(uint64_t outlier_count, uint64_t used_count);

/// Collective. Makes the excluded pixels of `input.frames` invalid, and moves "saturated", "blank" and
/// "outlier" frames to `input.rejected_frames`. The frames of all ranks have `shape`. Each decision depends
/// only on the set of frames. Returns the scan's defective pixels and the outliers of this rank's used
/// frames. With a `context` on every rank, `input` is the next block of a scan, and is added to it.
Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options, FrameShape shape,
                                    RankInput& input, ScreeningContext* context = nullptr);
/// The same if the frames have been summed, as for compute_typical_frame. Without any, it does nothing.
Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options,
                                    const PixelSums& sums, size_t thread_count, RankInput& input,
                                    ScreeningContext* context = nullptr);

}  // namespace lockstep::ptycho
