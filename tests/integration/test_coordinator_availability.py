"""No job, corrupt etcd member or unreachable coordinator leaves the cluster without a usable leader."""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import lockstep

from faults.etcd_client import EtcdClient, encode_base64
from support.cluster import LocalCluster, is_process_running, wait_until
from support.job_program import SubmittedJob


def test_error_text_that_is_not_utf8_fails_only_its_job(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1)
    coordinator_pid = cluster.get_node_pid("coordinator-1")
    job_id = cluster.submit_program("--ranks", 1, "--", "sh", "-c", r"printf 'caf\351' >&2; exit 127")
    wait_until(
        lambda: not is_process_running(coordinator_pid) or "job failed" in cluster.read_log("coordinator-1")
    )
    assert is_process_running(coordinator_pid)
    assert cluster.wait_for_job(job_id)["state"] == "failed"


def test_name_that_is_not_utf8_is_refused(shared_cluster):
    name = os.fsdecode(b"caf\xe9")
    result = shared_cluster.run("run", "--name", name, "--ranks", 1, "--", "true", check=False)
    assert "must be UTF-8" in result.stderr


def test_metric_name_that_is_not_utf8_fails_only_its_job(shared_cluster: LocalCluster) -> None:
    assert "not UTF-8" in SubmittedJob(shared_cluster, "report_latin1_metric").read_error()
    pids = map(shared_cluster.get_node_pid, shared_cluster.list_node_names())
    assert all(map(is_process_running, pids))


def test_new_leader_does_not_use_the_records_of_a_corrupt_etcd_member(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1, coordinator_count=3)
    with lockstep.connect(cluster.client_file) as client:
        stream = client.create_stream("frames", is_raw=True)
        with stream.open_writer() as writer:
            writer.append(b"frame")
        stream.seal()
    (block_file,) = cluster.get_data_directory("worker-1").glob("storage/*.block")
    unique_id = int(block_file.stem.split("-")[1], 16).to_bytes(8, "little")
    member_number = wait_until(EtcdClient(cluster.directory).find_leader_number)
    database_file = cluster.get_data_directory(f"etcd-{member_number}") / "member/snap/db"
    pattern = re.compile(rb"/parts/\d{10}.{0,40}?" + re.escape(unique_id), re.DOTALL)
    with open(database_file, "r+b") as database:
        wait_until(lambda: pattern.search(database_file.read_bytes()))
        # etcd would otherwise reuse a page between the search and the write.
        cluster.pause_node(f"etcd-{member_number}")
        for match in pattern.finditer(database.read()):
            os.pwrite(database.fileno(), bytes([unique_id[0] ^ 1]), match.end() - len(unique_id))
        cluster.resume_node(f"etcd-{member_number}")

    cluster.kill_node(cluster.get_leader_name())
    cluster.run("data", "export", "frames", "--format", "lines", "--output", cluster.directory / "frames")
    assert (cluster.directory / "frames").read_text() == "frame\n"


def test_new_leader_finishes_its_read_while_etcd_compacts_revisions(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1)
    with lockstep.connect(cluster.client_file) as client, ThreadPoolExecutor(64) as executor:
        list(executor.map(client.create_stream, map(str, range(3000))))
    etcd, has_leader = EtcdClient(cluster.directory), threading.Event()

    def compact_revisions():
        while not has_leader.is_set():
            if response := etcd.send_request(1, "kv/put", key=encode_base64("unused")):
                etcd.send_request(1, "kv/compaction", revision=response["header"]["revision"])

    with ThreadPoolExecutor() as executor:
        executor.submit(compact_revisions)
        try:
            cluster.restart_node("coordinator-1")
        finally:
            has_leader.set()
    assert "has been compacted" not in cluster.read_log("coordinator-1")
    with lockstep.connect(cluster.client_file) as client:
        assert len(client.list_datasets()) == 3000


def test_leader_that_no_worker_reaches_yields_to_a_standby(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1, coordinator_count=3)
    (address,) = (entry["address"] for entry in cluster.get_status()["coordinators"] if entry["is_leader"])
    cluster.kill_node("worker-1")
    configuration_file = cluster.directory / "nodes/worker.toml"
    pattern = f'"{address}",|,\\s*"{address}"'
    configuration, count = re.subn(pattern, "", configuration_file.read_text(), count=1)
    assert count == 1
    configuration_file.write_text(configuration)
    process = cluster.start_worker_process(1, "--slots", 1)
    wait_until(lambda: cluster.get_status()["workers"][0]["pid"] == process.pid, timeout_seconds=60)


def test_leader_that_one_of_three_workers_cannot_reach_yields_to_the_standby_that_all_reach(start_cluster):
    cluster = start_cluster(worker_count=3, slot_count=1, coordinator_count=3)
    wait_until(lambda: len(cluster.get_status()["coordinators"]) == 3)
    coordinators = cluster.get_status()["coordinators"]
    address = next(entry["address"] for entry in coordinators if not entry["is_leader"])
    cluster.kill_node("worker-1")
    configuration_file = cluster.directory / "nodes/worker.toml"
    line = f'coordinator_addresses = ["{address}"]'
    configuration, count = re.subn(r"coordinator_addresses = [^]]*]", line, configuration_file.read_text())
    assert count == 1
    configuration_file.write_text(configuration)
    process = cluster.start_worker_process(1, "--slots", 1)
    wait_until(lambda: cluster.get_status()["workers"][0]["pid"] == process.pid, timeout_seconds=60)
    cluster.run("run", "--ranks", 3, "--", "true")
    logs = "".join(cluster.read_log(f"coordinator-{number}") for number in (1, 2, 3))
    assert logs.count("more workers reach a standby") == 1
