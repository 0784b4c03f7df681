"""`etcd backup` writes a complete and intact backup, or keeps the earlier one."""

import shutil
from collections.abc import Callable
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from faults.etcd_client import EtcdClient
from integration.test_recovery_procedures import (
    find_manual_arguments, force_new_cluster, read_datasets, save_dataset, terminate_node
)
from support.cluster import LocalCluster, run_lockstep, wait_until

StartCluster = Callable[..., LocalCluster]
DATASET_NAME = "dataset-of-the-backup"
DATABASE_PATTERN, LOG_PATTERN = "member/snap/db", "member/wal/*.wal"


def run_backup(cluster: LocalCluster, check: bool = True) -> CompletedProcess[str]:
    return run_lockstep(*find_manual_arguments("etcd backup"), cwd=cluster.directory, check=check)


def read_backup_files(cluster: LocalCluster) -> dict[Path, tuple[int, int]]:
    """Return the inode and the modification time of each file."""
    paths = filter(Path.is_file, (cluster.directory / "BACKUP").rglob("*"))
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in paths}


def stop_and_corrupt_member(cluster: LocalCluster, file_pattern: str) -> None:
    """Flip one bit of each occurrence of DATASET_NAME in a file of etcd-1."""
    [path] = cluster.get_data_directory("etcd-1").glob(file_pattern)
    name = DATASET_NAME.encode()
    wait_until(lambda: name in path.read_bytes())
    terminate_node(cluster, "etcd-1")
    path.write_bytes(path.read_bytes().replace(name, bytes([name[0] ^ 1]) + name[1:]))


def restore_three_members(cluster: LocalCluster) -> None:
    cluster.stop()
    for number in (1, 2, 3):
        shutil.rmtree(cluster.get_data_directory(f"etcd-{number}"))
    shutil.copytree(cluster.directory / "BACKUP", cluster.get_data_directory("etcd-1"))
    force_new_cluster(cluster)
    cluster.start()


def test_backup_of_a_lagging_member_has_every_acknowledged_write(start_cluster: StartCluster) -> None:
    cluster = start_cluster(worker_count=1, coordinator_count=3)
    cluster.pause_node("etcd-1")
    save_dataset(cluster, DATASET_NAME)
    cluster.kill_node("etcd-1")
    run_backup(cluster)
    restore_three_members(cluster)
    assert read_datasets(cluster) == [DATASET_NAME]


def test_backup_of_the_killed_raft_leader_waits_for_the_election(start_cluster: StartCluster) -> None:
    cluster = start_cluster(worker_count=1, coordinator_count=3)
    name = f"etcd-{wait_until(EtcdClient(cluster.directory).find_leader_number)}"
    arguments = [argument.replace("etcd-1", name) for argument in find_manual_arguments("etcd backup")]
    cluster.kill_node(name)
    run_lockstep(*arguments, cwd=cluster.directory)


def test_backup_is_refused_without_the_other_members(start_cluster: StartCluster) -> None:
    cluster = start_cluster(worker_count=1, coordinator_count=3)
    cluster.stop()
    assert "start etcd-2 with `lockstep etcd run` first" in run_backup(cluster, check=False).stderr


@pytest.mark.parametrize("file_pattern", [DATABASE_PATTERN, LOG_PATTERN], ids=["database", "log"])
def test_backup_of_a_corrupt_member_has_the_data_of_the_others(
    start_cluster: StartCluster, file_pattern: str
) -> None:
    cluster = start_cluster(worker_count=1, coordinator_count=3)
    save_dataset(cluster, DATASET_NAME)
    stop_and_corrupt_member(cluster, file_pattern)
    run_backup(cluster)
    assert (cluster.get_data_directory("etcd-1") / "replaced-member-1").exists()
    restore_three_members(cluster)
    assert read_datasets(cluster) == [DATASET_NAME]


@pytest.mark.parametrize(
    "file_pattern, message",
    [(DATABASE_PATTERN, "the records in etcd are corrupt"), (LOG_PATTERN, "has no intact record")],
    ids=["database", "log"],
)
def test_backup_of_a_corrupt_single_member_keeps_the_earlier_backup(
    start_cluster: StartCluster, file_pattern: str, message: str
) -> None:
    cluster = start_cluster(worker_count=1)
    terminate_node(cluster, "etcd-1")
    run_backup(cluster)
    backup_files = read_backup_files(cluster)
    cluster.start()
    save_dataset(cluster, DATASET_NAME)
    stop_and_corrupt_member(cluster, file_pattern)
    result = run_backup(cluster, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert read_backup_files(cluster) == backup_files
