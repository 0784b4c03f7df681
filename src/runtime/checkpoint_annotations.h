#pragma once

#include <string>

#include "lockstep/gang.h"

namespace lockstep {

/// An annotation is empty if there is no restore point, or if its rank saved none.
struct RestoredAnnotations {
  std::string rank_annotation;  ///< Of the calling rank.
  std::string root_annotation;  ///< Of rank 0.
  /// The restore point has output, which another number of ranks wrote.
  bool has_output_of_other_rank_count = false;
};

/// Lets a language binding store its own data in checkpoints. The Gang of run_rank implements it.
class CheckpointAnnotations {
 public:
  virtual ~CheckpointAnnotations() = default;

  /// Sets this rank's annotation for all later checkpoints, including those in which it is idle.
  virtual void set_annotation(std::string annotation) = 0;
  /// Unlike the restore functions of Gang, it does not restore the stage output.
  virtual Result<RestoredAnnotations> read_annotations() const = 0;
  /// This rank has repeated records of the restore point, so the next commit fails if any rank has restored.
  virtual void report_kept_header() = 0;
};

}  // namespace lockstep
