#include "ptycho/records/axis_mapping.h"

#include <fmt/core.h>

#include <utility>

namespace lockstep::ptycho {

uint8_t pack_axis_mapping(AxisMapping mapping) {
  return mapping.swaps_axes | mapping.negates_x << 1 | mapping.negates_y << 2;
}

AxisMapping unpack_axis_mapping(uint8_t bits) { return {(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0}; }

AxisMapping compose_axis_mappings(AxisMapping first, AxisMapping second) {
  if (second.swaps_axes) std::swap(first.negates_x, first.negates_y);
  return {first.swaps_axes != second.swaps_axes, first.negates_x != second.negates_x,
          first.negates_y != second.negates_y};
}

AxisMapping negate_both_axes(AxisMapping mapping) {
  return {mapping.swaps_axes, !mapping.negates_x, !mapping.negates_y};
}

std::string format_axis_mapping(AxisMapping mapping) {
  return fmt::format("{}{},{}{}", mapping.negates_x ? "-" : "", mapping.swaps_axes ? 'y' : 'x',
                     mapping.negates_y ? "-" : "", mapping.swaps_axes ? 'x' : 'y');
}

}  // namespace lockstep::ptycho
