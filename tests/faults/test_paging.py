"""Paged-out datasets survive a corrupt etcd member, a failover and lost disks."""

import lockstep
from faults.etcd_client import EtcdClient
from faults.test_etcd_corruption import VALUE_PATTERN, corrupt_entry, pause_guard, wait_for_repair
from support.cluster import wait_until
from support.paging import configure_paging, get_storage_metric, wait_until_paged_out

PAGE_KEY = "pages/000000000001"
NAMES = [f"numbers/{index}" for index in range(4)]


def count_block_files(cluster, worker_name="worker-*"):
    return len(list(cluster.directory.glob(f"data/{worker_name}/storage/*.block")))


def test_paged_out_datasets_are_repaired_and_read_after_faults(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=1, coordinator_count=3)
    configure_paging(cluster)
    cluster.stop()
    cluster.start()
    with lockstep.connect(cluster.client_file) as client:
        for index, name in enumerate(NAMES):
            client.parallelize(range(index, 100), 1 + index).save(name)
    assert wait_until_paged_out(cluster) == len(NAMES)
    # Three of them have a merged block and an index. Each block has three replicas.
    wait_until(lambda: count_block_files(cluster) == 3 * 7)

    corrupt_number = wait_until(EtcdClient(cluster.directory).find_leader_number)
    with pause_guard(cluster, corrupt_number):
        corrupt_entry(cluster, corrupt_number, PAGE_KEY, VALUE_PATTERN)
        cluster.kill_node(cluster.get_leader_name())
        assert [dataset["name"] for dataset in cluster.run_json("data", "list")["datasets"]] == NAMES
        assert get_storage_metric(cluster, "resident_datasets") == 0
    wait_for_repair(cluster, PAGE_KEY, corrupt_number % 3 + 1)

    cluster.restart_node("worker-1", wipe_disk=True)
    cluster.kill_node("worker-2")
    wait_until(lambda: all(count_block_files(cluster, f"worker-{number}") == 7 for number in (1, 3, 4)))
    with lockstep.connect(cluster.client_file) as client:
        for index, name in enumerate(NAMES):
            assert client.load_dataset(name).map(lambda number: number).collect() == list(range(index, 100))
