#include "worker/server/machine_calibration.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "common/cpu_time.h"
#include "common/file_descriptor.h"
#include "common/random.h"
#include "worker/server/process_setup.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// The best sample counts, so that only lasting competition for the cores lowers the result.
constexpr int kCpuSampleCount = 3;
constexpr Duration kCpuSampleDuration = 40ms;
constexpr Duration kCpuSampleInterval = 400ms;
constexpr uint64_t kOperationsPerBatch = 10'000;

constexpr size_t kSmallWriteSizeBytes = 4096;
constexpr size_t kLargeWriteSizeBytes = size_t{2} << 20;
constexpr int kMaximumWriteCount = 3;
constexpr Duration kWriteSeriesTimeout = 400ms;

proto::MachineReport sample_cpu(uint32_t thread_count) {
  std::atomic<double> cpu_seconds = 0;
  std::atomic<uint64_t> operation_count = 0;
  const auto compute = [&, end_time = Clock::now() + kCpuSampleDuration] {
    std::ignore = ::nice(kSlotNiceIncrement);  // Linux applies it to this thread only.
    uint64_t batch_count = 0;
    for (uint64_t value = 1; Clock::now() < end_time; ++batch_count) {
      for (uint64_t index = 0; index < kOperationsPerBatch; ++index) value = value * value + index;
      [[maybe_unused]] const volatile uint64_t result = value;
    }
    operation_count += batch_count * kOperationsPerBatch;
    cpu_seconds += get_thread_cpu_seconds();
  };
  std::vector<std::jthread> threads(thread_count);
  try {
    for (std::jthread& thread : threads) thread = std::jthread(compute);
  } catch (const std::system_error&) {
    return {};  // Jobs can exhaust the limit of processes, which they share with the worker.
  }
  threads.clear();
  const double thread_seconds = thread_count * to_seconds(kCpuSampleDuration);
  proto::MachineReport sample;
  sample.set_cpu_share(static_cast<float>(std::min(cpu_seconds / thread_seconds, 1.0)));
  sample.set_cpu_operations_per_second(static_cast<float>(
      static_cast<double>(std::max(operation_count.load(), kOperationsPerBatch)) / thread_seconds));
  return sample;
}

/// Returns the mean seconds of an appending write with fdatasync, or 0 after an error.
double measure_writes(const FileDescriptor& file, size_t size_bytes) {
  const std::string content = generate_random_bytes(size_bytes);  // A file system may compress.
  const TimePoint start_time = Clock::now();
  int write_count = 0;
  do {
    if (::write(file.get(), content.data(), content.size()) != std::ssize(content) ||
        ::fdatasync(file.get()) != 0)
      return 0;
  } while (++write_count < kMaximumWriteCount && Clock::now() - start_time < kWriteSeriesTimeout);
  return to_seconds(Clock::now() - start_time) / write_count;
}

}  // namespace

proto::MachineReport calibrate_machine(uint32_t thread_count, const std::filesystem::path& directory,
                                       const std::stop_token& stop_token) {
  proto::MachineReport report;
  for (int index = 0; index < kCpuSampleCount && thread_count > 0; ++index) {
    if (index > 0) std::this_thread::sleep_for(kCpuSampleInterval);
    if (stop_token.stop_requested()) return {};
    if (const proto::MachineReport sample = sample_cpu(thread_count); sample.cpu_share() > report.cpu_share())
      report = sample;
  }
  const FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  report.set_disk_sync_seconds(static_cast<float>(measure_writes(file, kSmallWriteSizeBytes)));
  if (const double seconds = measure_writes(file, kLargeWriteSizeBytes); seconds > 0)
    report.set_disk_bytes_per_second(static_cast<float>(kLargeWriteSizeBytes / seconds));
  return report;
}

}  // namespace lockstep
