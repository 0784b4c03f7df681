// Virtual time, randomness and processes. A seed determines every event of a simulation.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::simulation {

using namespace std::chrono_literals;

using Action = std::function<void()>;

/// Pending actions of an object run only while it holds its Lifetime, and not while its process is paused.
class Lifetime {
 public:
  /// Starts a new process.
  Lifetime() : Lifetime(std::make_shared<Process>()) {}
  Lifetime(Lifetime&&) = default;
  Lifetime& operator=(Lifetime&&) = default;

  /// Returns a separate lifetime in the same process.
  Lifetime create_sibling() const { return Lifetime(*token_); }
  bool is_paused() const { return (*token_)->is_paused; }

 private:
  friend class Kernel;

  struct Process {
    bool is_paused = false;
    std::deque<Action> deferred_actions;
  };

  explicit Lifetime(std::shared_ptr<Process> process)
      : token_(std::make_shared<std::shared_ptr<Process>>(std::move(process))) {}

  std::shared_ptr<std::shared_ptr<Process>> token_;
};

using BranchCounts = std::map<std::string_view, uint64_t>;

class Kernel {
 public:
  Kernel(uint64_t seed, bool prints_trace) : random_(seed), prints_trace_(prints_trace) {}

  TimePoint get_time() const { return now_; }
  double get_seconds() const { return to_seconds(now_.time_since_epoch()); }
  void schedule_action(Duration delay, Action action);
  void schedule_action(const Lifetime& lifetime, Duration delay, Action action);
  /// Does nothing to a process that is already paused.
  void pause_process(const Lifetime& lifetime, Duration duration);
  /// Returns false after `timeout` or a violation. It evaluates `is_done` every 100 ms of virtual time.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  uint64_t get_step_count() const { return step_count_; }

  uint64_t draw_identifier() { return random_() | 1; }
  /// Both bounds are inclusive.
  uint32_t draw_integer(uint32_t minimum, uint32_t maximum) {
    return minimum + random_() % (maximum - minimum + 1);
  }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  /// Log-uniform, so that every time scale between the bounds occurs.
  Duration draw_duration(Duration minimum, Duration maximum);
  auto& draw_element(auto& elements) { return elements[random_() % std::size(elements)]; }

  /// Counts a fault or a rare branch. `name` must be a literal.
  void count_branch(std::string_view name) { ++branch_counts_[name]; }
  const BranchCounts& get_branch_counts() const { return branch_counts_; }

  /// Records a violation, which ends the simulation, unless `condition` holds.
  template <typename... Arguments>
  void check_invariant(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (condition || !violation_.empty()) return;
    violation_ = fmt::format("at {:.4f} s: {}", get_seconds(),
                             fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::string& get_violation() const { return violation_; }

  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!prints_trace_) return;
    fmt::print(stderr, "{:8.4f} {}\n", get_seconds(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Action action;
    std::optional<std::weak_ptr<std::shared_ptr<Lifetime::Process>>> owner;
  };

  double draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  static void run_event(Event event);

  std::mt19937_64 random_;
  bool prints_trace_;
  TimePoint now_;
  std::multimap<TimePoint, Event> events_;  ///< Simultaneous events keep their order of insertion.
  uint64_t step_count_ = 0;
  BranchCounts branch_counts_;
  std::string violation_;
};

}  // namespace lockstep::simulation
