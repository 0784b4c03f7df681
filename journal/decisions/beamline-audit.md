# Beamline audit

This is the beamline's part of the [promise audit](promise-audit.md). Its author wrote neither the code nor the fixes. The
first pass ran on `3fab8d6` and concentrated on `7e0d744` and the commits after `7053990`. The first fixes were checked on
`4b140c0`, and the [second pass](#second-pass) ran on `d72d064`.

## Method

Mock detectors (Stream V1 and V2), a mock PandABox and JSON sources ran on loopback. They share no code with the product. The
host had 8 cores and a load average that was mostly between 40 and 100. Every series had its own random frames, and its own positions unless one
position file served all. For each result file of a mock's series, a NumPy checker tested three conditions:

- The used, rejected and missing indices partition the announced frames.
- Every used frame has the position that was sent for it.
- The stored error equals the error of the stored object and probe against the frames that were sent.

The checker detects one position that is off by one pixel, and one foreign frame among 300 in 48 of 50 trials.

## Promises

| Page | Promise | Check in the first pass | Result |
|---|---|---|---|
| Beamline | The guide's commands work | The commands of its first three sections, on `4b140c0` | Holds |
| Beamline | A scan gets its own positions or fails | 194 series from four kinds of source, under 49 kills and pauses of receivers, the controller, their workers and the leader | Holds: 152 complete, 15 partial, 25 failed, 2 only stored |
| Beamline | Ordinary scans are paired | 42 short, slow, cancelled and early-armed scans; 30 with gaps of 0.05 s | Holds, except for finding 1 |
| Beamline | Positions with `series_id` can be 60 s early or late | Offsets of 8 s and 50 s | Finding 8 |
| Beamline | A failed scan keeps its frames and positions | A reconstruction with the kept acquisition, on `4b140c0` | Holds |
| Beamline, input formats | expected = used + rejected + missing, with the reasons | Every result; on `4b140c0`, skipped, blank, saturated, corrupt, absent and repeated frames | Holds |
| Beamline | A series ends without its end message; a malformed message is reported | The next start and the idle timeout, on `4b140c0` | Holds |
| Beamline, README | Only a failed receiver loses frames, and they are listed | Pauses of 0.7 s and 1.4 s; a queue of 4 frames while the only coordinator pauses for 9 s | Holds; finding 7 |
| Beamline | A scan waits 30 s for a stalled connection | Stalls of 3 s and 8 s with 1 and 4 receivers | Findings 2 and 10 |
| Beamline | Scans are solved in order, and `stop` finishes them | Backlogs of 7 scans with cancellations, deletions, bad position files, restarts and a failover | Findings 3, 4 and 5 |
| Beamline | A worker's failure gives the same image | A pause of 26 s of the controller's or receiver's worker | Finding 9 |
| Beamline, command line | No command replaces a user's file | 27 outputs, among them inputs, hard and symbolic links, FIFOs, directories and a foreign PNG | Holds |
| Input formats | Corrupt HDF5 gives an error that names the file | 120 files with mutated metadata; a killed reader, a killed command and Ctrl-C | 75 errors and 45 readable files; no crash, hang or orphan. Finding 6 |
| Solver, README | The bits do not depend on ranks, allreduce mode, checkpoints or failures | Sides 48, 70, 80, 96, 160, 192, 320 and 384 with 1 to 4 modes, on 1, 11 and 19 ranks, the last with a killed rank | Holds in 27 runs |
| Dashboard | A token survives a failover and expires; the metrics token reads only metrics | A lifetime of 20 s and a killed leader | Holds |
| Command line | Lost output is reported | A failover during 200 numbered lines | Holds: 199 lines, none twice, and the notice |

Not checked: the README's figures and Python example, the file layouts, geometry options and limits of the input formats, the
solver's formulas, PUB detectors, detectors with several sockets, repeated series numbers, `SERIES_2` for late frames, the
dashboard's pages, the other commands and JSON fields, clock errors, and a real detector or a lost machine.

## Findings

| | Violation | Cause | Outcome |
|---|---|---|---|
| 1 | If the first series had no positions, all 20 correct scans after it failed. With gaps of 0.05 s, one extra acquisition failed 13 of the next 27 | Each refused scan is the next one's rival | Documented, not fixed: the messages equal those of a source that is one scan late. The pause that the error names ends the first case |
| 2 | A stall of 8 s early in a series lost 374 of 400 frames | The idle heartbeat's time to live was cancelled only after 2 s | Fixed at 100 frames/s. The guide states the remaining interval, up to 3 s at a high data rate |
| 3 | After a controller restart, 6 gangs ran at once, without their predecessors' probes | Racing threads rebuilt the queue | Fixed |
| 4 | A pipeline deadlocked in 3 of 3 runs, one without any fault, when the cluster fitted one gang | A later scan held the reservation and waited for its turn; the earlier one had the turn and waited for slots | Fixed |
| 5 | On such a cluster, a scan without its position file delays later scans by its idle timeout | It keeps its reservation | Documented |
| 6 | A killed reader process made an intact file "probably corrupt" | Every signal counted as a crash | Fixed |
| 7 | A receiver's pause of 3 s lost 123 of 400 frames | Its worker kills it as failed | Documented |
| 8 | A pipeline's first scan failed when its positions with `series_id` were 8 s late | Without an acquisition, pairing used the 5 s wait of the time rule | Fixed |
| 9 | While the controller's worker was paused, scans failed on a sealed stream and results were written twice | The replaced controller kept running | Fixed |
| 10 | The first fix of 2 lost frames in 10 of 24 series whose sender closed at once, against 0 of 12 before | A PING to a closed socket resets the connection | Fixed, without a regression test |
| 11 | `job show` gives pid 0 for running service tasks after a failover | Not examined | Open |

## Second pass

It found no new violation.

| Case | Result |
|---|---|
| 85 series under 15 random faults; finding 11 prevented 11 more | 78 complete, 4 partial, 1 failed, 2 only stored; no wrong position or frame |
| 42 ordinary scans; positions with `series_id` that are 8 s late | All paired |
| 6 stalls, backpressure, and 24 series whose sender closes at once | No frame lost |
| 4 backlogs, of which 3 had slots for one gang, with cancellations, restarts and failovers | Solved one at a time, in order |
| 30 scans around pauses of the controller's worker | All complete, each written once |
| Output paths, corrupt HDF5, tokens and logs | No violation |
| 27 solver runs | The bits of the first pass |

A `reconstruct` of a file that gets SIGKILL during its upload leaves a queued job and a temporary scan in the cluster.

## Changed tests

| Change | Judgement |
|---|---|
| The image trial injects faults before the start message is durable | Stricter. Its branch for a lost start message checks frame counts, but not the image |
| Output paths, solver, tokens, logs, interrupts and probe reuse | At least as strict |
| The lost start message is no longer sent to a paused receiver | As strict: the replacement gets the same messages |
| Pairing uses a model with random faults | Stricter on wrong positions. It accepts an error as an outcome, so it could not reveal findings 1 and 8. Pairing a backlog in order is no longer promised or tested |
| Process tests of live positions use `series_id` | Weaker: none restarts the controller while it pairs by time. The audit's campaign did |
| `test_lagging_receiver_waits_beyond_the_drain_timeout` became tests with a stalling proxy | Stricter. The old sequence still gives all frames |
| `bench pipeline` is expected to fail its overlap check | Weaker: no test has a run that succeeds |
| Reading past a file's last frame | Removed with the behaviour, which is now an assertion |

## Lessons

- Random faults found only findings 9 and 11. The others came from reading the changes or from directed cases.
- Findings 4 and 5 need a gang that fills over half of the cluster. The same backlog passed with one rank.
- The fix of finding 2 removed a delay whose reason was in a comment but in no test.
