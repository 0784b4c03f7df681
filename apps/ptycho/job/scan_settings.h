// The options under which a scan was stored (docs/formats/stored-scan.md).
#pragma once

#include "lockstep/client.h"
#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {

/// The settings that a reconstruction takes from the scan's metadata unless the user gives them.
inline constexpr const char* kMetadataSettingKeys[] = {"energy", "distance", "pixel_size",
                                                       "saturation_value"};
/// The settings that parse_geometry_options reads.
inline constexpr const char* kGeometrySettingKeys[] = {
    "crop", "energy", "distance", "pixel_size", "beam_center", "detector_orientation", "position_axes"};

/// Returns the options of a new scan's stream of frames, which record `settings`.
StreamOptions make_scan_stream_options(const Settings& settings, const std::vector<std::string>& labels);

/// Returns the settings of make_scan_stream_options, or none for a scan that was stored without them.
Result<Settings> read_recorded_settings(Client& client, const std::string& scan_name);

/// Returns the settings of the pipeline's reconstruction, or else the recorded ones. The result has no value
/// from another series. `description` is that of any version of the scan.
Result<Settings> read_own_settings(Client& client, const std::string& scan_name,
                                   const ScanDescription& description);

GeometryOptions parse_geometry_options(const Settings& settings);

}  // namespace lockstep::ptycho
