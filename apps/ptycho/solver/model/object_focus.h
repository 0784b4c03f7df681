// Evidence about the geometry that is in an object but not in the error of its fit (docs/solver.md).
#pragma once

#include "lockstep/rectangle.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// The range of the factors by which the solver corrects the positions is from its inverse to this value.
inline constexpr double kMaximumPositionScale = 2.3;
/// Factors between its inverse and this value count as 1.
inline constexpr double kScaleTolerance = 1.03;
/// A scale that the frames cannot tell from this multiple of it is uncertain.
inline constexpr double kUncertainScaleRatio = 1.1;

inline bool is_within_ratio(double scale, double ratio) { return scale <= ratio && scale * ratio >= 1; }

struct ObjectWindow {
  ComplexImage image;
  Rectangle scanned_area;  ///< In `image`, and smaller by at least one pixel on each side.
};

/// The phase and the logarithmic amplitude of one material are both proportional to its thickness. The
/// residual is the variance of their gradients that no such proportion explains. Trivially copyable.
struct ObjectFocus {
  double position_scale = 1;  ///< The factor of the positions that minimizes the residual.
  double residual_ratio = 1;  ///< The residual with that factor, divided by the residual without it.
  /// Of the two gradients with that factor. It is positive for matter whose refractive index is below 1.
  double absorption_correlation = 0;
  /// Whether the object would be out of focus if its scale differed by kUncertainScaleRatio.
  bool confirms_scale = false;

  bool is_out_of_focus() const;
};

/// With positions that are s times too large, a defocused probe fits almost as well at s times its defocus.
/// The object is then out of focus by (s - 1) times `probe_defocus`, which is that of the fitted probe.
ObjectFocus find_object_focus(const ObjectWindow& window, double probe_defocus);

}  // namespace lockstep::ptycho
