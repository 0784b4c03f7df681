// What the gateways and the controller of a pipeline tell each other (docs/formats/pipeline-protocol.md).
// Times are in seconds since the Unix epoch, on the clock of the gateway that captured the messages.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// The indices and arrival times of some frames or position samples.
struct Extent {
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  double first_time = 0;
  double last_time = 0;
  // The longest time between two consecutive messages, and the index and time of the second.
  double pause_seconds = 0;
  uint64_t pause_end_index = 0;
  double pause_end_time = 0;

  bool is_empty() const { return end_index == 0; }
  void merge_extent(const Extent& other);

  friend bool operator==(const Extent&, const Extent&) = default;
};

struct PartId {
  uint64_t spool_id = 0;
  uint64_t first_sequence_number = 0;

  friend auto operator<=>(const PartId&, const PartId&) = default;
};

/// The hashes of a part's first two frames, or 0 for a frame that it lacks.
using FrameHashes = std::array<uint64_t, 2>;

/// Why a part has no further records. The values are stored.
enum class PartEnd {
  kOpen = 0,
  kEndMessage = 1,
  kLastFrame = 2,    ///< The last announced frame has arrived.
  kNextStart = 3,    ///< Another series or acquisition has begun.
  kInterrupted = 4,  ///< The series may continue in another part.
};

/// Consecutive records of one spool that belong to one series, or to one acquisition of positions.
struct Part {
  PartId id;
  uint64_t end_sequence_number = 0;
  bool has_series = false;  ///< False for positions that name no series.
  SeriesId series;
  bool has_start = false;
  uint64_t announced_frame_count = 0;
  double start_time = 0;  ///< Of its first record.
  double end_time = 0;    ///< Of its last record.
  Extent data;
  uint64_t first_batch_size = 1;  ///< The samples in its first record with data.
  uint64_t rising_count = 0;      ///< Of the frames whose index exceeds all earlier ones, which are distinct.
  uint64_t index_digest = 0;      ///< Equal for parts with the same frame indices.
  FrameHashes frame_hashes{};
  PartEnd end = PartEnd::kOpen;
  bool is_start_stored = false;
  bool is_stored = false;         ///< It has ended, and the cluster has acknowledged all its intact records.
  bool has_lost_records = false;  ///< The fields above include a record that the spool has lost since.

  bool is_open() const { return end == PartEnd::kOpen; }
  bool has_all_frames() const {
    return !has_lost_records && rising_count > 0 && rising_count == announced_frame_count &&
           rising_count == data.end_index;
  }

  friend bool operator==(const Part&, const Part&) = default;
};

struct SpoolReport {
  uint64_t spool_id = 0;
  uint64_t end_sequence_number = 0;  ///< Every earlier record is in `parts` or was released.
  double indexed_until_time = 0;     ///< So is every message that arrived before this time.
  std::vector<Part> parts;           ///< In the order of arrival.

  friend bool operator==(const SpoolReport&, const SpoolReport&) = default;
};

/// The identity of a gateway's spool of detector messages.
using GatewayId = uint64_t;

/// The job whose gateway wrote a spool. Another job may forward it.
struct SpoolOrigin {
  JobId job_id;
  uint64_t options_digest = 0;  ///< As in PipelineOptions, or 0 for the spool of an earlier release.

  friend bool operator==(const SpoolOrigin&, const SpoolOrigin&) = default;
};

struct GatewayReport {
  uint64_t revision = 0;        ///< Changes with each report.
  double publication_time = 0;  ///< 0 in the reports of earlier releases.
  JobId job_id;
  uint32_t socket_index = 0;
  bool is_standby = false;
  uint32_t worker_id = 0;
  uint32_t pid = 0;
  double start_time = 0;  ///< Of its process.
  std::string heartbeat_host;
  uint16_t heartbeat_port = 0;
  SpoolOrigin spool_origin;

  bool is_capturing = false;  ///< It may have or receive messages that this report omits.
  bool is_connected = false;
  bool is_position_source_connected = false;
  bool is_blocked = false;     ///< Messages wait for its failed spool, and another gateway reads its socket.
  bool awaits_upload = false;  ///< Its spool is full, so its parts cannot grow before they have routes.
  bool is_leaving = false;     ///< It stops once another gateway reads its socket.
  bool follows_failure = false;  ///< It was restarted, or has taken over from a silent gateway.
  bool has_stopped = false;
  uint64_t answered_query_number = 0;
  SpoolReport frames;
  SpoolReport positions;

  uint64_t message_count = 0;
  uint64_t malformed_message_count = 0;
  std::string malformed_message_error;  ///< Of the latest one.
  std::string forwarding_error;         ///< Why records stay in the spool.
  std::string position_error;           ///< Since the latest valid position.
  uint64_t spool_bytes = 0;
  uint64_t spool_free_bytes = 0;
  double spool_capacity_seconds = 0;  ///< At the latest data rate. 0 if that is unknown.
  std::vector<std::string> warnings;

  bool has_parts() const { return !frames.parts.empty() || !positions.parts.empty(); }
  bool may_hold_messages() const { return is_capturing || has_parts(); }

  friend bool operator==(const GatewayReport&, const GatewayReport&) = default;
};

using GatewayReports = std::map<GatewayId, GatewayReport>;

/// What a gateway must do with a part.
struct Route {
  std::string scan_name;     ///< Empty for positions.
  std::string stream_name;   ///< Empty while the part must stay in the spool.
  bool has_ended = false;    ///< The series has ended elsewhere, so the part ends at its next pause.
  bool is_released = false;  ///< The cluster has everything that the part contains.

