// The client and the stage program of tests/integration/test_jobs.py.
//
//   job_program JOB [PARAMETERS [PROCESS_COUNT]]
//
// JOB is one of the graphs in make_job, or the name of a function that runs as the only stage. The program
// prints the job's ID, and then the last stage's records, one on each line.

#include <cstdlib>

#include "functions.h"
#include "lockstep/client.h"

namespace lockstep::testing {
namespace {

constexpr char kAttachArgument[] = "--attach";

/// Returns the numbers below `end` in 7 partitions.
Input make_number_input(int end) {
  UploadedDataset dataset{std::vector<std::vector<std::string>>(7)};
  for (int number = 0; number < end; ++number)
    dataset.partitions[number % 7].push_back(std::to_string(number));
  return {std::move(dataset)};
}

Stage make_summing_gang(Input input, uint32_t rank_count) {
  return {.kind = StageKind::kGang,
          .function = "sum_inputs",
          .inputs = {std::move(input), {make_number_input(10).source, /*is_broadcast=*/true}},
          .process_count = rank_count};
}

/// `stage` has the command's arguments.
Job make_job(Stage stage) {
  Job job{.name = stage.function};
  const Stage squares{.function = "square_numbers", .inputs = stage.inputs};
  if (job.name == "shuffle") {
    const StageIndex shuffle = job.add_stage({.function = "partition_by_remainder",
                                              .parameters = stage.parameters,
                                              .inputs = {{job.add_stage(squares)}},
                                              .output_partition_count = 5});
    stage = {.function = "sum_numbers", .inputs = {{shuffle}}};
  } else if (job.name == "gang_between_tasks") {
    const StageIndex gang = job.add_stage(make_summing_gang({job.add_stage(squares)}, stage.process_count));
    stage = {.function = "sum_numbers", .inputs = {{gang, /*is_broadcast=*/true}}, .process_count = 1};
  } else if (job.name == "gang_of_large_records") {
    const StageIndex records = job.add_stage({.function = "write_large_records", .process_count = 1});
    stage = make_summing_gang({records}, stage.process_count);
  } else if (job.name == "write_pairs_with_checkpoints" || stage.parameters == "combined_header") {
    stage.output_partition_count = 2;
    const StageIndex gang = job.add_stage(stage);
    stage = {.function = "write_pair_values", .inputs = {{gang}}};
  } else if (job.name == "stream") {
    job.add_stage({.kind = StageKind::kService,
                   .function = "append_to_stream",
                   .parameters = stage.parameters,
                   .process_count = 1});
    const StageIndex consumer =
        job.add_stage({.function = "square_numbers", .inputs = {{StreamSource{stage.parameters}}}});
    stage = make_summing_gang({consumer}, stage.process_count);
  } else if (job.name == "run_command") {
    job.add_stage({.kind = StageKind::kService,
                   .function = job.name,
                   .parameters = stage.parameters,
                   .process_count = 1});
    stage = {.function = "write_pid", .process_count = 1};
  } else if (job.name == "keep_state") {
    job.add_stage(
        {.kind = StageKind::kService,
         .function = "keep_state",
         .process_count = stage.process_count,
         .stateful_service = StatefulService{.state_name = "test", .required_labels = {"gateway"}}});
    stage = {.function = "write_pid", .process_count = 1};
  } else if (job.name == "attached_iteration") {
    stage.kind = StageKind::kGang;
    stage.program = {.arguments = {kAttachArgument}, .uses_runtime = false};
  } else if (job.name == "restore_array_after_worker_loss" || job.name == "write_input_as_header") {
    stage.minimum_rank_count = 1;
  } else if (job.name == "reuse_memory_with_fewer_ranks") {
    stage.minimum_rank_count = 1;
    stage.inputs.clear();
  } else if (job.name == "deviate_in_last_rank") {
    stage.max_attempts = 1;
    if (stage.parameters == "hang") stage.collective_timeout = std::chrono::seconds(2);
  }
  stage.is_output = true;
  job.add_stage(std::move(stage));
  return job;
}

Status run_job(const FunctionRegistry& registry, std::span<char*> arguments) {
  const Stage stage{
      .kind = registry.gang_functions.contains(arguments[1]) ? StageKind::kGang : StageKind::kTask,
      .function = arguments[1],
      .parameters = arguments.size() > 2 ? arguments[2] : "0",
      .inputs = {make_number_input(1000)},
      .process_count = static_cast<uint32_t>(arguments.size() > 3 ? parse_number(arguments[3]) : 0)};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  if (stage.function == "stream") LOCKSTEP_RETURN_IF_ERROR(client->create_stream(stage.parameters));
  const Job job = make_job(stage);
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  fmt::print("{}\n", job_id);
  std::fflush(stdout);
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, client->wait_for_job(job_id, std::chrono::minutes(2)));
  LOCKSTEP_RETURN_IF_ERROR(info.error);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output,
                            client->open_output(job_id, {static_cast<uint32_t>(job.stages.size() - 1)}));
  return output->visit_records([](ByteSpan record) {
    fmt::print("{}\n", to_string_view(record));
    return Status();
  });
}

}  // namespace
}  // namespace lockstep::testing

int main(int argument_count, char** arguments) {
  using namespace lockstep::testing;
  lockstep::FunctionRegistry registry;
  register_task_functions(registry);
  register_gang_functions(registry);
  register_retained_memory_functions(registry);
  register_round_loop_functions(registry);
  const bool attaches = argument_count > 1 && std::string_view(arguments[1]) == kAttachArgument;
  if (!attaches) lockstep::serve_functions(registry);
  LOCKSTEP_CHECK(argument_count > 1);
  const lockstep::Status status = attaches ? lockstep::run_gang_function(iterate_with_checkpoints)
                                           : run_job(registry, {arguments, arguments + argument_count});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
