// Reads of another rank's input without staging.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "collectives/algorithms/two_level.h"
#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

/// Affects only the calling thread.
void forbid_process_reads() {
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(instructions), instructions};
  LOCKSTEP_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  LOCKSTEP_CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

TEST(ProcessReadTest, StagesInputsIfOneRankMayNotReadOtherProcesses) {
  EXPECT_OK(run_gang({{3}}, [](Communicator& communicator) -> Status {
    if (communicator.rank() == 1) forbid_process_reads();
    for (uint32_t seed = 0; seed < 3; ++seed) {
      LOCKSTEP_RETURN_IF_ERROR(
          CheckedCollective(communicator, CollectiveKind::kAllToAll, 50'000, BufferKind::kHeap, seed)
              .run_and_check());
    }
    return {};
  }));
}

/// Two ranks of one node, which progress only when the test resumes them. Rank 0 scatters a private input.
class DirectAccessTest : public testing::Test {
 protected:
  static constexpr size_t kBlockSizeBytes = 100'000;

  struct Rank {
    std::optional<Endpoint> endpoint;
    std::optional<Context> context;
    std::vector<std::byte> output{kBlockSizeBytes};
    Operation operation;
    Task task;
  };

  void SetUp() override {
    const NodeFiles files = create_node_files(2).value();
    for (uint32_t index = 0; index < 2; ++index) {
      Rank& rank = ranks_[index];
      CommunicatorOptions options;
      Endpoint& endpoint =
          rank.endpoint.emplace(Topology(index, {2}, 0), NodeMemory::map_file(files.memory.get(), 2).value(),
                                StatusPage::map_file(files.status_page.get(), 2).value(), options);
      rank.context.emplace(endpoint, endpoint.topology, endpoint.memory, /*communicator_id=*/0);
      ASSERT_OK(prepare_operation({CollectiveKind::kScatter, input_, rank.output}, rank.context->topology,
                                  rank.operation));
    }
    // The first collective probes the permission.
    start_scatter(0);
    start_scatter(1);
    while (resume_rank(0) || resume_rank(1)) {
    }
    if (ranks_[0].context->memory->get_node_control().permitted_reader_count != 2)
      GTEST_SKIP() << "process_vm_readv is forbidden";
    // Rank 1 is then suspended before its read, and rank 0 in the barrier that follows.
    start_scatter(1);
    start_scatter(0);
  }

  void start_scatter(uint32_t index) {
    ranks_[index].task = execute_collective(*ranks_[index].context, ranks_[index].operation);
  }
  bool resume_rank(uint32_t index) { return ranks_[index].context->executor.resume_ready_tasks(); }

  std::vector<std::byte> input_{2 * kBlockSizeBytes};
  std::array<Rank, 2> ranks_;
};

TEST_F(DirectAccessTest, ReadsTheInputWithoutStaging) {
  input_.back() = std::byte{7};
  resume_rank(1);
  EXPECT_TRUE(ranks_[1].task.is_done());
  EXPECT_EQ(ranks_[1].output.back(), std::byte{7});
}

TEST_F(DirectAccessTest, DoesNotCompleteAfterTheOwnerOfTheInputHasFailed) {
  ranks_[0].context->local.abandon_operation();
  while (resume_rank(1)) {
  }
  EXPECT_FALSE(ranks_[1].task.is_done());
}

TEST_F(DirectAccessTest, RejectsAnotherProcessWithTheSamePid) {
  ++ranks_[0].context->memory->get_rank_control(0).process.token;
  resume_rank(1);
  EXPECT_FALSE(ranks_[1].task.is_done());
  EXPECT_THAT(ranks_[1].context->executor.status(),
              HasError(ErrorCode::kAborted, "rank 1 cannot read the input of rank 0"));
}

}  // namespace
}  // namespace lockstep::collectives
