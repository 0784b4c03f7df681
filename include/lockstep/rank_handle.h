// The Gang of a program that has its own main function, such as an MPI program. Link lockstep_runtime.
#pragma once

#include <memory>

#include "lockstep/gang.h"

namespace lockstep {

/// Destruction without `close` leaves the rank unfinished, so that its exit fails the attempt.
class RankHandle {
 public:
  virtual ~RankHandle() = default;

  /// Valid until `close`.
  virtual Gang& gang() = 0;
  /// Call it once. An error in `outcome` fails the attempt, and is returned. Otherwise the output is
  /// committed when all ranks have exited with status 0.
  virtual Status close(const Status& outcome) = 0;
};

/// Collective. Like run_gang_function, but without a callback. Returns kFailedPrecondition unless this is the
/// first call of either in a rank of a program without Program::uses_runtime.
Result<std::unique_ptr<RankHandle>> open_gang();

}  // namespace lockstep
