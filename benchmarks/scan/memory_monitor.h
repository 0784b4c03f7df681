#pragma once

#include <atomic>
#include <thread>

namespace lockstep::ptycho {

/// Samples MemTotal - MemAvailable of this host.
class MemoryMonitor {
 public:
  MemoryMonitor();

  uint64_t get_peak_bytes() const { return peak_bytes_; }

 private:
  std::atomic<uint64_t> peak_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
