// Compares scheduling policies on the traces of `bench beamlines`
// (journal/decisions/accounts-and-preemption.md).
#include <CLI/CLI.hpp>

#include "beamlines/virtual_facility.h"
#include "lockstep/status.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

void print_policy(std::string_view name, VirtualOptions options, uint64_t seed_count) {
  std::map<size_t, std::vector<double>> goal_ratios;
  std::map<size_t, std::vector<double>> latencies;
  VirtualResult total;
  double scan_count = 0;
  double late_count = 0;
  for (options.facility.seed = 1; options.facility.seed <= seed_count; ++options.facility.seed) {
    const VirtualResult result = replay_facility(options);
    for (const VirtualScan& scan : result.scans) {
      const double ratio = scan.latency_seconds / compute_latency_goal(scan.idle_seconds);
      goal_ratios[scan.beamline_index].push_back(ratio);
      latencies[scan.beamline_index].push_back(scan.latency_seconds);
      ++scan_count;
      late_count += ratio > 1 ? 1 : 0;
    }
    for (const auto& [use, share] : result.shares)
      total.shares[use] += share / static_cast<double>(seed_count);
    std::ranges::copy(result.pass_seconds, std::back_inserter(total.pass_seconds));
    total.scan_restart_count += result.scan_restart_count;
    total.other_preemption_count += result.other_preemption_count;
    total.end_seconds = std::max(total.end_seconds, result.end_seconds);
  }
  fmt::print("{}: {:.1f}% late, {:.2f} restarts a scan, {} other preemptions, last end {:.0f} s\n", name,
             100 * late_count / scan_count, static_cast<double>(total.scan_restart_count) / scan_count,
             total.other_preemption_count / seed_count, total.end_seconds);
  for (const auto& [use, share] : total.shares) fmt::print("  {} {:.1f}%", use, 100 * share);
  fmt::print("\n  CPU time of a pass: median {:.2f} ms, p99 {:.2f} ms, longest {:.1f} ms\n",
             1e3 * compute_median(total.pass_seconds), 1e3 * compute_quantile(total.pass_seconds, 0.99),
             1e3 * compute_quantile(total.pass_seconds, 1));
  const auto print_row = [](const char* title, const auto& samples, double fraction) {
    fmt::print("  {:14}", title);
    for (const auto& [index, values] : samples) fmt::print(" {:6.2f}", compute_quantile(values, fraction));
    fmt::print("\n");
  };
  print_row("median seconds", latencies, 0.5);
  print_row("p99 seconds", latencies, 0.99);
  print_row("p99 / goal", goal_ratios, 0.99);
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  CLI::App application("Compares scheduling policies in virtual time");
  VirtualOptions base;
  uint64_t seed_count = 10;
  std::vector<std::string> names;
  application.add_option("--workers", base.facility.worker_count);
  application.add_option("--slots", base.facility.slots_per_worker);
  application.add_option("--seconds", base.facility.duration_seconds);
  application.add_option("--guaranteed-share", base.facility.guaranteed_share);
  application.add_option("--seeds", seed_count);
  application.add_option("--policies", names, "By default all");
  CLI11_PARSE(application, argument_count, arguments);

  const std::pair<std::string, void (*)(VirtualOptions&)> policies[] = {
      {"default", [](VirtualOptions&) {}},
      {"no-accounts", [](VirtualOptions& options) { options.facility.has_accounts = false; }},
      {"priorities", [](VirtualOptions& options) { options.facility.has_priorities = true; }},
      {"no-growth", [](VirtualOptions& options) { options.reports_progress = false; }},
      {"no-checkpoint-wait", [](VirtualOptions& options) { options.scheduler.checkpoint_timeout = {}; }},
      {"no-protection",
       [](VirtualOptions& options) { options.scheduler.protection_preemption_count = UINT32_MAX; }},
      {"fixed-ranks", [](VirtualOptions& options) { options.facility.has_fixed_ranks = true; }}};
  for (const auto& [name, apply_policy] : policies) {
    VirtualOptions options = base;
    apply_policy(options);
    if (names.empty() || std::ranges::count(names, name) > 0) print_policy(name, options, seed_count);
  }
}
