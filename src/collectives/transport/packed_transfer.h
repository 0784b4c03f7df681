// Messages whose payload is packed integers. Sender and receiver divide it into buffers of the same sizes.
#pragma once

#include "collectives/transport/integer_packing.h"
#include "collectives/transport/messenger.h"

namespace lockstep::collectives {

/// Reads `values` before it returns.
Task send_packed(Messenger& messenger, Envelope envelope, BufferList values);
Task receive_packed(Messenger& messenger, Envelope envelope, BufferList values, UnpackMode mode);

}  // namespace lockstep::collectives
