#include "ptycho/pipeline/pipeline_options.h"

#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

template <typename Options, typename Visitor>
void visit_fields(Options& options, const Visitor& visitor) {
  auto& reconstruction = options.reconstruction;
  auto& stream = options.position_stream;
  visitor(options.name, options.detector_addresses, options.gateway, options.gateway_labels,
          options.socket_index, options.retention, options.positions, stream.x_channel, stream.y_channel,
          stream.metres_per_unit, stream.samples_per_frame, options.reuses_probe,
          options.concurrent_scan_count, options.stops_after_first_scan, options.output_directory,
          options.archive_directory, options.retention_bytes, reconstruction.parameters,
          reconstruction.labels, reconstruction.probe_path, reconstruction.mask_path,
          reconstruction.solver_program, reconstruction.settings);
  auto& code = reconstruction.user_code;
  visitor(code.solver.file_path, code.solver.name, code.filter.file_path, code.filter.name, code.interpreter,
          code.module_directories, code.solver_command, code.working_directory, code.solver_environment,
          code.solver_options, code.skips_solver, options.options_digest);
}

template <typename Value>
void write_field(FieldWriter& writer, const Value& value) {
  if constexpr (std::is_trivially_copyable_v<Value>) {
    writer.write_values(value);
  } else if constexpr (std::is_convertible_v<Value, std::string>) {
    writer.write_array(std::string(value));
  } else if constexpr (std::is_same_v<Value, Settings::value_type>) {
    writer.write_array(value.first);
    writer.write_array(value.second);
  } else {
    writer.write_values(value.size());
    for (const auto& element : value) write_field(writer, element);
  }
}

template <typename Value>
void read_field(FieldReader& reader, Value& value) {
  if constexpr (std::is_trivially_copyable_v<Value>) {
    reader.read_values(value);
  } else if constexpr (std::is_convertible_v<Value, std::string>) {
    value = to_string_view(reader.read_array_bytes(1));
  } else {
    size_t element_count = 0;
    reader.read_values(element_count);
    value.resize(element_count);
    for (auto& element : value) read_field(reader, element);
  }
}

void read_field(FieldReader& reader, Settings& settings) {
  size_t entry_count = 0;
  for (reader.read_values(entry_count); entry_count > 0; --entry_count) {
    const std::string key(to_string_view(reader.read_array_bytes(1)));
    reader.read_array(settings[key]);
  }
}

}  // namespace

std::string replace_placeholder(std::string text, std::string_view placeholder, uint64_t number) {
  for (size_t offset = 0; (offset = text.find(placeholder)) != std::string::npos;)
    text.replace(offset, placeholder.size(), std::to_string(number));
  return text;
}

uint64_t compute_options_digest(const PipelineOptions& options,
                                const std::map<std::string, std::string>& files) {
  // encode_pipeline_options includes the padding of structures.
  std::string encoded;
  FieldWriter writer(encoded);
  write_field(writer, options.reconstruction.settings);
  for (const auto& [name, content] : files) {
    if (name != options.reconstruction.solver_program) writer.write_values(std::hash<std::string>()(content));
  }
  return std::hash<std::string>()(encoded);
}

std::string encode_pipeline_options(const PipelineOptions& options) {
  std::string encoded;
  FieldWriter writer(encoded);
  visit_fields(options, [&](const auto&... fields) { (write_field(writer, fields), ...); });
  return encoded;
}

Result<PipelineOptions> decode_pipeline_options(std::string_view encoded) {
  PipelineOptions options;
  FieldReader reader(to_bytes(encoded));
  visit_fields(options, [&](auto&... fields) { (read_field(reader, fields), ...); });
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("pipeline definition"));
  return options;
}

}  // namespace lockstep::ptycho
