#include "simulation/model/kernel.h"

#include <utility>

namespace lockstep::simulation {

void Kernel::schedule_action(Duration delay, Action action) {
  events_.emplace(now_ + delay, Event{std::move(action)});
}

void Kernel::schedule_action(const Lifetime& lifetime, Duration delay, Action action) {
  events_.emplace(now_ + delay, Event{std::move(action), lifetime.token_});
}

void Kernel::pause_process(const Lifetime& lifetime, Duration duration) {
  const std::shared_ptr<Lifetime::Process> process = *lifetime.token_;
  if (std::exchange(process->is_paused, true)) return;
  schedule_action(duration, [process] {
    process->is_paused = false;
    for (const Action& action : std::exchange(process->deferred_actions, {})) action();
  });
}

bool Kernel::run_until(const std::function<bool()>& is_done, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; now_ < deadline && violation_.empty();) {
    if (is_done()) return true;
    const TimePoint end = now_ + 100ms;
    for (; !events_.empty() && events_.begin()->first <= end && violation_.empty(); ++step_count_) {
      auto entry = events_.extract(events_.begin());
      now_ = entry.key();
      run_event(std::move(entry.mapped()));
    }
    now_ = end;
  }
  return false;
}

void Kernel::run_event(Event event) {
  if (event.owner) {
    const auto token = event.owner->lock();
    if (!token) return;
    if ((*token)->is_paused) {
      (*token)->deferred_actions.emplace_back([event = std::move(event)] { run_event(event); });
      return;
    }
  }
  event.action();
}

Duration Kernel::draw_duration(Duration minimum, Duration maximum) {
  return from_seconds(to_seconds(minimum) *
                      std::pow(to_seconds(maximum) / to_seconds(minimum), draw_fraction()));
}

}  // namespace lockstep::simulation
