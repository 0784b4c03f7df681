#include "ptycho/filter/frame_filter.h"

#include <cmath>
#include <tuple>

#include "ptycho/filter/crop_window.h"
#include "ptycho/filter/pixel_correction.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/records/input_records.h"

namespace lockstep::ptycho {
namespace {

class CroppingFilter final : public FrameFilter {
 public:
  CroppingFilter(const ScanMetadata& metadata, const ScanGeometry& geometry, const FilterOptions& options,
                 double saturation_value)
      : options_(options),
        saturation_value_(saturation_value),
        detector_shape_(metadata.detector_shape),
        frame_shape_(geometry.frame_shape),
        window_(detector_shape_, geometry),
        has_dark_frame_(!metadata.mean_dark_frame.empty()) {
    for (const uint32_t detector_index : metadata.masked_pixels) {
      if (const auto index = window_.find_pixel(detector_index)) masked_indices_.push_back(*index);
    }
    if (has_dark_frame_) {
      const size_t offset = size_t{window_.get_first_row()} * detector_shape_.width;
      window_.copy_pixels(&metadata.mean_dark_frame[offset], 0.0F, dark_frame_);
    }
  }

  Result<bool> filter_frame(uint64_t frame_index, Position position, const FrameView& frame,
                            std::string& record) override {
    if (frame_index < options_.skipped_frame_count) {
      record = encode_rejection_record(frame_index, "skipped");
      return false;
    }
    if (frame.shape != detector_shape_) {
      return make_input_error("frame {} is {} x {}, but the scan's frames are {} x {}", frame_index,
                              frame.shape.height, frame.shape.width, detector_shape_.height,
                              detector_shape_.width);
    }
    const auto rows = decompress_rows(frame, window_.get_first_row(), window_.get_row_count(), row_buffer_);
    if (!rows.ok()) return rows.status().with_context(fmt::format("frame {}", frame_index));
    const auto filter_rows = [&]<typename Pixel>(Pixel) {
      return filter_pixels({frame_index, position, record}, crop_and_mask<Pixel>(*rows));
    };
    return frame.pixel_type == PixelType::kFloat32 ? filter_rows(0.0F)
                                                   : visit_pixel_word(frame.pixel_type, filter_rows);
  }

 private:
  struct Output {
    uint64_t frame_index;
    Position position;
    std::string& record;
  };

  template <typename Pixel>
  std::vector<Pixel>& crop_and_mask(ByteSpan rows) {
    auto& pixels = std::get<std::vector<Pixel>>(window_buffers_);
    window_.copy_pixels(reinterpret_cast<const Pixel*>(rows.data()), kMaskedPixel<Pixel>, pixels);
    for (const uint32_t index : masked_indices_) pixels[index] = kMaskedPixel<Pixel>;
    return pixels;
  }

  template <typename Pixel>
  bool filter_pixels(const Output& output, std::vector<Pixel>& pixels) {
    if constexpr (std::is_same_v<Pixel, uint16_t>) {
      if (!has_dark_frame_) return encode_record(output, correct_counts(saturation_value_, pixels), pixels);
    } else if constexpr (std::is_same_v<Pixel, uint32_t>) {
      auto& counts = std::get<std::vector<uint16_t>>(window_buffers_);
      counts.resize(pixels.size(), kMaskedPixel<uint16_t>);
      if (!has_dark_frame_ && narrow_counts(pixels, counts)) return filter_pixels(output, counts);
    } else if constexpr (std::is_same_v<Pixel, float>) {
      mask_negative_flags<float>(pixels);
    }
    dark_frame_.resize(pixels.size());
    intensities_.resize(pixels.size());
    return encode_record(output,
                         correct_intensities<Pixel>(saturation_value_, pixels, dark_frame_, intensities_),
                         intensities_);
  }

  template <typename Pixel>
  bool encode_record(const Output& output, const PixelTotals& totals, std::vector<Pixel>& pixels) {
    if (const auto reason = find_rejection_reason(totals)) {
      output.record = encode_rejection_record(output.frame_index, *reason);
      return false;
    }
    window_.orient_pixels(pixels);
    encode_frame_record(output.frame_index, output.position, frame_shape_, pixels, output.record);
    return true;
  }

  std::optional<std::string_view> find_rejection_reason(const PixelTotals& totals) const {
    const double saturated_fraction =
        static_cast<double>(totals.saturated_pixel_count) / static_cast<double>(frame_shape_.pixel_count());
    if (saturated_fraction > options_.maximum_saturated_fraction) return "saturated";
    if (options_.minimum_count ? totals.sum < *options_.minimum_count : totals.sum == 0) return "blank";
    return std::nullopt;
  }

  FilterOptions options_;
  double saturation_value_;
  FrameShape detector_shape_;
  FrameShape frame_shape_;
  CropWindow window_;
  bool has_dark_frame_;
  std::vector<uint32_t> masked_indices_;  ///< In the window.
  std::vector<float> dark_frame_;         ///< Of the window.
  std::vector<std::byte> row_buffer_;
  std::tuple<std::vector<uint8_t>, std::vector<uint16_t>, std::vector<uint32_t>, std::vector<float>>
      window_buffers_;
  std::vector<float> intensities_;
};

}  // namespace

Result<std::unique_ptr<FrameFilter>> FrameFilter::create(const ScanMetadata& metadata,
                                                         const ScanGeometry& geometry,
                                                         const FilterOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(metadata));
  LOCKSTEP_CHECK(geometry.beam_row < metadata.detector_shape.height &&
                 geometry.beam_column < metadata.detector_shape.width);
  const double saturation_value =
      options.saturation_value.value_or(metadata.saturation_value.value_or(HUGE_VAL));
  if (!(saturation_value > 0)) {
    return make_input_error("saturation_value is {}, expected a positive number", saturation_value);
  }
  if (!(options.maximum_saturated_fraction >= 0 && options.maximum_saturated_fraction <= 1)) {
    return make_input_error("maximum_saturated_fraction is {}, expected 0 to 1",
                            options.maximum_saturated_fraction);
  }
  if (!(options.minimum_count.value_or(0) >= 0)) {
    return make_input_error("minimum_count is {}, expected 0 or more", *options.minimum_count);
  }
  return std::make_unique<CroppingFilter>(metadata, geometry, options, saturation_value);
}

}  // namespace lockstep::ptycho
