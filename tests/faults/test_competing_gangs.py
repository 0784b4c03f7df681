"""Gangs that start or recover at the same time neither deadlock nor disturb each other."""

from faults.checker import check_history
from faults.workload_job import DEFAULT_PARAMETERS, WorkloadJob
from support.cluster import get_gang_stage


def test_recovering_gangs_finish_in_turn_when_only_one_fits(cluster):
    script = 'test "$LOCKSTEP_ATTEMPT_NUMBER" -gt 1 || exec sleep 600'
    job_ids = [cluster.submit_program("--ranks", 16, "--", "sh", "-c", script) for _ in range(2)]
    attempts = [cluster.wait_for_running_attempt(job_id) for job_id in job_ids]
    victims = [f"worker-{attempt['ranks'][0]['worker_id']}" for attempt in attempts]
    for fail_node in (cluster.pause_node, cluster.kill_node):
        for victim in victims:
            fail_node(victim)

    jobs = [cluster.wait_for_job(job_id) for job_id in job_ids]
    assert [job["state"] for job in jobs] == ["succeeded"] * 2
    first, second = sorted(
        (get_gang_stage(job)["attempts"][-1] for job in jobs), key=lambda entry: entry["end_time"]
    )
    assert first["end_time"] <= second["allocation_time"]


def test_concurrent_gangs_start_at_their_first_attempt(shared_cluster, tmp_path):
    jobs = [
        WorkloadJob(
            shared_cluster, tmp_path, f"concurrent-{index}", dict(DEFAULT_PARAMETERS, rank_count=rank_count)
        )
        for index, rank_count in enumerate([9, 9, 9, 3, 2, 20, 20])
    ]
    for job in jobs:
        job.start_client()
    for job in jobs:
        history = job.wait_for_client()
        job.delete_stream()
        assert check_history(history) == [] and len(history.get_attempts()) == 1
