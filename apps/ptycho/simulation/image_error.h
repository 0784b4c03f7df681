// Compares a reconstruction with the ground truth.
#pragma once

#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// Returns the normalized RMS error of `result.object` over the area that the beam's centre scanned, after
/// removal of the translation, phase ramp and complex factor that the data do not determine. The solver's
/// input positions must have been positions in `truth`; otherwise correct `result.origin` first.
Result<double> compute_image_error(const ComplexImage& truth, const SolverResult& result);

}  // namespace lockstep::ptycho
