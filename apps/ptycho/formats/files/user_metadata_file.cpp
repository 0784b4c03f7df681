#include "ptycho/formats/files/user_metadata_file.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {
namespace {

using Json = nlohmann::json;

/// Of an array that counts as metadata.
constexpr uint64_t kMaximumElementCount = 16;

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Returns the elements as an array, or null if `dataset` is not a small array of numbers or texts.
Json read_elements(const Hdf5Dataset& dataset) {
  const auto read_numbers = [&]<typename Number>(Number) {
    const auto numbers = dataset.read_values<Number>(kMaximumElementCount);
    return numbers.ok() ? Json(*numbers) : Json();
  };
  const Hdf5Handle type(H5Dget_type(dataset.get_id()));
  if (H5Tget_class(type.get()) == H5T_INTEGER)
    return H5Tget_sign(type.get()) == H5T_SGN_NONE ? read_numbers(uint64_t{}) : read_numbers(int64_t{});
  if (H5Tget_class(type.get()) != H5T_STRING) return read_numbers(double{});
  Json texts;
  const uint64_t count = dataset.get_shape().empty() ? 1 : dataset.get_shape()[0];
  if (dataset.get_shape().size() > 1 || count > kMaximumElementCount) return texts;
  for (uint64_t index = 0; index < count; ++index) texts.push_back(dataset.read_text_element(index));
  return texts == Json::array({""}) ? Json() : texts;
}

bool is_int64(const Json& value) {
  return value.is_number_integer() && (!value.is_number_unsigned() || value.get<uint64_t>() <= INT64_MAX);
}

Json read_small_datasets(const Hdf5Reader& file, const std::string& group) {
  Json values = Json::object();
  for (const std::string& path : file.list_children(group)) {
    const Result<Hdf5Dataset> dataset = file.open_dataset(path);
    if (!dataset.ok()) continue;
    const std::string name = path.substr(group.size() + 1);
    const Json elements = read_elements(*dataset);
    if (elements.is_null()) continue;
    values[name] = elements.size() == 1 ? elements.front() : elements;
    if (const std::string units = dataset->read_text_attribute("units"); !units.empty())
      values[name + "_units"] = units;
  }
  return values;
}

/// Percent-encodes what the name of an HDF5 link cannot be or contain.
std::string make_link_name(const std::string& key) {
  std::string name = key.empty() ? "%" : "";
  for (const char character : key) {
    const bool is_reserved = character == '/' || character == '%' || character == '\0' || key == ".";
    name += is_reserved ? fmt::format("%{:02X}", int{character}) : std::string(1, character);
  }
  return name;
}

bool is_nested_too_deeply(const Json& value, int depth = 0) {
  return value.is_structured() && (depth > 2 * kMaximumUserMetadataDepth ||
                                   std::any_of(value.begin(), value.end(), [&](const Json& element) {
                                     return is_nested_too_deeply(element, depth + 1);
                                   }));
}

void write_value(const std::string& path, const Json& value, Hdf5Writer& writer) {
  const auto is_array_of = [&](bool (Json::*predicate)() const noexcept) {
    return value.is_array() && std::all_of(value.begin(), value.end(), std::mem_fn(predicate));
  };
  if (value.is_object()) {
    writer.create_group(path, "NXcollection");
    for (const auto& [key, element] : value.items())
      write_value(path + "/" + make_link_name(key), element, writer);
  } else if (value.is_boolean()) {
    writer.write_scalar(path, uint8_t{value.get<bool>()});
  } else if (value.is_number_unsigned()) {
    writer.write_scalar(path, value.get<uint64_t>());
  } else if (value.is_number_integer()) {
    writer.write_scalar(path, value.get<int64_t>());
  } else if (value.is_array() && std::all_of(value.begin(), value.end(), is_int64)) {
    writer.write_vector(path, value.get<std::vector<int64_t>>());
  } else if (is_array_of(&Json::is_number_unsigned)) {
    writer.write_vector(path, value.get<std::vector<uint64_t>>());
  } else if (value.is_number()) {
    writer.write_scalar(path, value.get<double>());
  } else if (is_array_of(&Json::is_number)) {
    writer.write_vector(path, value.get<std::vector<double>>());
  } else if (is_array_of(&Json::is_string)) {
    writer.write_text_list(path, value.get<std::vector<std::string>>());
  } else {
    writer.write_text(path, value.is_string() ? value.get<std::string>() : format_json(value));
  }
}

}  // namespace

std::string read_user_metadata(const Hdf5Reader& file, const ScanLayout& layout) {
  if (const Result<Hdf5Dataset> dataset = file.open_dataset(layout.entry + "/metadata_json"); dataset.ok()) {
    std::string text = dataset->read_first_text();
    if (Json::parse(text, nullptr, /*allow_exceptions=*/false).is_object()) return text;
  }
  Json metadata = read_small_datasets(file, layout.entry);
  if (Json sample = read_small_datasets(file, layout.sample); !sample.empty())
    metadata["sample"] = std::move(sample);
  return metadata.empty() ? "" : format_json(metadata);
}

void write_user_metadata(const std::string& user_metadata, Hdf5Writer& writer) {
  const Json metadata = Json::parse(user_metadata, nullptr, /*allow_exceptions=*/false);
  if (!metadata.is_object()) return;
  writer.write_text("/entry_1/metadata_json", user_metadata);
  if (!is_nested_too_deeply(metadata)) write_value("/entry_1/metadata", metadata, writer);
  for (const char* path : {"/sample", "/sample/name", "/sample_name"}) {
    const Json::json_pointer pointer(path);
    if (metadata.contains(pointer) && metadata[pointer].is_string())
      return writer.write_text("/entry_1/sample_1/name", metadata[pointer]);
  }
}

}  // namespace lockstep::ptycho
