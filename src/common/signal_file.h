#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Blocks `signal_numbers` in the calling thread and in those that it starts later. Returns a signalfd for
/// them.
Result<FileDescriptor> create_signal_file(std::initializer_list<int> signal_numbers);

}  // namespace lockstep
