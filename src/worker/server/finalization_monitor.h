#pragma once

#include <deque>

#include "worker/server/pmi1_front_end.h"

namespace lockstep {

/// Resolves a deadlock in MPICH 4.0's MPI_Finalize over TCP: a rank waits in the PMI barrier, where it reads
/// no socket, while a peer waits for its answer before it enters that barrier. The unread request shows it.
/// The rank is then released, and its exit ends the peer's wait
/// (journal/bugs/gangs/mpich-hangs-in-finalize.md).
class FinalizationMonitor {
 public:
  FinalizationMonitor(EventLoop& loop, std::deque<Pmi1FrontEnd>& front_ends)
      : front_ends_(front_ends), timer_(loop) {}

  /// A local rank has entered the barrier.
  void start_checks();

 private:
  void schedule_check(Duration delay);
  void release_blocking_ranks();

  std::deque<Pmi1FrontEnd>& front_ends_;
  Timer timer_;
};

}  // namespace lockstep
