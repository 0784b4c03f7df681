"""The scenarios of faults.campaign. Each takes a JobRunner and the command's options."""

import os
import subprocess
import time
from collections import Counter

from faults.checker import check_history
from faults.fault_plan import GANG_PHASES, FaultPlan, draw_plan
from faults.leaks import check_for_leaks, count_resources, count_resources_and_blocks
from faults.namespace_cluster import pause_processes
from faults.workload_job import DEFAULT_PARAMETERS, draw_parameters

SHORT_PAUSE_SECONDS = 0.5
SATURATED_LINK_MEGABITS_PER_SECOND = 200


def run_background_job(runner, generator, **overrides):
    parameters = draw_parameters(generator, rank_count=generator.randint(1, 7), round_delay_milliseconds=150)
    runner.run_job("background", parameters | overrides).delete_stream()


def run_background_load(runner, options):
    return runner.repeat_in_background(
        lambda generator: run_background_job(runner, generator), options.background_jobs
    )


def iterate_within_limits(options):
    deadline = time.monotonic() + options.seconds
    for index in range(options.count):
        if time.monotonic() >= deadline:
            return
        yield index


def is_repair_complete(cluster):
    return cluster.get_status()["metrics"]["lockstep_storage_underreplicated_blocks"] == 0


def check_earlier_jobs(runner, jobs):
    """Check that later faults have not damaged the results of `jobs`, and that no job was created twice."""
    successful_jobs = [job for job in jobs if job.client.returncode == 0]
    violations = [
        f"{job.name}: {text}" for job in successful_jobs for text in check_history(job.repeat_reads())
    ]
    name_counts = Counter(job["name"] for job in runner.cluster.list_jobs())
    violations += [f"{name} was submitted {count} times" for name, count in name_counts.items() if count > 1]
    runner.record_check("earlier jobs", violations)


def run_listed_faults(runner, options):
    """The faults of --plans, in order."""
    with run_background_load(runner, options):
        jobs = [runner.run_trial(plan, DEFAULT_PARAMETERS) for plan in options.plans]
    check_earlier_jobs(runner, jobs)


def run_random_faults(runner, options):
    """Random faults in random phases of random jobs."""
    jobs = []
    with check_for_leaks(runner, count_resources):
        with run_background_load(runner, options):
            for _ in iterate_within_limits(options):
                plan = draw_plan(runner.generator, may_lose_disk=is_repair_complete(runner.cluster))
                jobs.append(runner.run_trial(plan, draw_parameters(runner.generator)))
        check_earlier_jobs(runner, jobs)


def run_timed_faults(runner, options):
    """One persistent fault in each job, alternating with the same job without a fault."""
    for _ in iterate_within_limits(options):
        runner.run_job("baseline", DEFAULT_PARAMETERS).delete_stream()
        plan = draw_plan(runner.generator, may_lose_disk=True)
        runner.run_trial(FaultPlan(plan.phase, plan.kinds[:1]), DEFAULT_PARAMETERS).delete_stream()


def run_leak_test(runner, options):
    """Completed, cancelled and killed gangs in turn. No node restarts, so nothing else frees a resource."""
    with check_for_leaks(runner, count_resources_and_blocks):
        for index in iterate_within_limits(options):
            parameters = draw_parameters(runner.generator, keeps_output=False, keeps_task_output=False)
            kind = (None, "cancel_job", "kill_process")[index % 3]
            plan = FaultPlan(runner.generator.choice(GANG_PHASES), [kind])
            job = runner.run_trial(plan, parameters) if kind else runner.run_job("completed", parameters)
            job.delete_stream()


def run_saturation_test(runner, options):
    """Saturated CPUs and links, and short pauses of a node and its processes. Nothing may abort."""
    cluster, network = runner.cluster, runner.cluster.network
    for machine in cluster.workers:
        network.limit_bandwidth(machine, SATURATED_LINK_MEGABITS_PER_SECOND)
    busy_loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in os.sched_getaffinity(0)]
    violations, leaders, pause_count = [], set(), 0
    start_time = time.monotonic()

    def run_bulk_job(generator):
        job = runner.run_job("bulk", draw_parameters(generator, rank_count=14, element_count=500_000))
        history = job.read_history()
        if len(history.get_attempts()) != 1 or any(
            s.get("retried_task_count") for s in history.get_job()["stages"]
        ):
            violations.append(f"{job.name} was retried")
        job.delete_stream()

    with runner.repeat_in_background(run_bulk_job, thread_count=2):
        for pause_count, _ in enumerate(iterate_within_limits(options), start=1):
            with pause_processes(cluster.list_node_pids(runner.generator.choice(cluster.nodes))):
                time.sleep(SHORT_PAUSE_SECONDS)
            time.sleep(SHORT_PAUSE_SECONDS)
            leaders.add((cluster.find_leader_number(), cluster.etcd.find_leader_number()))
        sent_megabits = sum(map(network.count_sent_bytes, cluster.workers)) * 8e-6
        capacity = SATURATED_LINK_MEGABITS_PER_SECOND * len(cluster.workers) * (time.monotonic() - start_time)
    for process in busy_loops:
        process.kill()
        process.wait()
    if len(leaders) > 1:
        violations.append(f"the (coordinator, etcd) leaders changed: {sorted(leaders, key=str)}")
    runner.record_check("saturation", violations, pause_count=pause_count, link_use=sent_megabits / capacity)
