#include "ptycho/formats/files/mask_file.h"

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/mask_array.h"
#include "ptycho/formats/files/npy_array.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/files/scan_layout.h"

namespace lockstep::ptycho {
namespace {

Status apply_hdf5_mask(const std::filesystem::path& path, ScanMetadata& metadata) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(path));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto plain_mask, file.find_dataset({"/mask", "/pixel_mask", "/data"}));
  if (plain_mask) return apply_mask_array(*plain_mask, UINT32_MAX, metadata);
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanLayout layout, detect_scan_layout(file));
  bool has_mask = false;
  for (const std::string& mask_path : layout.mask) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto mask, file.find_dataset({mask_path}));
    if (!mask || mask->get_shape().size() < 2) continue;
    LOCKSTEP_RETURN_IF_ERROR(apply_mask_array(*mask, layout.mask_defect_bits, metadata));
    has_mask = true;
  }
  if (has_mask) return {};
  return make_input_error("the file has no mask at /mask, /pixel_mask, /data or {}", layout.mask.front());
}

Status apply_hdf5_mask_in_child(const std::filesystem::path& path, ScanMetadata& metadata) {
  const Result<std::string> record = ReaderProcess::run_function([&]() -> Result<std::string> {
    LOCKSTEP_RETURN_IF_ERROR(apply_hdf5_mask(path, metadata));
    return encode_scan_metadata(metadata);
  });
  LOCKSTEP_RETURN_IF_ERROR(record.status());
  LOCKSTEP_ASSIGN_OR_RETURN(metadata, decode_scan_metadata(to_bytes(*record)));
  return {};
}

Status read_masked_pixels(const std::filesystem::path& path, ScanMetadata& metadata) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_path(path));
  if (Hdf5Reader::is_hdf5_file(path))
    return apply_hdf5_mask_in_child(path, metadata).with_context(path.string());
  LOCKSTEP_ASSIGN_OR_RETURN(const NpyArray mask, NpyArray::read_file(path));
  return apply_mask_array(mask, UINT32_MAX, metadata).with_context(path.string());
}

}  // namespace

Status apply_mask_file(const std::filesystem::path& path, ScanMetadata& metadata) {
  // Some programs mark the valid pixels instead.
  constexpr size_t kMaximumMaskedPercentage = 75;
  const size_t previous_count = metadata.masked_pixels.size();
  LOCKSTEP_RETURN_IF_ERROR(read_masked_pixels(path, metadata));
  const size_t percentage =
      100 * (metadata.masked_pixels.size() - previous_count) / metadata.detector_shape.pixel_count();
  if (percentage <= kMaximumMaskedPercentage) return {};
  return make_input_error("{} masks {}% of the pixels; a valid pixel must be 0, so the mask may be inverted",
                          path.string(), percentage);
}

}  // namespace lockstep::ptycho
