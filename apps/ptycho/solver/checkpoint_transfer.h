// Passes a checkpoint from one division of the frames to the next, without the cluster's storage.
#pragma once

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

/// A copy of the tiles of a checkpoint's array that this rank has saved.
class CheckpointTransfer {
 public:
  static Result<CheckpointTransfer> create(Communicator& communicator, uint32_t round,
                                           const RegionArray& array);

  uint32_t get_round() const { return round_; }

  /// Collective. Fills `patches`, which lie on the tile grid, from the ranks that saved their tiles.
  Status restore_array(Communicator& communicator, std::span<const ArrayPatch> patches) const;

 private:
  /// Patches whose elements are padded to the whole integers that a region allreduce adds.
  struct PaddedPatches {
    SharedBuffer buffer;
    std::vector<ArrayPatch> patches;
  };

  Result<PaddedPatches> allocate_patches(Communicator& communicator,
                                         std::span<const ArrayPatch> patches) const;
  size_t get_padded_size_bytes() const { return declaration_.channel_count * sizeof(int32_t); }

  uint32_t round_ = 0;
  size_t element_size_bytes_ = 0;
  RegionDeclaration declaration_;  ///< Without patches.
  PaddedPatches saved_;
};

}  // namespace lockstep::ptycho
