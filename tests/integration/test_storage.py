"""Replication, repair, deletion and stream recovery on a real cluster, observed through files and the CLI."""

import contextlib
import random
import shutil
import signal
import sys
from collections import defaultdict

import lockstep
import pytest

from support.cluster import get_gang_stage, run_cluster, run_program, wait_until

WORKER_NAMES = [f"worker-{number}" for number in range(1, 7)]  # Enough to replace every holder of a block.
DATASET_REPLICA_COUNT = 3
STREAM_REPLICA_COUNT = 3
BLOCK_HEADER_SIZE_BYTES = 64

# Dies right after the acknowledgement of its records, while their segment is open.
CRASHING_WRITER = """
import os, signal, sys
sys.path.insert(0, sys.argv[1])
import lockstep
writer = lockstep.connect().create_stream("scan", is_raw=True).open_writer("receiver")
for index in range(1000):
    writer.append(b"%d" % index)
writer.flush()
os.kill(os.getpid(), signal.SIGKILL)
"""
CRASHING_WRITER_RECORDS = [b"%d" % index for index in range(1000)]


class Storage:
    """A cluster, a client of it, and the block files that were created since this object."""

    def __init__(self, cluster, output_directory):
        self.cluster = cluster
        self.client = self.connect_client()
        self.export_file = output_directory / "export"
        self._earlier_blocks = set()
        self._earlier_blocks = set(self.list_holders())

    def connect_client(self):
        """A client keeps its uploaded programs in the cluster for 20 s, or until it is destroyed."""
        return lockstep.connect(self.cluster.client_file, options=lockstep.JobOptions(shows_progress=False))

    def list_holders(self):
        """Return the names of the workers that have each block file."""
        holders = defaultdict(list)
        for path in sorted(self.cluster.directory.glob("data/*/storage/*")):
            is_replica = path.suffix in (".block", ".pooled") and not path.name.startswith("0" * 16)
            if is_replica and path.name not in self._earlier_blocks:
                holders[path.name].append(path.parents[1].name)
        return holders

    def count_replicas(self):
        return {block: len(holders) for block, holders in self.list_holders().items()}

    def wait_for_only_block(self, replica_count=STREAM_REPLICA_COUNT):
        """Return a block and its holders, once the blocks of abandoned writes are deleted."""
        wait_until(lambda: list(self.count_replicas().values()) == [replica_count])
        ((block, holders),) = self.list_holders().items()
        return block, holders

    def get_replica_path(self, worker_name, block):
        return self.cluster.get_data_directory(worker_name) / "storage" / block

    def read_replicas(self, block):
        """Return the content of each replica. A replica that is deleted meanwhile is omitted."""
        contents = []
        for worker_name in WORKER_NAMES:
            path = self.get_replica_path(worker_name, block)
            with contextlib.suppress(FileNotFoundError):
                contents.append(path.read_bytes()[BLOCK_HEADER_SIZE_BYTES:])
        return contents

    def corrupt_replica(self, worker_name, block):
        with self.get_replica_path(worker_name, block).open("r+b") as file:
            file.seek(BLOCK_HEADER_SIZE_BYTES + 100)
            file.write(b"corrupt")

    def wipe_workers(self, worker_names):
        for worker_name in worker_names:
            self.cluster.kill_node(worker_name)
        for worker_name in worker_names:
            shutil.rmtree(self.cluster.get_data_directory(worker_name))
        self.cluster.start()

    def write_stream(self, records, name="scan"):
        stream = self.client.create_stream(name, is_raw=True)
        with stream.open_writer() as writer:
            for record in records:
                writer.append(record)
        stream.seal()
        return records

    def run_crashing_writer(self):
        package_parent = f"{lockstep.__path__[0]}/.."
        arguments = [sys.executable, "-c", CRASHING_WRITER, package_parent]
        result = run_program(*arguments, client_file=self.cluster.client_file, check=False)
        assert result.returncode == -signal.SIGKILL, result.stderr

    def run_export(self, name="scan", **options):
        arguments = ["data", "export", name, "--format", "lines", "--output", self.export_file]
        return self.cluster.run(*arguments, **options)

    def export_records(self, name="scan"):
        self.run_export(name)
        records = self.export_file.read_bytes().splitlines()
        self.export_file.unlink()
        return records

    def get_worker_state(self, worker_name):
        return self.cluster.get_status()["workers"][WORKER_NAMES.index(worker_name)]["state"]


