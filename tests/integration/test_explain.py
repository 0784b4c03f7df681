"""`lockstep job explain`."""

import time

import lockstep
import pytest

from support.cluster import wait_until


def get_phases(explanation):
    return {phase["name"].split(": ")[-1]: phase for phase in explanation["phases"]}


def test_explanation_names_the_phases_and_the_busy_worker_after_a_failover(start_cluster):
    def compute_unevenly(gang, records):
        list(records)
        gang.end_phase("input")
        work_seconds = 1.5 if gang.rank == 2 else 0.05
        end_time = time.process_time() + work_seconds
        while time.process_time() < end_time:
            pass
        gang.end_phase("work")
        gang.barrier()
        yield gang.rank

    cluster = start_cluster(slot_count=1)
    with lockstep.connect(cluster.client_file) as client:
        numbers = client.parallelize(range(8), partition_count=4).map(abs).repartition(4)
        assert len(numbers.map_gang(compute_unevenly, rank_count=4).collect()) == 4
    job_id = cluster.list_jobs()[-1]["job_id"]
    busy_worker_id = cluster.get_job(job_id)["stages"][-1]["attempts"][-1]["ranks"][2]["worker_id"]
    explanation = cluster.run_json("job", "explain", job_id)

    phases = get_phases(explanation)
    order = ["tasks", "wait for slots", "input", "work", "ranks finish", "commit"]
    end_seconds = [phases[name]["last_seconds"] for name in order]
    assert end_seconds == sorted(end_seconds)
    assert all(0 <= phase["median_seconds"] <= phase["p90_seconds"] <= phase["last_seconds"]
               for phase in phases.values())
    assert phases["work"]["last_seconds"] - phases["input"]["median_seconds"] > 1
    assert sum(explanation["core_shares"].values()) == pytest.approx(1)
    assert explanation["core_shares"]["compute"] > explanation["core_shares"]["communication"]
    assert explanation["slowest_workers"][0]["worker_id"] == busy_worker_id
    assert f"slow worker {busy_worker_id}: " in cluster.run("job", "explain", job_id).stdout

    cluster.restart_node("coordinator-1")
    assert cluster.run_json("job", "explain", job_id) == explanation


def test_explanation_names_the_awaited_job_and_an_aborted_attempt(start_cluster):
    cluster = start_cluster(slot_count=1)
    holder_id = cluster.submit_program("--ranks", 4, "--", "sleep", 1000)
    cluster.wait_for_running_attempt(holder_id)
    script = "[ $LOCKSTEP_ATTEMPT_NUMBER -gt 1 ] || exit 7; head -c 50000000 /dev/zero | sha256sum"
    job_id = cluster.submit_program("--ranks", 4, "--", "sh", "-c", script)
    wait_until(lambda: "slots" in cluster.get_job(job_id)["wait_reason"])
    assert cluster.run_json("job", "explain", job_id)["core_shares"] is None
    cluster.run("job", "cancel", holder_id)
    cluster.wait_for_job(job_id)

    explanation = cluster.run_json("job", "explain", job_id)
    waits = [phase["detail"] for phase in explanation["phases"] if phase["name"].endswith("wait for slots")]
    assert waits[0] == f"job {holder_id} held the slots"
    assert "status 7" in get_phases(explanation)["aborted"]["detail"]
    assert explanation["core_shares"]["compute"] > 0
