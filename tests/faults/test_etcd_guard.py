"""Real etcd members keep an acknowledged write when one returns with an old, empty or corrupt disk."""

import os
import shutil
import signal
import socket

import pytest

from faults.etcd_client import EtcdClient
from support.cluster import (
    is_process_running, list_child_pids, make_environment, run_lockstep, run_program, wait_until
)
from support.python_client import connect_test_module

KEY = "test/acknowledged"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1, coordinator_count=3)


def start_member(cluster, number, *options):
    """Start only this member, with an empty log file."""
    arguments = ["etcd", "run", "--config", cluster.directory / f"nodes/etcd-{number}.toml", *options]
    with open(cluster.directory / f"logs/etcd-{number}.log", "w") as log:
        return cluster.start_command(*arguments, stdout=log, stderr=log, env=make_environment())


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

    for _ in range(2):
        run_lockstep("etcd", "replace", "--config", cluster.directory / "nodes/etcd-1.toml")
    assert len(list(cluster.get_data_directory("etcd-1").glob("replaced-member-*/snap/db"))) == 2
    cluster.kill_node("etcd-2")
    (cluster.get_data_directory("etcd-2") / "member/snap/db").write_bytes(b"corrupt" * 10_000)
    cluster.start()

    assert_all_members_have_the_key(etcd)
    assert {wait_until(lambda: etcd.get_member_id(number)) for number in (1, 2)}.isdisjoint(old_ids)


def test_simultaneous_replacements_run_one_after_the_other(cluster):
    etcd = EtcdClient(cluster.directory)
    wait_until(lambda: etcd.put_key(1, KEY))
    old_ids = [wait_until(lambda: etcd.get_member_id(number)) for number in (2, 3)]
    files = [cluster.directory / f"nodes/etcd-{number}.toml" for number in (2, 3)]
    commands = [cluster.start_command("etcd", "replace", "--config", path) for path in files]
    errors = [command.communicate()[1] for command in commands]
    assert "" in errors and all(error == "" or "cannot replace" in error for error in errors), errors
    assert_all_members_have_the_key(etcd)
    for number, old_id, error in zip((2, 3), old_ids, errors):
        assert (wait_until(lambda: etcd.get_member_id(number)) != old_id) == (error == "")


def test_replacement_is_refused_while_the_etcd_of_another_member_is_paused(cluster):
    [pid] = list_child_pids(cluster.get_node_pid("etcd-3"))
    os.kill(pid, signal.SIGSTOP)
    result = run_lockstep("etcd", "replace", "--config", cluster.directory / "nodes/etcd-1.toml", check=False)
    assert "does not apply writes" in result.stderr
    wait_until(lambda: EtcdClient(cluster.directory).put_key(1, KEY))


def test_member_with_a_copy_of_another_members_directory_is_replaced(cluster):
    etcd = EtcdClient(cluster.directory)
    cluster.kill_node("etcd-3")
    wait_until(lambda: etcd.put_key(1, KEY))
    cluster.stop()
    replace_disk(cluster, "etcd-2", "empty")
    run_program("cp", "--archive", cluster.get_data_directory("etcd-1"), cluster.get_data_directory("etcd-2"))
    cluster.start()
    assert_all_members_have_the_key(etcd)


def install_etcd_wrapper(monkeypatch, directory, script):
    """Put a shell script in front of etcd, which it can call as $etcd."""
    directory.mkdir()
    (directory / "etcd").write_text(f"#!/bin/sh\netcd={shutil.which('etcd')}\n{script}\n")
    (directory / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)


def test_configuration_errors_do_not_replace_an_intact_member(cluster, monkeypatch, tmp_path):
    etcd = EtcdClient(cluster.directory)
    member_id = wait_until(lambda: etcd.get_member_id(2))
    cluster.kill_node("etcd-2")

    with monkeypatch.context() as patch:
        install_etcd_wrapper(patch, tmp_path / "unknown-flag", 'exec $etcd --unknown-flag "$@"')
        assert start_member(cluster, 2).wait(timeout=60) == 1
        assert "does not start with an empty data directory either" in cluster.read_log("etcd-2")

    with monkeypatch.context() as patch:
        script = 'case "$*" in --version) echo Version: 3.3.0;; *=trial*) exec $etcd "$@";; *) exit 1;; esac'
        install_etcd_wrapper(patch, tmp_path / "earlier-version", script)
        guard = start_member(cluster, 2)
        wait_until(lambda: "has version 3.3, but" in cluster.read_log("etcd-2"))
        guard.terminate()
        guard.wait(timeout=60)

    with monkeypatch.context() as patch:
        script = f'mkdir {tmp_path}/has-failed && exit 1; exec $etcd "$@"'
        install_etcd_wrapper(patch, tmp_path / "transient-failure", script)
        patch.setenv("ETCD_NAME", "inherited")
        patch.setenv("ETCD_FORCE_NEW_CLUSTER", "true")
        start_member(cluster, 2)
    wait_until(lambda: "etcd member is serving" in cluster.read_log("etcd-2"))
    assert wait_until(lambda: etcd.get_member_id(2)) == member_id
    assert not list(cluster.get_data_directory("etcd-2").glob("replaced-member*"))


