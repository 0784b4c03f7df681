#include "ptycho/solver/checkpoint_transfer.h"

#include <algorithm>

namespace lockstep::ptycho {
namespace {

/// Copies the bytes that both element sizes have, between two patches of the same rectangle.
void copy_elements(const ArrayPatch& source, size_t source_size_bytes, const ArrayPatch& destination,
                   size_t destination_size_bytes) {
  for (int64_t row = 0; row < source.rectangle.row_count; ++row) {
    const auto* input = static_cast<const std::byte*>(source.data) + row * source.row_stride_bytes;
    auto* output = static_cast<std::byte*>(destination.data) + row * destination.row_stride_bytes;
    for (int64_t column = 0; column < source.rectangle.column_count; ++column) {
      std::copy_n(input + column * source_size_bytes, std::min(source_size_bytes, destination_size_bytes),
                  output + column * destination_size_bytes);
    }
  }
}

}  // namespace

Result<CheckpointTransfer> CheckpointTransfer::create(Communicator& communicator, uint32_t round,
                                                      const RegionArray& array) {
  CheckpointTransfer transfer;
  transfer.round_ = round;
  transfer.element_size_bytes_ = array.fill_value.size();
  transfer.declaration_ = {.row_count = array.row_count,
                           .column_count = array.column_count,
                           .tile_size = array.tile_size,
                           .channel_count = static_cast<uint32_t>(
                               (array.fill_value.size() + sizeof(int32_t) - 1) / sizeof(int32_t))};
  LOCKSTEP_ASSIGN_OR_RETURN(transfer.saved_, transfer.allocate_patches(communicator, array.patches));
  for (size_t index = 0; index < array.patches.size(); ++index) {
    copy_elements(array.patches[index], transfer.element_size_bytes_, transfer.saved_.patches[index],
                  transfer.get_padded_size_bytes());
  }
  return transfer;
}

Status CheckpointTransfer::restore_array(Communicator& communicator,
                                         std::span<const ArrayPatch> patches) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const PaddedPatches needed, allocate_patches(communicator, patches));
  RegionDeclaration declaration = declaration_;
  declaration.contributed = saved_.patches;
  declaration.needed = needed.patches;
  // One rank contributes to each tile, so an integer sum copies its bits.
  LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, communicator.plan_region_allreduce({&declaration, 1}));
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_region_allreduce(plan).wait());
  for (size_t index = 0; index < patches.size(); ++index)
    copy_elements(needed.patches[index], get_padded_size_bytes(), patches[index], element_size_bytes_);
  return {};
}

Result<CheckpointTransfer::PaddedPatches> CheckpointTransfer::allocate_patches(
    Communicator& communicator, std::span<const ArrayPatch> patches) const {
  PaddedPatches padded{.patches = {patches.begin(), patches.end()}};
  if (patches.empty()) return padded;
  size_t size_bytes = 0;
  for (ArrayPatch& patch : padded.patches) {
    patch.row_stride_bytes = patch.rectangle.column_count * get_padded_size_bytes();
    size_bytes += patch.rectangle.row_count * patch.row_stride_bytes;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(padded.buffer, communicator.allocate_buffer(size_bytes));
  std::byte* data = padded.buffer.bytes().data();
  for (ArrayPatch& patch : padded.patches)
    patch.data = std::exchange(data, data + patch.rectangle.row_count * patch.row_stride_bytes);
  return padded;
}

}  // namespace lockstep::ptycho
