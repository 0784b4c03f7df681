# Disk faults and size limits in the simulator and the fault suite

Testers found lost data and outages with failing disks and large jobs, after thousands of random kills, pauses and cuts had found none. Neither the simulator nor the fault suite had such faults.

| Fault | Simulator, with `--storage-faults` | Fault suite |
|---|---|---|
| I/O errors, a full disk, a hung disk | A model of the block store and its watchdog, against the production catalog and transfers | `fail_worker_disk`, `fill_worker_disk`, `hang_worker_disk` |
| Corrupt replicas under a running worker | Found by a read, a copy, a fence or a scrub | `corrupt_worker_disk` |
| Size limits | None: its blocks have one byte for each section | `exceed_size_limits`, beside a gang that must not abort |

Corrupt records in etcd stop the leader by design, so they stay directed tests: `metadata_integrity_test.cpp` and `test_etcd_guard.py`.

The fault suite preloads a library that intercepts `pread`, `pwrite`, `fsync` and `fdatasync` in the worker. A device mapper target or a frozen file system would need more than a user namespace.
The library does not cover `open`, `rename` or mapped files. The simulator's new faults are behind a flag, so that the existing seeds keep their faults.

The first real trial found that [a gang waited for a hung disk without limit](../bugs/gangs/gang-waits-for-a-hung-disk.md). Three failing seeds (212, 7002723 and 7006720) were the model's fault: its stream writer gave up when the
catalog reported a recovery that had waited 30 s for a disk, whereas the real writer retries.
