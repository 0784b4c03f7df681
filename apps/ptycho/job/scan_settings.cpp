#include "ptycho/job/scan_settings.h"

#include <nlohmann/json.hpp>

namespace lockstep::ptycho {
namespace {

constexpr char kSettingsKey[] = "settings/1";

}  // namespace

StreamOptions make_scan_stream_options(const Settings& settings, const std::vector<std::string>& labels) {
  return {.required_labels = labels,
          .attributes = {{kSettingsKey, nlohmann::json(settings).dump(
                                            -1, ' ', true, nlohmann::json::error_handler_t::replace)}}};
}

Result<Settings> read_recorded_settings(Client& client, const std::string& scan_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan_name));
  if (!stream.attributes.contains(kSettingsKey)) return Settings();
  try {
    return nlohmann::json::parse(stream.attributes.at(kSettingsKey)).get<Settings>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kDataLoss, "the settings of {} are malformed: {}", scan_name, error.what());
  }
}

Result<Settings> read_own_settings(Client& client, const std::string& scan_name,
                                   const ScanDescription& description) {
  LOCKSTEP_ASSIGN_OR_RETURN(Settings recorded, read_recorded_settings(client, scan_name));
  if (!description.geometry) return recorded;
  Settings settings = description.settings;
  for (const std::string key : kMetadataSettingKeys) {
    settings.erase("assumed_" + key);
    // A scan without recorded settings does not mark its assumed values either.
    if (recorded.empty() && !description.metadata.series) settings.erase(key);
  }
  return settings;
}

GeometryOptions parse_geometry_options(const Settings& settings) {
  const auto parse_number = [&](const char* key) {
    return settings.contains(key) ? std::optional(std::strtod(settings.at(key).c_str(), nullptr))
                                  : std::nullopt;
  };
  const auto parse_axes = [&](const char* key) -> std::optional<AxisMapping> {
    if (!settings.contains(key)) return std::nullopt;
    const Result<AxisMapping> axes = parse_axis_mapping(settings.at(key));
    return axes.ok() ? std::optional(*axes) : std::nullopt;
  };
  GeometryOptions options{.crop_size = static_cast<uint32_t>(parse_number("crop").value_or(0)),
                          .photon_energy_ev = parse_number("energy"),
                          .detector_distance = parse_number("distance"),
                          .pixel_size = parse_number("pixel_size"),
                          .detector_orientation = parse_axes("detector_orientation"),
                          .position_axes = parse_axes("position_axes")};
  if (const std::optional<double> row = parse_number("beam_center")) {
    const std::string& text = settings.at("beam_center");
    options.beam_center = {*row, std::strtod(&text[text.find(',') + 1], nullptr)};
  }
  return options;
}

}  // namespace lockstep::ptycho
