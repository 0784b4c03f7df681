#include "storage/client/segment_writer.h"

#include <gmock/gmock.h>

#include "storage/test_catalog.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;

class SegmentWriterTest : public testing::Test {
 protected:
  /// Opens the writer with one segment for each replica set, and appends one batch.
  void start_writer(const std::vector<std::vector<uint32_t>>& replica_sets) {
    wire::WriterAssignment& assignment = *response_.mutable_assignment();
    assignment.set_dataset_id(1);
    for (const std::vector<uint32_t>& worker_ids : replica_sets) {
      wire::OpenSegment& segment = *assignment.add_segments();
      segment.set_index(assignment.segments_size());
      for (const uint32_t worker_id : worker_ids)
        *segment.add_replicas()->mutable_address() = make_worker_address(worker_id);
    }
    writer_.add_batch({make_payload("record"), 1});
  }

  /// Returns the simulated time until the batch is durable.
  Duration run_until_synced(std::map<uint32_t, Duration> sync_delays) {
    std::multimap<Duration, AppendTag> answers;
    for (Duration time{};; time += 10ms) {
      const WriterEffects effects = writer_.poll_effects(TimePoint(time));
      if (effects.request) writer_.handle_response(response_);
      for (const WriterEffects::Append& append : effects.appends)
        answers.emplace(time + sync_delays[append.address.worker_id()], append.tag);
      while (!answers.empty() && answers.begin()->first <= time)
        writer_.handle_append_result(answers.extract(answers.begin()).mapped(), {});
      if (writer_.get_synced_size_bytes() > 0 || !writer_.get_status().ok()) return time;
    }
  }

  wire::CatalogResponse response_;
  SegmentWriter writer_{"scan", {.writer_name = "gateway"}, 1, [](const auto&) { return Duration(); }, {}};
};

TEST_F(SegmentWriterTest, LeavesASlowReplicaAndSkipsItsSpareSegments) {
  start_writer({{1, 2, 3}, {2, 4, 5}, {4, 5, 6}});
  EXPECT_LT(run_until_synced({{2, 3s}}), 300ms);
}

TEST_F(SegmentWriterTest, StaysWhenAllReplicasAreSlow) {
  start_writer({{1, 2, 3}, {4, 5, 6}});
  EXPECT_EQ(run_until_synced({{1, 1s}, {2, 2s}, {3, 3s}}), 3010ms);
}

TEST_F(SegmentWriterTest, StaysWhenEverySpareSegmentHasTheSlowReplica) {
  start_writer({{1, 2, 3}, {2, 3, 1}});
  EXPECT_EQ(run_until_synced({{2, 3s}}), 3010ms);
}

}  // namespace
}  // namespace lockstep::storage
