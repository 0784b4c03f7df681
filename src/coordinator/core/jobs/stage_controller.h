// What task stages and gang stages have in common.
#pragma once

#include "coordinator/core/jobs/stage_inputs.h"

namespace lockstep::coordinator {

/// How often a service stage compares the placement of its instances with the workers' states.
inline constexpr Duration kServicePlacementInterval = std::chrono::milliseconds(100);

/// Precedes the text of a failure in a wait reason.
inline constexpr char kRetryWaitReasonPrefix[] = "retrying: ";

/// The operations of a job that its stages use.
class StageOwner {
 public:
  virtual const proto::JobRecord& get_record() const = 0;
  /// The job ends in its next plan, with the first error.
  virtual void fail_job(Status error) = 0;
  /// Sends DefineStage unless the worker's current connection has received it. Returns the size of
  /// the shared inputs that it has sent.
  virtual size_t define_stage(WorkerId worker_id, uint32_t stage_index) = 0;
  /// Discards the unreplicated, uncommitted output of all stages on a worker that readers cannot reach.
  virtual void discard_recomputable_output(WorkerId holder_id) = 0;
  /// Brings all stages up to date with the job's data.
  virtual void update_plan() = 0;
  /// Whether the last plan needed data that is unreadable and cannot be computed again.
  virtual bool is_waiting_for_lost_data() const = 0;
  /// Describes needed, replicated output of the stages after `stage_index` whose holders are unreachable.
  /// Empty if there is none.
  virtual std::string describe_unreachable_replicas(uint32_t stage_index) const = 0;

 protected:
  ~StageOwner() = default;
};

/// The references outlive the stage.
struct StageDefinition {
  CoreContext& context;
  StageOwner& owner;
  StageKey key;
  const proto::Stage& spec;
  StageInputs inputs;
  ReplicationPolicy output_policy;
};

/// A stage is committed once a record that fixes its output is queued, and its commit is durable later.
class StageController {
 public:
  StageController(const StageController&) = delete;
  virtual ~StageController() = default;

  JobId get_job_id() const { return key_.job_id; }

  /// Loads the stage's record, which an earlier leader wrote.
  virtual Status restore_record(const RecordSnapshot& snapshot) = 0;
  /// Reconciles the workers' reports. Producers are called before their consumers.
  virtual void finish_recovery() = 0;

  /// First pass of a plan, producers first: discards work whose input no longer has the same content.
  virtual void discard_stale_work() = 0;
  /// Second pass, consumers first: decides what has to run, and requests its input and its slots.
  virtual void plan_work() = 0;
  /// Fixes the output of the stage and of its ancestors. Does nothing if it is incomplete or committed.
  virtual void commit_output() {}
  /// Like commit_output, but a large output takes further steps, and then requests a plan. Call it in each
  /// plan in which the commit is possible.
  virtual void advance_commit() { commit_output(); }
  /// Returns nullptr unless the output is committed in pages. The archive then keeps them, and this dataset.
  virtual std::shared_ptr<JobDataset> find_paged_output() const { return nullptr; }
  /// Lets the next leader find the complete output of the stage and of its ancestors, without fixing it.
  virtual void record_uncommitted_output() {}
  /// Like commit_output, for the first `count` fragments, which exist. The output may still be growing.
  virtual void commit_fragments(uint32_t /*count*/) {}
  /// The calling consumer never reads the first `count` fragments again. They are committed.
  virtual void release_fragments(uint32_t /*count*/) {}
  /// An input has a new fragment, or has been sealed.
  virtual void handle_fragment_ready() {}
  /// Lets a task of a narrow edge start without a new plan.
  virtual void handle_partition_ready(uint32_t /*partition_index*/) {}
  /// The worker no longer has processes of the attempt, or is lost.
  virtual void handle_attempt_lost(AttemptId attempt_id, WorkerId worker_id, const Status& cause) = 0;
  /// Like handle_attempt_lost, but the worker was stopped on request, which uses no retry.
  virtual void handle_planned_stop(AttemptId attempt_id, WorkerId worker_id, const Status& cause) {
    handle_attempt_lost(attempt_id, worker_id, cause);
  }
  /// Kills the stage's processes because the job has ended.
  virtual void stop_processes(const Status& cause) = 0;
  /// Describes needed data that is unreadable and cannot be computed again. Empty if there is none.
  virtual std::string describe_lost_data() const = 0;

