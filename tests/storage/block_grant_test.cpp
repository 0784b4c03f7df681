#include "storage/format/block_grant.h"

#include "storage/loopback_cluster.h"
#include "storage/transfer/peer_pool.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

/// Sends requests for a block of alice's private stream to a holder, with the key that every user has.
class BlockGrantTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto client = cluster_.create_client("alice");
    ASSERT_OK(client->create_stream("private", {}));
    const auto writer = client->open_stream_writer("private", {}).value();
    ASSERT_OK(writer->append_record(to_bytes(std::string_view("record"))));
    ASSERT_OK(writer->close());
    cluster_.use_catalog([this](StorageCatalog& catalog) {
      catalog.fill_locations(manifest_ = catalog.find_dataset("private")->manifest);
    });
    block_id_ = manifest_.parts(0).block().id();
  }

  ErrorCode send_request(const wire::TransferRequest& request) {
    std::optional<ErrorCode> code;
    peers_.start_call(manifest_.workers(0),
                      {.request = request,
                       .on_result = [&](const TransferResult& result) { code = result.status.code(); }});
    loop_.run_until([&] { return code.has_value(); }, std::chrono::seconds(60));
    return code.value();
  }

  ErrorCode read_block(const proto::BlockId& id, const std::string& program_sha256 = "") {
    wire::TransferRequest request;
    request.mutable_read()->set_program_sha256(program_sha256);
    wire::BlockRange& range = *request.mutable_read()->add_ranges();
    *range.mutable_id() = id;
    range.set_size_bytes(1);
    return send_request(request);
  }

  ErrorCode append_to_block(const proto::BlockId& id) {
    wire::TransferRequest request;
    *request.mutable_append()->mutable_id() = id;
    return send_request(request);
  }

  LoopbackCluster cluster_{2};
  EventLoop loop_;
  PeerPool peers_{loop_, derive_user_key(kTestDataKey)};
  proto::Manifest manifest_;
  proto::BlockId block_id_;
};

TEST_F(BlockGrantTest, IdentifierAlonePermitsNothing) {
  for (const size_t size_bytes : {size_t{0}, size_t{16}, kUploadSecretSizeBytes}) {
    block_id_.set_grant(std::string(size_bytes, 'x'));
    EXPECT_EQ(read_block(block_id_), ErrorCode::kPermissionDenied);
    EXPECT_EQ(append_to_block(block_id_), ErrorCode::kPermissionDenied);
  }
  add_grant(derive_user_key(kTestDataKey), BlockOperation::kRead, block_id_);
  EXPECT_EQ(read_block(block_id_), ErrorCode::kPermissionDenied);
}

TEST_F(BlockGrantTest, ReadGrantPermitsOnlyReadsOfItsBlock) {
  add_grant(kTestDataKey, BlockOperation::kRead, block_id_);
  EXPECT_EQ(read_block(block_id_), ErrorCode::kOk);
  EXPECT_EQ(read_block(block_id_, "digest"), ErrorCode::kPermissionDenied);
  EXPECT_EQ(append_to_block(block_id_), ErrorCode::kPermissionDenied);
  block_id_.set_unique_id(block_id_.unique_id() + 1);
  EXPECT_EQ(read_block(block_id_), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace lockstep::storage
