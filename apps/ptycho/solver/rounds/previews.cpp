#include "ptycho/solver/rounds/previews.h"

namespace lockstep::ptycho {
namespace {

constexpr int64_t kMaximumPreviewSide = 256;
/// A long scan may be narrow, so the preview of its windows is bounded by its area instead.
constexpr int64_t kMaximumScanPreviewSide = 4096;
constexpr Quantization kSampleQuantization{1024, 32767};
/// The fraction of the pixels at each end of the range that become black or white.
constexpr double kClippedFraction = 0.002;

int64_t divide_rounding_up(int64_t dividend, int64_t divisor) { return (dividend + divisor - 1) / divisor; }

std::vector<uint8_t> convert_to_grayscale(const std::vector<float>& values) {
  std::vector<float> ordered = values;
  const auto clipped_count = static_cast<ptrdiff_t>(kClippedFraction * static_cast<double>(values.size()));
  const auto select_value = [&](std::vector<float>::iterator element) {
    std::nth_element(ordered.begin(), element, ordered.end());
    return *element;
  };
  const float black = select_value(ordered.begin() + clipped_count);
  const float white = select_value(ordered.end() - 1 - clipped_count);
  const float scale = white > black ? 255 / (white - black) : 0;
  std::vector<uint8_t> pixels(values.size());
  std::ranges::transform(values, pixels.begin(), [&](float value) {
    return static_cast<uint8_t>(std::max(0, quantize_term(value - black, {scale, 255})));
  });
  return pixels;
}

template <typename Function>
Status publish_image(Gang& gang, std::string_view name, FrameShape shape, std::span<const Complex> image,
                     Function get_value) {
  std::vector<float> values(shape.pixel_count());
  std::ranges::transform(image.first(values.size()), values.begin(), get_value);
  return gang.publish_preview(name, shape.height, shape.width, convert_to_grayscale(values));
}

}  // namespace

int64_t compute_preview_step(FrameShape object_shape) {
  return divide_rounding_up(std::max(object_shape.height, object_shape.width), kMaximumPreviewSide);
}

Status publish_preview_images(Gang& gang, const ComplexImage& object, const Probe& probe) {
  Complex sum;
  for (const Complex value : object.values) sum += value;
  const auto get_phase = [&](Complex value) {
    return value == Complex() ? 0 : std::arg(multiply_finite(value, std::conj(sum)));
  };
  const auto get_amplitude = [](Complex value) { return std::sqrt(std::norm(value)); };
  const FrameShape shape{object.height, object.width};
  LOCKSTEP_RETURN_IF_ERROR(publish_image(gang, "phase", shape, object.values, get_phase));
  LOCKSTEP_RETURN_IF_ERROR(publish_image(gang, "amplitude", shape, object.values, get_amplitude));
  return publish_image(gang, "probe", probe.shape, probe.values, get_amplitude);
}

PreviewPublisher::PreviewPublisher(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                                   ScanPreview* scan)
    : gang_(&gang), reconstruction_(&reconstruction), state_(&state), scan_(scan) {
  const auto [height, width] = scan != nullptr ? scan->object_shape : state.frames.scan.object_shape;
  step_ = compute_preview_step({height, width});
  if (scan != nullptr) {
    step_ = divide_rounding_up(std::max(height, width), kMaximumScanPreviewSide);
    while (divide_rounding_up(height, step_) * divide_rounding_up(width, step_) >
           kMaximumPreviewSide * kMaximumPreviewSide)
      ++step_;
  }
  shape_ = {static_cast<uint32_t>(divide_rounding_up(height, step_)),
            static_cast<uint32_t>(divide_rounding_up(width, step_))};
}

Status PreviewPublisher::update_previews() {
  LOCKSTEP_RETURN_IF_ERROR(publish_pending_previews());
  sample_stored_patches();
  reconstruction_->start_preview_sum(samples_);
  pending_round_ = reconstruction_->get_round();
  return {};
}

Status PreviewPublisher::publish_pending_previews() {
  if (!pending_round_) return {};
  LOCKSTEP_RETURN_IF_ERROR(
      reconstruction_->wait_for_preview_sum(*std::exchange(pending_round_, std::nullopt)));
  return reconstruction_->is_first_attached_node() ? publish_images() : Status();
}

void PreviewPublisher::sample_stored_patches() {
  const std::span<float> object = reconstruction_->get_object();
  samples_.assign(2 * shape_.pixel_count(), 0);
  const Rectangle window = scan_ != nullptr ? scan_->window_area : Rectangle();
  for (Rectangle patch : reconstruction_->list_stored_patches()) {
    patch.row += window.row;
    patch.column += window.column;
    for (int64_t row = divide_rounding_up(patch.row, step_); row * step_ < patch.end_row(); ++row) {
      for (int64_t column = divide_rounding_up(patch.column, step_); column * step_ < patch.end_column();
           ++column) {
        const PlanarView<float> pixel =
            state_->region.get_view(object, {row * step_ - window.row, column * step_ - window.column});
        const size_t index = 2 * (row * shape_.width + column);
        samples_[index] = quantize_term(*pixel.get_real_row(0), kSampleQuantization);
        samples_[index + 1] = quantize_term(*pixel.get_imaginary_row(0), kSampleQuantization);
      }
    }
  }
}

Status PreviewPublisher::publish_images() const {
  ComplexImage object{shape_.height, shape_.width, std::vector<Complex>(shape_.pixel_count())};
  for (size_t index = 0; index < object.values.size(); ++index) {
    object.values[index] = {static_cast<float>(samples_[2 * index]),
                            static_cast<float>(samples_[2 * index + 1])};
  }
  if (scan_ != nullptr) {
    scan_->samples.resize(object.values.size());
    for (size_t index = 0; index < object.values.size(); ++index) {
      if (object.values[index] != Complex()) scan_->samples[index] = object.values[index];
    }
    object.values = scan_->samples;
  }
  const Probe first_mode = convert_to_probe(state_->probe.first(state_->get_probe_layout().get_block_count()),
                                            state_->frames.scan.frame_shape);
  return publish_preview_images(*gang_, object, first_mode);
}

}  // namespace lockstep::ptycho
