// An allreduce of a struct.
#pragma once

#include <array>
#include <bit>

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

/// Collective. Reduces a struct whose fields are all of type `Field`.
template <typename Field, typename Struct>
Result<Struct> reduce_fields(Communicator& communicator, const Struct& value, Reduction reduction) {
  auto fields = std::bit_cast<std::array<Field, sizeof(Struct) / sizeof(Field)>>(value);
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<Field>(fields, reduction));
  return std::bit_cast<Struct>(fields);
}

}  // namespace lockstep::ptycho
