#pragma once

#include "worker/core/pmi1_session.h"
#include "worker/server/rank_session.h"

namespace lockstep {

/// Serves one rank's PMI_FD, over which MPICH and its derivatives wire up.
class Pmi1FrontEnd {
 public:
  struct Callbacks {
    Callback on_initialized;    ///< The rank has called MPI_Init.
    Callback on_final_barrier;  ///< It begins to wait in the barrier of MPI_Finalize.
  };

  Pmi1FrontEnd(EventLoop& loop, FileDescriptor socket, RankSession& rank, Pmi1Session::Options options,
               Callbacks callbacks);
  Pmi1FrontEnd(const Pmi1FrontEnd&) = delete;

  bool is_initialized() const { return session_.is_initialized(); }
  bool is_in_final_barrier() const { return barrier_ == Barrier::kFinal; }
  pid_t get_pid() const { return rank_.process().pid(); }
  /// Answers that barrier before its fence has completed. Any later request but `finalize` waits for the
  /// fence.
  void release_final_barrier();

 private:
  enum class Barrier { kNone, kOrdinary, kFinal, kReleased };

  void read_requests();
  void parse_requests();
  void complete_barrier();
  Status handle_request(std::string_view line);
  void send_reply(std::string_view reply);
  void fail_rank(const Status& status);

  FileDescriptor socket_;
  DescriptorWatcher watcher_;
  RankSession& rank_;
  Pmi1Session session_;
  Callbacks callbacks_;
  Barrier barrier_ = Barrier::kNone;
  std::string unparsed_input_;
};

}  // namespace lockstep
