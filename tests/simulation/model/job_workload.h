// Submits one job, follows it, and checks everything that the client reads.
#pragma once

#include "simulation/model/stream_workload.h"

namespace lockstep::simulation {

class JobWorkload {
 public:
  /// If the first stage reads a stream, the workload creates, writes and finally deletes it.
  JobWorkload(World& world, SimulatedClient& client, proto::JobSpec spec);

  void cancel_job();
  void crash_stream_writer();
  /// Reads the job's state and outputs again. They must equal the earlier observations.
  void repeat_final_reads();

  /// Whether the job has ended and its outputs are checked.
  bool is_finished() const { return has_ended() && pending_read_count_ == 0; }
  std::string describe_progress() const;
  /// Returns the blocks of the outputs that have been read.
  std::vector<storage::BlockKey> list_output_blocks() const;

 private:
  bool has_ended() const { return info_.state() >= proto::JOB_STATE_SUCCEEDED; }
  void create_stream();
  void delete_stream();
  void submit_job();
  void poll_job();
  void check_transition(const proto::JobInfo& info);
  void check_final_state();
  void read_output(uint32_t stage_index);
  void handle_output(uint32_t stage_index, const proto::ClientResponse& response, bool must_exist);
  void check_output(uint32_t stage_index, const Sections& sections);

  World& world_;
  SimulatedClient& client_;
  proto::JobSpec spec_;
  uint64_t stream_record_count_;
  std::vector<std::vector<uint64_t>> expected_outputs_;
  std::optional<StreamWorkload> stream_;

  uint64_t job_id_ = 0;
  bool is_cancelled_ = false;
  proto::JobInfo info_;
  int pending_read_count_ = 0;
  std::map<uint32_t, std::vector<storage::BlockKey>> output_blocks_;  ///< By stage index.
  Value sum_of_outputs_;  ///< Mixed if any two reads derive from different attempts of one origin.
};

}  // namespace lockstep::simulation
