// Free-space propagation of a probe or an object. Distances are normalized as by normalize_defocus.
#pragma once

#include <span>

#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// Moves the row-major, periodic wave `values` downstream by `distance`.
void propagate_wave(FrameShape shape, double distance, std::span<Complex> values);

/// Moves every mode downstream by `distance`.
Probe propagate_probe(Probe probe, double distance);

/// Returns the distance of `probe` downstream of the plane in which it is narrowest.
double measure_defocus(const Probe& probe);

/// Returns whether `probe` converges along a principal axis where `reference` diverges, or the reverse.
bool has_reversed_curvature(const Probe& probe, const Probe& reference);

/// Returns the probe that gives the same frames if both position axes are negated: `probe`, conjugated and
/// rotated by 180 degrees.
Probe make_twin_probe(const Probe& probe);

/// Whether `probe` is nearly its own twin, as a symmetric beam is in its focus.
bool resembles_twin_probe(const Probe& probe);

}  // namespace lockstep::ptycho
