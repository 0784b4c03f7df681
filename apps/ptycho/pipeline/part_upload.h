// Copies one part of a spool to the stream of its route.
#pragma once

#include "lockstep/client.h"
#include "ptycho/control/part_table.h"
#include "ptycho/gateway/spool.h"
#include "ptycho/pipeline/change_signal.h"

namespace lockstep::ptycho {

/// What the threads of one SpoolForwarder share.
struct ForwardingContext {
  Client& client;
  Spool& spool;
  const SpoolContent content;
  const std::vector<std::string> replica_labels;
  ChangeSignal& report_signal;  ///< For changes that the controller waits for.

  std::mutex mutex;  ///< Guards the members below.
  std::condition_variable changed;
  PartTable table;
  std::map<PartId, std::string> upload_errors;
  std::string loss_warning;  ///< About the latest record that was corrupt or absent.
  bool is_closing = false;
};

/// Returns once the part is stored or released, or the context is closing. It retries after every error.
void upload_part(ForwardingContext& context, PartId id);

}  // namespace lockstep::ptycho
