// Measures on one core what a receiver and a filter task do with each frame (docs/performance/frames.md).
#include <dlfcn.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <functional>

#include "ptycho/filter/frame_filter.h"
#include "ptycho/formats/messages/stream_v2_encoder.h"
#include "ptycho/formats/sparse/sparse_block.h"
#include "ptycho/simulation/simulator.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

/// Larger than the CPU's caches, so that each frame comes from memory.
constexpr size_t kInputSizeBytes = 256'000'000;
constexpr size_t kRepeatCount = 7;
constexpr size_t kBlockHeaderSizeBytes = 12;

struct Workload {
  std::string_view name;
  SimulationOptions simulation;
};

/// Debian's bitshuffle package exports the reference codec from its HDF5 plugin.
using ReferenceCodec = int64_t (*)(const void* input, void* output, size_t count, size_t element_size,
                                   size_t block_size);

ReferenceCodec find_reference_codec(const char* name) {
  void* plugin = dlopen("/usr/lib/x86_64-linux-gnu/hdf5/serial/plugins/libh5bshuf.so", RTLD_LAZY);
  LOCKSTEP_CHECK(plugin != nullptr);
  return reinterpret_cast<ReferenceCodec>(dlsym(plugin, name));
}

class FrameBenchmark {
 public:
  explicit FrameBenchmark(const SimulationOptions& options) : shape_(options.detector_shape) {
    const auto simulator = *ScanSimulator::create(options);
    const ScanMetadata metadata{.detector_shape = shape_,
                                .wavelength = 1e-10,
                                .detector_distance = 1,
                                .pixel_height = 1e-4,
                                .pixel_width = 1e-4,
                                .saturation_value = kSimulatedSaturationValue,
                                .masked_pixels = simulator->get_masked_pixels()};
    filter_ =
        *FrameFilter::create(metadata, *make_scan_geometry(metadata, {.crop_size = options.probe_size}), {});
    std::vector<uint16_t> counts(shape_.pixel_count());
    const FrameView raw_frame = make_frame_view(shape_, counts);
    frames_.resize(kInputSizeBytes / raw_frame.bytes.size());
    for (uint64_t frame_index = 0; Frame & frame : frames_) {
      simulator->generate_frame(frame_index, counts);
      frame.message =
          encode_stream_v2_image_header({}, frame_index++, raw_frame).append(to_string_view(raw_frame.bytes));
      frame.raw = parse_message(frame);
      append_compressed_frame(raw_frame, frame.stored_bytes);
      frame.stored = *parse_compressed_frame(to_bytes(frame.stored_bytes));
      frame.shuffled = compress_frame_as_bitshuffle_lz4(raw_frame, frame.shuffled_bytes);
      check_encodings(frame);
    }
  }

  void print_measurements() {
    print_ratio("stored", &Frame::stored);
    print_ratio("bitshuffle-LZ4", &Frame::shuffled);
    print_rate("memory limit (memcpy)", [&](const Frame& frame) { record_.assign(frame.message); });
    print_rate("receiver: parse and compress",
               [&](const Frame& frame) { append_compressed_frame(parse_message(frame), record_); });
    print_rate("sparse compression, SSSE3 only",
               [&](const Frame& frame) { compress_with_ssse3(frame.raw.bytes); });
    print_rate("sparse decompression", [&](const Frame& frame) { decompress_pixels(frame.stored); });
    print_rate("filter from a sparse frame", [&](const Frame& frame) { apply_filter(frame.stored); });
    print_rate("filter from bitshuffle-LZ4", [&](const Frame& frame) { apply_filter(frame.shuffled); });
    print_rate("bitshuffle-LZ4 compression",
               [&](const Frame& frame) { compress_frame_as_bitshuffle_lz4(frame.raw, record_); });
    print_rate("  reference library",
               [&](const Frame& frame) { run_reference(reference_compress_, frame.raw.bytes); });
    print_rate("bitshuffle-LZ4 decompression",
               [&](const Frame& frame) { decompress_pixels(frame.shuffled); });
    print_rate("  reference library", [&](const Frame& frame) { decompress_with_reference(frame); });
  }

 private:
  struct Frame {
    std::string message;
    std::string stored_bytes;
    std::string shuffled_bytes;
    FrameView raw;
    FrameView stored;
    FrameView shuffled;
  };

