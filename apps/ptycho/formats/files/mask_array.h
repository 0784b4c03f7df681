// A detector mask in an HDF5 dataset or a NumPy array.
#pragma once

#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Adds the pixels to `metadata.masked_pixels` whose value has one of `defect_bits` or is not a uint32.
/// `Array` is Hdf5Dataset or NpyArray.
template <typename Array>
Status apply_mask_array(const Array& mask, uint32_t defect_bits, ScanMetadata& metadata) {
  const auto [height, width] = metadata.detector_shape;
  std::span<const uint64_t> shape = mask.get_shape();
  while (shape.size() > 2 && shape.front() == 1) shape = shape.subspan(1);
  if (shape.size() != 2 || shape[0] != height || shape[1] != width) {
    return make_input_error("the mask has the shape {}, but the frames are {} x {}",
                            format_shape(mask.get_shape()), height, width);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values,
                            mask.template read_values<double>(metadata.detector_shape.pixel_count()));
  for (uint32_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    const bool is_uint32 = value >= 0 && value <= UINT32_MAX && value == std::trunc(value);
    if (!is_uint32 || (static_cast<uint32_t>(value) & defect_bits) != 0)
      metadata.masked_pixels.push_back(index);
  }
  return {};
}

}  // namespace lockstep::ptycho
