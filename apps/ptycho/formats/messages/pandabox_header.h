// The XML header of a PandABox capture, which describes the layout of a sample.
#pragma once

#include "ptycho/formats/messages/position_parser.h"

namespace lockstep::ptycho {

struct PandaboxField {
  double (*read_value)(const char* bytes) = nullptr;
  size_t offset_bytes = 0;
};

struct PandaboxAxis {
  PandaboxField field;
  std::optional<PandaboxField> gate_duration;  ///< The divisor of a raw mean.
  double scale = 1;
  double offset = 0;
  double metres_per_unit = 1;

  /// Returns metres.
  double read_coordinate(const char* sample) const;
};

struct PandaboxHeader {
  uint64_t missed_sample_count = 0;  ///< The samples that were captured before this client connected.
  size_t sample_size_bytes = 0;
  PandaboxAxis x;
  PandaboxAxis y;
};

Result<PandaboxHeader> parse_pandabox_header(std::string_view xml, const PositionStreamOptions& options);

}  // namespace lockstep::ptycho
