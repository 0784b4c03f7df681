"""A flipped bit in the database of one of three etcd members loses nothing and stops no coordinator."""

import base64
import os
import re
import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from subprocess import Popen

import pytest

from faults.etcd_client import EtcdClient, encode_base64
from support.cluster import LocalCluster, list_child_pids, run_lockstep, wait_until

MEMBER_NUMBERS = (1, 2, 3)
COORDINATOR_NAMES = [f"coordinator-{number}" for number in MEMBER_NUMBERS]
KEY, VALUE = "test/constant", "intact value"
# Each pattern follows the key in etcd's KeyValue message, and ends with the byte to corrupt.
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
REVISION_PATTERN = rb"\x10" + VARINT + rb"\x18."
VALUE_PATTERN = rb"\x10" + VARINT + rb"\x18" + VARINT + rb"\x20" + VARINT + rb"\x2a" + VARINT + rb"."


@pytest.fixture
def cluster(start_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return start_cluster(worker_count=1, slot_count=1, coordinator_count=3)


def read_entry(cluster: LocalCluster, number: int, key: str) -> dict[str, str] | None:
    response = EtcdClient(cluster.directory).send_request(number, "kv/range", key=encode_base64(key))
    return response and response.get("kvs", [None])[0]


def flip_bits(cluster: LocalCluster, number: int, key: str, pattern: bytes) -> None:
    """Corrupt every version of `key` in the database file of a member that is stopped or paused."""
    with open(cluster.get_data_directory(f"etcd-{number}") / "member/snap/db", "r+b") as database:
        for match in re.finditer(re.escape(key.encode()) + pattern, database.read(), re.DOTALL):
            os.pwrite(database.fileno(), bytes([match.group()[-1] ^ 1]), match.end() - 1)


def corrupt_entry(cluster: LocalCluster, number: int, key: str, pattern: bytes) -> None:
    """Corrupt `key` on a running member, whose guard is paused."""
    intact_entry = wait_until(lambda: read_entry(cluster, number, key))
    [pid] = list_child_pids(cluster.get_node_pid(f"etcd-{number}"))

    def try_corruption() -> bool:
        """Fail if etcd has the entry in a write buffer, or is moving it to another page."""
        os.kill(pid, signal.SIGSTOP)
        flip_bits(cluster, number, key, pattern)
        os.kill(pid, signal.SIGCONT)
        return wait_until(lambda: read_entry(cluster, number, key)) != intact_entry

    wait_until(try_corruption)


@contextmanager
def pause_guard(cluster: LocalCluster, number: int) -> Iterator[None]:
    """Postpone the repair of a member, whose etcd continues."""
    os.kill(cluster.get_node_pid(f"etcd-{number}"), signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.get_node_pid(f"etcd-{number}"), signal.SIGCONT)


def start_coordinators(cluster: LocalCluster) -> list[Popen[str]]:
    files = [cluster.directory / f"nodes/{name}.toml" for name in COORDINATOR_NAMES]
    return [cluster.start_command("coordinator", "--config", path, stderr=None) for path in files]


def store_value(cluster: LocalCluster) -> None:
    fields = dict(key=encode_base64(KEY), value=encode_base64(VALUE))
    wait_until(lambda: EtcdClient(cluster.directory).send_request(1, "kv/put", **fields))


def read_values(cluster: LocalCluster) -> list[str | None]:
    entries = [read_entry(cluster, number, KEY) for number in MEMBER_NUMBERS]
    return [entry and base64.b64decode(entry["value"]).decode() for entry in entries]


def wait_for_repair(cluster: LocalCluster, key: str, intact_number: int) -> None:
    intact_entry = wait_until(lambda: read_entry(cluster, intact_number, key))
    wait_until(lambda: all(read_entry(cluster, number, key) == intact_entry for number in MEMBER_NUMBERS))
    assert not any(cluster.get_data_directory(f"etcd-{intact_number}").glob("replaced-member-*"))


@pytest.mark.parametrize(
    "key, pattern",
    [("coordinator/sequence", REVISION_PATTERN), ("coordinator/witnesses", VALUE_PATTERN)],
    ids=["revision", "witnesses"],
)
def test_new_leader_commits_on_the_intact_members(cluster: LocalCluster, key: str, pattern: bytes) -> None:
    wait_until(lambda: read_entry(cluster, 1, key))
    for name in COORDINATOR_NAMES:
        cluster.kill_node(name)
    corrupt_number = wait_until(EtcdClient(cluster.directory).find_leader_number)
    with pause_guard(cluster, corrupt_number):
        corrupt_entry(cluster, corrupt_number, key, pattern)
        coordinators = start_coordinators(cluster)
        client = cluster.start_command("run", "--detach", "--ranks", 1, "--", "true")
        wait_until(lambda: any(process.poll() is not None for process in [client, *coordinators]))
        assert [process.poll() for process in [client, *coordinators]] == [0, None, None, None]
    cluster.kill_node(f"etcd-{corrupt_number}")
    for process in coordinators:
        process.kill()
        process.wait()
    start_coordinators(cluster)
    assert [job["job_id"] for job in cluster.list_jobs()] == [int(client.stdout.read())]


@pytest.mark.parametrize("pattern", [REVISION_PATTERN, VALUE_PATTERN], ids=["revision", "value"])
def test_corrupt_member_is_replaced(cluster: LocalCluster, pattern: bytes) -> None:
    store_value(cluster)
    intact_entry = wait_until(lambda: read_entry(cluster, 1, KEY))
    corrupt_number = wait_until(EtcdClient(cluster.directory).find_leader_number)
    with pause_guard(cluster, corrupt_number):
        corrupt_entry(cluster, corrupt_number, KEY, pattern)
    wait_until(lambda: all(read_entry(cluster, number, KEY) == intact_entry for number in MEMBER_NUMBERS))
    archives = cluster.directory.glob("data/etcd-*/replaced-member-*")
    assert [path.parent.name for path in archives] == [f"etcd-{corrupt_number}"]
    cluster.run("run", "--ranks", 1, "--", "true")


def test_no_member_is_replaced_while_the_other_two_differ(cluster: LocalCluster) -> None:
    store_value(cluster)
    cluster.kill_node("etcd-3")
    with pause_guard(cluster, 1):
        corrupt_entry(cluster, 1, KEY, VALUE_PATTERN)
    shutil.rmtree(cluster.get_data_directory("etcd-3"))
    configuration_file = cluster.directory / "nodes/etcd-3.toml"
    guard = cluster.start_command("etcd", "run", "--config", configuration_file)
    line = next(line for line in guard.stderr if " differ" in line or "replacing etcd member" in line)
    assert "the data of etcd-1 and etcd-2 differ" in line
    result = run_lockstep("etcd", "replace", "--config", configuration_file, check=False)
    assert "the data of etcd-1 and etcd-2 differ" in result.stderr
    assert read_values(cluster) == ["hntact value", VALUE, None]


def test_intact_member_is_not_replaced_by_two_equally_corrupt_ones(cluster: LocalCluster) -> None:
    key = "coordinator/workers/0000000001"
    for name in COORDINATOR_NAMES:
        cluster.kill_node(name)
    with pause_guard(cluster, 1), pause_guard(cluster, 2):
        with pause_guard(cluster, 3):
            for number in (1, 2):
                corrupt_entry(cluster, number, key, VALUE_PATTERN)
        wait_until(lambda: re.search("member is corrupt|member is kept", cluster.read_log("etcd-3")))
    assert "member is corrupt" not in cluster.read_log("etcd-3")
    wait_for_repair(cluster, key, intact_number=3)


def test_empty_member_joins_beside_a_corrupt_raft_leader(cluster: LocalCluster) -> None:
    key = "coordinator/workers/0000000001"
    cluster.kill_node("etcd-3")
    shutil.rmtree(cluster.get_data_directory("etcd-3"))
    corrupt_number = wait_until(EtcdClient(cluster.directory).find_leader_number)
    intact_number = 3 - corrupt_number
    with pause_guard(cluster, corrupt_number):
        corrupt_entry(cluster, corrupt_number, key, VALUE_PATTERN)
    cluster.start_command("etcd", "run", "--config", cluster.directory / "nodes/etcd-3.toml", stderr=None)
    wait_for_repair(cluster, key, intact_number)


def test_member_that_is_corrupt_outside_the_digest_is_not_copied(cluster: LocalCluster) -> None:
    store_value(cluster)
    cluster.kill_node("etcd-3")
    shutil.rmtree(cluster.get_data_directory("etcd-3"))
    with pause_guard(cluster, 1), pause_guard(cluster, 2):
        corrupt_entry(cluster, 1, "coordinator/workers/0000000001", VALUE_PATTERN)
        corrupt_entry(cluster, 2, KEY, VALUE_PATTERN)
    guard = cluster.start_command("etcd", "run", "--config", cluster.directory / "nodes/etcd-3.toml")
    line = next(line for line in guard.stderr if " differ" in line or "replacing etcd member" in line)
    assert "the data of etcd-1 and etcd-2 differ" in line
