#include "ptycho/formats/files/probe_file.h"

#include <cmath>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/hdf5_reader.h"
#include "ptycho/formats/files/npy_array.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

/// `Array` is Hdf5Dataset or NpyArray. Every axis before the last two counts modes.
template <typename Array>
Result<Probe> read_probe_array(const Array& array) {
  const std::span<const uint64_t> shape = array.get_shape();
  if (shape.size() < 2 || std::max(shape[shape.size() - 2], shape.back()) > kMaximumFrameSide ||
      !count_array_elements(shape.first(shape.size() - 2), kMaximumProbeModeCount).ok()) {
    return make_input_error(
        "the probe has the shape {}, expected (height, width) or (modes, height, width) with at most {} "
        "modes "
        "and {} pixels per side",
        format_shape(shape), kMaximumProbeModeCount, kMaximumFrameSide);
  }
  Probe probe{.shape = {static_cast<uint32_t>(shape[shape.size() - 2]), static_cast<uint32_t>(shape.back())}};
  LOCKSTEP_ASSIGN_OR_RETURN(probe.values, array.template read_values<Complex>(kMaximumObjectPixelCount));
  probe.mode_count = static_cast<uint32_t>(probe.values.size() / probe.shape.pixel_count());
  double power = 0;
  for (const std::complex<double> value : probe.values) power += std::norm(value);
  if (!std::isnormal(power))
    return make_input_error("the probe's total power is {}, expected a positive number", power);
  return probe;
}

Result<Probe> read_hdf5_probe(const std::filesystem::path& path) {
  const std::vector<std::string> dataset_paths = {"/entry_1/probe/data", "/probe"};
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(path));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto dataset, file.find_dataset(dataset_paths));
  if (!dataset) return make_input_error("the file has no probe at {}", fmt::join(dataset_paths, " or "));
  return read_probe_array(*dataset);
}

Result<Probe> read_hdf5_probe_in_child(const std::filesystem::path& path) {
  const Result<std::string> record = ReaderProcess::run_function([&]() -> Result<std::string> {
    LOCKSTEP_ASSIGN_OR_RETURN(const Probe probe, read_hdf5_probe(path));
    std::string fields;
    FieldWriter writer(fields);
    writer.write_values(probe.shape, probe.mode_count);
    writer.write_array(probe.values);
    return fields;
  });
  LOCKSTEP_RETURN_IF_ERROR(record.status());
  Probe probe;
  FieldReader reader(to_bytes(*record));
  reader.read_values(probe.shape, probe.mode_count);
  reader.read_array(probe.values);
  return probe;
}

}  // namespace

Result<Probe> read_probe_file(const std::filesystem::path& path) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_path(path));
  if (Hdf5Reader::is_hdf5_file(path)) return add_path_to_error(path, read_hdf5_probe_in_child(path));
  LOCKSTEP_ASSIGN_OR_RETURN(const NpyArray array, NpyArray::read_file(path));
  return add_path_to_error(path, read_probe_array(array));
}

Status write_probe_file(const std::filesystem::path& path, const Probe& probe) {
  const uint64_t shape[] = {probe.mode_count, probe.shape.height, probe.shape.width};
  return replace_file_content(path, encode_npy_array(shape, probe.values));
}

}  // namespace lockstep::ptycho
