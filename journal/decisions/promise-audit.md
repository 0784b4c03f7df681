# Promise audit

The fault suite and the simulator come from the engine's authors and share their assumptions. This audit used a
separate recorder and checker, written by someone who had written none of the engine. It found nine violations, of
which three gave a wrong result and two destroyed data. All nine are fixed. A [final audit](#final-audit) fixed five more,
and a [third audit](#third-audit) of the changes after it found three, of which one remains.
A [fourth audit](#fourth-audit) covers the detector gateways and the new failure detection, and a
[recheck](#recheck) closes its findings about the pipeline. The [sixth audit](#sixth-audit) is the latest.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| P1, P2 | A gang starts whole, and a result comes from one attempt's ranks | Campaign: random nonces in every allreduce of Python, MPICH and Open MPI ranks |
| P3 | A rank's crash or pause ends all ranks within 10 s; the retry has the next number | Campaign: process exits, observed in `/proc` |
| P4 | No acknowledged round is lost or repeated; a checkpoint is one attempt's | Campaign: acknowledgements at ranks and clients against every restore |
| P4 | Readers see a whole output or nothing, and always the same | Campaign: listings during commits, reads after the job and after all faults; early exits |
| P5 | Two versions of a nondeterministic stage never mix; a gang's input is fixed by its first commit | Campaign and directed cases |
| Failover | Jobs resume after a failover or a restart of all nodes, and none is submitted twice | Campaign; workers that return late; a coordinator outage of 70 s |
| Disks | Fewer lost or old disks than replicas lose nothing; a rollback of etcd is reported | Campaign; a single etcd member; another cluster's data directory |
| Streams | Every acknowledged record is kept once, in its writer's order | Campaign: concurrent, killed, paused and replaced writers that race with the seal |
| Deletion | Deleted data stays deleted, and stays readable for its current readers | Campaign; deletions before a failover |
| Cancellation | It is durable and ends all descendants | Campaign; a paused worker together with a failover |
| Users | A user manages only their own work | 12 requests of another user, before and after a failover |
| Scans | expected = used + rejected + missing; durable frames survive; the image has the fault-free bits | Seven kinds of fault during `reconstruct` and a standing pipeline |
| Pipeline | A series ends at the next start; nothing is deleted automatically | A detector that restarts |

## Method

The **campaign** runs four clients on 3 coordinators, 3 etcd members and 5 workers of one loaded host. Clients, ranks
and stream writers append what they send and receive to one history. Faults follow each other after 1 to 5 s, in 16
kinds: a kill or pause of a rank, worker, leader or etcd member; an empty or old disk of a worker or etcd member; a
worker and the leader together; and a kill of all nodes. After a disk fault, the next one waits for the repair.

| Seed | Code | Node and rank faults | Writer faults | Jobs | Attempts | Allreduce results | Dataset reads | Stream records | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before the fixes | 25 | 36 | 69 | 78 | 3,964 | 140 | 107,032 | 1 |
| 2 | With fixes 2, 3 and 5 | 36 | 45 | 106 | 116 | 5,524 | 185 | 144,526 | 0 |
| 3 | With all fixes | 26 | 33 | 81 | 90 | 4,537 | 163 | 115,382 | 0 |

All ranks had exited within 0.12 s of each of 4 kills, and within 2.3 s of each of 5 pauses.

The 17 **directed cases** came mostly from reading the code of commit, fencing, recovery and deletion. Nine failed at
first, and all pass with the fixes. Their last run includes 7 live scans with one fault each, and 16 series of a
pipeline under 22 faults. Three of those series lost their start message with their receiver and were only stored, as
the beamline guide states.

## Findings

| | Violation | Cause | Fix |
|---|---|---|---|
| 1 | One output mixed two executions of a nondeterministic task | Fingerprints came from CRC-32C, which is equal for all records that end with their own CRC-32C | They include an XXH3 hash of the content |
| 2 | A program that exited with status 0 inside `run_gang_function` committed without its buffered output | The worker learned of the library only from its first request | The library sends a message when it attaches |
| 3 | One successful image came from 286 frames of two samples | A restarted Stream V1 detector repeated the number of a series that was still open | A second start message begins another scan. Two different frames with one index fail the job |
| 4 | A sealed stream vanished without an error, and its replicas were deleted | The only etcd member returned with an old disk, and only gang commits revealed a rollback | Three workers record the revision of every write |
| 5 | A pipeline replaced the result file of a deleted scan | The name was free again, and the detector repeated the number | An existing file is kept |
| 6 | One lost disk and a failover failed a job whose gang input had two replicas | The new leader dropped the surviving replica but kept its fingerprint, which another stage's commit then fixed | It keeps and repairs that replica |
| 7 | A job failed with `data_loss` when the holders of its intact input were away for 30 s | The recomputation differed, which started a short timeout | Replicated output has the queue timeout to return |
| 8 | A failover failed a gang whose sealed input stream had been deleted | Only the old leader's memory had the manifest | The deletion is refused until the job ends |
| 9 | A deleted dataset reappeared after a failover | Its job was still active, and the new leader saved it again | The same |

The fault suite's checker had three gaps, now closed. It ignored the order of stream records, did not time the abort of
an attempt that was allocated during a fault, and accepted a resumed rank without a recorded restore.

## Limits of the fixes

- Finding 4: workers store a revision 0.5 s after the write, and one of the three must register before garbage
  collection begins after 10 s. Only three etcd members make an old disk harmless.
- Finding 3: with several receivers on one socket, the first frames of the new series can reach the old scan, which then
  fails instead of giving an image. The tests of this fix use one receiver.

## Lessons

- Random faults found only finding 6. The others need a particular input, a deletion, a long absence or a single etcd
  member, which no random workload here produced. Asking what exists only in the leader's memory, and what an
  identifier or checksum is assumed to distinguish, was more productive.
- Wrong guesses: a pipeline that fails its scan after a long coordinator outage, a reader that loses deleted blocks in a
  restart, and garbage collection of another cluster's directory. The code handled all three.
- The audit's own image comparison at first compared empty files, because `h5dump -b LE` writes nothing for a compound
  type. It was noticed only because a case that had to fail passed, and the runs were repeated. The history checker was
  then tested with 12 corruptions of a history, and rejects each.

## Not covered by the first audit

Separate machines, partitions, lost unsynced writes, full disks, live position sources, collectives other than
allreduce outside the solver, and C++ programs other than the pipeline and the solver. An image with missing frames was
compared with a fault-free run on the stored scan; only complete scans were compared with the original file.

## Final audit

A second auditor, who had written none of the engine, repeated the audit on the finished code and added these promises.
That auditor also wrote fixes 10 to 14, so their only independent check is the test suite.

| Source | Promise | Checked by |
|---|---|---|
| P1 to P5 | They hold under partitions, lost unsynced writes and a destroyed machine, also for C++ clients and for region and all-to-all collectives | Python clients with the first audit's checker, beside the fault suite's C++ clients with its checker |
| Storage | Every loss beyond the replication factor is named | One and both replicas of an open segment restored from copies |
| Full disks | Writes move or wait, an error names the disk, and committed data stays | Real `ENOSPC` on one worker, on all workers across a restart, during a scan, and on each etcd member in turn |
| Files | An export or result appears complete or not at all | A full output directory with an earlier file |
| Live positions | Durable positions are kept, and a scan gets only its own | A series every 2 s with distinct positions; each stored position is traced to its series |

### Runs

The audited commit is `94ff62a`. The only later change to the product, `ebe8dd7`, concerns live positions, and the last
row includes it.

| Run | Faults | Record | Violations |
|---|---|---|---|
| One host, Python and MPI clients | 21, and 27 of writers | 53 jobs, 3,008 collective results, 122 reads, 87,506 stream records | 0 |
| Network namespaces, C++ clients | 37, of which 12 partitions | 78 jobs, 13,332 collective results, 344 reads | 0 |
| 9 machines of 2 cores: 3 coordinators, 5 with two workers each, 1 client | 12, and 27 of writers | 90 jobs, 8,947 collective results, 348 reads, 95,978 stream records, 17 bit-identical images | 0 |
| One host, live positions | 30 | 90 scans: 85 reconstructed, 3 only stored, 2 failed for lack of positions | 0 |

The machines had four power losses that dropped unsynced writes (a worker machine, a coordinator machine, all workers, the
whole cluster), three one-way and two other partitions, two pauses and one destroyed worker machine. Worker partitions and
pauses lasted 11 s, and every affected gang was fenced within 2.3 s. The destroyed machine ran no gang at that moment.
The checker flagged its two workers for having no free slots, which is correct for a lost worker.

At `0e6a952`, the 17 directed cases passed again, and so did 10 ZeroMQ scans with a partition during ingest.

### Findings

| | Violation | Fix |
|---|---|---|
| 10 | With both replicas of an open segment restored from copies, a stream had 0 of 1,000 acknowledged records and no error | [A copy counts as another disk](reporting-lost-data.md) |
| 11 | A scan whose positions were lost succeeded with those of the next scan | [The pairing considers the other series](live-positions.md) |
| 12 | After a paused receiver lost an end message and a whole series, 2 of 34 scans succeeded with another's positions | A series prefers its first acquisition |
| 13 | After coordinator outages, 3 of 20 scans succeeded with each other's positions | Storing no longer delays arrival times, and a backlog is paired by order |
| 14 | A scan without a start message never stored its live positions | It stores them |

Findings 11 to 13 had escaped because every test sent the same positions for each series. The fix of 14 at first allowed
no skew between the two connections, and its test failed under load.

### Remaining defects

- Finding 10 remains for a rollback that keeps the identity file, such as a volume snapshot. No node can distinguish it
  from a power loss before the append.
- Pairing by time and order is a heuristic. The beamline guide lists two cases that can still give a scan another's
  positions. Only an identifier that both sources share would exclude them.
- A scan whose receiver fails before its first report stays `receiving`, even after `pipeline stop`. It occurred with all
  disks full for 80 s. The running scan's job then also used up its retries; 15 s of full disks lost nothing.

### Changes to the fault tests

| Change | Judgement |
|---|---|
| Stream order, later attempts, restores and committed ranks in the checker | Stricter |
| The descriptor allowance rose from 27 to 54 for each coordinator | Looser by a constant, for the etcd pool's second descriptors. A leak for each gang still shows in a long run |
| `checkpoint:partition_worker_from_heads` gained a paused rank | Justified: that partition alone need not abort a gang. Alone, it aborted 1 of 4 and violated nothing |
| Saturation uses smaller collectives and separate bulk traffic, and counts failed instead of retried tasks | Acceptable: it now also saturates the coordinators' links |
| An image with missing frames is compared with the largest stored scan | As strict as before |
| ZeroMQ faults begin only once the start message is durable | **Weaker.** It omits a window in which trials had failed. The guarantees exclude that window, but no fault test checks `reconstruct` in it |

Reading the first audit's fixes for failovers showed no further defect. Not covered: MPI programs under partitions,
PandABox sources under faults, and ZeroMQ input on separate machines.

## Third audit

A third auditor, who wrote none of the product and neither fix, audited the engine and the solver after `7053990`. The
detector pipeline and the positions had an audit of their own. The first audit's recorder had not been committed, so
this one wrote another: `tests/audit`. It shares the fault suite's cluster, faults and image comparison, but not its
workload or history checker.

| Source | Promise | Checked by |
|---|---|---|
| P1 | A gang starts whole | Each rank's start event against each completed fence |
| P2, collectives | Every result is right and comes from one attempt; an input is free once its call returns | Random sequences of 11 collectives and send, on heap, shared and node buffers, blocking and asynchronous, with delayed ranks. Inputs derive from each process's nonce and are erased after the call. Every element is compared |
| P3 | Abort within 10 s, and consecutive attempts | Rank heartbeats and the time of the fence, during faults of up to 14 s |
| Fault model | Pauses of 0.5 s and slow links abort nothing; running gangs survive a failover; no job is submitted twice | Every fenced attempt needs a fault that explains it; the job list |
| P4 | No acknowledged round is lost, and a restore or output is one attempt's | Digests of every saved and restored state. All states of a job have one size, so that they reuse files |
| P5, gang input | Versions of a nondeterministic stage never mix, also with input that a worker kept | A gang and a task stage read one such stage. Directed: both replicas wiped before the first commit |
| Streams | Acknowledged records are kept once and in order; a replacement may repeat them | Writers that replace a live one; reads after the seal and after all faults |
| Streams | A loss beyond the replication factor is named | Directed: all workers' block files rolled back in place, with the writer and the leader killed |
| etcd | A rollback is reported before anything is deleted | Directed: an old disk, and two further terms without the workers that knew the lost writes |
| Images | The bits do not depend on ranks, mode or failures | `audit.solver_restores`: up to 12 kills per image and short pauses, with momentum, two modes and sub-pixel positions |

### Runs

"Results" are collective results at a rank, and "restores" are restored rank states.

| Commit | Cluster | Faults | Gang jobs | Results | Restores | Stream records | Images | Violations |
|---|---|---|---|---|---|---|---|---|
| `0bae9ec` | Network namespaces | 43 | 41 | 157,974 | 92 | 61,555 | 32 | Finding 16, in 17 of 62 streams |
| `0bae9ec` | 12 machines of 2 cores | 14 | 127 | 804,551 | 138 | 104,834 | 60 | Finding 16, in 4 of 80 streams |
| `b88eae6` | Network namespaces | 44 | 41 | 135,533 | 103 | 71,855 | 22 | 0 |
| `b88eae6` | 12 machines | 17 | 62 | 483,304 | 213 | 68,642 | 34 | 0 |
| `5e34205` | One host, 24 workers of 1 slot | 17 | 15 | 45,511 | 49 | 38,910 | 7 | 0 |
| `5e34205` | One host, 10 workers of 3 slots | 19 | 15 | 64,005 | 149 | 32,285 | 11 | 0 |
| `5e34205` | 12 machines | 7 | 45 | 254,241 | 116 | 25,692 | 15 | 0; two reports, explained below |

Each run on machines had power losses of all workers and of the whole cluster, one-way partitions, a partition between
the workers and the coordinators, and a machine that was paused and then destroyed under a running gang. The first also
had a link of 20 Mbit/s with 100 ms of delay, and the second 1% packet loss.

- The checker reported P3 for two gangs of the last run. A worker was paused while no worker could reach a coordinator.
  The other workers ended their ranks after 6.3 s, but the fence was recorded only when the partition ended, after 13 s.
  The checker was left as strict as it was.
- The slowest other abort took 7.5 s, with half of the links between workers cut in one direction.
- The solver gave the fault-free bits in all 48 images, after 554 restores. At `b88eae6`, they covered 70 of 80 rounds.
- At `5e34205`, gangs of 3, 8, 13, 33 and 35 ranks ran the new all-to-all and reduce-scatter schedules, with a killed
  rank and no wrong result.
- The three directed cases passed at `0bae9ec`.
- The checker rejects each of 17 changes to a correct history (`test_audit_checker.py`). The comparison inside the ranks
  fails when one rank uses a wrong nonce.

### Findings

| | Violation | Cause | Fix, verified with the reproduction |
|---|---|---|---|
| 15 | A gang restored round 2 with the state of round 1, without an error | A reused checkpoint file had its new first page and its old later pages, as a power loss can leave it. States that end with their own CRC-32C all have one CRC-32C, as in finding 1. The file was constructed, not produced by a power loss | `c2a0831`: a worker checks a CRC-64 of each such file at its start |
| 16 | A replacement stream writer was refused in 37 of 40 tries | The fence made its live predecessor reopen, which displaced the waiting replacement | `e845c8d`: the predecessor is refused. 0 of 40 |
| 17 | A slow link aborted two healthy attempts | Not diagnosed; probably heartbeats that were queued or dropped on the saturated link | **Not fixed** |

Finding 17 occurred at `5e34205`, which has the longer heartbeat timeout of `95b111f`. The fault suite's workload ran on 12
machines, while four workers in turn had 10 Mbit/s and 100 ms of delay for 36 s each. One attempt ended by the heartbeat
timeout between workers. The coordinator declared two of the four workers lost, which ended the other. All 75 jobs and 16
images were right. The suite's checker reported nothing, because it does not require a cause for an abort.

Finding 15 came from asking again what a checksum is assumed to distinguish. The same argument applies to a state that
embeds both its CRC-32C and this CRC-64 so that both are constant, which takes a deliberate construction.

### Changes to existing tests

| Change | Judgement |
|---|---|
| `FaultTest` closed the links of a node with one rank instead of two | **Weaker.** Both cases now run |
| Three heartbeat tests stall messages but answer probes, instead of cutting the link | As strict for the heartbeat timeouts, and cuts have new tests. The product now tolerates less: a path that drops every packet for 2.25 s aborts a gang of any size |
| The late heartbeat test moved to one host | Stricter: it also checks the short timeout |
| The simulator's mutation removes all three silence detectors together | Necessary, because they overlap. It no longer tests the heartbeat timeout alone |
| The recovery from old disks gained a failover; a repeated series no longer waits for the first; the stalled connection checks the time to live | Stricter |
| A namespace cluster waits for health again after its set-up | As strict: no trial has begun |
| The lost start message is never sent, instead of sent to a stopped receiver | Equivalent for the pipeline |
| The `bench pipeline` test expects its overlap error | Acceptable, because that is its last check. No test sees the command exit with 0 |
| An interrupted benchmark may leave succeeded as well as cancelled jobs | Slightly looser, but it covers three benchmarks instead of one |
| The HDF5 round trip no longer reads a frame beyond the last | Slightly weaker |
| The position pairing tests were replaced by a model with 3,000 seeds; their process tests mostly send a series identifier; the lagging receiver test was replaced by stalled connections | Not comparable, because the behavior changed: an ambiguous pairing now fails |

Not repeated: full disks, deletion, cancellation, other users' requests and MPI programs. The workload reduces only sums
of 64-bit integers, and uses the region allreduce only through the solver. No gang on separate hosts had more than 8
nodes, so the gang lease was only read, not tested, for trees of several levels.

## Fourth audit

A fourth auditor, who had written none of the product, audited the changes from `03cdb4c` to `12d4e73`: gateways, the link
monitor, worker health, replica placement, hedged writes, compaction and the merged etcd writer. That auditor wrote the fixes of
findings 18 and 20, which the [recheck](#recheck) reviews. It also fixes findings 19, 21 and 22.

| Source | Promise | Checked by |
|---|---|---|
| Gateways | No fault outside the gateway's machine loses a frame or changes the image, at any moment of a scan | `audit.pipeline_faults`: faults of the leader, controller, standby and two disks at the start message, mid-scan or at the end message; all other nodes killed and cut off for 10 to 62 s |
| Gateways | A gateway that is cut from the cluster loses nothing, and provisional results become final | The same, with and without a `series_unique_id` |
| Gateways | Two gateways on a PUB socket lose nothing, and each frame ends in exactly one scan | The same: one is killed, paused, isolated, wiped or given an old disk |
| Maintenance | `drain`, a rolling restart and `pipeline update` lose no frame and split no scan | The same; both gateways drained at once; an update during a cut |
| Live positions | Each scan gets its own | The same, paired by number and by time, in series of 0.5 s and 2.5 s; `audit.position_backlog` |
| Storage, etcd | Acknowledged records and checkpoints survive | `audit.campaign`; the later pipeline trials also reconstruct a stored scan again |
| P1 to P5 | As in the third audit | `audit.campaign`, with its checker unchanged |
| Worker health | Uniform overload degrades nobody | The coordinators' logs of these runs |

The audit's detector sends a series every 3.5 s, queues at most 0.5 s of frames and records what it drops. Adjacent series differ
in frames, positions and energy. Each image is compared, bit for bit, with that of the same scan read from a file.

### Runs

All ran in network namespaces on one 8-core host with a load average of 25 to 55.

| Run | Faults | Record | Violations |
|---|---|---|---|
| Pipeline, at `4c6c82a` | 33 trials | 196 series | Finding 18 in 3 of 3 trials; finding 19 in 2 of 2 |
| Pipeline, with the fixes of 18 and 19 | 11 trials | 67 series, all with the right image | Finding 19 without a unique ID; finding 22 |
| Campaign, seed 41 | 54 | 15 gang jobs, 56,844 collective results, 76,696 stream records, 20 images | 0 |
| Campaign, seed 42, with faults of workers, links, ranks and the whole cluster. The build compacted every sealed dataset at once, instead of from 20,000 blocks | 34 | 12 gang jobs, 38,824 results, 78 restored states, 69,088 stream records, 15 images | 0 |
| The fault suite's ZeroMQ images, with the stricter rule below | 8 | 8 images; two lost and reported 9 frames with their gateway | 0 |

The slowest abort took 5.0 s, after a one-way cut of one link. Only 13 attempts were fenced in the two campaigns.

### Findings

| | Violation | Cause | Fix |
|---|---|---|---|
| 18 | A frame was lost after an update during which a gateway was cut off | The replaced job ended. When the worker returned, the coordinator killed its gateway, which was still connected | The replaced job runs until none of its gateways captures |
| 19 | After a 10 s pause of one PUB gateway, a series became two scans, and later scans had a false pairing warning | The arrival time of a message is the time of its read | `c5d3345` compares unique IDs. **Remains for Stream V1**, where the first scan is right and the second is a copy |
| 20 | On a PUB socket, a whole series vanished without an error | The fix of 19 took a replayed series for a late copy if the gateways were new, as after an update | Only a gateway that started before a scan ended can have a late copy |
| 21 | After an outage with 300 series, 21 scans failed with "no positions arrived". Their frames and positions were stored | Positions upload faster than frames, and the controller pairs only the latest 128 acquisitions | **Not fixed.** Hold back positions that are ahead of the frames |
| 22 | A scan had two result files, and its status named `1-test.2.h5`. A later version would not replace `1-test.h5` | Probably a controller that was replaced between writing the file and saving its name | **Not fixed.** Save the name before writing the file |
| 23 | Healthy workers were degraded for slow links, and two gangs restarted to replace them | Throughput tests on an overloaded host differ by a factor of 5 to 20 | **Not fixed.** The fault suite requires a cause only for a fence or a quarantine |

Findings 18, 20, 21 and 22 were predicted from the code. The pipeline's simulator could not find 18 to 21: it has no jobs or
positions, its stalls last 3 s, which is below the clock tolerance, and its unique IDs never repeat. Wrong guesses: that a second
version keeps the previous series' geometry, that short series fail to pair after a cut, and that a rolling restart leaves the
socket without a gateway. Reading the etcd writer, the segment writer, hedged writes and compaction showed no loss.

### Changes to tests since `3e4afda`

| Change | Judgement |
|---|---|
| `9295590` waits for the client's exit instead of its first message, and replaces a strict `zip` by a count | As strict. Trials that injected nothing now inject their fault |
| A ZeroMQ image may lack frames only if the fault interrupts a gateway, and needs a warning | Stricter. No test bounds the number of lost frames |
| Every fault of a gateway's worker ended after 10 s, instead of after the result | **Weaker.** It now lasts until the result again, unless no frame may be lost |
| Every fence and quarantine needs a cause; slow links with a 5 s queue; further etcd guard cases | Stricter. Any fault of the last 10 s explains a fence, even on a worker outside the gang |
| The pairing model with 3,000 seeds was replaced by 13 examples | **Weaker.** No randomized test has positions, and no fault trial in CI sends different ones for each series |
| The stalled connection tests were replaced by simulated stalls, a paused gateway and late frames | Equivalent for the new design, but a stall of a running gateway's connection is only simulated |
| Two sockets no longer send frames before the start or after the end message; the unreported scan of a failed receiver was deleted | Slightly weaker; obsolete, because only the controller creates scans |
| A stalled tree connection aborts after 9.5 s instead of 6.5 s, a link that is already cut after 3 s instead of 2.25 s. The first contact of a small gang is tolerated for 2.5 s instead of 4 s, with a cut instead of a stall | Looser limits of a new design. P3 holds, with a margin of 0.5 s in the first case |
| The read of a recomputable block no longer checks its 3 s timeout | Weaker: it checks the error, but no duration |
| A tenth of the simulator's seeds have only slowdowns, and the others have more kinds of fault | Stricter checks, but fewer crashes for each seed |
| Suspicion tests of the scheduler and catalog became health tests; the sealing client and the silent replica changed; the mutations moved with their code | As strict for the new behavior. The mutations were read, not run |

Not covered: separate machines, lost unsynced writes, full disks, eight adjacent machines among 100, several sockets, PandABox
sources, data rates above 3 MB/s, the time lost by a failed PUSH gateway, and the handling of invalid pixels, outliers and
poor fits. The leader's health table was exercised by the campaigns, but not read.

## Recheck

A fifth auditor reviewed the fourth one's fixes and closed the open findings about the pipeline. The fixes below have tests, but
**no independent check**. Finding 23 remains.

### The fourth auditor's changes

| Change | Judgement |
|---|---|
| Finding 18 | Right but incomplete. A cut-off gateway that no longer captured but still had parts was killed with its job, which leaves its spool on a worker that may never run another gateway. The job now waits for that gateway too. This case has no test |
| Finding 20 | Right, and its test is strict. A replay with a repeated unique ID can still be taken for a copy if its only receiver was running during the original but missed all of it |
| A fault of a gateway's worker lasts until the result | Right. A fault that may lose no frame has to end first, because the spool is needed for the image |
| Holding back positions (finding 21) | Right but incomplete. A returning subscriber's old acquisitions could still displace new ones, because the list dropped entries in the order of their reports. It now drops them by arrival time |

### Fixes

| Finding | Fix | Check |
|---|---|---|
| 21 | See above | `audit.position_backlog`: 0 of 300 scans failed, against 21. The model below has the same backlog |
| 19, without a unique ID | The hashes of the first two frames identify a late copy. One frame would not do: blank frames are equal in every series. A digest of the whole part would miss a copy whose sender dropped its tail | A process test, and `pub-plain:timed:gateway.pause_process:start:10` |
| 22 | The file's name is saved before the file is written | The pipeline's simulator requires one file for each scan |
| 24. A scan whose job failed on full disks never got an image | It gets another job after 5 s to 5 minutes. A new version would have copied its frames onto the full disks | The simulator retries 119 scans. `audit.full_disk_retry`: the job failed after 20 attempts, and the next gave the fault-free image |
| No bound on frames lost on PUSH | `faults.gateway_trial` allows 1.5 s; without a takeover it would lose 2.8 s | One run each on a loaded host: 0.17 s for a kill, 0.87 s for a cut |

Seven series into 60 MB disks left an error in `pipeline status` and the remaining frames in the spool. Three series beside
100,000 datasets all succeeded.

`test_repeated_series_number_needs_a_new_position_file` failed for another reason: its second file exchanged the axes, which the
solver now corrects, so both images were equal. It now exchanges two positions.

### The pairing model

`tests/ptycho_pipeline/beamline_model.cpp` runs the real part tables and controller with the earlier model's scans and faults,
plus partitions and a second subscriber with its own clock. Each seed has 10 scans, and CI runs 3,000 seeds. It also pairs 432
fault-free configurations, with exposures of up to 2 s. It has no takeover on a PUSH socket.

| Rule | Seeds | Wrong, unreported | Wrong, with a warning | Errors |
|---|---|---|---|---|
| As audited | 3,000 | 2 | 5 | 9,379 |
| A later scan's failure no longer hides an earlier one | 15,000 | 13 | 49 | 46,768 |
| A short series has no concurrent acquisition; an acquisition that fits a later series is refused; a gateway's samples are compared only with its own frames; an acquisition that only ends with the series must have reached each subscriber | 15,000 | 4 | 2 | 47,282 |
| Only a gateway with the last frames matches by the end time; such a match gets a warning if it spans a restart or another gateway refuses it | 60,000 | 4 | 9 | 187,504 |

The last run gave 356,411 scans all their own positions, and had 17 instances of the double fault that only `series_id` reveals.

The rule is still weaker than that of `3e4afda`, which had no wrong pairing in 100,000 seeds:

- Seeds 13849, 22765, 39924 and 49881 fail. Their scans end at most 1.1 s apart, a neighbour's frames are all absent, and the scan's own
  positions are delayed or lost, wholly or in part.
- A source that is always exactly one scan late gives each long scan after the first wrong positions with a warning. The earlier rule
  failed those scans. An error here would also fail every correct scan after one absent acquisition, until a pause of a minute.

### Takeovers on a PUSH socket

The model passed, but `audit.pipeline_faults` then failed with live positions and no `series_id`. No scan got wrong positions.

| Trial | Failure | Fix |
|---|---|---|
| `push:short:cut_gateway:start:6` | Later scans failed as suspect. The last row above caused part of this: it refused one gateway's copy of an acquisition | The rule about the last frames applies only to subscribers and delayed gateways. A series does not count as unpaired if another gateway has its positions, or an earlier version has claimed them |
| `push:timed:gateway.pause_process:middle:5` | Version 2 claimed the paused gateway's copy of the next acquisition, and failed. In another run it lacked 40 positions | A delayed gateway does not match by the end time. A later version waits for the rest of a claimed acquisition |

Each trial then passed once. In the second, two later scans still had a false pairing warning; the fix for claimed positions
followed that run and has only a unit test. The final rule has 2 unreported and 6 reported wrong pairings in 30,000 seeds
(seeds 13849 and 22765). The model should get takeovers next.

## Sixth audit

A sixth auditor, who had written none of the product, audited the changes from `d7e0ec8` to `b1aed03`. That auditor wrote the fixes
below, so their only independent check is the test suite.

| Source | Promise | Checked by |
|---|---|---|
| P4 | A gang's output has each round's record once, from the attempt that committed that round | `audit.campaign`: a record before the restore and one in each round, of up to 300 kB |
| P3, isolation | No descendant of a rank outlives its attempt or its worker | The same: two ranks start a daemon with its own session and no environment |
| P1 | A gang with several cores for each rank starts whole | The same. GPUs and memory were not requested |
| P3 | The new failure detection aborts within 10 s, and only after a fault | The same, with its checks unchanged |
| `Job.collect` | Freeing the output changes no later read and no saved dataset | The same; saved and unsaved outputs, collected in both orders |
| Gateways | An outage, a restart or an update loses no frame | `audit.pipeline_faults`. The restore without a coordinator was only read |
| Solver | Balanced and offloaded frames give the same bits | `audit.solver_restores`, now also synchronous and with a delay of 2 |
| P2 | The forest allreduce is exact, and its floating-point bits survive a retry | 35 nodes in network namespaces, sums of 2.8 to 4.6 MB, one retry: 140 right pairs of results |
| Compatibility | Data of `3e4afda` opens whole | Its scan, dataset, and sealed and open streams, read after two starts of the new programs |

### Runs

Unless stated, they ran on 3 cores of one host with a load average of 12 to 64.

| Run | Faults | Record | Violations |
|---|---|---|---|
| Campaign at `8c16974`, seed 61 | 30 | 8 gang jobs, 7 fenced attempts, 43,718 collective results, 39,379 stream records, 4 images | Finding 25 in 5 attempts; finding 28 |
| Campaign at `b1aed03`, seed 62, with faults of workers, links, ranks and the whole cluster | 31 | 16 gang jobs, 13 fenced attempts, 52,952 results, 53,658 stream records, 10 images | 0 |
| Campaign at `1c9506d` on 12 separate machines | 7: power loss of one worker and of all 11 servers, two pauses, two partitions, a slow link | 63 gang jobs, 5 fenced attempts, 228,855 results, 55,298 stream records, 30 images. The record has no abort time for the partitions, so it does not check P3 for them | 0 |
| Pipeline at `b1aed03` | 5 trials | 26 series, all with the right image | 0 |
| Solver at `b1aed03` | 164 restores | 15 images | 0 |
| Pairing model, 100,000 new seeds, with the fix for seed 479205 | | 880,079 right pairings, 54 undecidable | 4 wrong: finding 27 |

In the second campaign, the slowest fences followed blocked TCP, after 8.0 s and 9.6 s. A worker that could not receive was fenced after 2.5 s, and ended its own ranks after 7.7 s.
Directed cases for a full disk, 100,000 datasets and a lost start message passed. The first run with a full disk was stopped after 7 minutes,
in which its sender had sent six of seven series. The second, in which the sender compressed on one thread, took 4 minutes.

### Findings

| | Violation | Cause | Fix |
|---|---|---|---|
| 25 | A rank's daemon ran for up to 127 s after its attempt | Without its environment, an orphan lived as long as any attempt, executor or service that the worker had when it found the orphan | The hard `RLIMIT_LOCKS` names the attempt |
| 26 | `pipeline export --frames` refused a scan with a duplicate frame | It compared encoded bytes, and a gateway recompresses only without a backlog | It compares pixels |
| 27 | Wrong positions without a warning, for a source without `series_id` | See below | Five seeds are refused, and two are undecidable |
| 28 | The ranks of a worker ran for 11.8 s while only the worker's own process was stopped. The fence and all other ranks took 2.5 s | Only the worker kills its ranks | **Not fixed.** They can commit nothing. The guarantees now state it, and the checker still reports it |

Findings 25 and 26 were predicted from the code. The Python guide also promised each record once, although a record that follows its
round's `save_checkpoint` is not repeated by a retry; it now gives the order. Reading the offloader, the forest, the commit manifests
and the lazy catalog showed no defect.

| Seed | Faults | Judgement |
|---|---|---|
| 423133 | The scan's positions are absent, and the next scan's frames stall beyond the decision | Undecidable: it equals one scan with a latency of 0.7 s |
| 405905 | The scan's positions are absent, and its only gateway gets a late copy of an acquisition that the standby has paired | Undecidable: it equals one lost acquisition on that gateway. Refusing both would need each gateway's history |
| 479205 | A pause delays the scan's own acquisition, which arrives in a backlog before the decision | Decidable, and now refused |
| 619753, 689516 | Only the standby, which has no frames, receives the scan's own acquisition | Decidable, and now refused. It costs 27 of 26,561 right pairings |
| 620140 | A pause delays the frames by 1.8 s, to just before the acquisition of an absent series. The other gateway's clock is 2.9 s ahead | Decidable, and now refused. The scan's own acquisition had no partner, but `last_paired_time` came from the other clock and hid it. The gateway's own end time of the last paired series now limits that time |
| 640261 | The scan's acquisition is absent, and a stall delays the primary's copy of the previous one. The standby has alternate frames and no samples | Decidable, and now refused. The check for a gateway without samples required the start and the end message, which a PUSH socket can send to different gateways. Frames that span the series now suffice |

Of 26,534 right pairings in seeds 0 to 2,999, the fix for 620140 costs 18 and the fix for 640261 another 4. The scans of the fault-free test are all still paired.
With both fixes, the 50,000 new seeds from 800,000 gave 437,420 right pairings, 20 undecidable ones and no wrong one. The rule for undecidable cases is unchanged.
This is weak evidence that none is left: the previous rate was 4 in 100,000 seeds.

### Changes to tests since `d7e0ec8`

| Change | Judgement |
|---|---|
| The model called a pairing undecidable if one gateway lacked the scan's own sample | **Weaker**: it hid the case of 619753. Now every gateway must lack it. The rule also has the first two rows above |
| `check_frame` accepted any compressed encoding of a large frame | **Weaker.** It lists the allowed ones, and a new test requires exact encodings from a subscriber |
| The test of moving frames no longer required a move | **Weaker.** A node's frame count must change again |
| Heavy loss lasted 2 minutes instead of an hour | **Weaker.** The monitor has an hour again, with every silence confirmed |
| Only a file without any finite position is refused | New behavior, which now has a test for one such position |
| A missing last EIGER file and a malformed `corner_position` give a warning; the geometry test exempts `user_metadata` | As strict for the new behavior |
| The storage test reads with `read_output` | As strict, and a new test covers `collect`. The campaign's second `collect` had become a read of the client's copy, so it now reads the cluster twice |
| A first contact is tolerated for 2.0 s or 7.75 s instead of 2.5 s or 8 s; a recently late link aborts after 8 s instead of 6 s | Limits of the new design, within P3 |
| A lossy worker loses 2% of round trips instead of 1% | **Weaker, not restored.** The threshold is 1.5%, so 1% in one direction degrades no worker. That costs only time |
| The simulator accepts the quarantine of a worker that was cut from two partly reachable ones | Slightly weaker, because the two cuts need not overlap. Not restored |
| The simulator accepts straggler replacements and smaller gangs; an abort must name a worker with a fault | Each needs a cause or the minimum; stricter |
