// Live scan positions: a PandABox's TCP capture, or JSON over ZeroMQ (docs/input-formats.md).
#pragma once

#include <memory>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// What a client sends after it connects to a PandABox's data port.
inline constexpr std::string_view kPandaboxRequest = "XML FRAMED SCALED\n";

struct PositionStreamOptions {
  std::string x_channel = "x";  ///< Such as "INENC1.VAL.Mean".
  std::string y_channel = "y";
  /// Overrides the units that the source states. Without either, values are in metres.
  std::optional<double> metres_per_unit;
  uint32_t samples_per_frame = 1;  ///< A frame's translation is the mean of its samples.
};

enum class PositionEventKind { kStart, kData, kEnd };

struct PositionEvent {
  PositionEventKind kind = PositionEventKind::kData;
  /// Of kData, where a lost message leaves a gap. Of kStart, nonzero if the capture began before the
  /// connection.
  uint64_t first_frame_index = 0;
  std::vector<Translation> translations;  ///< Of kData: consecutive frames.
  Status end_status;                      ///< Of kEnd: an error if the source has aborted the capture.
  std::optional<uint64_t> series_number;  ///< Of kData: the detector's series, if the source names it.
};

/// Performs no I/O. Not thread-safe.
class PositionParser {
 public:
  virtual ~PositionParser() = default;

  /// Returns the events that `input` completes, or kInvalidArgument with the cause.
  virtual Result<std::vector<PositionEvent>> parse_input(ByteSpan input) = 0;
};

/// Each input is the next bytes of the connection, split anywhere. After an error, connect again.
Result<std::unique_ptr<PositionParser>> make_pandabox_parser(const PositionStreamOptions& options);

/// Each input is one message in the layout of NSLS-II or MAX IV. An error affects only that message.
Result<std::unique_ptr<PositionParser>> make_json_position_parser(const PositionStreamOptions& options);

}  // namespace lockstep::ptycho
