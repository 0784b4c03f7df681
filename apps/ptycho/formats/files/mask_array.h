// A detector mask in an HDF5 dataset or a NumPy array.
#pragma once

#include <cmath>
#include <utility>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Adds the pixels to `metadata.masked_pixels` whose value has one of `defect_bits` or is not a uint32.
/// Each mask of a stack applies. `Array` is Hdf5Dataset or NpyArray.
template <typename Array>
Status apply_mask_array(const Array& mask, uint32_t defect_bits, ScanMetadata& metadata) {
  constexpr uint64_t kMaximumValueCount = uint64_t{1} << 28;
  const auto [height, width] = metadata.detector_shape;
  const std::span<const uint64_t> shape = mask.get_shape();
  if (shape.size() < 2 || shape[shape.size() - 2] != height || shape.back() != width) {
    return make_input_error("the mask has the shape {}, but the frames are {} x {}",
                            format_shape(mask.get_shape()), height, width);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, mask.template read_values<double>(kMaximumValueCount));
  std::vector<bool> is_masked(metadata.detector_shape.pixel_count());
  for (const uint32_t index : std::exchange(metadata.masked_pixels, {})) is_masked.at(index) = true;
  for (uint32_t index = 0; index < values.size(); ++index) {
    // A signed mask with bit 31 has a negative value.
    const double value = values[index] + (values[index] < 0 && values[index] >= INT32_MIN ? 0x1p32 : 0);
    const bool is_uint32 = value >= 0 && value <= UINT32_MAX && value == std::trunc(value);
    if (!is_uint32 || (static_cast<uint32_t>(value) & defect_bits) != 0)
      is_masked[index % is_masked.size()] = true;
  }
  for (uint32_t index = 0; index < is_masked.size(); ++index) {
    if (is_masked[index]) metadata.masked_pixels.push_back(index);
  }
  return {};
}

}  // namespace lockstep::ptycho
