// The parameters of one workload job. faults/workload_job.py generates them.
#pragma once

#include <cstdint>
#include <string>

namespace lockstep::faults {

/// Holds the parameters as a JSON object, in the client and in every process of the job.
inline constexpr char kParametersVariable[] = "WORKLOAD_PARAMETERS";
/// Set in the processes of the gang stage.
inline constexpr char kGangVariable[] = "WORKLOAD_IS_GANG";

struct Parameters {
  std::string name;  ///< Of the job, its stream and its history file.
  std::string history_directory;
  uint64_t seed = 0;
  uint32_t record_count = 0;
  uint32_t partition_count = 0;
  uint32_t rank_count = 0;
  uint32_t round_count = 0;
  uint32_t checkpoint_interval = 0;
  uint32_t element_count = 0;  ///< Of the dense allreduce. It also scales the other collectives.
  uint32_t round_delay_milliseconds = 0;
  bool uses_shared_buffers = false;
  bool uploads_program = false;
  bool keeps_output = false;       ///< Of the gang and the stage after it.
  bool keeps_task_output = false;  ///< Of the stage before the gang.
  std::string trigger;             ///< "PHASE:PROCESS_INDEX:ROUND", or empty. See History::enter_phase.
};

const Parameters& get_parameters();

}  // namespace lockstep::faults
