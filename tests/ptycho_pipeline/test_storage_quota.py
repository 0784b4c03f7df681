"""A pipeline whose account has reached its storage quota."""

import os

from support.cluster import ClusterClient, wait_until
from support.python_client import connect_test_module
from support.standing_pipeline import Pipeline

WORKER_BYTES = 400 * 10**6


def test_full_quota_delays_scans_only_on_a_nearly_full_cluster(
    start_cluster, start_detector, small_scan, tmp_path
):
    def get_free_fraction():
        return min(worker["storage_free_bytes"] for worker in cluster.get_status()["workers"]) / WORKER_BYTES

    arguments = ["--storage-quota-bytes", WORKER_BYTES, "--replication-factor", 2]
    cluster = start_cluster(worker_count=2, slot_count=4, start_arguments=arguments)
    detector = start_detector()
    cluster.run("cluster", "add-user", "--directory", cluster.directory, "alice")
    alice = ClusterClient(cluster.directory / "users/alice/client.toml")
    cluster.run("account", "set", "i13", "--users", "alice", "--storage-bytes", 0)
    pipeline = Pipeline(alice, tmp_path, small_scan.get_settings(detector=detector.address, rounds=2))
    detector.send_series(1)
    assert pipeline.wait_for_scans(1)[0]["state"] == "succeeded"

    with connect_test_module(cluster, __name__) as client:
        client.parallelize(range(33), 3).map(lambda _: os.urandom(10**7)).save("other")
    wait_until(lambda: get_free_fraction() < 0.2)
    detector.send_series(2)
    wait_until(lambda: "storage quota" in str(pipeline.get_status()), timeout_seconds=20)
    cluster.run("account", "set", "i13", "--no-storage-quota")
    assert [scan["frame_counts"]["used"] for scan in pipeline.wait_for_scans(2)] == [100, 100]
