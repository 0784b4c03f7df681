// The definition of a pipeline, which stores each series of a detector and reconstructs it
// (docs/beamline.md).
#pragma once

#include "ptycho/formats/messages/position_parser.h"
#include "ptycho/gateway/connection_policy.h"
#include "ptycho/job/reconstruction_job.h"

namespace lockstep::ptycho {

/// The type of the ZeroMQ socket that the detector binds.
enum class DetectorSocketType : uint8_t { kPush, kPublish };

/// Trivially copyable.
struct GatewayOptions {
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  bool retains_only_crop = false;
  /// A series without an end message ends when no frame arrives for this time.
  Duration idle_timeout = std::chrono::seconds(60);
  Duration heartbeat_timeout = kDetectorTimeToLive;
};

/// In a positions path, this stands for the series number.
inline constexpr std::string_view kSeriesPlaceholder = "{series}";
/// In a gateway label, this stands for the index of the detector address.
inline constexpr std::string_view kSocketPlaceholder = "{socket}";

std::string replace_placeholder(std::string text, std::string_view placeholder, uint64_t number);

struct PipelineOptions {
  std::string name;  ///< The scans are stored as "`name`/SERIES".
  std::vector<std::string> detector_addresses;
  GatewayOptions gateway;
  std::vector<std::string> gateway_labels;  ///< If it is empty, gateways use the labels of `reconstruction`.
  uint32_t socket_index = 0;  ///< In the parameters of a gateway stage, selects its detector address.
  /// A CSV file, a path with kSeriesPlaceholder or a URL. If it is empty, scans are only stored.
  std::string positions;
  PositionStreamOptions position_stream;
  ReconstructionOptions reconstruction;
  bool reuses_probe = false;  ///< Starts from the probe of the latest finished scan.
  /// The scans that are solved at once. More than 1 raises the throughput only if the cluster has idle
  /// machines for a further gang, and otherwise delays every image (journal/decisions/consecutive-scans.md).
  uint32_t concurrent_scan_count = 1;
  bool stops_after_first_scan = false;
  std::filesystem::path output_directory;   ///< On the workers. If it is empty, no file is written.
  std::filesystem::path archive_directory;  ///< On the workers. If it is empty, no scan is archived.
  std::optional<Duration> retention;        ///< Older scans are deleted.
  std::optional<uint64_t> retention_bytes;  ///< The oldest archived scans beyond this size are deleted.
  uint64_t options_digest = 0;  ///< Equal for jobs with the same settings and files. The submission sets it.

  uint32_t get_socket_count() const { return static_cast<uint32_t>(detector_addresses.size()); }
  bool subscribes() const { return gateway.socket_type == DetectorSocketType::kPublish; }
  bool has_position_file_per_series() const {
    return positions.find(kSeriesPlaceholder) != std::string::npos;
  }
};

/// Returns the value of PipelineOptions::options_digest. `files` are those that the job uploads, by name.
uint64_t compute_options_digest(const PipelineOptions& options,
                                const std::map<std::string, std::string>& files);

/// Returns the value for Stage::parameters. Only the same executable can decode it.
std::string encode_pipeline_options(const PipelineOptions& options);
Result<PipelineOptions> decode_pipeline_options(std::string_view encoded);

}  // namespace lockstep::ptycho
