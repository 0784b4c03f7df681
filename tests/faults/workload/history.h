// Records the events that faults/checker.py examines. docs/guarantees.md describes the history.
#pragma once

#include <nlohmann/json.hpp>

namespace lockstep::faults {

using Json = nlohmann::json;

/// Appends one process's events to the job's history file on this machine, one JSON object per line.
class History {
 public:
  History(std::string stage, uint32_t process_index, uint32_t attempt_number)
      : stage_(std::move(stage)), process_index_(process_index), attempt_number_(attempt_number) {}

  void record_event(std::string_view event, Json fields = Json::object()) const;

  /// Records the start of `phase`. If it matches Parameters::trigger, the process also connects to the fault
  /// injector's socket and blocks until the injector closes the connection.
  void enter_phase(std::string_view phase, uint64_t round = 0) const;

 private:
  std::string stage_;
  uint32_t process_index_;
  uint32_t attempt_number_;
};

}  // namespace lockstep::faults
