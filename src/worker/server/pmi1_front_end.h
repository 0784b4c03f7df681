#pragma once

#include "worker/core/pmi1_session.h"
#include "worker/server/rank_session.h"

namespace lockstep {

/// Serves one rank's PMI_FD, over which MPICH and its derivatives wire up.
class Pmi1FrontEnd {
 public:
  Pmi1FrontEnd(EventLoop& loop, FileDescriptor socket, RankSession& rank, Pmi1Session::Options options);
  Pmi1FrontEnd(const Pmi1FrontEnd&) = delete;

  bool is_initialized() const { return session_.is_initialized(); }

 private:
  void read_requests();
  Status handle_request(std::string_view line);
  void send_reply(std::string_view reply);
  void fail_rank(const Status& status);

  FileDescriptor socket_;
  DescriptorWatcher watcher_;
  RankSession& rank_;
  Pmi1Session session_;
  std::string unparsed_input_;
};

}  // namespace lockstep
