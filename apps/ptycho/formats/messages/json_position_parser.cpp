#include <cmath>

#include "ptycho/formats/messages/json_message.h"
#include "ptycho/formats/messages/position_samples.h"

namespace lockstep::ptycho {
namespace {

struct Channel {
  uint64_t first_sample_index;
  const Json& samples;
};

/// Python's json module writes a number that is not finite as a word that JSON lacks.
std::string replace_non_finite_numbers(std::string_view text) {
  constexpr std::string_view kWords[] = {"NaN", "Infinity", "-Infinity"};
  std::string replaced;
  for (bool is_in_string = false; !text.empty();) {
    const auto word =
        std::ranges::find_if(kWords, [&](std::string_view entry) { return text.starts_with(entry); });
    const bool is_replaced = !is_in_string && word != std::end(kWords);
    const std::string_view token = is_replaced ? *word : text.substr(0, text[0] == '\\' ? 2 : 1);
    is_in_string ^= token == "\"";
    replaced += is_replaced ? "null" : token;
    text.remove_prefix(token.size());
  }
  return replaced;
}

double get_sample(const Channel& channel, size_t index) {
  return channel.samples[index].is_null() ? NAN : channel.samples[index].get<double>();
}

/// NSLS-II has an object per channel under "datasets". MAX IV has an array per channel at the top level.
Result<Channel> find_channel(const Json& message, std::string_view name) {
  const Json& datasets = get_json_field(message, "datasets");
  const bool has_datasets = datasets.is_object();
  const Json& channels = has_datasets ? datasets : message;
  const Json& channel = get_json_field(channels, name);
  if (channel.is_null()) {
    std::vector<std::string> names;
    for (const auto& entry : channels.items()) {
      if (entry.value().is_structured()) names.push_back(entry.key());
    }
    return make_absent_channel_error(name, names);
  }
  const Json& samples = has_datasets ? get_json_field(channel, "data") : channel;
  if (!samples.is_array() || !std::ranges::all_of(samples, [](const Json& sample) {
        return sample.is_number() || sample.is_null();
      })) {
    return make_input_error("channel {} is not an array of numbers", quote_input(name));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t first_sample_index,
                            has_datasets ? get_json_unsigned(channel, "starting_sample_number")
                                         : get_json_unsigned(message, "frame_number"));
  return Channel{first_sample_index, samples};
}

class JsonPositionParser final : public PositionParser {
 public:
  explicit JsonPositionParser(const PositionStreamOptions& options)
      : options_(options), averager_(options.samples_per_frame) {}

  Result<std::vector<PositionEvent>> parse_input(ByteSpan input) override {
    std::vector<PositionEvent> events;
    LOCKSTEP_RETURN_IF_ERROR(parse_message(input, events).with_context("position message"));
    return events;
  }

 private:
  Status parse_message(ByteSpan input, std::vector<PositionEvent>& events) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Json message,
                              parse_json_object(to_bytes(replace_non_finite_numbers(to_string_view(input)))));
    const std::string_view type =
        get_json_text(message, message.contains("msg_type") ? "msg_type" : "message_type");
    if (type == "data") return parse_data(message, events);
    const bool is_start = type == "start" || type == "series-start";
    if (!is_start && type != "stop" && type != "series-end") {
      return make_input_error(
          "msg_type or message_type is {}, expected start, series-start, data, stop or series-end",
          quote_input(type));
    }
    averager_.discard_partial_frame();
    events.push_back({.kind = is_start ? PositionEventKind::kStart : PositionEventKind::kEnd});
    return {};
  }

  Status parse_data(const Json& message, std::vector<PositionEvent>& events) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Channel x, find_channel(message, options_.x_channel));
    LOCKSTEP_ASSIGN_OR_RETURN(const Channel y, find_channel(message, options_.y_channel));
    if (x.first_sample_index != y.first_sample_index || x.samples.size() != y.samples.size()) {
      return make_input_error("x has {} samples from index {}, but y has {} from index {}", x.samples.size(),
                              x.first_sample_index, y.samples.size(), y.first_sample_index);
    }
    std::optional<uint64_t> series_number;
    if (message.contains("series_id")) {
      LOCKSTEP_ASSIGN_OR_RETURN(series_number, get_json_unsigned(message, "series_id"));
    }
    const double factor = options_.metres_per_unit.value_or(1);
    for (size_t index = 0; index < x.samples.size(); ++index) {
      const Translation sample{get_sample(x, index) * factor, get_sample(y, index) * factor};
      LOCKSTEP_RETURN_IF_ERROR(averager_.add_sample(x.first_sample_index + index, sample, events));
    }
    for (PositionEvent& event : events) event.series_number = series_number;
    return {};
  }

  PositionStreamOptions options_;
  SampleAverager averager_;
};

}  // namespace

Result<std::unique_ptr<PositionParser>> make_json_position_parser(const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_stream_options(options));
  return std::make_unique<JsonPositionParser>(options);
}

}  // namespace lockstep::ptycho
