#include "coordinator/core/records/retained_manifest.h"

#include "coordinator/core/records/manifests.h"

namespace lockstep::coordinator {

RetainedManifest::RetainedManifest(CoreContext& context, proto::Manifest manifest,
                                   const ReplicationPolicy& policy,
                                   ReadabilityCallback on_readability_changed)
    : context_(context),
      manifest_(std::move(manifest)),
      retention_id_(context.catalog->retain_manifest(manifest_, policy)),
      is_readable_(context.catalog->is_readable(retention_id_)),
      on_readability_changed_(std::move(on_readability_changed)) {
  clear_locations(manifest_);
  context_.retained_manifests[retention_id_] = this;
}

RetainedManifest::~RetainedManifest() {
  context_.retained_manifests.erase(retention_id_);
  context_.writer.call_when_durable([&catalog = *context_.catalog, retention_id = retention_id_] {
    catalog.release_manifest(retention_id);
  });
}

void RetainedManifest::require_verified_replicas() {
  is_unverified_ = true;
  update_readability();
}

bool RetainedManifest::await_durability(JobId job_id) {
  if (is_durable()) return true;
  context_.catalog->expedite_repair(retention_id_);
  awaiting_job_id_ = job_id;
  return false;
}

void RetainedManifest::observe_durability(std::function<void(bool)> on_update) {
  on_durability_update_ = std::move(on_update);
  on_durability_update_(is_durable());
}

void RetainedManifest::update_readability() {
  if (on_durability_update_) on_durability_update_(is_durable());
  if (awaiting_job_id_ && is_durable())
    context_.jobs_to_plan.insert(*std::exchange(awaiting_job_id_, std::nullopt));
  is_unverified_ = is_unverified_ && !is_durable();
  const bool is_readable = !is_unverified_ && context_.catalog->is_readable(retention_id_);
  if (std::exchange(is_readable_, is_readable) == is_readable) return;
  if (on_readability_changed_) on_readability_changed_(is_readable);
}

}  // namespace lockstep::coordinator
