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

/// A stored annotation has a part of HeaderTracker and a part of the language binding.
struct AnnotationParts {
  std::string_view header;
  std::string_view binding;
};

inline AnnotationParts split_annotation(std::string_view annotation) {
  if (annotation.starts_with('{')) return {.binding = annotation};  // A binding's, from before the parts.
  const size_t end = std::min(annotation.find('\n'), annotation.size());
  return {annotation.substr(0, end), annotation.substr(std::min(end + 1, annotation.size()))};
}

/// Lets a language binding store its own data in checkpoints. The Gang of run_rank implements it.
class CheckpointAnnotations {
 public:
  virtual ~CheckpointAnnotations() = default;

  /// Sets the binding's part for all later checkpoints, including those in which this rank is idle.
  virtual void set_annotation(std::string annotation) = 0;
  /// Unlike the restore functions of Gang, it does not restore the stage output.
  virtual Result<RestoredAnnotations> read_annotations() const = 0;
  /// This rank has repeated records of the restore point, so the next commit fails if any rank has restored.
  virtual void report_kept_header() = 0;
};

}  // namespace lockstep
