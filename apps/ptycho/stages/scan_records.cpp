#include "ptycho/stages/scan_records.h"

#include <algorithm>
#include <cmath>

#include "ptycho/formats/input_error.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

enum class RecordKind : char {
  kFrame = 'F',
  kCroppedFrame = 'C',
  kMetadata = 'M',
  kAssumedMetadata = 'A',
  kTranslations = 'T',
  kGeometry = 'G',
  kFrameIndices = 'I'
};

Status merge_translations(FieldReader& reader, std::vector<Translation>& translations) {
  uint64_t first_index = 0;
  std::vector<Translation> values;
  reader.read_values(first_index);
  reader.read_array(values);
  if (first_index > kMaximumScanFrameCount) {
    return make_input_error("the frame index {} of a position exceeds the limit of {}", first_index,
                            kMaximumScanFrameCount);
  }
  translations.resize(std::max(translations.size(), first_index + values.size()), {NAN, NAN});
  std::ranges::copy(values, translations.data() + first_index);
  return {};
}

void merge_frame_indices(FieldReader& reader, ScanDescription& description) {
  uint32_t socket_index = 0;
  std::vector<uint64_t> frame_indices;
  reader.read_values(socket_index);
  reader.read_array(frame_indices);
  std::ranges::copy(frame_indices, std::back_inserter(description.received_frame_indices[socket_index]));
}

void merge_geometry(FieldReader& reader, ScanDescription& description) {
  reader.read_values(description.geometry.emplace());
  description.settings.clear();
  while (reader.get_status("").ok() && !reader.get_remaining_bytes().empty()) {
    std::string key;
    reader.read_array(key);
    reader.read_array(description.settings[key]);
  }
}

Status merge_description_record(ByteSpan record, ScanDescription& description) {
  FieldReader reader(record);
  RecordKind kind{};
  reader.read_values(kind);
  if (kind == RecordKind::kMetadata) {
    LOCKSTEP_ASSIGN_OR_RETURN(description.metadata, decode_scan_metadata(reader.get_remaining_bytes()));
  } else if (kind == RecordKind::kAssumedMetadata) {
    LOCKSTEP_ASSIGN_OR_RETURN(description.assumed_metadata,
                              decode_scan_metadata(reader.get_remaining_bytes()));
  } else if (kind == RecordKind::kTranslations) {
    LOCKSTEP_RETURN_IF_ERROR(merge_translations(reader, description.translations));
  } else if (kind == RecordKind::kGeometry) {
    merge_geometry(reader, description);
  } else if (kind == RecordKind::kFrameIndices) {
    merge_frame_indices(reader, description);
  } else {
    return make_input_error("a scan description record has the unknown kind {}", static_cast<int>(kind));
  }
  return reader.get_status("scan description record");
}

}  // namespace

void encode_stored_frame(const StoredFrame& stored, std::string& record) {
  FieldWriter writer(record);
  writer.write_values(stored.window ? RecordKind::kCroppedFrame : RecordKind::kFrame, stored.frame_index);
  if (stored.window) writer.write_values(*stored.window);
  append_compressed_frame(stored.frame, record);
}

Result<StoredFrame> parse_stored_frame(ByteSpan record) {
  FieldReader reader(record);
  RecordKind kind{};
  StoredFrame stored;
  reader.read_values(kind, stored.frame_index);
  if (kind == RecordKind::kCroppedFrame) reader.read_values(stored.window.emplace());
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("stored frame"));
  if (kind != RecordKind::kFrame && !stored.window) {
    return make_input_error("a stored frame has the unknown kind {}", static_cast<int>(kind));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(stored.frame, parse_compressed_frame(reader.get_remaining_bytes()));
  return stored;
}

std::string encode_metadata_record(const ScanMetadata& metadata) {
  std::string record;
  FieldWriter(record).write_values(RecordKind::kMetadata);
  return record + encode_scan_metadata(metadata);
}

std::string encode_assumed_metadata_record(const ScanMetadata& metadata) {
  std::string record;
  FieldWriter(record).write_values(RecordKind::kAssumedMetadata);
  return record + encode_scan_metadata(metadata);
}

std::string encode_translations_record(uint64_t first_frame_index,
                                       std::span<const Translation> translations) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(RecordKind::kTranslations, first_frame_index);
  writer.write_array(translations);
  return record;
}

std::string encode_geometry_record(const ScanGeometry& geometry, const Settings& settings) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(RecordKind::kGeometry, geometry);
  for (const auto& [key, value] : settings) {
    writer.write_array(key);
    writer.write_array(value);
  }
  return record;
}

std::string encode_frame_indices_record(uint32_t socket_index, std::span<const uint64_t> frame_indices) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(RecordKind::kFrameIndices, socket_index);
  writer.write_array(frame_indices);
  return record;
}

Result<ScanDescription> read_scan_description(RecordReader& reader) {
  ScanDescription description;
  LOCKSTEP_RETURN_IF_ERROR(
      reader.visit_records([&](ByteSpan record) { return merge_description_record(record, description); }));
  const auto is_unknown = [](Translation translation) { return std::isnan(translation.x); };
  if (std::ranges::all_of(description.translations, is_unknown)) description.translations.clear();
  return description;
}

std::vector<Position> convert_to_positions(const ScanGeometry& geometry,
                                           std::span<const Translation> translations) {
  std::vector<Position> positions(translations.size());
  std::ranges::transform(translations, positions.begin(),
                         [&](Translation translation) { return geometry.convert_to_position(translation); });
  return positions;
}

}  // namespace lockstep::ptycho
