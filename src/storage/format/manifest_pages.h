// Joins the pages in which the coordinator sends a large manifest.
#pragma once

#include <set>

#include "proto/common.pb.h"

namespace lockstep::storage {

class ManifestAssembler {
 public:
  void add_page(proto::Manifest page) {
    manifest_.set_partition_count(page.partition_count());
    for (proto::Part& part : *page.mutable_parts()) *manifest_.add_parts() = std::move(part);
    for (proto::WorkerAddress& worker : *page.mutable_workers()) {
      if (worker_ids_.insert(worker.worker_id()).second) *manifest_.add_workers() = std::move(worker);
    }
  }

  proto::Manifest take_manifest() { return std::move(manifest_); }

 private:
  proto::Manifest manifest_;
  std::set<uint32_t> worker_ids_;
};

}  // namespace lockstep::storage
