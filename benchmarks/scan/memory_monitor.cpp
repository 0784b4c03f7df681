#include "scan/memory_monitor.h"

#include <fstream>
#include <map>

namespace lockstep::ptycho {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{100};

uint64_t read_used_bytes() {
  std::ifstream file("/proc/meminfo");
  std::map<std::string, uint64_t> kibibytes;
  for (std::string key, unit; file >> key >> kibibytes[key];) std::getline(file, unit);
  return (kibibytes["MemTotal:"] - kibibytes["MemAvailable:"]) * 1024;
}

}  // namespace

MemoryMonitor::MemoryMonitor()
    : thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          peak_bytes_ = std::max(peak_bytes_.load(), read_used_bytes());
          std::this_thread::sleep_for(kSampleInterval);
        }
      }) {}

}  // namespace lockstep::ptycho
