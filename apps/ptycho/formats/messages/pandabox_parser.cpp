#include "lockstep/records.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/pandabox_header.h"
#include "ptycho/formats/messages/position_samples.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kBlockMarker = "BIN ";
constexpr size_t kBlockHeaderSizeBytes = kBlockMarker.size() + sizeof(uint32_t);
constexpr std::string_view kHeaderEnd = "</header>";
constexpr size_t kMaximumTextSizeBytes = 1 << 16;

class PandaboxParser final : public PositionParser {
 public:
  explicit PandaboxParser(const PositionStreamOptions& options)
      : options_(options), averager_(options.samples_per_frame) {}

  Result<std::vector<PositionEvent>> parse_input(ByteSpan input) override {
    LOCKSTEP_RETURN_IF_ERROR(parse_items(input).with_context("PandABox"));
    return std::exchange(events_, {});
  }

 private:
  Status parse_items(ByteSpan input) {
    std::string_view remaining = unparsed_.append(to_string_view(input));
    size_t item_size = 0;
    do {
      LOCKSTEP_ASSIGN_OR_RETURN(item_size, parse_item(remaining));
      remaining.remove_prefix(item_size);
    } while (item_size > 0);
    if (remaining.size() > kMaximumTextSizeBytes) {
      return make_input_error("the line or header {} exceeds {} bytes", quote_input(remaining),
                              kMaximumTextSizeBytes);
    }
    unparsed_.erase(0, unparsed_.size() - remaining.size());
    return {};
  }

  /// Returns the size of the item at the beginning of `input`, or 0 if it is incomplete.
  Result<size_t> parse_item(std::string_view input) {
    if (remaining_block_bytes_ > 0) return parse_payload(input.substr(0, remaining_block_bytes_));
    if (header_ && input.starts_with(kBlockMarker)) return parse_block_header(input);
    if (!header_ && input.starts_with("<header")) return parse_header(input);
    const size_t line_size = input.find('\n');
    if (line_size == std::string_view::npos) return 0;
    LOCKSTEP_RETURN_IF_ERROR(parse_line(input.substr(0, line_size)));
    return line_size + 1;
  }

  Result<size_t> parse_header(std::string_view input) {
    const size_t end = input.find(kHeaderEnd);
    if (end == std::string_view::npos) return 0;
    const std::string_view xml = input.substr(0, end + kHeaderEnd.size());
    LOCKSTEP_ASSIGN_OR_RETURN(header_, parse_pandabox_header(xml, options_));
    next_sample_index_ = header_->missed_sample_count;
    averager_.discard_partial_frame();
    const uint64_t missed_frame_count =
        (next_sample_index_ + options_.samples_per_frame - 1) / options_.samples_per_frame;
    events_.push_back({.kind = PositionEventKind::kStart, .first_frame_index = missed_frame_count});
    return xml.size();
  }

  Result<size_t> parse_block_header(std::string_view input) {
    if (input.size() < kBlockHeaderSizeBytes) return 0;
    const uint32_t length =
        *decode_value<uint32_t>(to_bytes(input.substr(kBlockMarker.size(), sizeof(uint32_t))));
    if (length < kBlockHeaderSizeBytes)
      return make_input_error("a block has length {}, expected {} or more", length, kBlockHeaderSizeBytes);
    remaining_block_bytes_ = length - kBlockHeaderSizeBytes;
    return kBlockHeaderSizeBytes;
  }

  /// A sample can span blocks.
  Result<size_t> parse_payload(std::string_view payload) {
    remaining_block_bytes_ -= payload.size();
    samples_.append(payload);
    size_t offset = 0;
    for (; offset + header_->sample_size_bytes <= samples_.size(); offset += header_->sample_size_bytes) {
      const Translation sample{header_->x.read_coordinate(&samples_[offset]),
                               header_->y.read_coordinate(&samples_[offset])};
      LOCKSTEP_RETURN_IF_ERROR(averager_.add_sample(next_sample_index_++, sample, events_));
    }
    samples_.erase(0, offset);
    return payload.size();
  }

  Status parse_line(std::string_view line) {
    if (line.empty() || line == "OK") return {};
    if (!header_ || !line.starts_with("END "))
      return make_input_error("unexpected line {}", quote_input(line));
    PositionEvent event{.kind = PositionEventKind::kEnd};
    if (!line.ends_with(" Ok") && !line.ends_with(" Disarmed")) {
      event.end_status =
          make_error(ErrorCode::kDataLoss, "the PandABox ended its capture with {}", quote_input(line));
    }
    events_.push_back(std::move(event));
    header_.reset();
    samples_.clear();
    return {};
  }

  PositionStreamOptions options_;
  SampleAverager averager_;
  std::optional<PandaboxHeader> header_;  ///< Set during a capture.
  uint64_t next_sample_index_ = 0;
  size_t remaining_block_bytes_ = 0;
  std::string unparsed_;
  std::string samples_;
  std::vector<PositionEvent> events_;
};

}  // namespace

Result<std::unique_ptr<PositionParser>> make_pandabox_parser(const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_stream_options(options));
  return std::make_unique<PandaboxParser>(options);
}

}  // namespace lockstep::ptycho
