// The content of simulated blocks. Each section has one byte.
#pragma once

#include "simulation/model/world.h"

namespace lockstep::simulation {

/// A client's instantaneous read. Returns the sum of the sections of each key.
/// Fails with kUnavailable if `reader` reaches no replica of a needed block.
Result<Sections> read_sections(World& world, MachineId reader, const proto::Manifest& manifest);

/// `first_sequence_number` is that of the replica that was read.
Value decode_section(const World& world, const proto::Part& part, uint64_t key,
                     uint64_t first_sequence_number);

Value sum_sections(const Sections& sections);

/// Remembers the content of a block that has been written, and describes it.
proto::Part record_block(World& world, const proto::BlockRef& block, Sections sections);

}  // namespace lockstep::simulation
