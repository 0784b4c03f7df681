// The extension module lockstep._ptycho. Its Python callers validate the arrays' shapes.
#include "arrays.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/output_records.h"
#include "ptycho/stages/filter_stage.h"
#include "ptycho/user_solver/solver_session.h"

namespace lockstep::ptycho {
namespace {

template <typename Value>
std::span<const Value> get_values(const Array<Value>& array) {
  return {array.data(), static_cast<size_t>(array.size())};
}

/// Returns the last two dimensions.
FrameShape get_image_shape(const py::array& array) {
  return {static_cast<uint32_t>(array.shape(array.ndim() - 2)),
          static_cast<uint32_t>(array.shape(array.ndim() - 1))};
}

Probe convert_probe(const Array<Complex>& modes) {
  return {static_cast<uint32_t>(modes.shape(0)), get_image_shape(modes),
          std::vector(modes.data(), modes.data() + modes.size())};
}

/// The array of intensities refers to the memory of `session`.
py::dict describe_share(const py::object& session) {
  using namespace py::literals;
  const ScanShare& share = session.cast<SolverSession&>().get_share();
  const size_t frame_count = share.frame_indices.size();
  const auto [height, width] = share.probe.shape;
  const auto* coordinates = reinterpret_cast<const double*>(share.positions.data());
  return py::dict(
      "intensities"_a = Array<float>(Shape{frame_count, height, width}, share.intensities.data(), session),
      "frame_indices"_a = Array<uint64_t>(Shape{frame_count}, share.frame_indices.data()),
      "positions"_a = Array<double>(Shape{frame_count, 2}, coordinates),
      "probe"_a = Array<Complex>(Shape{share.probe.mode_count, height, width}, share.probe.values.data()),
      "object_shape"_a = py::make_tuple(share.object_shape.height, share.object_shape.width),
      "round_count"_a = share.parameters.round_count,
      "checkpoint_interval"_a = share.parameters.checkpoint_interval,
      "frame_counts"_a = py::dict("used_frame_count"_a = share.used_frame_count,
                                  "rejected_frame_count"_a = share.rejected_frame_count,
                                  "duplicate_frame_count"_a = share.duplicate_frame_count));
}

void publish_previews(const SolverSession& session, const Array<Complex>& samples,
                      const Array<Complex>& probe) {
  const auto [height, width] = get_image_shape(samples);
  const ComplexImage image{height, width, std::vector(samples.data(), samples.data() + samples.size())};
  unwrap(session.publish_previews(image, convert_probe(probe)));
}

void write_output(const SolverSession& session, const Array<double>& positions, const Array<Complex>& probe,
                  double error, std::vector<double> error_history, double startup_seconds) {
  const std::span frame_positions(reinterpret_cast<const Position*>(positions.data()),
                                  static_cast<size_t>(positions.size()) / 2);
  const SolverResult summary{.probe = convert_probe(probe),
                             .error = error,
                             .error_history = std::move(error_history),
                             .phase_seconds = {{"setup", startup_seconds}}};
  call_without_gil([&] { return session.write_output(frame_positions, summary); });
}

py::bytes encode_object_patch(std::pair<uint32_t, uint32_t> object_shape, int64_t row, int64_t column,
                              const Array<Complex>& values) {
  return encode_object_patch_record({object_shape.first, object_shape.second},
                                    {row, column, values.shape(0), values.shape(1)}, get_values(values));
}

/// The rows of `values` are contiguous.
ArrayPatch make_patch(int64_t row, int64_t column, py::array values) {
  return {{row, column, values.shape(0), values.shape(1)},
          values.mutable_data(),
          static_cast<size_t>(values.strides(0))};
}

/// Each entry of `arrays` is a patch at (`row`, `column`) and the array's fill value.
void save_checkpoint(Gang& gang, uint64_t round, std::string_view shared_state,
                     std::pair<int64_t, int64_t> shape, int64_t tile_size, int64_t row, int64_t column,
                     const std::vector<std::pair<py::array, std::string>>& arrays) {
  CheckpointState state{.shared_state = to_bytes(shared_state)};
  for (const auto& [values, fill_value] : arrays) {
    state.arrays.push_back(
        {shape.first, shape.second, tile_size, to_bytes(fill_value), {make_patch(row, column, values)}});
  }
  call_without_gil([&] { return gang.save_checkpoint(round, state); });
}

void restore_array(Gang& gang, size_t array_index, int64_t row, int64_t column, const py::array& values) {
  const ArrayPatch patch = make_patch(row, column, values);
  call_without_gil([&] { return gang.restore_array(array_index, {&patch, 1}); });
}

/// `function(frame_index, intensities)` returns the new intensities, or None to reject the frame.
void run_filter(Task& task, const py::function& function) {
  std::vector<uint32_t> pixel_order;
  unwrap(filter_stored_frames(task, [&](std::string& record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord frame, parse_input_record(to_bytes(record)));
    if (frame.kind == InputRecordKind::kRejection) return {};
    while (pixel_order.size() < frame.shape.pixel_count())
      pixel_order.push_back(static_cast<uint32_t>(pixel_order.size()));
    Array<float> intensities(Shape{frame.shape.height, frame.shape.width});
    const std::span<float> pixels(intensities.mutable_data(), pixel_order.size());
    std::ranges::fill(pixels, 0.0F);
    LOCKSTEP_RETURN_IF_ERROR(decode_frame_pixels(frame, pixel_order, pixels).status());
    const py::object filtered = function(frame.frame_index, intensities);
    if (filtered.is_none()) {
      record = encode_rejection_record(frame.frame_index, "filter");
    } else {
      encode_frame_record(frame.frame_index, frame.position, frame.shape,
                          get_values(filtered.cast<Array<float>>()), record);
    }
    return {};
  }));
}

}  // namespace

PYBIND11_MODULE(_ptycho, module) {
  py::module_::import("lockstep._native");  // Registers Gang and Task.
  py::class_<SolverSession>(module, "SolverSession")
      .def(py::init([](Gang& gang) { return call_without_gil([&] { return SolverSession::create(gang); }); }))
      .def("describe_share", describe_share)
      .def("get_preview_step", &SolverSession::get_preview_step)
      .def("publish_previews", publish_previews)
      .def("write_output", write_output);
  module.def("encode_object_patch", encode_object_patch);
  module.def("save_checkpoint", save_checkpoint);
  module.def("restore_array", restore_array);
  module.def("run_filter", run_filter);
  bind_frame_holders(module);
  bind_stored_scans(module);
}

}  // namespace lockstep::ptycho
