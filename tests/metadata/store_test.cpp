#include <csignal>

#include "metadata/etcd_test_cluster.h"
#include "metadata/memory_store.h"
#include "net/event_loop.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::literals;
using enum TransactionOutcome;
using testing::ElementsAre;

// Less than the test cluster's request_timeout, so a request that only times out fails the test.
constexpr Duration kCallbackTimeout = 60s;

class StoreTest : public testing::Test {
 protected:
  MetadataStore::CallbackExecutor make_executor() {
    return [this](Callback callback) { loop_.post(std::move(callback)); };
  }

  void open_etcd(size_t member_count) {
    EtcdOptions options = etcd_.emplace(member_count).get_options();
    options.page_key_count = 7;
    store_ = *open_etcd_store(options, make_executor());
  }

  TransactionResult execute_transaction(Transaction transaction) {
    std::optional<TransactionResult> result;
    store_->execute_transaction(std::move(transaction),
                                [&](TransactionResult value) { result = std::move(value); });
    LOCKSTEP_CHECK(loop_.run_until([&] { return result.has_value(); }, kCallbackTimeout));
    return *result;
  }

  MetadataSnapshot read_prefix(std::string prefix) {
    std::optional<MetadataSnapshot> snapshot;
    store_->read_prefix(std::move(prefix),
                        [&](Result<MetadataSnapshot> value) { snapshot = *std::move(value); });
    LOCKSTEP_CHECK(loop_.run_until([&] { return snapshot.has_value(); }, kCallbackTimeout));
    return *snapshot;
  }

  EventLoop loop_;
  MemoryDatabase database_;
  std::optional<EtcdTestCluster> etcd_;
  std::unique_ptr<MetadataStore> store_;
};

