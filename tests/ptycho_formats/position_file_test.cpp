#include "ptycho/formats/files/position_file.h"

#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

std::string describe_table(std::string_view text, std::optional<double> metres_per_unit = {}) {
  const auto translations = parse_position_table(text, metres_per_unit);
  return translations.ok() ? describe_events({{.translations = *translations}})
                           : translations.status().message();
}

TEST(PositionFileTest, ReadsTablesAsUsersSaveThem) {
  for (const std::string_view text : {
           "x,y\n0.0015,-0.002\n0.003,0.004\n",
           "\uFEFF\"X\",\"Y\"\r\n\"1.5E-03\",\"\u22122e-3\"\r\n+.003, 0.004",
           "y,frame,x\r-0.002,0,0.0015\r0.004,1,0.003\r",
           "sep=;\nScan 12: x and y of the stage\n\nx [mm];y [mm];note\n1,5;-2;\"a;b\"\n;;\n3;4;\n\n",
           "# x (um)  y (um)\n  1500\t-2000\n# second row\n  3000  4000\n",
           "pos_x_nm\tx_error\tY position / \u00B5m\n1500000\t1\t-2000\n3000000\t1\t4000\n",
           "frame_index;x;y\n999;0,0015;-0,002\n1.000;0,003;0,004\n",
           "x|y\nmm|[Microns]\n1.5|-2000\nx|y\n3|4000\n",
           ",x,y\n0,\"0,0015\",\"-0,002\"\n1,\"0,003\",\"0,004\"\n",
       }) {
    EXPECT_EQ(describe_table(text), "0:(1.5,-2) 1:(3,4)") << text;
  }
}

TEST(PositionFileTest, OptionOverridesTheUnits) {
  EXPECT_EQ(describe_table("x [nm],y\n1,2\n", 1e-3), "0:(1,2)");
}

TEST(PositionFileTest, NamesTheCauseOfAnError) {
  using namespace std::string_view_literals;
  const std::pair<std::string_view, std::string> cases[] = {
      {"", "no line names the columns x and y"},
      {"1,2\n3,4\n", "no line names the columns x and y"},
      {"x (in),y (in)\n1,2\n", "no line names the columns x and y"},
      {"Frame,x,y\n1,0,0\n3,1,1\n", "line 3: frame is 3, expected 2"},
      {"x,y\n", "no positions"},
      {"x,y,x_um\n1,2,3\n", "more than one x column"},
      {"x,y\n1,2\n3\n", R"(line 3: y is "")"},
      {"x,y\n1,nan\n", R"(line 2: y is "nan")"},
      {"x,y\n--1,2\n", R"(line 2: x is "--1")"},
      {"x,y\n1,2\n#N/A,2\n", R"(line 3: x is "#N/A")"},
      {"x,y\n1,5,2,5\n", "has 4 fields, but the header has 2"},
      {"x;y\n1,234;5\n", R"(the comma in "1,234" can separate decimals or thousands)"},
      {"\xff\xfex\0,\0y\0"sv, "save it as CSV in UTF-8"}};
  for (const auto& [text, cause] : cases)
    EXPECT_THAT(parse_position_table(text), IsInputError(cause)) << text;
}

}  // namespace
}  // namespace lockstep::ptycho
