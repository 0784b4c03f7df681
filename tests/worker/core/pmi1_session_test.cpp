#include "worker/core/pmi1_session.h"

#include "support/status_matchers.h"
#include "worker/core/in_memory_gang.h"

namespace lockstep {
namespace {

Pmi1Session make_session(std::string process_mapping = "(vector,(0,2,2))") {
  const auto find_value = [](std::string_view key) {
    return key == "known" ? std::optional<std::string_view>("a b") : std::nullopt;
  };
  return Pmi1Session({"space", 4, std::move(process_mapping), find_value});
}

TEST(Pmi1SessionTest, EncodesUnequalNodesInTheProcessMapping) {
  EXPECT_EQ(make_process_mapping(GangTopology(make_test_launch({8, 8, 3, 8}, 0))),
            "(vector,(0,2,8),(2,1,3),(3,1,8))");
}

TEST(Pmi1SessionTest, PublishesPutsWithTheNextBarrier) {
  Pmi1Session session = make_session();
  EXPECT_EQ(session.handle_request("key=k  cmd=put extra=1 kvsname=space value=x y=z")->reply,
            "cmd=put_result rc=0\n");
  const KeyValues entries = session.handle_request("cmd=barrier_in")->fence_entries.value();
  EXPECT_EQ(entries.at(0).key(), "k");
  EXPECT_EQ(entries.at(0).value(), "x y=z");
  EXPECT_TRUE(session.handle_request("cmd=barrier_in")->fence_entries.value().empty());
}

TEST(Pmi1SessionTest, OnlyAnEmptyBarrierAfterTheAddressExchangeIsFinal) {
  Pmi1Session session = make_session();
  EXPECT_FALSE(session.handle_request("cmd=barrier_in")->is_final_barrier);
  ASSERT_TRUE(session.handle_request("cmd=put kvsname=space key=-allgather-shm-1-0 value=address").ok());
  EXPECT_FALSE(session.handle_request("cmd=barrier_in")->is_final_barrier);
  EXPECT_TRUE(session.handle_request("cmd=barrier_in")->is_final_barrier);
}

TEST(Pmi1SessionTest, AnswersGetsAtOnce) {
  Pmi1Session session = make_session();
  EXPECT_EQ(session.handle_request("cmd=get kvsname=space key=known")->reply,
            "cmd=get_result rc=0 value=a b\n");
  EXPECT_THAT(session.handle_request("cmd=get kvsname=space key=other")->reply, testing::HasSubstr("rc=-1"));
}

TEST(Pmi1SessionTest, WithholdsAMappingThatExceedsTheClientsBuffer) {
  Pmi1Session session = make_session(std::string(1000, 'x'));
  EXPECT_THAT(session.handle_request("cmd=get key=PMI_process_mapping")->reply, testing::HasSubstr("rc=-1"));
}

TEST(Pmi1SessionTest, RejectsUnknownRequests) {
  EXPECT_THAT(make_session().handle_request("mcmd=spawn"),
              HasError(ErrorCode::kInvalidArgument, "mcmd=spawn"));
  EXPECT_THAT(make_session().handle_request(""), HasErrorCode(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace lockstep
