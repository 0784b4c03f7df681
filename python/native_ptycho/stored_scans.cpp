// The bindings of stored scans and their results.
#include "arrays.h"
#include "ptycho/job/scan_export.h"
#include "ptycho/job/scan_settings.h"
#include "ptycho/records/result.h"
#include "ptycho/stages/frame_cropper.h"

namespace lockstep::ptycho {
namespace {

using namespace py::literals;

Result<std::string> find_version_name(Client& client, const std::string& short_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string name, resolve_scan_name(client, short_name));
  return StoredScan(client, name).find_latest_version();
}

/// Describes the scan's latest version. Lengths are in metres.
py::dict describe_stored_scan(Client& client, const std::string& short_name) {
  const std::string name = call_without_gil([&] { return resolve_scan_name(client, short_name); });
  const StoredScan scan(client,
                        call_without_gil([&] { return StoredScan(client, name).find_latest_version(); }));
  const ScanDescription description = call_without_gil([&] { return scan.read_description(); });
  const ScanMetadata metadata = make_effective_metadata(
      description, call_without_gil([&] { return read_own_settings(client, name, description); }));
  const auto* coordinates = reinterpret_cast<const double*>(description.translations.data());
  const std::optional<Position>& center = metadata.beam_center;
  return py::dict(
      "stream_name"_a = scan.get_name(), "metadata"_a = metadata.user_metadata,
      "translations"_a = Array<double>(Shape{description.translations.size(), 2}, coordinates),
      "masked_pixels"_a = metadata.masked_pixels,
      "geometry"_a = py::dict(
          "detector_shape"_a = std::pair(metadata.detector_shape.height, metadata.detector_shape.width),
          "wavelength"_a = metadata.wavelength, "detector_distance"_a = metadata.detector_distance,
          "detector_pixel_height"_a = metadata.pixel_height, "detector_pixel_width"_a = metadata.pixel_width,
          "beam_center"_a = center ? std::optional(std::pair(center->row, center->column)) : std::nullopt));
}

/// Returns the frame index and the pixels, with the detector's shape and type.
py::tuple decode_stored_frame(std::string_view record) {
  const StoredFrame stored = unwrap(parse_stored_frame(to_bytes(record)));
  FrameCropper cropper;
  std::vector<std::byte> buffer;
  const FrameView frame = unwrap(decompress_frame(unwrap(cropper.expand_frame(stored)), buffer));
  const size_t pixel_size_bytes = get_pixel_size_bytes(frame.pixel_type);
  const py::dtype type(
      fmt::format("<{}{}", frame.pixel_type == PixelType::kFloat32 ? 'f' : 'u', pixel_size_bytes));
  // The strides are explicit because pybind11 before 2.12 misreads the item size of NumPy 2.
  const Shape strides{frame.shape.width * pixel_size_bytes, pixel_size_bytes};
  return py::make_tuple(stored.frame_index, py::array(type, Shape{frame.shape.height, frame.shape.width},
                                                      strides, frame.bytes.data()));
}

std::string find_result_name(Client& client, const std::string& short_name) {
  return StoredScan(client, call_without_gil([&] { return find_version_name(client, short_name); }))
      .get_result_name();
}

/// The arrays refer to the assembled result, which they keep.
py::dict assemble_result(RecordReader& reader) {
  auto* result = new SolverResult(call_without_gil([&] { return read_solver_result(reader, 0); }));
  const py::capsule owner(result, [](void* pointer) { delete static_cast<SolverResult*>(pointer); });
  const ComplexImage& object = result->object;
  const Probe& probe = result->probe;
  const size_t frame_count = result->frame_indices.size();
  const auto* coordinates = reinterpret_cast<const double*>(result->positions.data());
  return py::dict(
      "object"_a = Array<Complex>(Shape{object.height, object.width}, object.values.data(), owner),
      "probe"_a = Array<Complex>(Shape{probe.mode_count, probe.shape.height, probe.shape.width},
                                 probe.values.data(), owner),
      "frame_indices"_a = Array<uint64_t>(Shape{frame_count}, result->frame_indices.data(), owner),
      "positions"_a = Array<double>(Shape{frame_count, 2}, coordinates, owner), "error"_a = result->error,
      "error_history"_a = result->error_history, "warnings"_a = result->warnings);
}

}  // namespace

void bind_stored_scans(py::module_& module) {
  module.def("describe_stored_scan", describe_stored_scan);
  module.def("decode_stored_frame", decode_stored_frame);
  module.def("find_result_name", find_result_name);
  module.def("assemble_result", assemble_result);
}

}  // namespace lockstep::ptycho
