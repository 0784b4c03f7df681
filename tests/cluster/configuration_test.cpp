#include "cluster/configuration.h"

#include "cluster/cluster_directory.h"
#include "cluster/etcd_configuration.h"
#include "common/file.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace lockstep {
namespace {

class ConfigurationTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(initialize_cluster_directory(directory_.path(), definition_)); }

  Result<WorkerConfiguration> load_worker(const std::string& leading_lines,
                                          const WorkerOverrides& overrides = {.worker_id = 1,
                                                                              .data_directory = "/d"}) {
    const std::filesystem::path path = get_node_file(directory_.path(), "edited");
    EXPECT_OK(write_file_atomically(
        path, leading_lines + "\n" + *read_file(get_node_file(directory_.path(), "worker"), 4096)));
    return load_worker_configuration(path, overrides);
  }

  TemporaryDirectory directory_;
  ClusterDefinition definition_{.coordinators = {{"first", 7400}, {"192.0.2.2", 7400}, {"first", 7405}},
                                .failure_domain_count = 3};
};

TEST_F(ConfigurationTest, WorkerTimeoutEndsAtItsDocumentedMaximum) {
  const std::filesystem::path path = get_node_file(directory_.path(), "coordinator-1");
  const std::string content = *read_file(path, 4096);
  for (const int milliseconds : {7000, 7001}) {
    ASSERT_OK(write_file_atomically(
        path, fmt::format("worker_timeout_milliseconds = {}\n{}", milliseconds, content)));
    EXPECT_EQ(load_coordinator_configuration(path).ok(), milliseconds == 7000);
  }
}

TEST_F(ConfigurationTest, GeneratedFilesAgree) {
  const auto coordinator = *load_coordinator_configuration(get_node_file(directory_.path(), "coordinator-3"));
  const auto etcd = *load_etcd_configuration(get_node_file(directory_.path(), "etcd-2"));
  const auto client = *load_client_configuration(directory_.path() / "client.toml");
  EXPECT_EQ(coordinator.listen_endpoint, (Endpoint{"0.0.0.0", 7405}));
  EXPECT_EQ(coordinator.advertised_endpoint, client.coordinators[2]);
  EXPECT_EQ(coordinator.etcd_endpoints[1], etcd.get_own_member().client_endpoint);
  EXPECT_EQ(coordinator.data_key, load_worker("")->data_key);
  EXPECT_EQ(coordinator.replication_factor, 2);
  EXPECT_OK(TlsContext::load(client.credentials));
  EXPECT_NE(*read_file(client.credentials.ca_file, 4096), *read_file(etcd.credentials.ca_file, 4096));
}

TEST_F(ConfigurationTest, GeneratedFilesArePrivate) {
  using std::filesystem::perms;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.path())) {
    EXPECT_EQ(entry.status().permissions() & (perms::group_all | perms::others_all), perms::none) << entry;
  }
}

TEST_F(ConfigurationTest, NeverReplacesCredentials) {
  EXPECT_THAT(initialize_cluster_directory(directory_.path(), definition_),
              HasErrorCode(ErrorCode::kAlreadyExists));
  ASSERT_OK(add_user(directory_.path(), {"ada"}));
  EXPECT_THAT(add_user(directory_.path(), {"ada"}), HasErrorCode(ErrorCode::kAlreadyExists));
  EXPECT_THAT(add_user(directory_.path(), {"../ada"}), HasErrorCode(ErrorCode::kInvalidArgument));
}

TEST_F(ConfigurationTest, OverridesReplaceValuesAndAddLabels) {
  const auto worker =
      *load_worker("worker_id = 4\nslot_count = 2\nlabels = ['a']\ndata_directory = '../d'\ninterface = 'lo'",
                   {.slot_count = 3, .labels = {"b"}});
  EXPECT_EQ(worker.worker_id, 4);
  EXPECT_EQ(worker.slot_count, 3);
  EXPECT_THAT(worker.labels, testing::ElementsAre("a", "b"));
  EXPECT_EQ(worker.data_directory, canonical(directory_.path()) / "d");
  EXPECT_EQ(worker.advertised_host, "127.0.0.1");
}

TEST_F(ConfigurationTest, AcceptsAByteOrderMarkAndWindowsLineEndings) {
  EXPECT_EQ(load_worker("\xEF\xBB\xBF# Comment\r\n\r\nslot_count = 5\r")->slot_count, 5);
}

TEST_F(ConfigurationTest, ErrorsNameTheLineAndTheCause) {
  const std::pair<const char*, const char*> cases[] = {
      {"slots = 4", ":1: \"slots\" is an unknown key"},
      {"\nslot_count = '4'", ":2: \"slot_count\" must be an integer"},
      {"gang_port = 70000", "is 70000, but must be from 0 to 65535"},
      {"labels = 'gpu'", "must be an array of strings"},
      {"labels = ['gpu', 1]", "must be an array of strings"},
      {"slot_count: 4", ":1: invalid TOML"},
      {"[worker]", "\"worker\" is an unknown key"},
      {"data_directory = '~/data'", "not expanded"},
      {"interface = 'absent0'", "\"absent0\" has no IPv4 address"}};
  for (const auto& [line, expected_message] : cases) {
    EXPECT_THAT(load_worker(line), HasError(ErrorCode::kInvalidArgument, expected_message));
  }
  EXPECT_THAT(load_worker("", {}), HasError(ErrorCode::kInvalidArgument, "\"worker_id\" is missing"));
}

}  // namespace
}  // namespace lockstep
