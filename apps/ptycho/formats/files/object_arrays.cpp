#include "ptycho/formats/files/object_arrays.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

/// A pixel counts as scanned if its illumination exceeds this fraction of the probe's peak intensity.
constexpr float kScannedIlluminationFraction = 0.1F;
constexpr size_t kBandPixelCount = size_t{1} << 18;
constexpr size_t kMaximumThreadCount = 16;

/// In the file.
struct ArrayOffsets {
  uint64_t data, amplitude, phase, illumination, mask;
};

struct Corner {
  size_t top, left;
};

/// Thread-safe.
class BandWriter {
 public:
  BandWriter(const SolverResult& result, ArrayOffsets offsets, int descriptor)
      : object_(result.object),
        probe_shape_(result.probe.shape),
        probe_intensity_(compute_probe_intensity(result.probe)),
        mask_threshold_(kScannedIlluminationFraction * std::ranges::max(probe_intensity_)),
        offsets_(offsets),
        descriptor_(descriptor),
        band_height_(std::max<size_t>(1, kBandPixelCount / object_.width)),
        corners_by_band_((object_.height + band_height_ - 1) / band_height_) {
    for (const Position position : result.positions) {
      const size_t top =
          std::clamp<int64_t>(std::llround(position.row), 0, object_.height - probe_shape_.height);
      const size_t left =
          std::clamp<int64_t>(std::llround(position.column), 0, object_.width - probe_shape_.width);
      for (size_t band = top / band_height_; band * band_height_ < top + probe_shape_.height; ++band)
        corners_by_band_[band].push_back({top, left});
    }
  }

  size_t get_band_count() const { return corners_by_band_.size(); }

  /// Writes bands until none remains.
  Status write_bands() {
    std::vector<float> values;
    std::vector<uint8_t> mask;
    for (size_t band = 0; (band = next_band_++) < get_band_count();) {
      const size_t first_index = band * band_height_ * object_.width;
      const std::span<const Complex> pixels =
          std::span(object_.values)
              .subspan(first_index,
                       std::min(band_height_ * object_.width, object_.values.size() - first_index));
      LOCKSTEP_RETURN_IF_ERROR(write_values(offsets_.data, first_index, pixels));
      values.resize(pixels.size());
      std::ranges::transform(pixels, values.begin(), [](Complex value) { return std::abs(value); });
      LOCKSTEP_RETURN_IF_ERROR(write_values<float>(offsets_.amplitude, first_index, values));
      std::ranges::transform(pixels, values.begin(), [](Complex value) { return std::arg(value); });
      LOCKSTEP_RETURN_IF_ERROR(write_values<float>(offsets_.phase, first_index, values));
      compute_illumination(band, values);
      LOCKSTEP_RETURN_IF_ERROR(write_values<float>(offsets_.illumination, first_index, values));
      mask.resize(pixels.size());
      std::ranges::transform(values, mask.begin(), [this](float value) { return value > mask_threshold_; });
      LOCKSTEP_RETURN_IF_ERROR(write_values<uint8_t>(offsets_.mask, first_index, mask));
    }
    return {};
  }

 private:
  /// Sums the probe's intensity over the used frames, at their nearest whole-pixel positions and in their
  /// order.
  void compute_illumination(size_t band, std::span<float> sums) const {
    std::ranges::fill(sums, 0.0F);
    const size_t first_row = band * band_height_;
    const size_t end_row = first_row + sums.size() / object_.width;
    for (const auto [top, left] : corners_by_band_[band]) {
      for (size_t row = std::max(top, first_row); row < std::min(top + probe_shape_.height, end_row); ++row) {
        float* row_sums = &sums[(row - first_row) * object_.width + left];
        const float* intensities = &probe_intensity_[(row - top) * probe_shape_.width];
        std::transform(row_sums, row_sums + probe_shape_.width, intensities, row_sums, std::plus());
      }
    }
  }

  template <typename Value>
  Status write_values(uint64_t array_offset, size_t first_index, std::span<const Value> values) const {
    const auto offset = static_cast<off_t>(array_offset + first_index * sizeof(Value));
    const ByteSpan bytes = std::as_bytes(values);
    for (ssize_t written_bytes = 0; written_bytes < std::ssize(bytes);) {
      const ssize_t size_bytes = TEMP_FAILURE_RETRY(
          ::pwrite(descriptor_, &bytes[written_bytes], bytes.size() - written_bytes, offset + written_bytes));
      if (size_bytes < 0) return make_errno_error("write");
      written_bytes += size_bytes;
    }
    // Lets the disk work during the computation. The final fsync reports any error.
    if (get_band_count() > 1)
      ::sync_file_range(descriptor_, offset, std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
    return {};
  }

  const ComplexImage& object_;
  const FrameShape probe_shape_;
  const std::vector<float> probe_intensity_;
  const float mask_threshold_;
  const ArrayOffsets offsets_;
  const int descriptor_;
  const size_t band_height_;
  std::vector<std::vector<Corner>> corners_by_band_;
  std::atomic<size_t> next_band_ = 0;
};

}  // namespace

void write_object_arrays(const std::string& group_path, const SolverResult& result, Hdf5Writer& writer) {
  const std::vector<hsize_t> shape{result.object.height, result.object.width};
  const ArrayOffsets offsets{writer.allocate_array<Complex>(group_path + "/data", shape),
                             writer.allocate_array<float>(group_path + "/amplitude", shape),
                             writer.allocate_array<float>(group_path + "/phase", shape),
                             writer.allocate_array<float>(group_path + "/obj_illumination", shape),
                             writer.allocate_array<uint8_t>(group_path + "/mask", shape)};
  writer.write_raw_data([&](int descriptor) {
    BandWriter bands(result, offsets, descriptor);
    const size_t thread_count =
        std::min<size_t>({bands.get_band_count(), count_usable_cores(), kMaximumThreadCount});
    std::vector<std::future<Status>> threads;
    while (threads.size() + 1 < thread_count)
      threads.push_back(std::async(std::launch::async, &BandWriter::write_bands, &bands));
    Status status = bands.write_bands();
    for (std::future<Status>& thread : threads) {
      if (Status thread_status = thread.get(); status.ok()) status = std::move(thread_status);
    }
    return status;
  });
}

}  // namespace lockstep::ptycho