  static FrameView parse_message(const Frame& frame) {
    const ByteSpan parts[] = {to_bytes(frame.message)};
    return parse_detector_message(parts)->frame;
  }

  void compress_with_ssse3(ByteSpan pixels) {
    while (!pixels.empty()) {
      const ByteSpan block = pixels.first(std::min(pixels.size(), kSparseBlockSizeBytes));
      append_sparse_block(PixelType::kUint16, block, record_, InstructionSet::kSsse3);
      pixels = pixels.subspan(block.size());
    }
  }

  std::string_view decompress_pixels(const FrameView& frame) {
    return to_string_view(decompress_frame(frame, buffer_)->bytes);
  }

  std::string_view apply_filter(const FrameView& frame) {
    LOCKSTEP_CHECK(filter_->filter_frame(0, {}, frame, record_).ok());
    return record_;
  }

  void run_reference(ReferenceCodec codec, ByteSpan input) {
    reference_output_.resize(shape_.pixel_count() * sizeof(uint16_t));
    LOCKSTEP_CHECK(codec(input.data(), reference_output_.data(), shape_.pixel_count(), sizeof(uint16_t), 0) >
                   0);
  }

  const std::string& decompress_with_reference(const Frame& frame) {
    run_reference(reference_decompress_, frame.shuffled.bytes.subspan(kBlockHeaderSizeBytes));
    return reference_output_;
  }

  void check_encodings(const Frame& frame) {
    const std::string_view pixels = to_string_view(frame.raw.bytes);
    const std::string expected_record(apply_filter(frame.raw));
    for (const FrameView& encoded : {frame.stored, frame.shuffled}) {
      LOCKSTEP_CHECK(decompress_pixels(encoded) == pixels && apply_filter(encoded) == expected_record);
    }
    LOCKSTEP_CHECK(decompress_with_reference(frame) == pixels);
  }

  double sum_sizes(FrameView Frame::*encoding) const {
    size_t size_bytes = 0;
    for (const Frame& frame : frames_) size_bytes += (frame.*encoding).bytes.size();
    return static_cast<double>(size_bytes);
  }

  void print_ratio(std::string_view name, FrameView Frame::*encoding) const {
    fmt::print("  {:<32} {:6.1f} : 1\n", fmt::format("{} ratio", name),
               sum_sizes(&Frame::raw) / sum_sizes(encoding));
  }

  /// Rates are uncompressed bytes per second of CPU time.
  void print_rate(std::string_view name, const std::function<void(const Frame&)>& process_frame) {
    std::vector<double> rates(kRepeatCount);
    for (double& rate : rates) {
      const std::clock_t start = std::clock();
      for (const Frame& frame : frames_) {
        record_.clear();
        process_frame(frame);
      }
      rate = sum_sizes(&Frame::raw) / 1e9 * CLOCKS_PER_SEC / static_cast<double>(std::clock() - start);
    }
    fmt::print("  {:<32} {:6.1f} GB/s median, {:5.1f} worst\n", name, compute_median(rates),
               std::ranges::min(rates));
  }

  FrameShape shape_;
  std::vector<Frame> frames_;
  std::unique_ptr<FrameFilter> filter_;
  ReferenceCodec reference_compress_ = find_reference_codec("bshuf_compress_lz4");
  ReferenceCodec reference_decompress_ = find_reference_codec("bshuf_decompress_lz4");
  std::string reference_output_;
  std::string record_;
  std::vector<std::byte> buffer_;
};

}  // namespace
}  // namespace lockstep::ptycho

int main() {
  using namespace lockstep::ptycho;
  // The reference library would otherwise use every core.
  setenv("OMP_NUM_THREADS", "1", 1);
  const Workload workloads[] = {
      {"1028 x 512, crop 128, background 0.01", {.detector_shape = {512, 1028}}},
      {"1028 x 512, crop 128, background 0.1", {.detector_shape = {512, 1028}, .background_count = 0.1}},
      {"256 x 256, no crop, background 0.01", {.probe_size = 256}},
      {"256 x 256, no crop, background 20", {.probe_size = 256, .background_count = 20}}};
  for (const Workload& workload : workloads) {
    fmt::print("{}\n", workload.name);
    FrameBenchmark(workload.simulation).print_measurements();
  }
}
