"""Accounts, preemption and storage quotas on a real cluster."""

import os
import time

import pytest

import lockstep
from support.cluster import ClusterClient, get_gang_stage, wait_until
from support.python_client import connect_test_module


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=2, slot_count=2)


def test_administrator_manages_accounts_whose_guarantee_preempts_any_priority(cluster):
    cluster.run("cluster", "add-user", "--directory", cluster.directory, "alice")
    alice = ClusterClient(cluster.directory / "users/alice/client.toml")
    refusal = alice.run("account", "set", "i13", "--users", "alice", "--slots", 4, check=False)
    assert refusal.returncode == 1 and "only an administrator" in refusal.stderr
    cluster.run("account", "set", "i13", "--users", "alice", "bob,carol", "--storage-bytes", "2TB")
    cluster.run("account", "set", "i13", "--slots", 2, "--maximum-priority", -1)
    assert alice.run_json("account", "list")["accounts"] == [
        dict(
            name="i13",
            users=["alice", "bob", "carol"],
            guaranteed_slot_count=2,
            used_slot_count=0,
            maximum_priority=-1,
            storage_quota_bytes=2 * 10**12,
            stored_bytes=0,
        )
    ]
    assert "alice,bob,carol" in cluster.run("status").stdout

    victim = cluster.submit_program("--ranks", 4, "--priority", 100, "--max-attempts", 2, "--", "sleep", 600)
    cluster.wait_for_running_attempt(victim)
    assert "the job has priority -1" in alice.run("run", "--ranks", 2, "--", "true").stderr
    cluster.wait_for_running_attempt(victim, attempt_number=2)
    attempt = get_gang_stage(cluster.get_job(victim))["attempts"][0]
    assert attempt["is_preempted"] and "that its account guarantees" in attempt["abort_reason"]

    cluster.run("account", "delete", "i13")
    assert cluster.get_status()["accounts"] == []
    assert "does not exist" in cluster.run("account", "delete", "i13", check=False).stderr


def test_preempted_gang_resumes_from_its_checkpoint_after_the_leader_is_killed(cluster, tmp_path):
    def count_rounds(gang, _):
        state = {"total": 0}
        for _ in gang.iterate_rounds(2, rank_state=state, checkpoint_interval=1):
            while state["total"] > 0 and not os.path.exists(tmp_path / "release"):
                time.sleep(0.02)
            state["total"] += gang.allreduce(1)
        yield int(state["total"]), gang.attempt_number

    with connect_test_module(cluster, __name__) as client:
        job = client.parallelize([0]).map_gang(count_rounds, 4).submit()
        wait_until(lambda: get_gang_stage(cluster.get_job(job.job_id))["acknowledged_round"] == 1)
        claimant = cluster.submit_program("--ranks", 1, "--priority", 1, "--", "sleep", 600)
        cluster.wait_for_running_attempt(claimant)
        cluster.kill_node("coordinator-1")
        cluster.restart_node("coordinator-1")
        (tmp_path / "release").touch()
        cluster.run("job", "cancel", claimant)
        assert job.collect() == [(8, 2)] * 4


def test_full_quota_refuses_new_data_but_no_record_of_an_open_stream(cluster):
    cluster.run("account", "set", "all", "--users", "*", "--storage-bytes", 1000)
    with connect_test_module(cluster, __name__) as client:
        stream = client.create_stream("open")
        with stream.open_writer() as writer:
            writer.append(b"first")
            client.parallelize([os.urandom(2000)]).save("large")
            assert "reached its storage quota" in " ".join(cluster.get_status()["warnings"])
            writer.append(b"second")
        stream.seal()
        assert stream.to_dataset().collect() == [b"first", b"second"]
        with pytest.raises(lockstep.LockstepError, match="storage quota of 1000 bytes"):
            client.parallelize([1]).save("refused")
        with pytest.raises(lockstep.LockstepError, match="storage quota of 1000 bytes"):
            client.create_stream("new").open_writer()
        cluster.run("data", "delete", "large")
        client.parallelize([1]).save("accepted")