  /// Returns the manifest of a committed output, without locations.
  virtual proto::Manifest make_output_manifest() = 0;
  /// Returns a gang's latest checkpoint or output, or null.
  virtual const proto::Manifest* find_last_commit() const { return nullptr; }

  struct DescriptionOptions {
    bool includes_processes = false;
    bool includes_queued_records = false;  ///< Also shows the transitions that are not yet durable.
  };
  proto::StageInfo describe_stage(DescriptionOptions options) const;
  /// Empty if the stage waits for nothing.
  std::string get_wait_reason() const;

  /// Call in each plan, producers first, after discard_stale_work.
  void update_missing_output();
  /// Whether this stage or an ancestor has is_output, is uncommitted, and lacks some of its data. A commit
  /// also publishes the ancestors, so none is possible until that data is computed again.
  bool has_missing_output() const { return has_missing_output_; }
  /// Returns output that a commit of this stage would publish and that lacks replicas, or nullptr.
  const JobDataset* get_underreplicated_output() const { return underreplicated_output_; }
  /// Whether the stage or an ancestor is a gang without an output commit.
  bool depends_on_uncommitted_gang() const { return depends_on_uncommitted_gang_; }
  bool has_committed_fragments(uint32_t count) const {
    return is_committed_ || count <= committed_fragment_count_;
  }
  /// Returns whether commit_fragments would fix only durable data, as far as the job publishes it or the
  /// caller reads it again. If not, the job is planned when replicas have been added.
  bool await_fragment_durability(uint32_t count, bool is_read_again);

  void add_consumer(StageController& consumer) { consumers_.push_back(&consumer); }
  const StageInputs& get_inputs() const { return inputs_; }
  JobDataset& get_output() { return output_; }
  /// Whether the job's success requires a commit of this stage. Other stages run on demand.
  const proto::Stage& get_spec() const { return spec_; }
  bool is_required() const { return spec_.is_output() || consumers_.empty(); }
  bool is_committed() const { return is_committed_; }
  bool is_commit_durable() const { return is_commit_durable_; }
  bool has_started() const { return start_time_ != 0 || is_committed_; }

 protected:
  StageController(StageDefinition definition, std::optional<uint32_t> output_partition_count);

  /// Names an infrastructure failure whose retry has not yet succeeded. Empty if there is none.
  virtual std::string describe_retry() const { return {}; }
  /// Adds the fields that depend on the kind of the stage.
  virtual void add_details(DescriptionOptions options, proto::StageInfo& info) const = 0;

  void request_plan() { context_.jobs_to_plan.insert(key_.job_id); }
  void record_start();
  bool is_worker_draining(WorkerId worker_id) const {
    return context_.catalog->get_drain_state(worker_id) != DrainState::kNone;
  }
  bool can_commit_producers() const;
  const JobDataset* find_underreplicated_ancestor_output() const;
  void commit_producers();
  void record_uncommitted_inputs();
  /// Call after queuing the record that commits the stage.
  void mark_committed();
  std::string get_record_key() const;

  CoreContext& context_;
  StageOwner& owner_;
  const StageKey key_;
  const proto::Stage& spec_;
  const StageInputs inputs_;
  const std::shared_ptr<JobDataset> shared_output_;
  JobDataset& output_ = *shared_output_;
  std::vector<StageController*> consumers_;
  const JobDataset* underreplicated_output_ = nullptr;
  bool has_missing_output_ = false;
  bool depends_on_uncommitted_gang_ = false;
  uint32_t committed_fragment_count_ = 0;
  /// The results of await_fragment_durability in this plan, because many paths can lead to one ancestor.
  std::map<std::pair<uint32_t, bool>, bool> fragment_durabilities_;
  bool is_committed_ = false;
  bool is_commit_durable_ = false;
  double start_time_ = 0;
  double end_time_ = 0;
};

void accumulate_progress(const proto::Progress& progress, proto::Progress& total);
/// Limits the texts of a failure that a worker reported, keeping the ends of the message and of the log.
proto::Failure truncate_failure(proto::Failure failure);

}  // namespace lockstep::coordinator
