// Where each kind of scan file keeps its values (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/frame_dataset.h"

namespace lockstep::ptycho {

/// Each list has the alternative paths of one dataset, in order of preference.
struct ScanLayout {
  using Paths = std::vector<std::string>;

  Paths frames;
  Paths translations;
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
  SecondAxis second_axis = SecondAxis::kRasterColumn;
  uint32_t mask_defect_bits = 0;
  double metres_per_wavelength_unit = 1;  ///< For a wavelength without a units attribute.
};

/// NXcxi_ptycho has the photon energy in beam_1, and the accelerator's energy in source_1.
ScanLayout make_cxi_layout(bool has_beam_group);

/// Returns the EIGER layout for a file that has /entry and no /entry_1, and otherwise the CXI layout.
Result<ScanLayout> detect_scan_layout(const Hdf5Reader& file);

/// Returns the paths of the datasets that hold the scan's frames, in order.
Result<std::vector<std::string>> list_frame_datasets(const Hdf5Reader& file, const ScanLayout& layout);

}  // namespace lockstep::ptycho