def test_etcd_inherits_no_proxy_variable(start_cluster, monkeypatch, tmp_path):
    install_etcd_wrapper(monkeypatch, tmp_path / "wrapper", f'env > {tmp_path}/variables; exec $etcd "$@"')
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("HTTPS_PROXY", "https_proxy", "ALL_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        start_cluster(worker_count=1).run("run", "--ranks", 1, "--", "true")
    assert "_proxy=" not in (tmp_path / "variables").read_text().lower()


def test_etcd_version_selects_flags_or_is_refused(start_cluster, monkeypatch, tmp_path):
    def report_version(version):
        return f'[ "$1" = --version ] && exec echo etcd Version: {version}\n'

    with monkeypatch.context() as patch:
        script = 'case "$*" in *--experimental*) exit 1;; esac\n'
        script += 'exec $etcd $(echo "$@" | sed s/--peer-skip/--experimental-peer-skip/)'
        install_etcd_wrapper(patch, tmp_path / "later", report_version("3.7.0") + script)
        cluster = start_cluster(worker_count=1)
    cluster.kill_node("etcd-1")
    install_etcd_wrapper(monkeypatch, tmp_path / "earlier", report_version("3.3.27"))
    assert start_member(cluster, 1).wait(timeout=60) == 1
    assert "has version 3.3, expected 3.4 or later" in cluster.read_log("etcd-1")


def test_space_alarm_is_reported_to_clients_and_can_be_cleared(start_cluster):
    cluster = start_cluster(worker_count=1)
    etcd = EtcdClient(cluster.directory)
    alarm = dict(action="ACTIVATE", alarm="NOSPACE", memberID=wait_until(lambda: etcd.get_member_id(1)))
    wait_until(lambda: etcd.send_request(1, "maintenance/alarm", **alarm))
    wait_until(lambda: "etcd is full" in cluster.read_log("coordinator-1"))
    client = cluster.start_command("run", "--ranks", 1, "--", "true")
    assert any("NOSPACE" in line for line in client.stderr)
    run_lockstep("etcd", "reclaim", "--config", cluster.directory / "nodes/etcd-1.toml")
    cluster.run("run", "--ranks", 1, "--", "true")


def test_backup_of_one_member_restores_the_metadata(cluster):
    with connect_test_module(cluster, __name__) as client:
        client.parallelize(range(100), 2).save("before-backup")
        wait_until(lambda: EtcdClient(cluster.directory).put_key(1, KEY))
        save_disk(cluster, "etcd-1")
        client.parallelize(range(5), 1).save("after-backup")

    cluster.stop()
    for number, disk in enumerate(["old", "empty", "empty"], 1):
        replace_disk(cluster, f"etcd-{number}", disk)
    survivor = start_member(cluster, 1, "--force-new-cluster")
    wait_until(lambda: "etcd member is serving" in cluster.read_log("etcd-1"))
    survivor.terminate()
    survivor.wait(timeout=60)
    cluster.start()

    with connect_test_module(cluster, __name__) as client:
        assert [dataset.name for dataset in client.list_datasets()] == ["before-backup"]
        assert client.load_dataset("before-backup").collect() == list(range(100))


def test_override_recovers_from_the_loss_of_two_disks(cluster):
    etcd = EtcdClient(cluster.directory)
    # Without a later write, such as a coordinator's heartbeat, the commit index on disk stays before the key.
    for number in (1, 2, 3):
        cluster.kill_node(f"coordinator-{number}")
    wait_until(lambda: etcd.put_key(1, KEY))
    for number in (3, 2, 1):
        cluster.kill_node(f"etcd-{number}")
    for number in (2, 3):
        replace_disk(cluster, f"etcd-{number}", "empty")
        start_member(cluster, number)

    start_member(cluster, 1, "--force-new-cluster")
    assert_all_members_have_the_key(etcd)


@pytest.mark.parametrize("restarts_survivor", [False, True])
def test_member_that_crashed_while_it_joined_the_survivor_joins_later(
    cluster, monkeypatch, tmp_path, restarts_survivor
):
    etcd = EtcdClient(cluster.directory)
    wait_until(lambda: etcd.put_key(1, KEY))
    cluster.stop()
    for number in (2, 3):
        replace_disk(cluster, f"etcd-{number}", "empty")
    survivor = start_member(cluster, 1, "--force-new-cluster")
    wait_until(lambda: "etcd member is serving" in cluster.read_log("etcd-1"))
    with monkeypatch.context() as patch:
        script = '[ "$1" = --version ] && exec $etcd "$@"; kill -KILL $$'
        install_etcd_wrapper(patch, tmp_path / "crash", script)
        assert start_member(cluster, 2).wait(timeout=60) == 1
    if restarts_survivor:
        survivor.terminate()
        survivor.wait(timeout=60)
        start_member(cluster, 1)
    for number in (2, 3):
        start_member(cluster, number)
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
