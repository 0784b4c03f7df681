// The probe with which a reconstruction starts (docs/solver.md).
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

/// Collective. Returns the square root of each pixel's mean over the frames in which it is valid, row-major
/// and centred. A pixel that is never valid gets a value from its neighbours.
Result<std::vector<float>> compute_mean_amplitudes(Communicator& communicator, const NodeFrames& frames);

/// Returns the beam whose far field has `mean_amplitudes`, at `normalized_defocus` from its focus.
Probe estimate_probe(std::span<const float> mean_amplitudes, FrameShape shape, double normalized_defocus);

/// Returns `mean_amplitudes` without the faint pixels, whose light the object has usually scattered.
std::vector<float> remove_dark_field(std::span<const float> mean_amplitudes);

/// Returns the RMS radius of the far field in cycles per object pixel, but at least one detector pixel.
double compute_rms_frequency(std::span<const float> mean_amplitudes, FrameShape shape);

/// Returns `probe` with `mode_count` modes and the total intensity `intensity`. Surplus modes are dropped,
/// and missing ones are weak modulations of the first. Returns kInvalidArgument if it is zero or not finite.
Result<Probe> prepare_probe(Probe probe, uint32_t mode_count, double intensity);

}  // namespace lockstep::ptycho
