#include "ptycho/solver/input/frame_accumulator.h"

#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {
namespace {

/// A further thread starts for each backlog of this many frames, because each has sums of its own.
constexpr size_t kBacklogPerThread = 16;

template <typename Pixel>
void scatter_pixels(std::span<const NonzeroPixel> pixels, std::span<const uint32_t> pixel_order,
                    Pixel invalid_value, std::byte* slots, size_t slot) {
  Pixel* const frame = reinterpret_cast<Pixel*>(slots) + slot * pixel_order.size();
  for (const auto [index, intensity] : pixels)
    frame[pixel_order[index]] = intensity < 0 ? invalid_value : static_cast<Pixel>(intensity);
}

}  // namespace

FrameAccumulator::FrameAccumulator(FrameShape shape, MutableByteSpan pixels, size_t thread_count)
    : shape_(shape),
      pixels_(pixels),
      thread_count_(thread_count),
      pixel_order_(make_frame_kernel(select_fastest_kernel(shape), shape, 1)->make_pixel_order()) {}

void FrameAccumulator::add_frame(const InputRecord& frame, Queue& queue) {
  const std::scoped_lock lock(mutex_);
  const size_t slot = own_.items.size() + borrowed_.items.size();
  const bool has_counts = frame.kind == InputRecordKind::kCountFrame;
  if (slot == 0 && !pixels_.empty()) pixel_type_ = has_counts ? PixelType::kUint16 : PixelType::kFloat32;
  if (pixel_type_ == PixelType::kUint16 && !has_counts) pixel_type_.reset();
  queue.items.push_back({frame, slot, pixel_type_});
  item_added_.notify_one();
  if (threads_.size() < thread_count_ && queue.get_backlog() > kBacklogPerThread * threads_.size())
    threads_.emplace_back([this](const std::stop_token& stop_token) { process_items(stop_token); });
}

Status FrameAccumulator::finish(std::span<OwnedInputRecord> frames, PixelSums& sums) {
  std::unique_lock lock(mutex_);
  is_finishing_ = true;
  item_finished_.wait(lock, [this] { return own_.get_backlog() + running_count_ == 0; });
  for (const PixelSums& part : thread_sums_) sums.add_sums(part);
  for (size_t index = 0; index < own_.items.size(); ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(frames[index].digest, std::move(own_.items[index].digest));
  }
  for (const Item& item : borrowed_.items) LOCKSTEP_RETURN_IF_ERROR(item.digest.status());
  return {};
}

size_t FrameAccumulator::get_first_pending_slot() const {
  return borrowed_.get_backlog() > 0 ? borrowed_.items[borrowed_.started_count].slot : SIZE_MAX;
}

void FrameAccumulator::process_items(const std::stop_token& stop_token) {
  std::vector<NonzeroPixel> pixels;
  std::unique_lock lock(mutex_);
  PixelSums& sums = thread_sums_.emplace_back(shape_);
  const auto has_work = [this] {
    return own_.get_backlog() > 0 || (borrowed_.get_backlog() > 0 && !is_finishing_);
  };
  while (item_added_.wait(lock, stop_token, has_work) && !stop_token.stop_requested()) {
    const bool is_own = own_.get_backlog() > 0;
    Queue& queue = is_own ? own_ : borrowed_;
    Item& item = queue.items[queue.started_count++];
    ++running_count_;
    lock.unlock();
    item.digest = process_item(item, pixels, is_own ? &sums : nullptr);
    lock.lock();
    if (--running_count_ == 0) item_finished_.notify_one();
  }
}

Result<FrameDigest> FrameAccumulator::process_item(const Item& item, std::vector<NonzeroPixel>& pixels,
                                                   PixelSums* sums) const {
  LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(item.frame, pixels));
  if (item.pixel_type == PixelType::kUint16)
    scatter_pixels(pixels, pixel_order_, kInvalidCount, pixels_.data(), item.slot);
  if (item.pixel_type == PixelType::kFloat32)
    scatter_pixels(pixels, pixel_order_, kInvalidIntensity, pixels_.data(), item.slot);
  if (sums == nullptr) return FrameDigest();
  sums->add_frame(item.frame.kind, pixels);
  return make_frame_digest(shape_, pixels);
}

}  // namespace lockstep::ptycho
