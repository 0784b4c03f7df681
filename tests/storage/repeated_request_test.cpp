// A request that is delivered twice has the effect of one, whatever other clients do in between.
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

class RepeatedRequestTest : public testing::Test {
 protected:
  RepeatedRequestTest() { EXPECT_OK(client_->create_stream("scan", {})); }

  LoopbackCluster cluster_{2};
  std::unique_ptr<StorageClient> client_ = cluster_.create_client("admin");
  std::unique_ptr<StorageClient> other_client_ = cluster_.create_client("admin");
};

TEST_F(RepeatedRequestTest, SealLeavesANewerStreamOpen) {
  ASSERT_OK(client_->seal_stream("scan"));
  const Callback repeat_request = cluster_.capture_last_request();
  ASSERT_OK(other_client_->delete_dataset("scan"));
  ASSERT_OK(other_client_->create_stream("scan", {}));
  cluster_.fail_over_catalog();
  repeat_request();
  EXPECT_FALSE(other_client_->get_dataset("scan")->is_sealed);
}

TEST_F(RepeatedRequestTest, CreationDoesNotUndoADeletion) {
  const Callback repeat_request = cluster_.capture_last_request();
  ASSERT_OK(other_client_->delete_dataset("scan"));
  repeat_request();
  EXPECT_THAT(other_client_->get_dataset("scan"), HasErrorCode(ErrorCode::kNotFound));
}

TEST_F(RepeatedRequestTest, SharingDoesNotUndoARevocation) {
  ASSERT_OK(client_->set_dataset_shared("scan", "bob", true));
  const Callback repeat_request = cluster_.capture_last_request();
  ASSERT_OK(client_->set_dataset_shared("scan", "bob", false));
  repeat_request();
  EXPECT_THAT(client_->get_dataset("scan")->readers, testing::IsEmpty());
}

TEST_F(RepeatedRequestTest, AttributeKeepsALaterValue) {
  ASSERT_OK(client_->set_stream_attribute("scan", "key", "first"));
  const Callback repeat_request = cluster_.capture_last_request();
  ASSERT_OK(other_client_->set_stream_attribute("scan", "key", "second"));
  repeat_request();
  EXPECT_EQ(client_->get_dataset("scan")->attributes.at("key"), "second");
}

TEST_F(RepeatedRequestTest, DrainStaysCancelled) {
  ASSERT_OK(client_->set_worker_draining(1, true));
  const Callback repeat_request = cluster_.capture_last_request();
  ASSERT_OK(other_client_->set_worker_draining(1, false));
  repeat_request();
  cluster_.use_catalog(
      [](StorageCatalog& catalog) { EXPECT_EQ(catalog.get_drain_state({1}), DrainState::kNone); });
}

}  // namespace
}  // namespace lockstep::storage
