#include <cmath>

#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

std::vector<PositionEvent> parse_inputs(PositionParser& parser, const std::vector<std::string>& inputs) {
  std::vector<PositionEvent> events;
  for (const std::string& input : inputs)
    std::ranges::move(*parser.parse_input(to_bytes(input)), std::back_inserter(events));
  return events;
}

Result<std::vector<PositionEvent>> parse_capture(const std::string& capture,
                                                 const PositionStreamOptions& options = {}) {
  return (*make_pandabox_parser(options))->parse_input(to_bytes(capture));
}

TEST(PandaboxParserTest, GivesTheSameEventsForEverySplitOfTheInput) {
  const std::string capture = "OK\n" + make_pandabox_capture({{1, 2}, {3, 4}}) + "END 2 Ok\n" +
                              make_pandabox_capture({{5, 6}}) + "END 1 Disarmed\n";
  for (size_t split = 0; split < capture.size(); ++split) {
    EXPECT_EQ(describe_events(parse_inputs(**make_pandabox_parser({}),
                                           {capture.substr(0, split), capture.substr(split)})),
              "start 0:(1,2) 1:(3,4) end start 0:(5,6) end");
  }
}

TEST(PandaboxParserTest, MissedSamplesKeepTheirIndices) {
  const std::string capture = make_pandabox_capture({{9, 9}, {1, 2}, {3, 4}, {9, 9}}, 3);
  EXPECT_EQ(describe_events(*parse_capture(capture, {.samples_per_frame = 2})), "start 2:(2,3)");
}

TEST(PandaboxParserTest, KeepsThePositionsBeforeAnOverrun) {
  const auto events =
      *parse_capture(make_pandabox_capture({{1, 2}, {NAN, 0}, {3, 4}}) + "END 3 Data overrun\n");
  EXPECT_EQ(describe_events(events), "start 0:(1,2) 2:(3,4) abort");
  EXPECT_THAT(events.back().end_status, HasError(ErrorCode::kDataLoss, "Data overrun"));
}

TEST(PandaboxParserTest, NamesTheCauseOfAnError) {
  EXPECT_THAT(parse_capture("ERR Invalid option\n"), IsInputError("ERR Invalid option"));
  EXPECT_THAT(parse_capture(make_pandabox_capture({{1, 2}}), {.x_channel = "z"}),
              IsInputError(R"(["x.Mean", "y.Value"])"));
  EXPECT_THAT(parse_capture("<header>" + std::string(100'000, ' ')), IsInputError("exceeds 65536 bytes"));
  EXPECT_THAT(make_pandabox_parser({.samples_per_frame = 0}), IsInputError("samples_per_frame"));
}

TEST_F(MeasuredDataTest, ReadsPandaboxCaptures) {
  for (const auto& [name, count] : {std::pair{"slow", 5}, {"fast", 58}, {"raw", 10'000}}) {
    const std::string events =
        describe_events(*parse_capture(read_data_file(fmt::format("pandabox/{}_dump.bin", name)),
                                       {"COUNTER1.OUT.Mean", "COUNTER3.OUT", 1e-3}));
    EXPECT_THAT(events, testing::StartsWith("start 0:(1,3) 1:(2,6) "));
    EXPECT_THAT(events, testing::EndsWith(fmt::format(" {}:({},{}) end", count - 1, count, 3 * count)));
  }
}

std::string make_nsls2_message(int first_sample_index, std::string_view x, std::string_view y) {
  const auto format_channel = [&](std::string_view samples) {
    return fmt::format(R"({{"starting_sample_number":{},"data":[{}]}})", first_sample_index, samples);
  };
  return fmt::format(R"({{"msg_type":"data","frame_number":99,"datasets":{{"x":{},"y":{}}}}})",
                     format_channel(x), format_channel(y));
}

TEST(JsonPositionParserTest, LostMessageLeavesAGap) {
  const auto parser = *make_json_position_parser({.metres_per_unit = 1e-3, .samples_per_frame = 2});
  EXPECT_EQ(describe_events(
                parse_inputs(*parser, {R"({"msg_type":"start"})", make_nsls2_message(0, "1,3,5", "0,2,0"),
                                       make_nsls2_message(3, "7,9", "1,0"),
                                       make_nsls2_message(7, "9,2,4", "0,0,0"), R"({"msg_type":"stop"})"})),
            "start 0:(2,1) 1:(6,0.5) 4:(3,0) end");
}

TEST(JsonPositionParserTest, ContinuesAfterAMalformedMessage) {
  const auto parser = *make_json_position_parser({});
  EXPECT_THAT(parser->parse_input(to_bytes("[]")), IsInputError("not a JSON object"));
  EXPECT_THAT(parser->parse_input(to_bytes(make_nsls2_message(0, "1,2", "1"))),
              IsInputError("x has 2 samples"));
  EXPECT_THAT(parser->parse_input(to_bytes(make_nsls2_message(0, "\"NaN\"", "1"))),
              IsInputError("not an array of numbers"));
  EXPECT_EQ(describe_events(parse_inputs(*parser, {make_nsls2_message(1, "1", "2")})), "1:(1000,2000)");
}

TEST(JsonPositionParserTest, AbsentSampleCostsOnlyItsFrame) {
  for (const char* samples : {"null,1", "NaN,1", "-Infinity,1"}) {
    const auto parser = *make_json_position_parser({});
    EXPECT_EQ(describe_events(parse_inputs(*parser, {make_nsls2_message(0, samples, "5,2")})),
              "1:(1000,2000)");
  }
}

TEST_F(MeasuredDataTest, ReadsMaxIvCapture) {
  std::vector<std::string> messages;
  for (const auto& parts : read_message_capture("pandabox/pcap-zmq.cbors")) messages.push_back(parts.front());
  const auto parser = *make_json_position_parser({"triggernumber", "repeatindex", 1e-3});
  const std::string events = describe_events(parse_inputs(*parser, messages));
  EXPECT_THAT(events, testing::StartsWith("start 0:(1,1) 1:(2,1) "));
  EXPECT_THAT(events, testing::EndsWith(" 1499:(1500,1) end"));
}

}  // namespace
}  // namespace lockstep::ptycho
