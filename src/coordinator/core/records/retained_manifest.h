// A manifest whose blocks the storage catalog keeps.
#pragma once

#include "coordinator/core/core_context.h"

namespace lockstep::coordinator {

class RetainedManifest {
 public:
  using ReadabilityCallback = std::function<void(bool is_readable)>;

  /// The locations in `manifest` are passed to the catalog, and then removed.
  RetainedManifest(CoreContext& context, proto::Manifest manifest, const ReplicationPolicy& policy,
                   ReadabilityCallback on_readability_changed = {});
  RetainedManifest(const RetainedManifest&) = delete;
  /// Releases the blocks once all earlier record updates are durable. The owner therefore replaces a record
  /// that names the manifest before it destroys this object.
  ~RetainedManifest();

  const proto::Manifest& get_manifest() const { return manifest_; }
  bool is_readable() const { return is_readable_; }
  bool is_durable() const { return context_.catalog->is_durable(retention_id_); }
  bool is_being_copied() const { return context_.catalog->is_being_copied(retention_id_); }
  std::string describe_unreadable_block() const {
    return context_.catalog->describe_unreadable_block(retention_id_);
  }

  /// Returns is_durable. If that is false, the job is planned when it has become true.
  bool await_durability(JobId job_id);
  /// Calls `on_update` with is_durable at once, and whenever that may have changed.
  void observe_durability(std::function<void(bool is_durable)> on_update);
  /// Makes the manifest unreadable until the catalog has once seen all the replicas that its policy requires.
  void require_verified_replicas();
  /// Called when the catalog reports a change of the retention.
  void update_readability();

 private:
  CoreContext& context_;
  proto::Manifest manifest_;
  const RetentionId retention_id_;
  bool is_readable_;
  bool is_unverified_ = false;
  std::optional<JobId> awaiting_job_id_;
  ReadabilityCallback on_readability_changed_;
  std::function<void(bool)> on_durability_update_;
};

}  // namespace lockstep::coordinator
