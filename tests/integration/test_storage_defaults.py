"""Placement, privacy and space accounting of a cluster with default storage settings."""

import lockstep
import pytest

from support.cluster import run_cluster, run_lockstep, wait_until

QUOTA_BYTES = 40_000_000
QUIET = lockstep.JobOptions(shows_progress=False)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ["--storage-quota-bytes", QUOTA_BYTES]
    with run_cluster(tmp_path_factory, worker_count=12, slot_count=1, start_arguments=arguments) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with lockstep.connect(cluster.client_file, options=QUIET) as client:
        yield client


def test_job_reads_a_dataset_of_another_user_only_while_it_is_shared(cluster, client):
    run_lockstep("cluster", "add-user", "--directory", cluster.directory, "bob")
    for name in ("shared", "shared/result", "shared-not"):
        client.parallelize([name]).save(name)
    with lockstep.connect(cluster.directory / "users/bob", options=QUIET) as other:
        with pytest.raises(lockstep.PermissionDeniedError):
            other.load_dataset("shared")

        cluster.run("data", "share", "--users", "bob,carol", "shared", "--recursive")
        assert [dataset.name for dataset in other.list_datasets()] == ["shared", "shared/result"]
        dataset = other.load_dataset("shared")
        assert dataset.collect() == ["shared"]

        client.unshare_dataset("shared", "bob")
        with pytest.raises(lockstep.PermissionDeniedError, match="has not shared it with 'bob'"):
            dataset.collect()


def test_collect_leaves_no_output(client, cluster, tmp_path):
    assert client.parallelize(range(3)).collect() == [0, 1, 2]
    job_id = client.list_jobs()[-1].job_id
    result = cluster.run("job", "export", job_id, "--output", tmp_path / "output", check=False)
    assert "no committed output" in result.stderr or "was deleted" in result.stderr


def test_closing_a_client_keeps_the_records_of_its_open_writer(cluster, client):
    with lockstep.connect(cluster.client_file) as producer:
        writer = producer.create_stream("unflushed").open_writer()
        writer.append("record")
    stream = client.create_stream("unflushed")
    stream.seal()
    assert stream.to_dataset().collect() == ["record"]


def test_status_shows_space_and_warns_before_it_is_exhausted(cluster, client):
    stream = client.create_stream("large", is_raw=True)
    stream.open_writer().append(bytes(33_000_000))
    wait_until(lambda: "disks are nearly full" in cluster.run("status").stdout)
    worker = max(cluster.get_status()["workers"], key=lambda worker: worker["storage_used_bytes"])
    assert worker["storage_used_bytes"] > 32_000_000
    assert worker["storage_used_bytes"] + worker["storage_free_bytes"] == QUOTA_BYTES
    client.delete_dataset("large")


def test_everything_stays_readable_without_a_third_of_neighbouring_workers(cluster, client):
    stream = client.create_stream("frames")
    for index in range(24):
        with stream.open_writer() as writer:
            writer.append(index)
    stream.seal()
    client.parallelize(range(12), 12).map_gang(lambda gang, _: [gang.rank], rank_count=12).save("output")
    for number in range(5, 9):
        cluster.kill_node(f"worker-{number}")
    assert stream.to_dataset().collect() == list(range(24))
    assert client.load_dataset("output").collect() == list(range(12))
    cluster.start()