def generate_records(record_count, size_bytes=100_000):
    generator = random.Random(record_count)
    return [generator.randbytes(size_bytes // 2).hex().encode() for _ in range(record_count)]


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    """One cluster serves all tests, because a new leader neither repairs nor deletes for 10 s."""
    with run_cluster(tmp_path_factory, worker_count=len(WORKER_NAMES), slot_count=2) as cluster:
        yield cluster


@pytest.fixture
def storage(module_cluster, tmp_path):
    storage = Storage(module_cluster, tmp_path)
    with storage.client:
        yield storage
        module_cluster.start()
        for dataset in storage.client.list_datasets():
            storage.client.delete_dataset(dataset.name)


def test_replica_of_a_dead_worker_is_replaced_and_the_surplus_deleted_when_it_returns(storage):
    records = storage.write_stream(generate_records(1))
    block, holders = storage.wait_for_only_block()
    content = storage.read_replicas(block)[0]

    storage.cluster.kill_node(holders[0])
    assert storage.export_records() == records
    wait_until(lambda: storage.read_replicas(block) == [content] * (STREAM_REPLICA_COUNT + 1))

    storage.cluster.start()
    wait_until(lambda: storage.read_replicas(block) == [content] * STREAM_REPLICA_COUNT)
    assert storage.export_records() == records


def test_data_survives_the_loss_of_every_original_disk_in_turn(storage):
    records = storage.write_stream(generate_records(1))
    block, holders = storage.wait_for_only_block()
    for worker_name in holders:
        storage.wipe_workers([worker_name])
        wait_until(lambda: len(storage.list_holders()[block]) == STREAM_REPLICA_COUNT)
    assert storage.export_records() == records


def test_corrupt_replica_is_never_returned_and_is_repaired(storage):
    records = storage.write_stream(generate_records(1))
    block, _ = storage.wait_for_only_block()
    intact_replicas = storage.read_replicas(block)
    for replica_index in range(STREAM_REPLICA_COUNT):
        worker_name = storage.list_holders()[block][replica_index]
        storage.corrupt_replica(worker_name, block)
        assert storage.export_records() == records
        # The export may have read another replica. A restarted worker verifies all of its own.
        storage.cluster.restart_node(worker_name)
        wait_until(lambda: storage.read_replicas(block) == intact_replicas)


def test_worker_with_an_old_disk_neither_revives_deleted_data_nor_loses_newer_data(storage, tmp_path):
    storage.write_stream(generate_records(1), "old")
    old_block, (worker_name, *_) = storage.wait_for_only_block()
    directory = storage.cluster.get_data_directory(worker_name) / "storage"
    storage.cluster.kill_node(worker_name)
    shutil.copytree(directory, tmp_path / "snapshot")
    storage.cluster.start()
    storage.client.delete_dataset("old")
    # Consecutive segments use different workers, so the restored one loses some of these.
    streams = {name: storage.write_stream(generate_records(2), name) for name in WORKER_NAMES}

    storage.cluster.kill_node(worker_name)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "snapshot", directory)
    storage.cluster.start()

    wait_until(lambda: old_block not in storage.count_replicas())
    wait_until(lambda: set(storage.count_replicas().values()) == {STREAM_REPLICA_COUNT})
    names = [dataset.name for dataset in storage.client.list_datasets()]
    assert {name: storage.export_records(name) for name in names} == streams


def test_drained_workers_can_be_destroyed_while_a_stream_is_open(storage):
    records = generate_records(2)
    stream = storage.client.create_stream("scan", is_raw=True)
    with stream.open_writer() as writer:
        writer.append(records[0])
        writer.flush()
        _, holders = storage.wait_for_only_block()
        worker_ids = [WORKER_NAMES.index(worker_name) + 1 for worker_name in holders]
        for worker_id in worker_ids:
            storage.cluster.run("drain", worker_id)
        wait_until(lambda: all(storage.get_worker_state(worker_name) == "drained" for worker_name in holders))
        for worker_name in holders:
            storage.cluster.kill_node(worker_name)
            assert not list(storage.cluster.get_data_directory(worker_name).glob("storage/*.block"))
        writer.append(records[1])
    assert storage.export_records() == records
    for worker_id in worker_ids:
        storage.cluster.run("drain", worker_id, "--cancel")


def test_stream_continues_while_a_replica_holder_is_paused(storage):
    records = generate_records(3) + generate_records(5, 17_000_000)  # Each large record fills a segment.
    with storage.client.create_stream("scan", is_raw=True).open_writer() as writer:
        writer.append(records[0])
        writer.flush()
        _, (worker_name, *_) = storage.wait_for_only_block()
        storage.cluster.pause_node(worker_name)
        for record in records[1:]:
            writer.append(record)
    assert storage.export_records() == records
    storage.cluster.resume_node(worker_name)


def test_replacement_writer_continues_after_the_acknowledged_records_of_a_crashed_one(storage):
    storage.run_crashing_writer()
    with storage.client.create_stream("scan", is_raw=True).open_writer("receiver", 990) as writer:
        for record in CRASHING_WRITER_RECORDS[990:] + [b"new"]:
            writer.append(record)
    assert storage.export_records() == CRASHING_WRITER_RECORDS + [b"new"]


def test_open_segment_is_recovered_after_its_writer_and_one_replica_crash(storage):
    storage.run_crashing_writer()
    storage.cluster.kill_node(next(iter(storage.list_holders().values()))[0])
    storage.client.create_stream("scan").seal()
    assert storage.export_records() == CRASHING_WRITER_RECORDS


def test_lost_sealed_segment_is_named_by_export_and_by_jobs(storage):
    storage.write_stream(generate_records(1))
    block, holders = storage.wait_for_only_block()
    block_id = block.removesuffix(".block")
    storage.wipe_workers(holders)

    options = lockstep.JobOptions(queue_timeout_seconds=1, shows_progress=False)
    job = storage.client.load_dataset("scan", is_raw=True).map(len).submit(options)
    result = storage.run_export(check=False)

    assert result.returncode == 1 and block_id in result.stderr and "'scan'" in result.stderr
    assert not list(storage.export_file.parent.iterdir())
    with pytest.raises(lockstep.JobFailedError, match=f'stream "scan" is unreadable: block {block_id}'):
        job.wait()


def test_cli_lists_exports_and_deletes_data(storage):
    records = storage.write_stream(generate_records(3), "scans/1")
    with storage.connect_client() as client:
        client.load_dataset("scans/1", is_raw=True).map(bytes.upper).save("results/1", is_raw=True)

    datasets = storage.cluster.run_json("data", "list")["datasets"]
    assert [(entry["name"], entry["is_stream"], entry["record_count"]) for entry in datasets] == [
        ("results/1", False, 3),
        ("scans/1", True, 3),
    ]
    listing = storage.cluster.run("data", "list", "scans/").stdout
    assert "sealed stream" in listing and "results/1" not in listing
    assert storage.export_records("results/1") == [record.upper() for record in records]
    storage.cluster.run("data", "export", "scans/1", "--output", storage.export_file)
    expected_content = b"".join(len(record).to_bytes(4, "little") + record for record in records)
    assert "already exists" in storage.run_export("results/1", check=False).stderr
    assert storage.export_file.read_bytes() == expected_content

    for name in ("scans/1", "results/1"):
        storage.cluster.run("data", "delete", name)
        assert f"dataset '{name}' does not exist" in storage.run_export(name, check=False).stderr
    assert storage.export_file.read_bytes() == expected_content
    wait_until(lambda: not storage.list_holders())


def test_ended_job_keeps_only_its_output_until_that_is_deleted(storage):
    def save_checkpoints(gang, records):
        for round_number in range(gang.restore_checkpoint().round_number + 1, 5):
            gang.save_checkpoint(round_number, rank_state=bytes(100_000))
            assert (gang.attempt_number, round_number) != (1, 3), "injected failure"
        return [b"result"] if gang.rank == 0 else []

    with storage.connect_client() as client:
        numbers = client.parallelize(range(100), 2).repartition(2)
        assert list(numbers.map_gang(save_checkpoints, rank_count=4).submit().read_output()) == [b"result"]
    block, _ = storage.wait_for_only_block(DATASET_REPLICA_COUNT)
    assert b"result" in storage.read_replicas(block)[0]

    job_id = storage.cluster.list_jobs()[-1]["job_id"]
    storage.cluster.run("job", "delete-output", job_id)
    result = storage.cluster.run("job", "export", job_id, "--output", storage.export_file, check=False)
    assert "was deleted" in result.stderr
    wait_until(lambda: not storage.list_holders())


def test_job_frees_its_outputs_once_all_are_collected(storage):
    with storage.connect_client() as client:
        job = client.submit(client.parallelize([bytearray(b"a")]), client.parallelize([2]))
        job.collect(0)[0].clear()
        assert job.collect(1) == [2]
    assert job.collect(0) == list(job.read_output(0)) == [b"a"]
    del job  # Its connection leases the blocks that it has read.
    wait_until(lambda: not storage.list_holders())


def test_open_segment_is_recovered_after_every_node_crashes(start_cluster, tmp_path):
    storage = Storage(start_cluster(worker_count=3), tmp_path)
    storage.run_crashing_writer()
    for node_name in storage.cluster.list_node_names():
        storage.cluster.kill_node(node_name)
    storage.cluster.start()
    storage.client.create_stream("scan").seal()
    assert storage.export_records() == CRASHING_WRITER_RECORDS


@pytest.mark.parametrize("replica_count, old_disk_count", [(2, 1), (2, 2), (3, 2), (3, 3)])
def test_open_segment_on_old_disks_is_recovered_or_reported_lost(
    start_cluster, tmp_path, replica_count, old_disk_count
):
    cluster = start_cluster(worker_count=replica_count + 1)  # The default factor leaves one worker spare.
    storage = Storage(cluster, tmp_path)
    for worker_name in WORKER_NAMES[: replica_count + 1]:
        shutil.copytree(cluster.get_data_directory(worker_name) / "storage", tmp_path / worker_name)
    storage.run_crashing_writer()
    for node_name in cluster.list_node_names():
        cluster.kill_node(node_name)
    for worker_name in next(iter(storage.list_holders().values()))[:old_disk_count]:
        shutil.rmtree(cluster.get_data_directory(worker_name) / "storage")
        shutil.move(tmp_path / worker_name, cluster.get_data_directory(worker_name) / "storage")
    cluster.start()
    storage.client.create_stream("scan").seal()

    result = storage.run_export(check=False)
    if old_disk_count == replica_count and result.returncode != 0:
        assert "records of writer 'receiver' from sequence number" in result.stderr
    else:  # A writer that found a replica slow may have repeated its records on other workers.
        assert result.returncode == 0, result.stderr
        assert storage.export_file.read_bytes().splitlines() == CRASHING_WRITER_RECORDS


def test_full_disk_is_reported_and_the_job_continues_after_a_deletion(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, start_arguments=["--storage-quota-bytes", 3_000_000])
    storage = Storage(cluster, tmp_path)
    records = storage.write_stream(generate_records(20))
    job = storage.client.parallelize([2_000_000]).map_gang(lambda _, sizes: map(bytes, sizes), 1).submit()

    def get_abort_reason():
        attempts = get_gang_stage(cluster.get_job(job.job_id))["attempts"]
        return attempts and attempts[0]["abort_reason"]

    assert "worker 1: the disk is full" in wait_until(get_abort_reason, interval_seconds=0.2)
    assert storage.export_records() == records
    cluster.run("data", "delete", "scan")
    assert job.collect() == [bytes(2_000_000)]
