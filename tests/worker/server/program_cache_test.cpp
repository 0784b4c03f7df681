#include "worker/server/program_cache.h"

#include <fstream>

#include "common/checksum.h"
#include "common/file.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"
#include "worker/server/fake_storage_service.h"

namespace lockstep {
namespace {

constexpr std::string_view kContent = "energy=10";

class ProgramCacheTest : public testing::Test {
 protected:
  PendingOperation acquire_program(const std::string& name,
                                   const proto::WorkerAddress* preferred_holder = nullptr) {
    proto::DefineStage definition;
    if (is_stateful_service_) definition.mutable_stage()->mutable_stateful_service();
    proto::ProgramFile& file = *definition.mutable_program()->add_files();
    file.set_name(name);
    file.set_sha256(name);
    file.mutable_block()->set_size_bytes(kContent.size());
    file.mutable_block()->set_crc32c(compute_crc32c(to_bytes(kContent)));
    definition.add_program_holders()->set_worker_id(9);
    return cache_.acquire_program(definition, preferred_holder,
                                  [this](auto directory) { outcomes_.push_back(directory); });
  }

  void complete_last_fetch(const Status& status = {}) {
    std::filesystem::create_directories(storage_.fetches.back().path.parent_path());
    std::ofstream(storage_.fetches.back().path) << kContent;
    storage_.fetches.back().on_fetched(status);
  }

  const Result<std::filesystem::path>& wait_for_outcome(size_t index) {
    EXPECT_TRUE(loop_.run_until([&] { return outcomes_.size() > index; }, std::chrono::minutes(1)));
    return outcomes_.at(index);
  }

  bool is_stateful_service_ = false;
  TemporaryDirectory directory_;
  EventLoop loop_;
  FakeStorageService storage_;
  ProgramCache cache_{loop_, storage_, {.directory = directory_.path(), .maximum_unused_program_count = 1}};
  std::vector<Result<std::filesystem::path>> outcomes_;
};

TEST_F(ProgramCacheTest, FetchesAProgramOnceAndFromThePreferredHolderFirst) {
  proto::WorkerAddress parent;
  parent.set_worker_id(4);
  const PendingOperation first_lease = acquire_program("solver", &parent);
  const PendingOperation second_lease = acquire_program("solver");
  ASSERT_EQ(storage_.fetches.size(), 1);
  EXPECT_EQ(storage_.fetches[0].holders.at(0).worker_id(), 4);
  EXPECT_EQ(storage_.fetches[0].holders.at(1).worker_id(), 9);
  complete_last_fetch();
  EXPECT_EQ(*read_file(*wait_for_outcome(1) / "solver", 100), kContent);
}

TEST_F(ProgramCacheTest, ModificationOfOneCopyDoesNotReachTheNext) {
  const PendingOperation first_lease = acquire_program("settings");
  complete_last_fetch();
  std::ofstream(*wait_for_outcome(0) / "settings") << "energy=99";
  const PendingOperation second_lease = acquire_program("settings");
  EXPECT_EQ(*read_file(*wait_for_outcome(1) / "settings", 100), kContent);
  EXPECT_EQ(storage_.fetches.size(), 1);
}

TEST_F(ProgramCacheTest, FetchesACorruptFileAgain) {
  PendingOperation lease = acquire_program("settings");
  complete_last_fetch();
  ASSERT_TRUE(wait_for_outcome(0).ok());
  std::ofstream(storage_.fetches[0].path) << "energy=11";
  lease = acquire_program("settings");
  ASSERT_TRUE(loop_.run_until([&] { return storage_.fetches.size() + outcomes_.size() > 2; },
                              std::chrono::minutes(1)));
  ASSERT_EQ(storage_.fetches.size(), 2);
  complete_last_fetch();
  EXPECT_EQ(*read_file(*wait_for_outcome(1) / "settings", 100), kContent);
}

TEST_F(ProgramCacheTest, EvictsOnlyTheLeastRecentlyUsedOfTheUnusedPrograms) {
  const PendingOperation held_lease = acquire_program("used");
  complete_last_fetch();
  for (const char* name : {"older", "newer"}) {
    const PendingOperation lease = acquire_program(name);
    complete_last_fetch();
  }
  EXPECT_TRUE(exists(storage_.fetches[0].path.parent_path()));
  EXPECT_FALSE(exists(storage_.fetches[1].path.parent_path()));
  EXPECT_TRUE(exists(storage_.fetches[2].path.parent_path()));
}

TEST_F(ProgramCacheTest, FetchesAgainAfterAFailure) {
  const PendingOperation failed_lease = acquire_program("solver");
  complete_last_fetch({ErrorCode::kUnavailable, "no holder"});
  EXPECT_THAT(wait_for_outcome(0), HasErrorCode(ErrorCode::kUnavailable));
  const PendingOperation lease = acquire_program("solver");
  EXPECT_EQ(storage_.fetches.size(), 2);
}

TEST_F(ProgramCacheTest, WaitsForSpaceOnAFullDisk) {
  const PendingOperation lease = acquire_program("solver");
  complete_last_fetch({ErrorCode::kResourceExhausted, "No space left on device"});
  ASSERT_TRUE(loop_.run_until([&] { return storage_.fetches.size() + outcomes_.size() > 1; },
                              std::chrono::minutes(1)));
  ASSERT_EQ(storage_.fetches.size(), 2);
  EXPECT_FALSE(exists(storage_.fetches[0].path.parent_path()));
  complete_last_fetch();
  EXPECT_EQ(*read_file(*wait_for_outcome(0) / "solver", 100), kContent);
}

TEST_F(ProgramCacheTest, StatefulServiceDoesNotWaitForSpace) {
  is_stateful_service_ = true;
  const PendingOperation lease = acquire_program("gateway");
  complete_last_fetch({ErrorCode::kResourceExhausted, "No space left on device"});
  ASSERT_TRUE(loop_.run_until([&] { return storage_.fetches.size() + outcomes_.size() > 1; },
                              std::chrono::minutes(1)));
  EXPECT_THAT(outcomes_, testing::ElementsAre(HasError(ErrorCode::kResourceExhausted, "No space")));
}

TEST_F(ProgramCacheTest, RejectsAFileNameOutsideItsDirectory) {
  const PendingOperation lease = acquire_program("../solver");
  EXPECT_THAT(wait_for_outcome(0), HasError(ErrorCode::kInvalidArgument, "../solver"));
  EXPECT_TRUE(storage_.fetches.empty());
}

}  // namespace
}  // namespace lockstep
