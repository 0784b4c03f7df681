#include "ptycho/formats/files/pixel_converter.h"

#include <algorithm>
#include <array>

#include "ptycho/formats/invalid_pixels.h"

namespace lockstep::ptycho {
namespace {

/// A virtual dataset can name itself as a source.
constexpr int kMaximumSourceDepth = 3;

/// Finds the gaps between the modules of a detector. HDF5 fills them with zeros by default.
std::vector<uint32_t> find_unmapped_pixels(const Hdf5Dataset& dataset, FrameShape shape) {
  const size_t row_axis = dataset.get_shape().size() - 2;
  std::vector<std::array<hsize_t, 4>> boxes;
  for (const VirtualSource& source : dataset.list_virtual_sources()) {
    const std::array box{source.first_coordinates[row_axis], source.last_coordinates[row_axis],
                         source.first_coordinates[row_axis + 1], source.last_coordinates[row_axis + 1]};
    if (std::ranges::max(box) == 0) return {};  // HDF5 could not give the bounds.
    if (std::ranges::count(boxes, box) == 0) boxes.push_back(box);
  }
  if (boxes.empty()) return {};
  std::vector<bool> is_mapped(shape.pixel_count());
  for (const auto [top, bottom, left, right] : boxes) {
    if (bottom >= shape.height || right >= shape.width || left > right) return {};
    for (hsize_t row = top; row <= bottom; ++row)
      std::fill_n(is_mapped.begin() + static_cast<ptrdiff_t>(row * shape.width + left), right - left + 1,
                  true);
  }
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < is_mapped.size(); ++index) {
    if (!is_mapped[index]) indices.push_back(index);
  }
  return indices;
}

template <typename Pixel>
std::span<Pixel> cast_pixels(MutableByteSpan bytes) {
  return {reinterpret_cast<Pixel*>(bytes.data()), bytes.size() / sizeof(Pixel)};
}

}  // namespace

PixelConverter::PixelConverter(const Hdf5Dataset& dataset, FrameShape shape,
                               std::optional<double> underload_value)
    : underload_value_(underload_value), unmapped_indices_(find_unmapped_pixels(dataset, shape)) {
  const Hdf5Handle type(H5Dget_type(dataset.get_id()));
  if (H5Tget_class(type.get()) == H5T_INTEGER) {
    is_signed_ = H5Tget_sign(type.get()) != H5T_SGN_NONE;
    const size_t size = is_signed_ ? sizeof(int32_t) : H5Tget_size(type.get());
    pixel_type_ = size == 1 ? PixelType::kUint8 : size == 2 ? PixelType::kUint16 : PixelType::kUint32;
    if (!is_signed_ && underload_value_ <= 0) underload_value_.reset();
  }
  changes_pixels_ = is_signed_ || underload_value_ || !dataset.list_virtual_sources().empty();
  add_flags_of_types(dataset, 0);
}

void PixelConverter::add_flags_of_types(const Hdf5Dataset& dataset, int depth) {
  const Hdf5Handle type(H5Dget_type(dataset.get_id()));
  const size_t size_bytes = H5Tget_size(type.get());
  if (H5Tget_class(type.get()) == H5T_INTEGER && (size_bytes == 1 || size_bytes == 2)) {
    const bool is_signed = H5Tget_sign(type.get()) != H5T_SGN_NONE;
    const int32_t maximum = (1 << (8 * size_bytes - (is_signed ? 1 : 0))) - 1;
    for (const int32_t flag : {maximum, maximum - 1, is_signed ? -maximum - 1 : maximum}) {
      if (std::ranges::count(narrow_flags_, flag) == 0) narrow_flags_.push_back(flag);
    }
  }
  if (depth == kMaximumSourceDepth) return;
  for (const VirtualSource& source : dataset.list_virtual_sources()) {
    if (const Result<Hdf5Dataset> opened = open_virtual_source(source); opened.ok())
      add_flags_of_types(*opened, depth + 1);
  }
}

Hdf5Handle PixelConverter::make_memory_type() const {
  return is_signed_ ? make_hdf5_type<int32_t>() : make_hdf5_pixel_type(pixel_type_);
}

template <typename Pixel>
void PixelConverter::apply_flags(std::span<Pixel> pixels) const {
  for (const uint32_t index : unmapped_indices_) pixels[index] = kMaskedPixel<Pixel>;
  for (const int32_t flag : narrow_flags_) {
    const auto pixel = static_cast<Pixel>(flag);
    if (static_cast<double>(pixel) == flag) std::ranges::replace(pixels, pixel, kMaskedPixel<Pixel>);
  }
  if (underload_value_) {
    for (Pixel& pixel : pixels)
      pixel = pixel < *underload_value_ ? kMaskedPixel<Pixel> : std::max<Pixel>(pixel, 0);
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
