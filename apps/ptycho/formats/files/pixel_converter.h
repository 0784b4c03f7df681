// Converts the pixels of an HDF5 dataset to a PixelType, in which its invalid pixels remain flagged.
#pragma once

#include "ptycho/formats/files/hdf5_reader.h"

namespace lockstep::ptycho {

struct PixelConventions {
  std::optional<double> underload_value;  ///< A pixel below it is invalid.
  bool has_dark_frames = false;           ///< Negative pixels then keep their values until the subtraction.
};

class PixelConverter {
 public:
  PixelConverter(const Hdf5Dataset& dataset, const PixelConventions& conventions);

  PixelType get_pixel_type() const { return pixel_type_; }
  /// Returns the type in which to read the input of convert_frame. It has the size of the pixel type.
  Hdf5Handle make_memory_type() const;
  /// Returns false if convert_frame has no effect.
  bool changes_pixels() const { return changes_pixels_; }

  void convert_frame(MutableByteSpan pixels) const;
  /// For a frame that was read as floats. Afterwards, is_flag holds for each invalid pixel.
  void flag_invalid_pixels(std::span<float> pixels) const;

 private:
  void add_flags_of_types(const Hdf5Dataset& dataset);
  template <typename Pixel>
  void apply_flags(std::span<Pixel> pixels) const;

  PixelType pixel_type_ = PixelType::kFloat32;
  bool is_signed_ = false;
  bool changes_pixels_ = false;
  std::optional<double> underload_value_;
  std::vector<int32_t>
      narrow_flags_;  ///< Of the 8-bit and 16-bit types of the dataset and its virtual sources.
};

}  // namespace lockstep::ptycho
