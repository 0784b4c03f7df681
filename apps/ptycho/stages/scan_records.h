// The records of a stored scan (docs/formats/stored-scan.md).
#pragma once

#include <map>

#include "lockstep/records.h"
#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// The location of a stored crop on the detector.
struct StoredWindow {
  FrameShape detector_shape;
  uint32_t first_row = 0;
  uint32_t first_column = 0;
};

struct StoredFrame {
  uint64_t frame_index = 0;
  FrameView frame;
  std::optional<StoredWindow> window;  ///< Empty for a whole frame.
};

/// Replaces `record` with the frame, compressed without loss.
void encode_stored_frame(const StoredFrame& stored, std::string& record);
/// The result refers to `record`.
Result<StoredFrame> parse_stored_frame(ByteSpan record);

/// All that is known about a scan apart from its frames.
struct ScanDescription {
  ScanMetadata metadata;
  std::vector<Translation> translations;  ///< By frame index. An unknown translation is NaN.
  std::optional<ScanGeometry> geometry;   ///< Of the pipeline's own reconstruction.
  Settings settings;                      ///< Of the same reconstruction.
  /// By socket index, in any order. Receivers store them only if a connection is overdue.
  std::map<uint32_t, std::vector<uint64_t>> received_frame_indices;
  /// Of the previous series, with which a pipeline solves a scan whose start message was lost.
  std::optional<ScanMetadata> assumed_metadata;

  /// The number of frames that the scan should have, or 0 if that is unknown.
  uint64_t get_frame_count() const {
    return metadata.frame_count > 0 ? metadata.frame_count : translations.size();
  }
};

std::string encode_metadata_record(const ScanMetadata& metadata);
std::string encode_assumed_metadata_record(const ScanMetadata& metadata);
std::string encode_translations_record(uint64_t first_frame_index, std::span<const Translation> translations);
std::string encode_geometry_record(const ScanGeometry& geometry, const Settings& settings);
std::string encode_frame_indices_record(uint32_t socket_index, std::span<const uint64_t> frame_indices);

/// Merges the results of the five functions above. A record overrides the earlier ones of its kind.
Result<ScanDescription> read_scan_description(RecordReader& reader);

/// Returns the position of each translation. An unknown position is NaN.
std::vector<Position> convert_to_positions(const ScanGeometry& geometry,
                                           std::span<const Translation> translations);

}  // namespace lockstep::ptycho
