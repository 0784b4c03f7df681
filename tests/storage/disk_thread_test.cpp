#include "storage/node/disk_thread.h"

#include <future>

#include "storage/memory_disk.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using testing::ElementsAre;

/// Starts with a blocked disk thread and the deletions of blocks 1 to 100.
class DiskThreadTest : public testing::Test {
 protected:
  DiskThreadTest() {
    thread_.submit_work([future = release_.get_future().share()](BlockStore&) { future.wait(); });
    for (uint64_t unique_id = 1; unique_id <= 100; ++unique_id) thread_.submit_deletion({7, unique_id});
  }

  void record_report(const wire::WorkerStorageReport& report) {
    for (const wire::Replica& replica : report.replicas()) deleted_ids_.push_back(replica.id().unique_id());
  }

  /// Returns the deletions that precede a new task.
  std::vector<uint64_t> run_task() {
    std::optional<std::vector<uint64_t>> earlier_ids;
    thread_.submit_work([](BlockStore&) {}, [&] { earlier_ids = deleted_ids_; });
    release_.set_value();
    loop_.run_until([&] { return earlier_ids.has_value(); }, std::chrono::seconds(60));
    return earlier_ids.value();
  }

  EventLoop loop_;
  MemoryDisk disk_;
  std::vector<uint64_t> deleted_ids_;
  std::promise<void> release_;
  DiskThread thread_{loop_, BlockStore::open(disk_, {}).value(),
                     std::bind_front(&DiskThreadTest::record_report, this)};
};

TEST_F(DiskThreadTest, TaskOvertakesAllDeletionsButAnExpeditedOne) {
  thread_.expedite_deletion({7, 50});
  const std::vector<uint64_t> earlier_ids = run_task();
  EXPECT_THAT(earlier_ids, testing::Contains(50));
  // One deletion follows each time slice of tasks.
  EXPECT_LE(earlier_ids.size(), 3);
  EXPECT_TRUE(loop_.run_until([&] { return deleted_ids_.size() == 100; }, std::chrono::seconds(60)));
}

TEST_F(DiskThreadTest, CancelledDeletionsDoNotRun) {
  thread_.cancel_deletions();
  thread_.submit_deletion({7, 101});
  run_task();
  ASSERT_TRUE(loop_.run_until([&] { return !deleted_ids_.empty(); }, std::chrono::seconds(60)));
  EXPECT_THAT(deleted_ids_, ElementsAre(101));
}

}  // namespace
}  // namespace lockstep::storage
