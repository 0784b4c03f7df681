// Messages whose payload is packed integers. Sender and receiver divide it into buffers of the same sizes.
#pragma once

#include "collectives/transport/integer_packing.h"
#include "collectives/transport/messenger.h"

namespace lockstep::collectives {

/// Reads `values` before it returns.
Task send_packed(Messenger& messenger, Envelope envelope, BufferList values);
Task receive_packed(Messenger& messenger, Envelope envelope, BufferList values, UnpackMode mode);
/// Receives `values` from `source`, if there is one, and sends them to all `destinations`. Only the first
/// sender packs them.
Task forward_packed(Messenger& messenger, std::optional<Envelope> source, std::vector<Envelope> destinations,
                    MutableByteSpan values);

}  // namespace lockstep::collectives
