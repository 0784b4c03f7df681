// Reads and writes of simulated blocks. A transfer is instantaneous; callers add the delays and the retries.
#pragma once

#include "simulation/model/world.h"

namespace lockstep::simulation {

/// Returns the sum of the sections of each key, or only of `selected_key`.
/// Fails with kUnavailable if `reader` reaches no replica of a needed block.
Result<Sections> read_sections(World& world, MachineId reader, const proto::Manifest& manifest,
                               std::optional<uint64_t> selected_key = {});

Value sum_sections(const Sections& sections);

/// Writes one block. A `replication_factor` of 0 writes one unsynced replica.
/// Returns nothing if too few workers are reachable.
std::optional<proto::Part> write_block(World& world, WorkerId writer, AttemptId attempt_id, Sections sections,
                                       uint32_t replication_factor);

}  // namespace lockstep::simulation
