// The element types of frames.
#pragma once

#include <cstddef>
#include <cstdint>

namespace lockstep::ptycho {

/// Little-endian.
enum class PixelType : uint8_t { kUint8 = 1, kUint16 = 2, kUint32 = 3, kFloat32 = 4 };

constexpr size_t get_pixel_size_bytes(PixelType type) {
  return type == PixelType::kUint8 ? 1 : type == PixelType::kUint16 ? 2 : 4;
}

}  // namespace lockstep::ptycho
