"""Makes the coordinators of a LocalCluster page out every idle sealed dataset."""

from support.cluster import wait_until


def configure_paging(cluster):
    """Takes effect at the next start of each coordinator. A leader pages out from 10 s after its election."""
    for path in cluster.directory.glob("nodes/coordinator-*.toml"):
        path.write_text("resident_dataset_count = 0\nresident_dataset_seconds = 1\n" + path.read_text())


def get_storage_metric(cluster, name):
    return cluster.get_status()["metrics"][f"lockstep_storage_{name}"]


def wait_until_paged_out(cluster):
    """Wait until no sealed dataset is resident, and return their number."""

    def count_if_paged_out():
        sealed_count = sum(dataset["is_sealed"] for dataset in cluster.run_json("data", "list")["datasets"])
        return get_storage_metric(cluster, "paged_out_datasets") == sealed_count and sealed_count

    return wait_until(count_if_paged_out, interval_seconds=0.2)
