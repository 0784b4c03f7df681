// The least time that the hardware allows for each phase of a scan (docs/performance/scan.md).
#pragma once

#include "scan/benchmark_run.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {

/// Of one host. The defaults describe this host, with loopback TCP as its network.
struct HardwareLimits {
  uint32_t core_count = count_usable_cores();
  double network_megabytes_per_second = 10'000;  ///< In each direction.
  double disk_megabytes_per_second = 400;        ///< With fsync.
};

/// Returns the cores that the gang can use on `host_count` machines.
double count_gang_cores(const Workload& workload, size_t host_count, const HardwareLimits& limits);

/// Times FFTW on this host. Omits the phases whose work can overlap others entirely, for which the limit is
/// 0.
PhaseSeconds compute_roofline_seconds(const Workload& workload, const ScanMeasurement& scan,
                                      size_t host_count, const HardwareLimits& limits);

}  // namespace lockstep::ptycho
