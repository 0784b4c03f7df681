// etcd members on loopback with mutual TLS, as children of the test process.
#pragma once

#include "metadata/etcd_store.h"
#include "support/temporary_directory.h"

namespace lockstep {

class EtcdTestCluster {
 public:
  explicit EtcdTestCluster(size_t member_count);
  ~EtcdTestCluster();

  const EtcdOptions& get_options() const { return options_; }
  /// Sends `signal_number` to the member that is the Raft leader.
  void signal_leader(int signal_number) const;

 private:
  TemporaryDirectory directory_;
  EtcdOptions options_;
  std::vector<pid_t> pids_;
};

}  // namespace lockstep
