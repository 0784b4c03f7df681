// Everything that the built-in solver does before and after its rounds, for a user's solver.
#pragma once

#include "lockstep/gang.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// One rank's frames, and the description of the whole scan.
struct ScanShare {
  SolverParameters parameters;
  FrameShape object_shape;
  Probe probe;  ///< The initial probe, scaled to the frames' mean intensity. It has the frames' shape.
  uint64_t used_frame_count = 0;  ///< Of all ranks, like the next two.
  uint64_t rejected_frame_count = 0;
  uint64_t duplicate_frame_count = 0;
  std::vector<uint64_t> frame_indices;
  std::vector<Position> positions;  ///< In the object.
  std::vector<float> intensities;   ///< (frame, row, column). An invalid pixel is negative.
};

class SolverSession {
 public:
  /// Collective. Reads and screens the input of run_solver, divides each node's frames equally among its
  /// ranks and selects the initial probe. It ignores checkpoints. `gang` must outlive the result.
  static Result<SolverSession> create(Gang& gang);

  ScanShare& get_share() { return share_; }

  /// Returns the object pixels per preview pixel, in each dimension.
  int64_t get_preview_step() const;
  Status publish_previews(const ComplexImage& sampled_object, const Probe& probe) const;

  /// Every rank calls it once, with the final `positions` of its frames. Writes all output records but the
  /// object's patches. Only rank 0's `summary` is used: its probe, error and error_history, and the
  /// seconds of its phase "setup" that preceded `create`.
  Status write_output(std::span<const Position> positions, SolverResult summary) const;

 private:
  struct State;

  ScanShare share_;
  std::shared_ptr<State> state_;
};

}  // namespace lockstep::ptycho
