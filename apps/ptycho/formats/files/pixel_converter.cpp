#include "ptycho/formats/files/pixel_converter.h"

#include <algorithm>

#include "ptycho/formats/invalid_pixels.h"

namespace lockstep::ptycho {
namespace {

template <typename Pixel>
std::span<Pixel> cast_pixels(MutableByteSpan bytes) {
  return {reinterpret_cast<Pixel*>(bytes.data()), bytes.size() / sizeof(Pixel)};
}

}  // namespace

PixelConverter::PixelConverter(const Hdf5Dataset& dataset, const PixelConventions& conventions)
    : underload_value_(conventions.underload_value) {
  const Hdf5Handle type(H5Dget_type(dataset.get_id()));
  if (H5Tget_class(type.get()) == H5T_INTEGER) {
    is_signed_ = H5Tget_sign(type.get()) != H5T_SGN_NONE;
    const size_t size = is_signed_ ? sizeof(int32_t) : H5Tget_size(type.get());
    pixel_type_ = size == 1 ? PixelType::kUint8 : size == 2 ? PixelType::kUint16 : PixelType::kUint32;
    if (is_signed_ && conventions.has_dark_frames) pixel_type_ = PixelType::kFloat32;
    if (!is_signed_ && underload_value_ <= 0) underload_value_.reset();
  }
  changes_pixels_ = is_signed_ || underload_value_ || !dataset.list_virtual_sources().empty();
  add_flags_of_types(dataset);
}

void PixelConverter::add_flags_of_types(const Hdf5Dataset& dataset) {
  const Hdf5Handle type(H5Dget_type(dataset.get_id()));
  const size_t size_bytes = H5Tget_size(type.get());
  if (H5Tget_class(type.get()) == H5T_INTEGER && (size_bytes == 1 || size_bytes == 2)) {
    const bool is_signed = H5Tget_sign(type.get()) != H5T_SGN_NONE;
    const int32_t maximum = (1 << (8 * size_bytes - (is_signed ? 1 : 0))) - 1;
    for (const int32_t flag : {maximum, maximum - 1, is_signed ? -maximum - 1 : maximum}) {
      if (std::ranges::count(narrow_flags_, flag) == 0) narrow_flags_.push_back(flag);
    }
  }
  for (const VirtualSource& source : dataset.list_virtual_sources()) {
    if (const Result<Hdf5Dataset> opened = open_virtual_source(source); opened.ok())
      add_flags_of_types(*opened);
  }
}

Hdf5Handle PixelConverter::make_memory_type() const {
  return is_signed_ && pixel_type_ != PixelType::kFloat32 ? make_hdf5_type<int32_t>()
                                                          : make_hdf5_pixel_type(pixel_type_);
}

template <typename Pixel>
void PixelConverter::apply_flags(std::span<Pixel> pixels) const {
  for (const int32_t flag : narrow_flags_) {
    const auto pixel = static_cast<Pixel>(flag);
    if (static_cast<double>(pixel) == flag) std::ranges::replace(pixels, pixel, kMaskedPixel<Pixel>);
  }
  if (underload_value_) {
    for (Pixel& pixel : pixels) pixel = pixel < *underload_value_ ? kMaskedPixel<Pixel> : pixel;
  } else if constexpr (std::is_signed_v<Pixel>) {
    mask_negative_flags(pixels);
  }
}

void PixelConverter::flag_invalid_pixels(std::span<float> pixels) const { apply_flags(pixels); }

void PixelConverter::convert_frame(MutableByteSpan pixels) const {
  if (!changes_pixels_) return;
  if (pixel_type_ == PixelType::kFloat32) return apply_flags(cast_pixels<float>(pixels));
  if (!is_signed_)
    return visit_pixel_word(pixel_type_,
                            [&]<typename Word>(Word) { apply_flags(cast_pixels<Word>(pixels)); });
  apply_flags(cast_pixels<int32_t>(pixels));
  for (int32_t& pixel : cast_pixels<int32_t>(pixels))
    pixel = is_flag(pixel) ? static_cast<int32_t>(kMaskedPixel<uint32_t>) : std::max(pixel, 0);
}

}  // namespace lockstep::ptycho
