// Removes the unused frames from a planned layout, so that no frame moves after the scan.
#pragma once

#include "ptycho/solver/input/node_input.h"
#include "ptycho/solver/input/scan_summary.h"

namespace lockstep::ptycho {

/// Tells every holder what the screening on the owners has decided, and which machines are slow. Its
/// allreduce overlaps other collectives.
class PendingScreeningTable {
 public:
  /// Collective. `input` and `pixels` are this rank's result of screen_input. `layout` must outlive the
  /// result.
  static Result<PendingScreeningTable> start(Communicator& communicator, const ShareLayout& layout,
                                             const NodeInput& input, const ExcludedPixels& pixels);

  /// Collective. Returns the used frames of `input`.
  Result<NodeShare> make_share(const NodeInput& input, const ScanSummary& scan);

 private:
  struct NodeSpeed {
    float slowness;
    float core_count;
  };

  std::vector<SpeedReport> guess_speeds() const;
  Result<std::vector<OutlierPixel>> gather_outliers() const;

  Communicator* communicator_ = nullptr;
  const ShareLayout* layout_ = nullptr;
  std::vector<OutlierPixel> rank_outliers_;
  std::span<uint32_t> used_frame_bits_;
  std::span<uint32_t> defective_pixel_bits_;
  std::span<uint32_t> outlier_counts_;  ///< Of each node.
  std::span<NodeSpeed> speeds_;
  SharedBuffer buffer_;
  Request request_;
};

}  // namespace lockstep::ptycho
