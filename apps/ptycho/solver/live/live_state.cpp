#include "ptycho/solver/live/live_state.h"

#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kSignature = "live schedule";

}  // namespace

std::string encode_live_state(const LiveState& state) {
  std::string fields;
  FieldWriter writer(fields);
  writer.write_values(state.cursor, state.first_fit, state.totals, state.preview.object_shape,
                      state.screening.gain, state.screening.distribution);
  writer.write_array(state.screening.used_frames);
  writer.write_array(state.screening.defective_indices);
  writer.write_array(encode_probe_record(state.probe.probe));
  writer.write_array(state.probe.prior_offsets);
  writer.write_array(state.probe.prior_weights);
  writer.write_array(state.corrections);
  writer.write_array(state.tile_indices);
  writer.write_array(state.error_history);
  writer.write_array(state.preview.samples);
  return std::string(kSignature) + fields;
}

Result<std::optional<LiveState>> decode_live_state(std::string_view encoded) {
  if (!encoded.starts_with(kSignature)) return std::optional<LiveState>();
  LiveState state;
  FieldReader reader(to_bytes(encoded.substr(kSignature.size())));
  reader.read_values(state.cursor, state.first_fit, state.totals, state.preview.object_shape,
                     state.screening.gain, state.screening.distribution);
  reader.read_array(state.screening.used_frames);
  reader.read_array(state.screening.defective_indices);
  LOCKSTEP_ASSIGN_OR_RETURN(state.probe.probe, decode_probe_record(reader.read_array_bytes(1)));
  reader.read_array(state.probe.prior_offsets);
  reader.read_array(state.probe.prior_weights);
  reader.read_array(state.corrections);
  reader.read_array(state.tile_indices);
  reader.read_array(state.error_history);
  reader.read_array(state.preview.samples);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("checkpoint's shared state"));
  return std::optional(std::move(state));
}

}  // namespace lockstep::ptycho
