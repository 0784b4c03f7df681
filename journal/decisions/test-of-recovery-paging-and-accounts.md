# Independent test of the archive, the solver's recovery, the live schedule, paging and accounts

All runs used the command line and Python, on local clusters or on machines that are network namespaces of one busy host.

## Defects

| Defect | State |
|---|---|
| Retention deleted a scan whose late frames had arrived after its listing, and were not archived | Fixed; `test_archive.py` |
| The paged-out replicas of a wiped worker still counted, so three disk replacements in a row lost a dataset | Fixed; `dataset_pager_test.cpp` |
| [The live schedule used frames with a weak beam](../bugs/solver/live-schedule-uses-dim-frames.md), and rejected good ones | Fixed, except at a scan's start, which has a warning |
| A full storage quota stopped a running pipeline | Fixed; `test_storage_quota.py` |
| A preempted gang with `--max-attempts 1` ran twice | Fixed |
| A live pipeline whose gang needs all slots started, and failed every scan | Fixed: the start is refused |
| `DistributedDataParallel.join` with `find_unused_parameters` failed with the backend `lockstep` | Fixed |
| [Two kinds of scan are never archived](../bugs/pipeline/scans-that-are-never-archived.md) | Open |
| [A pause of the primary gateway can divide a series](../bugs/pipeline/takeover-splits-scans.md) | Open |
| [The MPI interposer packs `MPI_BOTTOM`](../bugs/gangs/interposer-packs-mpi-bottom.md) | Open |

Each fix was checked with the script that had shown the defect. The backend `lockstep` also raises an error where Gloo accepts a sparse tensor, or an `all_to_all_single` in place or with another row size.

## What held

| Mechanism | Runs | Check |
|---|---|---|
| The solver's start during the scan, its recovery from memory and the live schedule | 301 scans with 366 faults on 4 to 6 machines. Kills, pauses, cuts, failovers, disk faults, drains, slow nodes and links hit the loading, the launch, the rounds and the retries | The bits of one rank without faults; no restore below an acknowledged round |
| The same with frames of 512 pixels and 3 modes | 12 | The same bits |
| A live image of 4,827 by 147 pixels, which is large enough for the prefetch | 3, with two kills, wiped disks, pauses or failovers each | The same bits |
| The screening during the scan | 60 scans | The frames that the former screening rejects |
| The live schedule | 17 arrival orders; 40 random scans; 12 profiles of the beam's intensity | The bits of the stored scan, except [with `reuse_probe`](../../docs/live-schedule.md); the batch schedule's error, or a warning |
| Wrong arithmetic | 7 cases, and 3 scans with a defective helper rank | The worker is named and the image is right. A report is lost if its workers restart while there is no leader, as the manual says |
| Paged datasets | 1,424 operations with 26 faults; corrupt pages, drains, a metadata restore, quotas and a second user | A model of the datasets |
| A job's paged output | 10 jobs with two outputs of 3,072 to 5,500 tasks, 7 of them nondeterministic, with failovers and wiped disks around the commit and the deletion | Exact records, and one version in both outputs |
| A paged save | 4 pairs of jobs that save 3,000 blocks under one name, with a failover or a cancellation at their end | One winner, whose records are exact, also after another failover |
| Accounts | 348 jobs of four users, 83 preemptions, 33 faults | Exact output. No job within its guarantee was preempted. It was delayed by at most 3 s, or 13 s with faults |
| Clients' requests with frequent paging | 120 jobs, 12,233 acknowledged records, 8 scans, 41 faults | The promises. Only programs that break the manual's rules for checkpoints had a wrong output |
| The archive and result files | 27 other kinds of scan | The same image from the pipeline, the stored scan and the archive |
| The exposure fit | 8 samples with an absorber or a hole | The error of 9bbc7da |
| The shuffle index | 8 runs of 2,200 map tasks, with skew and with corrupt, truncated or wiped tables | Exact output |
| Sub-communicators; the MPI interposer | 21,000 operations in 12 gangs; 2,100 with Open MPI and MPICH | Expected values |
| `--solver-command` | 10 kinds of exit | The job's state and result |
| A takeover at the default time to live | About 20 | No frame lost or in another series |
| The checkpoint prefix of release 0.1.0 | That release's own checkpoint, through 9bbc7da, with a further fault | Exact output. The repository's test still writes its own prefix |
| The fixes for a paused detector, the MTU, a wrong clock, a full spool disk, a failed name server, a hung output directory and a position message | Their 7 scripts, with controls | All pass |

Six further runs of the first row are not counted. Two exceeded the harness's 200 s on the busy host while they still made progress.
In four, late positions made the pipeline use the batch schedule, with its warning, whereas the reference of the stored scan ran the live one.

## Changed tests

The changes from f279343 to 8b4cee1c, and b243501, are as strict as their predecessors or follow an intended change of behaviour, with these exceptions.

| Test | Verdict | Reason |
|---|---|---|
| `work_queue_test.cpp` | Looser | The balance with a joining node is checked after one report instead of at once |
| `cause_checker.cpp` | Weaker, as preemption requires | It checks a preemption's priority or guarantee, but not that it was necessary |
| `slow_link_trial.py` | Looser | It tries several link rates, with a shorter scan |
| `memory_recovery_trial.py`, `slow_link_trial.py` | Narrower | With 99 rounds they omit the trials that follow a longer run |
| The tests of reservations | Other input | The scan has priority 1, because a reservation no longer blocks a gang of its own priority |

## Not tested

Real machines, GPUs, power loss, gangs of more than 16 ranks, paging at the size of a large catalog, and an upgrade with paged datasets or accounts.
