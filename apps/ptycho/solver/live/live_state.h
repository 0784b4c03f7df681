// What the live schedule carries from one window to the next, apart from the object's tiles.
#pragma once

#include "ptycho/solver/live/block_reader.h"
#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/rounds/previews.h"

namespace lockstep::ptycho {

/// What decides the next steps. Equal on all ranks, and trivially copyable.
struct LiveCursor {
  ScanModel model;
  uint64_t block_frame_count = 0;
  FrameBlock first_sample_window;  ///< From which the model and the first probe are.
  FrameBlock newer_block;          ///< Of the latest window. It stays for the next one.
  uint64_t batch_count = 0;        ///< When that block was loaded.
  uint64_t round_count = 0;        ///< Of all windows so far.
  BlockCounts counts;              ///< Of the blocks that have entered.
};

/// Sums over the retired frames, in counts. Trivially copyable.
struct RetiredTotals {
  double intensity = 0;
  double error = 0;
  /// Each window's ErrorScale, weighted with the intensity that it retired.
  double noise_floor = 0;
  double featureless_error = 0;
  ExposureSummary exposures;  ///< Its error is a sum too.
  Rectangle used_area;        ///< Of the object.
};

/// Equal on each node's first rank.
struct ProbeState {
  Probe probe;
  std::vector<ComplexBlock> prior_offsets;  ///< As in RetiredPrior. Empty before the first retired frame.
  std::vector<float> prior_weights;
};

struct LiveState {
  LiveCursor cursor;

  // On each node's first rank.
  ProbeState probe;
  /// Of refined positions, by frame index from the start of `newer_block`. Later frames have none.
  std::vector<Position> corrections;
  std::vector<uint32_t> tile_indices;  ///< Of the checkpoint's array.

  // On rank 0.
  ScreeningContext screening;  ///< That preceded `newer_block`.
  FitQuality first_fit;        ///< Of `first_sample_window`.
  RetiredTotals totals;
  std::vector<double> error_history;
  ScanPreview preview;
};

/// Returns a checkpoint's shared state (docs/formats/solver-records.md).
std::string encode_live_state(const LiveState& state);
/// Returns nothing for the shared state of the batch schedule.
Result<std::optional<LiveState>> decode_live_state(std::string_view encoded);

}  // namespace lockstep::ptycho
