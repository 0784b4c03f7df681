#include "ptycho/solver/rounds/checkpoint_array.h"

#include <array>
#include <cstring>

#include "ptycho/solver/rounds/short_float.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// Copies `values` to or from fields that are `stride_bytes` apart.
template <typename Value>
void copy_exact_row(CopyDirection direction, std::span<Value> values, std::byte* field, size_t stride_bytes) {
  const size_t count = values.size();
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index, field += stride_bytes) {
    if (direction == CopyDirection::kSave) {
      std::memcpy(field, &values[index], sizeof(Value));
    } else {
      std::memcpy(&values[index], field, sizeof(Value));
    }
  }
}

/// The conversions use a contiguous array of codes, so that they are vectorized.
template <typename Format, typename Value>
LOCKSTEP_VECTOR_CLONES void copy_compact_row(CopyDirection direction, std::span<Value> values,
                                             std::byte* field, size_t stride_bytes) {
  std::array<typename Format::Code, 256> buffer;
  for (; !values.empty(); field += buffer.size() * stride_bytes) {
    const std::span codes(buffer.data(), std::min(buffer.size(), values.size()));
    if (direction == CopyDirection::kSave) {
      for (size_t index = 0; index < codes.size(); ++index)
        codes[index] =
            static_cast<typename Format::Code>(Format::encode_value(static_cast<float>(values[index])));
    }
    copy_exact_row(direction, codes, field, stride_bytes);
    if (direction == CopyDirection::kRestore) {
      for (size_t index = 0; index < codes.size(); ++index)
        values[index] = static_cast<Value>(Format::decode_value(codes[index]));
    }
    values = values.subspan(codes.size());
  }
}

}  // namespace

CheckpointArray::CheckpointArray(const NodeState& state, bool is_compact)
    : state_(&state),
      is_compact_(is_compact),
      element_size_bytes_(get_field_offset(get_first_sum_field() + state.rule.object_delay)) {}

Result<CheckpointArray> CheckpointArray::create(Communicator& communicator, const NodeState& state,
                                                bool is_compact) {
  CheckpointArray array(state, is_compact);
  LOCKSTEP_ASSIGN_OR_RETURN(array.buffer_,
                            communicator.allocate_buffer(state.object.size() * array.element_size_bytes_));
  return array;
}

size_t CheckpointArray::get_field_offset(size_t field_index) const {
  static_assert(sizeof(VelocityFormat::Code) == 1 && sizeof(SumFormat::Code) == 1);
  return is_compact_ && field_index > 0 ? sizeof(ObjectFormat::Code) + field_index - 1
                                        : field_index * sizeof(float);
}

size_t CheckpointArray::get_element_index(const Rectangle& patch) const {
  return state_->region.get_view(state_->object, patch).data - state_->object.data();
}

template <typename Format, typename Value>
void CheckpointArray::copy_field(CopyDirection direction, const Rectangle& patch, size_t field_index,
                                 std::span<Value> array) const {
  const auto copy_values = is_compact_ ? copy_compact_row<Format, Value> : copy_exact_row<Value>;
  for (int64_t row = 0; row < 2 * patch.row_count; ++row) {
    const size_t index = get_element_index(patch) + row * state_->region.stride;
    copy_values(direction, array.subspan(index, patch.column_count),
                &buffer_.bytes()[index * element_size_bytes_ + get_field_offset(field_index)],
                element_size_bytes_);
  }
}

void CheckpointArray::copy_object(CopyDirection direction, const Rectangle& patch,
                                  std::span<float> object) const {
  copy_field<ObjectFormat>(direction, patch, 0, object);
  if (!state_->object_velocity.empty())
    copy_field<VelocityFormat>(direction, patch, 1, state_->object_velocity);
}

void CheckpointArray::copy_sums(CopyDirection direction, const Rectangle& patch, uint32_t round) const {
  copy_field<SumFormat>(direction, patch, get_first_sum_field() + round % state_->rule.object_delay,
                        state_->get_object_sums(round));
}

RegionArray CheckpointArray::describe_patches(std::span<const Rectangle> patches) const {
  // No frame touches a tile without an owner, so no restore reads the fill value.
  static constexpr std::array<std::byte, sizeof(float) * (2 + kMaximumObjectDelay)> kFillValue{};
  const ObjectRegion& region = state_->region;
  const FrameShape shape = state_->frames.scan.object_shape;
  RegionArray array{2 * int64_t{shape.height}, shape.width, region.tiling.tile_width,
                    ByteSpan(kFillValue).first(element_size_bytes_)};
  for (const Rectangle& patch : patches) {
    array.patches.push_back({convert_to_planar(patch),
                             &buffer_.bytes()[get_element_index(patch) * element_size_bytes_],
                             region.stride * element_size_bytes_});
  }
  array.stored_tile_count = region.used_tile_count;
  return array;
}

}  // namespace lockstep::ptycho