  friend bool operator==(const Route&, const Route&) = default;
};

using Routes = std::map<PartId, Route>;

/// A part with positions.
struct Acquisition {
  std::string stream_name;
  GatewayId gateway_id = 0;
  Part part;

  friend bool operator==(const Acquisition&, const Acquisition&) = default;
};

/// What the pairing of live positions needs to know about a scan.
struct SeriesSummary {
  std::string scan_name;  ///< Empty once the scan is deleted.
  uint64_t number = 0;
  uint64_t announced_frame_count = 0;
  std::map<GatewayId, Extent> frames_by_gateway;  ///< Of the first socket.
  Extent further_frames;                          ///< Of the other sockets.
  bool lacks_limits = false;         ///< Neither its start message nor its end message has arrived.
  uint64_t assumed_frame_count = 0;  ///< Without a start message, what the previous series announced.
  bool is_paired = false;            ///< The fields below describe that decision.

  std::vector<std::string> stream_names;
  uint64_t sample_count = 0;
  bool lacks_positions = false;  ///< Further samples would improve its result.

  /// A failed series counts too, because it may compete with another for a late acquisition.
  bool is_incomplete() const { return lacks_positions || stream_names.empty(); }

  friend bool operator==(const SeriesSummary&, const SeriesSummary&) = default;
};

struct PairingHistory {
  std::vector<SeriesSummary> recent_series;  ///< Later messages can add to their positions.
  double retired_time = 0;                   ///< The end of the last series that has left `recent_series`.
  int64_t acquisition_deficit = 0;           ///< The result of compute_acquisition_deficit for that series.
  double restart_time = 0;                   ///< Earlier series and acquisitions are not counted.

  friend bool operator==(const PairingHistory&, const PairingHistory&) = default;
};

/// The values are stored.
enum class PositionOrigin { kNone = 0, kFile = 1, kLive = 2 };

/// The time from a start or an update of the pipeline until the next one.
struct OptionsPeriod {
  JobId job_id;
  double start_time = 0;  ///< Of the job's first gateway, or 0 until one has reported.
  PositionOrigin position_origin = PositionOrigin::kFile;
  uint64_t options_digest = 0;  ///< As in PipelineOptions.
  bool skips_solver = false;

  friend bool operator==(const OptionsPeriod&, const OptionsPeriod&) = default;
};

/// When a series began, relative to the others.
struct ArrivalOrder {
  double start_time = 0;
  std::map<GatewayId, uint64_t> sequence_numbers;  ///< Of its first record in each spool.

  friend bool operator==(const ArrivalOrder&, const ArrivalOrder&) = default;
};

/// A scan whose start message is stored.
struct DescribedScan {
  std::string name;
  ArrivalOrder order;
  uint64_t announced_frame_count = 0;

  friend bool operator==(const DescribedScan&, const DescribedScan&) = default;
};

struct ArchiverRecord {
  std::string directory;
  std::string warning;  ///< About one scan whose archive job has failed or makes no progress.
  uint64_t page_out_count =
      0;  ///< Of a DatasetCursor. The finished scans that are unchanged since are archived.

  friend bool operator==(const ArchiverRecord&, const ArchiverRecord&) = default;
};

struct ControllerRecord {
  JobId job_id;
  uint32_t socket_count = 0;
  std::vector<std::string> active_scan_names;  ///< In the order in which they are solved.
  std::vector<std::string>
      deferred_scan_names;  ///< They may run again, and become active when there is room.
  Routes routes;
  /// A gateway answers once its report has the messages that were in transit when it read this number.
  uint64_t query_number = 0;
  std::vector<Acquisition> acquisitions;
  uint64_t acquisition_count = 0;
  bool is_pairing = false;  ///< A scan waits for positions, so the gateways that record them must report.
  PairingHistory pairing_history;              ///< Since the pipeline was started or updated.
  std::vector<OptionsPeriod> options_periods;  ///< The latest ones, oldest first.
  std::vector<SeriesId> sealed_series;         ///< The latest ones, oldest first.
  std::vector<DescribedScan> described_scans;  ///< Those that began last.
  std::string last_solved_scan_name;
  std::string first_scan_name;  ///< Of the first series with a start message.
  std::string error;            ///< Of an operation that the controller keeps repeating.
  std::string warning;          ///< About the oldest scan that is blocked or lacks its result file.
  std::vector<GatewayId> unreachable_gateway_ids;
  bool is_stopping = false;
  bool is_drained = false;  ///< It is stopping, and only unreachable gateways can have further frames.
  bool has_stopped = false;
  uint64_t save_number = 0;  ///< The driver increases it with each save. It decreases only in a restore.

  friend bool operator==(const ControllerRecord&, const ControllerRecord&) = default;
};

inline void Extent::merge_extent(const Extent& other) {
  if (other.is_empty()) return;
  if (is_empty()) *this = other;
  const auto add_pause = [this](double seconds, uint64_t index, double time) {
    if (seconds > pause_seconds)
      std::tie(pause_seconds, pause_end_index, pause_end_time) = std::tuple(seconds, index, time);
  };
  add_pause(other.pause_seconds, other.pause_end_index, other.pause_end_time);
  add_pause(other.first_time - last_time, other.first_index, other.first_time);
  add_pause(first_time - other.last_time, first_index, first_time);
  first_index = std::min(first_index, other.first_index);
  end_index = std::max(end_index, other.end_index);
  first_time = std::min(first_time, other.first_time);
  last_time = std::max(last_time, other.last_time);
}

}  // namespace lockstep::ptycho
