// The ZeroMQ socket of a simulated detector.
#pragma once

#include "ptycho/detector/detector_series.h"
#include "ptycho/formats/messages/detector_message.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

enum class StreamVersion : uint8_t { kV1, kV2 };

/// A frame that no receiver has accepted this long after its scheduled time is dropped.
inline constexpr double kDetectorQueueSeconds = 0.5;

struct SendOptions {
  StreamVersion version = StreamVersion::kV2;
  bool compresses_frames = false;
  /// 0 sends as fast as the receivers accept frames, and drops none.
  double frames_per_second = 0;
  double start_time = 0;  ///< Of the first exposure, in seconds since the Unix epoch.
};

/// Trivially copyable.
struct SendReport {
  uint64_t sent_frame_count = 0;
  uint64_t dropped_frame_count = 0;  ///< Always 0 for a PUB socket, which drops silently.
  double maximum_lag_seconds = 0;    ///< Of a frame behind its schedule.
  double end_time = 0;               ///< The end message was queued.
};

class DetectorSocket {
 public:
  static Result<std::unique_ptr<DetectorSocket>> bind(const std::string& address, DetectorSocketType type);
  /// Waits a limited time for the queued messages to be delivered.
  virtual ~DetectorSocket() = default;

  /// The bound address, with the port that was selected for "*".
  virtual std::string get_address() const = 0;
  virtual Status wait_for_receivers(uint32_t receiver_count) = 0;
  virtual Result<SendReport> send_series(const SeriesId& id, const DetectorSeries& series,
                                         const SendOptions& options) = 0;
};

}  // namespace lockstep::ptycho
