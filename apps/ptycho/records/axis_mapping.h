// The eight flips and rotations of a plane.
#pragma once

#include <cstdint>
#include <string>

namespace lockstep::ptycho {

inline constexpr uint8_t kAxisMappingCount = 8;

/// The axes are swapped first and then negated. In a frame, x is the column and y is the row.
struct AxisMapping {
  bool swaps_axes = false;
  bool negates_x = false;
  bool negates_y = false;

  AxisMapping get_inverse() const { return swaps_axes ? AxisMapping{true, negates_y, negates_x} : *this; }

  friend bool operator==(const AxisMapping&, const AxisMapping&) = default;
};

/// Converts to and from an index below kAxisMappingCount. The identity is 0.
uint8_t pack_axis_mapping(AxisMapping mapping);
AxisMapping unpack_axis_mapping(uint8_t bits);

/// Returns the mapping that applies `first` and then `second`.
AxisMapping compose_axis_mappings(AxisMapping first, AxisMapping second);

/// Returns `mapping`, followed by a rotation by 180 degrees.
AxisMapping negate_both_axes(AxisMapping mapping);

/// Returns the new x and y in terms of the old ones, such as "y,-x".
std::string format_axis_mapping(AxisMapping mapping);

}  // namespace lockstep::ptycho
