// The object's part of a checkpoint (docs/formats/solver-records.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

enum class CopyDirection { kSave, kRestore };

/// An array over the node's region. An element has fields for one real or imaginary part of the object, of
/// its velocity and of each pending sum.
class CheckpointArray {
 public:
  /// With `is_compact` the fields have the formats of short_float.h,
  /// which is exact only after a multiple of kRoundingInterval rounds. `state` must outlive the result.
  static Result<CheckpointArray> create(Communicator& communicator, const NodeState& state, bool is_compact);

  /// Copies `object` and its velocity within `patch`.
  void copy_object(CopyDirection direction, const Rectangle& patch, std::span<float> object) const;
  /// Copies the object's sums of `round` within `patch`.
  void copy_sums(CopyDirection direction, const Rectangle& patch, uint32_t round) const;

  /// Describes `patches` of this array to the engine.
  RegionArray describe_patches(std::span<const Rectangle> patches) const;

 private:
  CheckpointArray(const NodeState& state, bool is_compact);

  size_t get_field_offset(size_t field_index) const;
  size_t get_first_sum_field() const { return state_->rule.object_gains.momentum > 0 ? 2 : 1; }
  size_t get_element_index(const Rectangle& patch) const;
  template <typename Format, typename Value>
  void copy_field(CopyDirection direction, const Rectangle& patch, size_t field_index,
                  std::span<Value> array) const;

  const NodeState* state_;
  bool is_compact_;
  size_t element_size_bytes_;
  SharedBuffer buffer_;
};

}  // namespace lockstep::ptycho
