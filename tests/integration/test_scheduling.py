"""The scheduling policy on real clusters. Processes run until the test creates their release file."""

import os
import time

import pytest

import lockstep
from support.cluster import ClusterClient, get_gang_stage, run_lockstep, wait_until
from support.python_client import connect_test_module

SLOT_COUNT = 4
WAIT_SCRIPT = 'until [ -e "$0" ]; do sleep 0.02; done'


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=2, slot_count=SLOT_COUNT // 2)


@pytest.fixture
def client(cluster):
    with connect_test_module(cluster, __name__) as client:
        yield client


def submit_gang(cluster, rank_count, release_file, *options):
    command = ["sh", "-c", WAIT_SCRIPT, release_file]
    return cluster.submit_program("--ranks", rank_count, *options, "--", *command)


def submit_tasks(client, release_files, **options):
    """Submit one task for each file. The task's output is its index."""

    def wait_for_release(index):
        while not os.path.exists(release_files[index]):
            time.sleep(0.02)
        return index

    tasks = client.parallelize(range(len(release_files)), len(release_files)).map(wait_for_release)
    return tasks.submit(lockstep.JobOptions(shows_progress=False, max_user_failures=1, **options))


def wait_for_slots(cluster, job_id, slot_count):
    wait_until(lambda: cluster.get_job(job_id)["used_slot_count"] == slot_count)


def wait_for_reason(cluster, job_id, text):
    wait_until(lambda: text in get_gang_stage(cluster.get_job(job_id))["wait_reason"], description=text)


def sort_by_allocation_time(cluster, job_ids):
    def get_allocation_time(job_id):
        (attempt,) = get_gang_stage(cluster.wait_for_job(job_id))["attempts"]
        assert attempt["state"] == "committed"
        return attempt["allocation_time"]

    return sorted(job_ids, key=get_allocation_time)


def test_gangs_start_by_priority_then_fair_share_then_age(cluster, tmp_path):
    run_lockstep("cluster", "add-user", "--directory", cluster.directory, "idle-user")
    idle_user = ClusterClient(cluster.directory / "users/idle-user/client.toml")
    cluster.wait_for_running_attempt(submit_gang(cluster, SLOT_COUNT, tmp_path / "release"))
    older, newer = (submit_gang(cluster, SLOT_COUNT, tmp_path) for _ in range(2))
    of_idle_user = submit_gang(idle_user, SLOT_COUNT, tmp_path)
    urgent = submit_gang(cluster, SLOT_COUNT, tmp_path, "--priority", 1)
    (tmp_path / "release").touch()
    # `older` has begun to accumulate, so only a higher priority overtakes it.
    expected_order = [urgent, older, of_idle_user, newer]
    assert sort_by_allocation_time(cluster, sorted(expected_order)) == expected_order


def test_gang_preempts_tasks_of_lower_priority_without_failing_them(cluster, client, tmp_path):
    tasks = submit_tasks(client, [tmp_path / "release"] * SLOT_COUNT)
    wait_for_slots(cluster, tasks.job_id, SLOT_COUNT)
    cluster.run("run", "--ranks", 3, "--priority", 1, "--", "true")
    (tmp_path / "release").touch()
    assert tasks.collect() == list(range(SLOT_COUNT))
    metrics = cluster.get_status()["metrics"]
    assert (metrics["lockstep_task_evictions_total"], metrics["lockstep_task_failures_total"]) == (3, 0)


def test_blocked_gang_accumulates_slots_before_later_gangs(cluster, client, tmp_path):
    tasks = submit_tasks(client, [tmp_path / "first"] * 3 + [tmp_path / "last"])
    wait_for_slots(cluster, tasks.job_id, SLOT_COUNT)
    large = submit_gang(cluster, SLOT_COUNT, tmp_path)
    small = submit_gang(cluster, 2, tmp_path)
    (tmp_path / "first").touch()
    wait_for_reason(cluster, large, "has accumulated 3 of 4 slots")
    wait_for_reason(cluster, small, "waiting for 2 slots behind")
    assert cluster.get_job(large)["used_slot_count"] == 0
    (tmp_path / "last").touch()
    assert sort_by_allocation_time(cluster, [small, large]) == [large, small]


def test_reservation_admits_tasks_but_no_gang_that_it_could_not_preempt(cluster, client, tmp_path):
    stream = client.create_stream("scan")
    doubled = stream.to_dataset().map(lambda number: 2 * number)
    sums = doubled.map_gang(lambda gang, numbers: [sum(numbers)], 3, reserves_slots=True)
    scan = sums.submit(lockstep.JobOptions(priority=1))
    wait_for_reason(cluster, scan.job_id, "has reserved 3 slots")
    other_gang = submit_gang(cluster, 2, tmp_path)
    wait_for_reason(cluster, other_gang, "has accumulated 1 of 2 slots")
    borrowers = submit_tasks(client, [tmp_path / "release"] * SLOT_COUNT)
    wait_for_slots(cluster, borrowers.job_id, SLOT_COUNT)
    with stream.open_writer() as writer:
        for number in range(10):
            writer.append(number)
    stream.seal()
    assert sum(scan.collect()) == 90
    (tmp_path / "release").touch()
    assert borrowers.collect() == list(range(SLOT_COUNT))
    assert sort_by_allocation_time(cluster, [other_gang, scan.job_id]) == [scan.job_id, other_gang]


def test_queue_timeout_fails_the_job_with_its_wait_reason(cluster, tmp_path):
    cluster.wait_for_running_attempt(submit_gang(cluster, 3, tmp_path / "release"))
    job = cluster.wait_for_job(submit_gang(cluster, 2, tmp_path, "--queue-timeout", 0.3))
    assert job["state"] == "failed"
    assert "queue_timeout of 0.3 s: first in the queue; has accumulated 1 of 2 slots" in job["error_message"]


def test_gang_waits_for_its_labelled_worker_without_blocking_others(cluster, tmp_path):
    definition_file = cluster.directory / "cluster.toml"
    definition_file.write_text(definition_file.read_text().replace("[]", '["", "gpu"]'))
    cluster.restart_node("worker-2")
    refusal = cluster.run("run", "--ranks", 3, "--labels", "gpu", "--", "true", check=False)
    assert "exceeds the 2 slots of the cluster's workers with labels 'gpu'" in refusal.stderr

    cluster.kill_node("worker-2")
    labelled = submit_gang(cluster, 2, tmp_path, "--labels", "gpu")
    wait_for_reason(cluster, labelled, "the live workers with labels 'gpu' have 0")
    cluster.run("run", "--ranks", 2, "--", "true")
    cluster.start()
    attempt = get_gang_stage(cluster.wait_for_job(labelled))["attempts"][-1]
    assert (attempt["state"], [rank["worker_id"] for rank in attempt["ranks"]]) == ("committed", [2, 2])


def test_schedule_benchmark_reports_queue_times_and_start_rate(start_cluster):
    options = ["--seconds", 2, "--mean-process-seconds", 0.2, "--users", 3, "--empty-tasks", 200]
    report = start_cluster().run_json("bench", "schedule", *options)
    assert {"tasks", "1-8 ranks"} <= {entry["job_class"] for entry in report["queue_times"]}
    assert report["empty_tasks"]["task_starts_per_second"] > 0