class StoreContractTest : public StoreTest, public testing::WithParamInterface<std::string> {
 protected:
  StoreContractTest() {
    if (GetParam() == "etcd") {
      open_etcd(1);
    } else {
      store_ = std::make_unique<MemoryStore>(database_, make_executor());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, StoreContractTest, testing::Values("memory", "etcd"),
                         [](const auto& test) { return test.param; });

TEST_P(StoreContractTest, WritesOnlyIfAllComparisonsHold) {
  const std::string value = "\0\xff binary"s;
  const Transaction creation{
      .comparisons = {compare_revision("key", 0)}, .puts = {{"key", value}}, .reads = {"key", "absent"}};
  const TransactionResult created = execute_transaction(creation);
  ASSERT_EQ(created.outcome, kApplied) << created.error.message();
  EXPECT_THAT(created.reads, ElementsAre(MetadataEntry{"key", value, created.revision}, std::nullopt));

  const TransactionResult repeated = execute_transaction(creation);
  EXPECT_EQ(repeated.outcome, kRejected);
  EXPECT_EQ(repeated.revision, created.revision);
  EXPECT_EQ(repeated.reads, created.reads);

  const Comparison is_current = compare_revision("key", created.revision);
  EXPECT_EQ(execute_transaction({{is_current, compare_value("key", "other")}}).outcome, kRejected);
  EXPECT_EQ(execute_transaction({{compare_value("absent", "")}}).outcome, kRejected);
  EXPECT_EQ(execute_transaction({{is_current, compare_value("key", value)}, {{"key", ""}}}).revision,
            created.revision + 1);
  EXPECT_EQ(execute_transaction({{compare_value("key", "")}}).outcome, kApplied);
}

TEST_P(StoreContractTest, DeletesKeysAndPrefixes) {
  const Revision revision =
      execute_transaction({.puts = {{"a/1", ""}, {"a/\xff", ""}, {"a0", ""}, {"a01", ""}}}).revision;
  const Transaction deletion{.deletes = {{.key = "a/", .is_prefix = true}, {.key = "a0"}}};
  EXPECT_EQ(execute_transaction(deletion).revision, revision + 1);
  EXPECT_EQ(execute_transaction(deletion).revision, revision + 1);
  EXPECT_THAT(read_prefix("a").entries, ElementsAre(MetadataEntry{"a01", "", revision}));
}

TEST_P(StoreContractTest, AcceptsTransactionsUpToBounds) {
  Transaction transaction;
  for (size_t index = 0; index < kMaxTransactionOperationCount; ++index) {
    const std::string key = fmt::format("key/{:03}", index);
    transaction.comparisons.push_back(compare_revision(key, 0));
    transaction.puts.push_back(
        {key, std::string(kMaxTransactionSizeBytes / kMaxTransactionOperationCount - 2 * key.size(), 'x')});
  }
  EXPECT_EQ(execute_transaction(transaction).outcome, kApplied);
  transaction.reads.emplace_back("key");
  EXPECT_THAT(execute_transaction(transaction).error,
              HasError(ErrorCode::kInvalidArgument, "129 operations"));
  EXPECT_EQ(execute_transaction({.puts = {{"key", std::string(kMaxTransactionSizeBytes, 'x')}}}).outcome,
            kInvalid);
  EXPECT_EQ(execute_transaction({.puts = {{"key", "1"}, {"key", "2"}}}).outcome, kInvalid);
  EXPECT_EQ(execute_transaction({.puts = {{"key", "1"}}, .deletes = {{"k", true}}}).outcome, kInvalid);
  EXPECT_EQ(execute_transaction({.puts = {{"", "1"}}}).outcome, kInvalid);
}

TEST_P(StoreContractTest, ReadsPagesThatExceedDefaultGrpcMessageSize) {
  const std::string value(1'000'000, 'x');
  for (int index = 0; index < 6; ++index)
    execute_transaction({.puts = {{fmt::format("key/{}", index), value}}});
  const MetadataSnapshot snapshot = read_prefix("key/");
  ASSERT_EQ(snapshot.entries.size(), 6U);
  EXPECT_TRUE(snapshot.entries.back().value == value);
}

TEST_P(StoreContractTest, ReadsEveryKeyOfAPrefixWhoseKeysAreNested) {
  std::vector<std::string> keys{""};
  for (size_t index = 0; keys[index].size() < 4; ++index) {
    Transaction transaction;
    for (const char byte : {'\0', 'a', 'b', '\xff'})
      transaction.puts.push_back({keys.emplace_back(keys[index] + byte), ""});
    ASSERT_EQ(execute_transaction(transaction).outcome, kApplied);
  }
  std::ranges::sort(keys);
  for (const std::string prefix : {"a", "ab", "a\xff", "\xff", "\xff\xff"}) {
    std::vector<std::string> expected_keys = keys;
    std::erase_if(expected_keys, [&](const std::string& key) { return !key.starts_with(prefix); });
    std::vector<std::string> read_keys;
    for (const MetadataEntry& entry : read_prefix(prefix).entries) read_keys.push_back(entry.key);
    EXPECT_EQ(read_keys, expected_keys);
  }
}

TEST_P(StoreContractTest, ReadsAllPagesAtOneRevisionDuringWrites) {
  Transaction transaction;
  for (int index = 0; index < 100; ++index) transaction.puts.push_back({fmt::format("key/{:03}", index), ""});
  execute_transaction(transaction);
  for (int round = 0; round < 5; ++round) {
    for (int index = 0; index < 7; ++index)
      store_->execute_transaction(transaction, [](const TransactionResult&) {});
    const MetadataSnapshot snapshot = read_prefix("key/");
    ASSERT_EQ(snapshot.entries.size(), transaction.puts.size());
    for (size_t index = 0; index < snapshot.entries.size(); ++index) {
      EXPECT_EQ(snapshot.entries[index], (MetadataEntry{transaction.puts[index].key, "", snapshot.revision}));
    }
  }
}

TEST_P(StoreContractTest, AppliesOneOfConcurrentConflictingTransactions) {
  std::vector<TransactionOutcome> outcomes;
  for (int index = 0; index < 50; ++index) {
    store_->execute_transaction({{compare_revision("key", 0)}, {{"key", ""}}},
                                [&](const TransactionResult& result) { outcomes.push_back(result.outcome); });
  }
  ASSERT_TRUE(loop_.run_until([&] { return outcomes.size() == 50; }, kCallbackTimeout));
  EXPECT_THAT(outcomes, testing::Contains(kApplied).Times(1));
  EXPECT_THAT(outcomes, testing::Contains(kRejected).Times(49));
}

class EtcdFailoverTest : public StoreTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, EtcdFailoverTest, testing::Values(SIGKILL, SIGSTOP));

TEST_P(EtcdFailoverTest, WritesAfterRaftLeaderFails) {
  open_etcd(3);
  const TransactionResult created = execute_transaction({.puts = {{"before", ""}}});
  ASSERT_EQ(created.outcome, kApplied);
  etcd_->signal_leader(GetParam());
  const TimePoint fault_time = Clock::now();
  TransactionResult result;
  while (result.outcome == kUnknown && Clock::now() < fault_time + kCallbackTimeout) {
    result = execute_transaction({{compare_revision("before", created.revision)}, {{"after", ""}}});
  }
  EXPECT_EQ(result.outcome, kApplied);
  RecordProperty("failover_seconds", std::to_string(to_seconds(Clock::now() - fault_time)));
}

TEST_F(StoreTest, ReportsUnreachableMember) {
  open_etcd(1);
  ASSERT_EQ(execute_transaction({.puts = {{"key", ""}}}).outcome, kApplied);
  EtcdOptions options = etcd_->get_options();
  etcd_->signal_leader(SIGKILL);
  options.request_timeout = 200ms;
  store_ = *open_etcd_store(options, make_executor());
  const TransactionResult result = execute_transaction({.puts = {{"key", ""}}});
  EXPECT_EQ(result.outcome, kUnknown);
  EXPECT_THAT(result.error, HasError(ErrorCode::kUnavailable, "no etcd member"));
}

}  // namespace
}  // namespace lockstep
