// Where each kind of scan file keeps its values (docs/input-formats.md).
#pragma once

#include <functional>

#include "ptycho/formats/files/frame_dataset.h"

namespace lockstep::ptycho {

/// Each list has the alternative paths of one dataset, in order of preference.
struct ScanLayout {
  using Paths = std::vector<std::string>;

  // Groups, which need not exist.
  std::string entry;
  std::string sample;
  std::string data;

  Paths frames;
  Paths missing_frames;  ///< The indices of frames that are only fill values.
  Paths translations;
  Paths x_translations;  ///< Used with `y_translations` if there are no `translations`.
  Paths y_translations;
  Paths wavelength;
  Paths photon_energy;
  Paths detector_distance;
  Paths pixel_height;
  Paths pixel_width;
  Paths beam_row;
  Paths beam_column;
  Paths saturation_value;
  Paths underload_value;
  Paths basis_vectors;
  Paths corner_position;
  Paths mask;  ///< All of these apply.
  Paths dark_frames;
  Paths frames_per_trigger;
  Paths trigger_count;
  SecondAxis second_axis = SecondAxis::kRasterColumn;
  uint32_t mask_defect_bits = 0;
  double metres_per_wavelength_unit = 1;  ///< For a wavelength without a units attribute.
};

/// Keeps the `paths` that satisfy `predicate`, unless none does.
inline void prefer_paths(ScanLayout::Paths& paths, const std::function<bool(const std::string&)>& predicate) {
  if (std::ranges::any_of(paths, predicate)) std::erase_if(paths, std::not_fn(predicate));
}

/// NXcxi_ptycho has the photon energy in beam_1, and the accelerator's energy in source_1.
ScanLayout make_cxi_layout(bool has_beam_group, const std::string& entry = "/entry_1");

/// Selects the entry. Returns the CXI layout for one that has CXI's group names, and otherwise a NeXus
/// layout.
Result<ScanLayout> detect_scan_layout(const Hdf5Reader& file);

/// Returns the paths of the datasets that hold the scan's frames, in order.
Result<std::vector<std::string>> list_frame_datasets(const Hdf5Reader& file, const ScanLayout& layout);

/// Returns whether `layout` leads to a stack of images, or to a link that may be one.
bool has_frames(const Hdf5Reader& file, const ScanLayout& layout);

}  // namespace lockstep::ptycho
