"""A worker whose disk fails while its process keeps running."""

import lockstep

from support.cluster import wait_until


def test_failed_disk_is_reported_repaired_and_avoided_until_it_works_again(start_cluster):
    cluster = start_cluster(worker_count=3, slot_count=1)
    directories = {number: cluster.get_data_directory(f"worker-{number}") / "storage" for number in (1, 2, 3)}
    with lockstep.connect(cluster.client_file, options=lockstep.JobOptions(shows_progress=False)) as client:
        stream = client.create_stream("frames")
        with stream.open_writer() as writer:
            writer.append("frame")
        stream.seal()
        failed_id = next(number for number, path in directories.items() if any(path.glob("*.block")))
        failed_directory = directories.pop(failed_id)
        hidden_directory = failed_directory.rename(cluster.directory / "unmounted")

        wait_until(lambda: f"disk of worker {failed_id}" in str(cluster.get_status()["warnings"]), 60)
        wait_until(lambda: all(any(path.glob("*.block")) for path in directories.values()))
        assert client.parallelize(range(6), 6).repartition(3).count() == 6
        assert cluster.get_status()["metrics"]["lockstep_task_failures_total"] == 0

        hidden_directory.rename(failed_directory)
        wait_until(lambda: "disk of worker" not in str(cluster.get_status()["warnings"]))
