// What a scan file or a detector's start message says about a scan.
#pragma once

#include <map>
#include <optional>

#include "ptycho/formats/frame.h"
#include "ptycho/records/axis_mapping.h"

namespace lockstep::ptycho {

inline constexpr uint64_t kMaximumScanFrameCount = uint64_t{1} << 26;

inline constexpr size_t kMaximumUserMetadataSizeBytes = 1 << 20;
inline constexpr int kMaximumUserMetadataDepth = 64;

/// The values of options as text, by their keys in a pipeline file. An option without a value is absent.
using Settings = std::map<std::string, std::string>;

/// The bits of a NeXus or DECTRIS pixel mask that mark a defect.
inline constexpr uint32_t kNexusDefectBits = 0xFFFF;

/// The product of a photon's energy in electronvolts and its wavelength in metres.
inline constexpr double kPhotonEnergyTimesWavelength = 1.2398419843320026e-6;

/// A sample translation, in metres.
struct Translation {
  double x = 0;
  double y = 0;

  friend bool operator==(const Translation&, const Translation&) = default;
};

/// Parses the new x and y in terms of the old ones: "x,y" (no change), "-x,y", "y,-x" and so on.
Result<AxisMapping> parse_axis_mapping(std::string_view text);

struct SeriesId {
  uint64_t number = 0;    ///< Restarts when the detector is initialized.
  std::string unique_id;  ///< Empty in Stream V1.

  friend auto operator<=>(const SeriesId&, const SeriesId&) = default;
};

/// Lengths are in metres. A value that the source omits, or reports as 0, is empty.
struct ScanMetadata {
  uint64_t frame_count = 0;                   ///< 0 if unknown.
  FrameShape detector_shape;                  ///< 0 x 0 if unknown (Stream V1 with header_detail "none").
  PixelType pixel_type = PixelType::kUint16;  ///< Informative: each frame states its own.
  std::optional<double> wavelength;
  std::optional<double> detector_distance;
  std::optional<double> pixel_height;
  std::optional<double> pixel_width;
  std::optional<Position> beam_center;     ///< In detector pixels.
  std::optional<double> saturation_value;  ///< The largest valid pixel value.
  AxisMapping detector_axes;  ///< Maps a translation to the frame's axes, as CXI's basis_vectors do.
  std::vector<uint32_t> masked_pixels;  ///< Row-major indices, in any order.
  std::vector<float> mean_dark_frame;   ///< Empty, or one value per detector pixel.
  std::optional<SeriesId> series;       ///< Set by the receiver of a live scan.
  /// `beam_center` follows from the detector's position, which is stale if the frames were cropped later.
  bool is_beam_center_inferred = false;
  /// A JSON object about the experiment, such as the sample and its angle, or else empty. It has no effect on
  /// the image.
  std::string user_metadata;
  AxisMapping position_axes;  ///< The default of that option, which an exported scan records.

  friend bool operator==(const ScanMetadata&, const ScanMetadata&) = default;
};

/// Empties each optional value that is 0, which is what a detector reports until an operator sets it.
void clear_unset_values(ScanMetadata& metadata);

/// Checks the size limits, and that the mask and the dark frame fit the detector.
Status validate_scan_metadata(const ScanMetadata& metadata);

/// Returns 1 for each masked pixel of the detector and 0 for the others.
std::vector<uint32_t> make_mask_array(const ScanMetadata& metadata);

/// The result has about 100 bytes, plus 4 for each masked pixel and each pixel of a dark frame.
std::string encode_scan_metadata(const ScanMetadata& metadata);
Result<ScanMetadata> decode_scan_metadata(ByteSpan record);

}  // namespace lockstep::ptycho
