#include <gtest/gtest.h>

#include "common/file.h"
#include "lockstep/client.h"
#include "lockstep/local_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

TEST(ProgramUploadTest, FileIsUploadedAgainForOtherLabels) {
  const std::string content = "a value that no other block has";
  const auto cluster = TemporaryCluster::start({.worker_count = 2,
                                                .worker_labels = {{"first"}, {"second"}},
                                                .replication_factor = 1,
                                                .stream_replication_factor = 1,
                                                .executable = LOCKSTEP_EXECUTABLE});
  ASSERT_OK(cluster);
  const auto client = Client::connect({.cluster_file = (*cluster)->get_client_file()});
  ASSERT_OK(client);
  const Stage stage{.name = "true",
                    .kind = StageKind::kGang,
                    .program = {.executable = "",
                                .arguments = {"true"},
                                .files = {{"data", content}},
                                .uses_runtime = false},
                    .process_count = 1};
  for (const char* label : {"first", "second"})
    ASSERT_OK((*client)->submit_job({.stages = {stage}, .required_labels = {label}}));
  const std::filesystem::directory_iterator blocks((*cluster)->get_directory() / "data/worker-2/storage");
  EXPECT_TRUE(std::ranges::any_of(blocks, [&](const auto& block) {
    const Result<std::string> stored = read_file(block.path(), size_t{1} << 20);
    return stored.ok() && stored->find(content) != std::string::npos;
  }));
}

}  // namespace
}  // namespace lockstep
