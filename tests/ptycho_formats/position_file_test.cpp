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
           "#\tx_mm\ty_mm\tz_mm\n1.5\t-2\t9\n3\t4\t9\n",
           "x_mm\t\ty_mm\tz_mm\n1.5\t-2\t9\n3\t4\t9\n",
           "x,y\n# y, x\n0.0015,-0.002\n0.003,0.004\n",
           "x|y\nmm|[Microns]\n1.5|-2000\nx|y\n3|4000\n",
           ",x,y\n0,\"0,0015\",\"-0,002\"\n1,\"0,003\",\"0,004\"\n",
       }) {
    EXPECT_EQ(describe_table(text), "0:(1.5,-2) 1:(3,4)") << text;
  }
}

TEST(PositionFileTest, SortsRowsByTheirIndex) {
  for (const std::string name :
       {"frame", "Index", "idx", "FrameNumber", "image_id", "Point No.", "Nr", "i", ""}) {
    EXPECT_EQ(describe_table(name + ",x,y\n2,3,4\n3,5,6\n1,1,2\n", 1e-3), "0:(1,2) 1:(3,4) 2:(5,6)") << name;
  }
  for (const std::string_view text :
       {"x,y,index\n3,4,1.000\n1,2,0.000\n", "# index x y\n1.0e+00 3 4\n0.0e+00 1 2\n",
        ",frame,x,y\n0,1,3,4\n1,0,1,2\n", "i,j,x,y\n0,0,1,2\n0,1,3,4\n", "#,x,y\n1,3,4\n0,1,2\n",
        "x,y,I\n1,2,90210\n3,4,88000\n"}) {
    EXPECT_EQ(describe_table(text, 1e-3), "0:(1,2) 1:(3,4)") << text;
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
      {"Frame,x,y\n1,0,0\n3,1,1\n", R"("Frame" omits the number 2)"},
      {"index,x,y\n1,0,0\n1,1,1\n", "has the number 1 twice"},
      {"index,x,y\n0,0,0\n,1,1\n", "expected a frame number"},
      {"point,x,y\n4,0,0\n0,1,1\n2,2,2\n", "omits the number 1"},
      {"shot,x,y\n2,0,0\n0,1,1\n3,2,2\n1,3,3\n", R"("shot" numbers the rows in another order)"},
      {"id,point,x,y\n0,1,0,0\n1,0,1,1\n", "number the rows in different orders"},
      {"trigger,x,y\n1,0,0\n2,1,1\n4,2,2\n", R"("trigger" omits the number 3)"},
      {"%\tx\ty\tz\n0\t1\t2\n", "has 3 fields, but the header has 4"},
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
