// The batched inputs of one gang stage (docs/open-streams.md).
#pragma once

#include "coordinator/core/jobs/stage_controller.h"

namespace lockstep::coordinator {

/// Batch i of an input is fragment i of its dataset, so all attempts see one order, and none is recorded. The
/// feed sends each attempt a growing prefix, and verifies by a fingerprint that its content has not changed.
class BatchFeed {
 public:
  /// `inputs` and `history` outlive this object. `history` has the position of the acknowledged checkpoint.
  BatchFeed(CoreContext& context, StageOwner& owner, JobId job_id, const StageInputs& inputs,
            const proto::GangHistory& history);

  bool has_batched_input() const { return !edges_.empty(); }
  /// Call in each plan, after has_unchanged_batches. Requests the batches that an attempt may still read.
  void plan_batches();
  /// Deletes the consumed batches that nothing else needs.
  void release_batches();
  /// Whether an attempt could receive batches without waiting for another gang's slots.
  bool are_ancestor_gangs_committed() const;
  /// Whether every batch exists.
  bool is_sealed() const;
  /// Whether, in addition, no lost batch or ancestor's output has to be computed again.
  bool is_complete() const;
  /// Whether tasks still have to produce a batch.
  bool needs_task_slots() const;

  /// Adds the position at which the attempt starts to `data`. It gets batches after its first request.
  void start_attempt(proto::GangData& data);
  void stop_attempt();
  /// `request` is from `root_id`, the worker of the active attempt's node 0.
  void handle_request(WorkerId root_id, const proto::RequestBatches& request);
  /// The active attempt has its slots, and its record says so durably.
  void grant_slots();
  /// Sends what has become available, after the current event.
  void schedule_send();
  /// Whether every batch that the active attempt may have received still has the same content.
  bool has_unchanged_batches() const;

  /// Returns an error unless the commit's positions are valid, and its batches have their current content.
  Status validate_commit(const proto::CommitGang& commit) const;
  /// Whether earlier commits have fixed every batch on which `commit` depends.
  bool are_batches_committed(const proto::CommitGang& commit) const;
  /// Returns whether those batches are durable. If not, the job is planned when that may have changed.
  bool await_durability(const proto::CommitGang& commit);
  /// Fixes their content. Call it before the gang's record is replaced.
  void commit_batches(const proto::CommitGang& commit);

 private:
  struct Edge {
    int input_index = 0;
    JobDataset* dataset = nullptr;
    StageController* producer = nullptr;
    proto::BatchPrefix fixed;     ///< Its content cannot change, so fingerprints are computed from here.
    proto::BatchPrefix cursor;    ///< What the root has, once the messages in transit have arrived.
    proto::BatchPrefix furthest;  ///< The longest prefix that the root may have received.
    uint64_t limit = 0;
    bool has_sent_last = false;
  };

  uint32_t get_consumed_count(const Edge& edge) const;
  bool is_complete(const Edge& edge) const;
  /// Returns nothing if the content of some batch below `batch_count` is unknown.
  static std::optional<proto::BatchPrefix> compute_prefix(const Edge& edge, uint64_t batch_count);
  static bool has_current_content(const Edge& edge, const proto::BatchPrefix& prefix);
  void send_input();
  /// Adds the next batches of `edge` until `size_bytes` reaches the limit of one message.
  void add_range(Edge& edge, proto::GangInput& input, size_t& size_bytes);

  CoreContext& context_;
  StageOwner& owner_;
  const JobId job_id_;
  const int input_count_;
  const proto::GangHistory& history_;
  std::vector<Edge> edges_;
  std::optional<AttemptId> attempt_id_;  ///< Set by the attempt's first request to this leader.
  WorkerId root_id_;
  bool has_slots_ = false;
  bool has_sent_slots_ = false;
  ScheduledCall next_send_{context_.clock};
};

}  // namespace lockstep::coordinator
