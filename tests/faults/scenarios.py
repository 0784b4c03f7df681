"""The scenarios of faults.campaign. Each takes a JobRunner and the command's options."""

import contextlib
import itertools
import os
import subprocess
import sys
import time
from collections import Counter

from faults import link_load
from faults.checker import check_causes, check_history, is_launch_undelivered
from faults.fault_plan import GANG_PHASES, FaultPlan, draw_plan
from faults.history import read_history
from faults.image_trial import ImageTrials
from faults.leaks import check_for_leaks, count_resources, count_resources_and_blocks
from faults.namespace_cluster import is_repair_complete, pause_processes
from faults.workload_job import DEFAULT_PARAMETERS, draw_parameters
from support.cluster import wait_until

SHORT_PAUSE_SECONDS = 0.5
SATURATED_LINK_MEGABITS_PER_SECOND = 200
# The initial windows of a few connections then fill a queue of several seconds at once.
LARGE_MTU_BYTES = 60_000


def run_background_job(runner, generator, **overrides):
    parameters = draw_parameters(generator, rank_count=generator.randint(1, 7), round_delay_milliseconds=150)
    runner.run_job("background", parameters | overrides).delete_stream()


def run_background_load(runner, options, **overrides):
    return runner.repeat_in_background(
        lambda generator: run_background_job(runner, generator, **overrides), options.background_jobs
    )


def iterate_within_limits(options):
    deadline = time.monotonic() + options.seconds
    for index in range(options.count):
        if time.monotonic() >= deadline:
            return
        yield index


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


def run_image_faults(runner, options):
    """Reconstructions from each source in turn, with the faults of --plans or else with random faults."""
    trials = ImageTrials(runner)
    random_plans = (
        draw_plan(runner.generator, is_repair_complete(runner.cluster))
        for _ in iterate_within_limits(options)
    )
    with run_background_load(runner, options):
        for plan, source in zip(options.plans or random_plans, itertools.cycle(options.sources)):
            trials.run_trial(plan, source)


def run_leak_test(runner, options):
    """Cancelled and killed gangs beside completed ones. No node restarts, which would free its resources."""
    overrides = dict(keeps_output=False, keeps_task_output=False, round_delay_milliseconds=0)
    with check_for_leaks(runner, count_resources_and_blocks), run_background_load(
        runner, options, **overrides
    ):
        for index in iterate_within_limits(options):
            plan = FaultPlan(
                runner.generator.choice(GANG_PHASES), [("cancel_job", "kill_process")[index % 2]]
            )
            runner.run_trial(plan, draw_parameters(runner.generator, **overrides)).delete_stream()


def saturate_machines(network, machines):
    """The processes end with the campaign's PID namespace."""
    for machine, peer in zip(machines, machines[1:] + machines[:1]):
        network.limit_bandwidth(machine, SATURATED_LINK_MEGABITS_PER_SECOND)
        command = [
            sys.executable,
            link_load.__file__,
            network.get_address(machine),
            network.get_address(peer),
        ]
        subprocess.Popen([*network.get_command_prefix(machine), *command])
    for _ in os.sched_getaffinity(0):
        subprocess.Popen(["sh", "-c", "while :; do :; done"])


def run_saturation_test(runner, options):
    """Saturated CPUs and links, and short pauses of a node and its processes. Nothing may abort."""
    cluster = runner.cluster
    machines = cluster.heads + cluster.workers
    saturate_machines(cluster.network, machines)
    violations, leaders = [], []
    start_time = time.monotonic()

    def run_job(generator):
        job = runner.run_job("saturated", draw_parameters(generator, rank_count=14, element_count=500_000))
        history = job.read_history()
        if len(history.get_attempts()) != 1:
            violations.append(f"the gang of {job.name} was aborted")
        if any(stage.get("retried_task_count") for stage in history.get_job()["stages"]):
            violations.append(f"a task of {job.name} was retried")
        job.delete_stream()

    with runner.repeat_in_background(run_job, thread_count=2):
        for _ in iterate_within_limits(options):
            with pause_processes(cluster.list_node_pids(runner.generator.choice(cluster.nodes))):
                time.sleep(SHORT_PAUSE_SECONDS)
            time.sleep(SHORT_PAUSE_SECONDS)
            leaders.append((cluster.find_leader_number(), wait_until(cluster.etcd.find_leader_number)))
    sent_megabits = sum(map(cluster.network.count_sent_bytes, machines)) * 8e-6
    capacity = SATURATED_LINK_MEGABITS_PER_SECOND * len(machines) * (time.monotonic() - start_time)
    if len(set(leaders)) > 1:
        violations.append(f"the (coordinator, etcd) leaders changed: {sorted(set(leaders))}")
    if failure_count := cluster.get_status()["metrics"]["lockstep_task_failures_total"]:
        violations.append(f"{failure_count} tasks failed")
    runner.record_check(
        "saturation", violations, pause_count=len(leaders), link_utilization=sent_megabits / capacity
    )


@contextlib.contextmanager
def limit_link(network, worker, queue_seconds):
    """Give the worker a link of 10 Mbit/s with 100 ms of delay in each direction."""
    with network.limit_bandwidth_temporarily(worker, 10, queue_seconds), network.delay_packets(worker, 0.1):
        yield


def run_slow_link_test(runner, options):
    """A gang on all workers, one of which has a slow or lossy link. Nothing may abort."""
    cluster = runner.cluster
    parameters = dict(DEFAULT_PARAMETERS, rank_count=len(cluster.workers) * cluster.slot_count, round_count=4)
    for worker in cluster.workers:
        cluster.network.set_mtu(worker, LARGE_MTU_BYTES)
    slowdowns = [
        lambda worker: limit_link(cluster.network, worker, queue_seconds=0.1),
        lambda worker: limit_link(cluster.network, worker, queue_seconds=5),
        lambda worker: cluster.network.limit_bandwidth_temporarily(worker, 10, queue_seconds=0.1),
        lambda worker: cluster.network.limit_bandwidth_temporarily(worker, 10, queue_seconds=5),
        lambda worker: cluster.network.lose_packets(worker, loss_percent=5),
    ]
    for _, slow_link in zip(iterate_within_limits(options), itertools.cycle(slowdowns)):
        worker = runner.generator.choice(cluster.workers)
        with cluster.record_fault("slowdown", [worker]), slow_link(worker):
            runner.run_job("slow", parameters).delete_stream()


def check_aborts_and_quarantines(runner):
    cluster = runner.cluster
    changes = cluster.read_coordinator_events("worker health changed")
    quarantines = [change for change in changes if change["health"] == "quarantined"]
    aborts = list(cluster.read_coordinator_events("attempt fenced"))
    node_stops = list(cluster.read_log_events(cluster.workers, "gang aborted"))
    histories = map(read_history, (runner.directory / "history").glob("*.jsonl"))
    starts_by_job = {history.find_job_id(): history.select_events("rank_started") for history in histories}
    for abort in aborts:
        if is_launch_undelivered(abort, node_stops, starts_by_job.get(abort["job_id"], [])):
            attempts = cluster.get_job(abort["job_id"])["stages"][abort["stage_index"]]["attempts"]
            abort["is_unlaunched"] = any(
                attempt["attempt_number"] == abort["attempt_number"] and not attempt["wire_up_seconds"]
                for attempt in attempts
            )
    runner.record_check("causes", list(check_causes(cluster.faults, aborts, quarantines)))
