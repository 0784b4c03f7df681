// Matches the recent series with the acquisitions of all gateways, to find those that have no partner.
#pragma once

#include "ptycho/control/arrival_times.h"
#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

/// The limits of what the controller knows about the messages of one gateway.
struct GatewayCoverage {
  double clock_lag_seconds = 0;  ///< Adding it converts this gateway's times to the common clock.
  double unreachable_time = HUGE_VAL;
};

struct PairingEvidence {
  std::span<const Acquisition> acquisitions;     ///< For each gateway in the order of arrival.
  std::vector<const ScanStatus*> waiting_scans;  ///< The scans without a decision.
  /// The two lists have every message that arrived before this time, on the common clock.
  double observed_until_time = 0;
  std::map<GatewayId, GatewayCoverage> coverage_by_gateway;
  PairingHistory history;
  double idle_timeout_seconds = 0;
  bool has_pandabox = false;
};

SeriesSummary summarize_series(const ScanStatus& scan);

/// All times are on the common clock. It refers to the evidence, which must not change meanwhile.
class ArrivalMatching {
 public:
  struct MatchedChain;

  struct Series {
    SeriesSummary summary;
    SeriesInterval interval;
    std::map<GatewayId, const MatchedChain*> partners;

    const Extent& get_frames() const { return interval.get_frames(); }
    UnpairedSeries get_length() const { return {get_frames().end_index, summary.announced_frame_count}; }
  };

  struct MatchedChain : Chain {
    double connection_time = 0;
    bool may_be_tail = false;  ///< Its indices continue those of its gateway's previous, interrupted chain.
    std::vector<Coincidence> coincidences;  ///< With each series.
    /// It coincides with this series, or is a delayed or partial copy of another gateway's chain that does.
    const Series* partner = nullptr;
  };

  /// A series or an acquisition without a partner.
  struct Orphan : UnpairedSeries {
    double start_time = 0;
    bool has_ended = false;
    bool is_certain = false;  ///< It has ended, and its partner can no longer arrive on time.
  };

  explicit ArrivalMatching(const PairingEvidence& evidence);
  ArrivalMatching(const ArrivalMatching&) = delete;

  const PairingEvidence& get_evidence() const { return evidence_; }
  /// The series that have frames, oldest first.
  const std::vector<Series>& get_series() const { return series_; }
  const Series* find_series(const std::string& scan_name) const;
  const std::vector<MatchedChain>& get_chains() const { return chains_; }
  /// Includes those of the history, but no acquisition that names its series.
  const std::vector<Orphan>& get_orphans() const { return orphans_; }
  GatewayCoverage get_coverage(GatewayId gateway_id) const;
  Coincidence get_coincidence(const Series& series, const MatchedChain& chain) const {
    return chain.coincidences[&series - series_.data()];
  }

 private:
  void add_series(SeriesSummary summary);
  void join_parts();
  void match_chains(Coincidence coincidence);
  void match_copies();
  void find_orphans();

  const PairingEvidence& evidence_;
  std::vector<Series> series_;
  std::vector<MatchedChain> chains_;
  std::vector<Orphan> orphans_;
};

}  // namespace lockstep::ptycho
