// The definition of a pipeline, which stores each series of a detector and reconstructs it
// (docs/beamline.md).
#pragma once

#include "ptycho/formats/messages/position_parser.h"
#include "ptycho/job/reconstruction_job.h"

namespace lockstep::ptycho {

/// The type of the ZeroMQ socket that the detector binds.
enum class DetectorSocketType : uint8_t { kPush, kPublish };

/// Trivially copyable.
struct ReceiverOptions {
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  bool retains_only_crop = false;
  uint32_t receivers_per_socket = 0;  ///< 0 lets submit_pipeline select a count for the cluster.
  uint32_t queue_frame_count = 512;  ///< The messages that a receiver buffers before it applies backpressure.
  /// After the end message, a receiver waits until it has had no frame of the series for this time.
  Duration drain_timeout = std::chrono::milliseconds(200);
  /// The further wait for a silent connection that probably holds a missing frame.
  Duration stall_timeout = std::chrono::seconds(30);
  /// A series without an end message ends when no frame arrives for this time.
  Duration idle_timeout = std::chrono::seconds(60);
};

/// In a positions path, this stands for the series number.
inline constexpr std::string_view kSeriesPlaceholder = "{series}";

struct PipelineOptions {
  std::string name;  ///< The scans are stored as "`name`/SERIES".
  std::vector<std::string> detector_addresses;
  ReceiverOptions receiver;
  /// A CSV file, a path with kSeriesPlaceholder or a URL. If it is empty, scans are only stored.
  std::string positions;
  PositionStreamOptions position_stream;
  ReconstructionOptions reconstruction;
  bool reuses_probe = false;  ///< Starts from the probe of the latest finished scan.
  /// The scans that are solved at once. More than 1 raises the throughput only if the cluster has idle
  /// machines for a further gang, and otherwise delays every image (journal/consecutive-scans.md).
  uint32_t concurrent_scan_count = 1;
  bool stops_after_first_scan = false;
  std::filesystem::path output_directory;  ///< On the workers. If it is empty, no file is written.

  uint32_t get_socket_count() const { return static_cast<uint32_t>(detector_addresses.size()); }
  uint32_t get_receiver_count() const { return get_socket_count() * receiver.receivers_per_socket; }
};

/// Returns the value for Stage::parameters. Only the same executable can decode it.
std::string encode_pipeline_options(const PipelineOptions& options);
Result<PipelineOptions> decode_pipeline_options(std::string_view encoded);

}  // namespace lockstep::ptycho
