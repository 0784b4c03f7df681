# Where the time of a scan goes

## `host`, on 32 cores

| Commit | Change | Total | Setup | Rounds |
|---|---|---|---|---|
| `fbcb73e` | First run | 77.7 s | 18.6 s | 56.4 s |
| `e506953` | Initial probe; packed sums; ranks do not spin on a full host | 53.0 s | 0.6 s | 50.4 s |
| `0f1a3ae`, `09c9767` | Sums quantized relative to the residual, among other changes | 46.2 to 49.0 s | 0.3 to 0.5 s | 43.8 to 46.2 s |

The first two rows are single runs. Only the initial probe's gain, 18 s, is known by itself, and it corrected a
defect of the benchmark: without the probe the solver searched for the defocus.

I expected ingest, the shuffle and the launch of 3,200 ranks to need tuning. They never did: everything outside the
rounds takes under 3 s. A profile of the rounds at `e506953`, over all cores:

| Share | Work |
|---|---|
| 23% | The FFT passes |
| 19% | `accumulate_gradients`; each rank has only 6 frames, so its arrays are probably cold |
| 13% | The ranks' kernel time |
| 13% | Idle |
| 8% | The workers' control threads |
| 3% | Storage threads |
| 3% | The background load's processes |

The goal of 45 s is missed by 1 to 4 s. Checkpoints are the largest removable cost: without them the same seed takes
41.2 s instead of 47.6 s. The `checkpoint` phase shows only 1.8 s of that; the rest is replication and about 140 MB/s
of disk writes that compete with the rounds. I trusted the phase and measured this last. Compressing the object or
storing differences has not been tried.

## Launching the gang early

Not built. Filter tasks run during the scan and the slots are reserved at its start, which leaves `filter` and `queue`
at 0 to 0.2 s. A gang that started before the seal could hide `wire_up`: 0.3 to 0.5 s on one host and 0.1 to 0.4 s
on 400 machines. It could not finish `input`, because a node's share depends on the final counts. That is at most
about 1% of the total, in exchange for attempts that run on input that can still change.

A retry reads all of its input again. That takes 0.3 to 0.4 s on one host and usually 0.5 to 0.7 s on 400 machines
(5 s once, on a slow network), so reloading only the lost part was not built either.

## Receivers per sender

On 428 machines each of 21 senders sends 95 MB/s.

| Receivers per sender | Runs | Greatest lag of a frame in each run |
|---|---|---|
| 4 | 4 | 0.34 s, 0.51 s with drops, 0.51 s with drops, 0.007 s |
| 8 | 6 | 0.004 to 0.030 s |

Four had been enough on 107 machines at the same rate per sender (0.015 s), so the rehearsal did not predict this.
PUSH skips a full connection, so spare receivers absorb a slow path.

## Consecutive scans

The first schedule paused for 2.5 times each scan's duration, a mean period of 8.8 s. It overloaded the host and was
stopped after 90 s. The second took the time of one scan, 11.4 s, and rounded it up to a fixed 12 s. Latency still
grew from 12 s to 52 s. Overlap on every scan and constant latency leave a window of about 2 s for the period, and I
chose its lower edge without counting the CPU time of the next scan's ingest. Once a backlog exists, the next gang's
reservation takes slots from the background load and two gangs share the cores; a result then came only every 16 s.
A period of 14 s ran on a slower machine, where the first scan took 14.1 s, so it repeated the mistake: latency reached 102 s.
Still to try: a period derived from a first scan on the same machine, and a pipeline that solves one scan at a time.

## A roofline that was no limit

The first `compute` roofline timed an FFTW plan made without measurement. At 256 x 256 it gave 16 s where the solver
needed 8.6 s. It now uses a measured plan with padded rows, which gives 6.7 s.
