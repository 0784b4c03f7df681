// Allreduces of a struct.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

template <typename Field>
void add_atomically(Field term, Field& sum) {
  if (term != 0) std::atomic_ref(sum).fetch_add(term, std::memory_order_relaxed);
}

/// Collective. Reduces a struct whose fields are all of type `Field`.
template <typename Field, typename Struct>
Result<Struct> reduce_fields(Communicator& communicator, const Struct& value, Reduction reduction) {
  auto fields = std::bit_cast<std::array<Field, sizeof(Struct) / sizeof(Field)>>(value);
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<Field>(fields, reduction));
  return std::bit_cast<Struct>(fields);
}

/// The sum over all ranks of a struct, which is added as integers of type `Field`. It overlaps other
/// collectives. If only one rank's value is not zero, the sum copies its bits.
template <typename Field, typename Struct>
class PendingSum {
 public:
  /// Collective.
  static Result<PendingSum> start(Communicator& communicator, const Struct& value) {
    PendingSum sum;
    LOCKSTEP_ASSIGN_OR_RETURN(sum.buffer_, communicator.allocate_node_buffer(sizeof(Struct)));
    const std::span<Field> totals = sum.buffer_.template as_span<Field>();
    const auto terms = std::bit_cast<std::array<Field, sizeof(Struct) / sizeof(Field)>>(value);
    for (size_t index = 0; index < terms.size(); ++index) add_atomically(terms[index], totals[index]);
    sum.request_ = communicator.start_node_allreduce(totals);
    return sum;
  }

  Result<Struct> wait() {
    LOCKSTEP_RETURN_IF_ERROR(request_.wait());
    return buffer_.as_span<Struct>().front();
  }

 private:
  SharedBuffer buffer_;
  Request request_;
};

}  // namespace lockstep::ptycho
