// Jobs whose processes only sleep, and the users that submit them.
#pragma once

#include "lockstep/client.h"
#include "lockstep/program.h"

namespace lockstep::load {

/// Returns a job with one task for each of `durations`.
Job make_sleeping_task_job(std::span<const Duration> durations);
/// Its ranks do not use the runtime, like those of an MPI program.
Job make_plain_gang_job(uint32_t rank_count, Duration duration);
/// These two run the calling program, which passes make_load_function_registry() to serve_functions.
Job make_sleeping_gang_job(uint32_t rank_count, Duration duration);
Job make_empty_task_job(uint32_t task_count);
FunctionRegistry make_load_function_registry();

/// Returns one client for each of `user_count` distinct users. Requires an administrator's `cluster_file`.
Result<std::vector<std::unique_ptr<Client>>> connect_users(
    const std::filesystem::path& cluster_file, uint32_t user_count,
    Duration request_timeout = ClientOptions().request_timeout);

}  // namespace lockstep::load
