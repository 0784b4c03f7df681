"""Real etcd members keep an acknowledged write when one returns with an old, empty or corrupt disk."""

import shutil

import pytest

from faults.etcd_client import EtcdClient
from support.cluster import is_process_running, run_lockstep, run_program, wait_until

KEY = "test/acknowledged"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1, coordinator_count=3)


def start_member(cluster, number, *options):
    """Start only this member, with an empty log file."""
    arguments = ["etcd", "run", "--config", cluster.directory / f"nodes/etcd-{number}.toml", *options]
    with open(cluster.directory / f"logs/etcd-{number}.log", "w") as log:
        return cluster.start_command(*arguments, stdout=log, stderr=log)


def save_disk(cluster, node_name):
    cluster.kill_node(node_name)
    run_program("cp", "--archive", cluster.get_data_directory(node_name), cluster.get_data_directory("saved"))
    cluster.start()


def replace_disk(cluster, node_name, disk):
    shutil.rmtree(cluster.get_data_directory(node_name))
    if disk == "old":
        cluster.get_data_directory("saved").rename(cluster.get_data_directory(node_name))


def assert_all_members_have_the_key(etcd):
    for number in (1, 2, 3):
        wait_until(lambda: etcd.has_key(number, KEY), description=f"member {number} has {KEY}")


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_member_without_its_data_does_not_vote_with_a_lagging_member(cluster, disk):
    """Without the guard, members 2 and 3 elect a leader that lacks the write."""
    etcd = EtcdClient(cluster.directory)
    save_disk(cluster, "etcd-2")
    cluster.kill_node("etcd-3")
    wait_until(lambda: etcd.put_key(1, KEY))
    cluster.kill_node("etcd-2")
    cluster.kill_node("etcd-1")
    replace_disk(cluster, "etcd-2", disk)

    for number in (2, 3):
        start_member(cluster, number)
        wait_until(lambda: "member 1 does not answer" in cluster.read_log(f"etcd-{number}"))
    assert [etcd.get_member_id(number) for number in (2, 3)] == [None, None]

    start_member(cluster, 1)
    assert_all_members_have_the_key(etcd)
    cluster.run("run", "--ranks", 1, "--", "true")


def test_member_is_replaced_on_request_and_after_corruption(cluster):
    etcd = EtcdClient(cluster.directory)
    wait_until(lambda: etcd.put_key(1, KEY))
    old_ids = [wait_until(lambda: etcd.get_member_id(number)) for number in (1, 2)]

    run_lockstep("etcd", "replace", "--config", cluster.directory / "nodes/etcd-1.toml")
    cluster.kill_node("etcd-2")
    (cluster.get_data_directory("etcd-2") / "member/snap/db").write_bytes(b"corrupt" * 10_000)
    cluster.start()

    assert_all_members_have_the_key(etcd)
    assert {wait_until(lambda: etcd.get_member_id(number)) for number in (1, 2)}.isdisjoint(old_ids)


def test_override_recovers_from_the_loss_of_two_disks(cluster):
    etcd = EtcdClient(cluster.directory)
    wait_until(lambda: etcd.put_key(1, KEY))
    # The override discards the entries after the commit index on disk, which lags by one write.
    wait_until(lambda: etcd.put_key(1, "test/latest"))
    for number in (3, 2, 1):
        cluster.kill_node(f"etcd-{number}")
    for number in (2, 3):
        replace_disk(cluster, f"etcd-{number}", "empty")
        start_member(cluster, number)

    start_member(cluster, 1, "--force-new-cluster")
    assert_all_members_have_the_key(etcd)


def test_single_member_refuses_an_empty_disk(start_cluster):
    cluster = start_cluster(worker_count=1)
    cluster.kill_node("etcd-1")
    replace_disk(cluster, "etcd-1", "empty")
    assert start_member(cluster, 1).wait(timeout=60) == 1
    assert "holds no etcd data" in cluster.read_log("etcd-1")


def test_coordinator_stops_when_a_single_member_has_lost_a_commit(start_cluster):
    cluster = start_cluster(worker_count=1)
    save_disk(cluster, "etcd-1")
    cluster.run("run", "--ranks", 1, "--", "true")
    cluster.kill_node("etcd-1")
    replace_disk(cluster, "etcd-1", "old")

    start_member(cluster, 1)
    cluster.start_command("run", "--ranks", 1, "--", "true")
    wait_until(lambda: not is_process_running(cluster.get_node_pid("coordinator-1")))
    assert "etcd has lost acknowledged writes" in cluster.read_log("coordinator-1")
