// Fits the intensity of a frame that had another exposure than its neighbours
// (journal/decisions/solver-exposure.md). The fit has no state: each round repeats it.
#pragma once

#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

/// Returns the sum of the valid pixels, with the same bits in every pixel order.
float sum_frame_intensity(const void* pixels, PixelType type, size_t pixel_count);

/// Returns the factor of the model's intensity that fits a frame with `total_intensity` best.
float estimate_exposure(FrameFit fit, float total_intensity);

/// Returns the factor of the measured amplitudes that brings the frame within a tolerance of the model. It is
/// exactly 1 within that tolerance, for a frame that does not resemble the model, and for a `total_intensity`
/// of 0. The remaining difference lets the object explain whatever all overlapping frames agree on.
float select_amplitude_scale(FrameFit fit, float total_intensity);

}  // namespace lockstep::ptycho
