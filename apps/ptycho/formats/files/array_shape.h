// The shapes of HDF5 datasets and NumPy arrays.
#pragma once

#include <fmt/format.h>

#include <span>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {

inline std::string format_shape(std::span<const uint64_t> shape) {
  return fmt::format("({})", fmt::join(shape, ", "));
}

/// Returns the product of `shape`, unless it is 0 or exceeds `maximum_count`.
inline Result<uint64_t> count_array_elements(std::span<const uint64_t> shape, uint64_t maximum_count) {
  uint64_t count = 1;
  for (const uint64_t size : shape) {
    if (size == 0 || size > maximum_count / count) {
      return make_input_error("the shape is {}, expected 1 to {} elements", format_shape(shape),
                              maximum_count);
    }
    count *= size;
  }
  return count;
}

}  // namespace lockstep::ptycho
