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

Filter tasks run during the scan and the slots are reserved at its start, which leaves `filter` and `queue` at 0.
Commit `e51b3bf` also launches the ranks at the start of the scan and holds them at the start fence. `host` with 5
rounds, three alternating pairs, in seconds:

| Variant | `wire_up` | `input` | `setup` | Sum |
|---|---|---|---|---|
| Launch after the seal | 0.48, 0.32, 0.35 | 0.40, 0.36, 0.18 | 0.46, 0.25, 0.22 | 1.34, 0.93, 0.75 |
| Launch during the scan | 0.01, 0.01, 0.01 | 0.39, 0.39, 0.41 | 0.22, 0.22, 0.24 | 0.62, 0.62, 0.66 |

It gains about 0.3 s, under 1% of the scan, and was not kept. Waiting ranks occupy the reserved slots, on which the
filter tasks run, so in a full cluster the gang would block its own input. Other users could not borrow the slots
during a scan of minutes either.

The same runs showed that the slowest worker spent 0.23 to 0.39 s of `wire_up` on fetching the program. That needs
no slot, so reserved workers now fetch it during the scan. At a quarter of `host`, `wire_up` fell from 0.11 to 0.15 s to
0.05 to 0.07 s (on different hosts).

Loading frames early was bounded, not built. The prototype timed the parts of `input` in one run: 0.08 s for the
first collective, 0.19 s for the first read of the frames, and 0.04 s for a second read over the connections that the first
had opened. So the frames themselves cost 0.04 s, and preloading could gain at most 0.2 s. A node's share also depends on
the final frame counts. A retry does [reuse its input](input-reuse.md).

`drain` fell from 0.59 s to 0.27 s once [stalls were detected without a timer](series-coordination.md).

## Receivers per sender

On 428 machines each of 21 senders sends 95 MB/s.

| Receivers per sender | Runs | Greatest lag of a frame in each run |
|---|---|---|
| 4 | 4 | 0.34 s, 0.51 s with drops, 0.51 s with drops, 0.007 s |
| 8 | 6 | 0.004 to 0.030 s |

Four had been enough on 107 machines at the same rate per sender (0.015 s), so the rehearsal did not predict this.
PUSH skips a full connection, so spare receivers absorb a slow path. The default is therefore one receiver per machine,
up to 8 for each socket. On one host, one receiver for each sender of 0.67 GB/s kept the lag under 0.08 s in all runs.

## A roofline that was no limit

The first `compute` roofline timed an FFTW plan made without measurement. At 256 x 256 it gave 16 s where the solver
needed 8.6 s. It now uses a measured plan with padded rows, which gives 6.7 s.

## One host, from several receivers to one gateway and pipelined rounds

| Commit | `host`, s | `small`, s | Conditions |
|---|---|---|---|
| `9295590` | 35.4, 36.3, 37.0 | 6.9, 7.7, 7.9 | 36.6, 39.6, 37.7 s with a destroyed worker; 12.9 GB |
| `3e4afda` | 43.2, 35.3, 34.4 | | Seeds 211 to 213, alternating with the next row. The first pair's virtual CPUs waited for their host |
| `cc264a1` | 38.1, 33.4, 34.5 | | One gateway, three replicas of frames, the link monitor and worker health; the same bits as `3e4afda` |
| `3e4afda` | 38.4, 38.1, 35.7 | 9.3, 7.5, 6.9 | Seeds 311 to 313, alternating with the next row |
| `dc8e426` | 30.9, 28.5, 28.6 | 5.2, 4.9, 5.8 | Pipelined rounds, with changes to the kernel and the exchange. One synchronous `host` run took 33.2 s, beside 30.9 |

I expected 1,400 workers on saturated cores to cause false aborts or straggler restarts. None occurred in nine `host` runs.
The rounds take 27 of 28.6 s, and the ranks share all cores, so overlapping the exchange probably gains less here than saving CPU time.
Three phases became slower: `input` from 0.30 to 0.43 s to 0.52 to 0.55 s, `checkpoint` from 0.10 to 0.41 s to 0.54 to 1.20 s,
because a pipelined checkpoint has twice the size, and `setup` by 0.15 s in two of three pairs. The causes for `input` and `setup` are not known.

With a socket for every 0.7 GB/s and two replicas, ingest had reached 4.18 GB/s in three runs of 60 s, and 2.08 of 2.1 GB/s at a background
of 0.1. [One socket](detector-capture.md#one-socket-on-32-cores) reaches about 3 GB/s.

## One host, after the work on CPU time

| Commit | `host`, s | `small`, s | Conditions |
|---|---|---|---|
| `3e4afda` | 36.3, 34.8, 36.9 | 8.1, 7.2, 6.6 | Seeds 411 to 413, alternating with the next row |
| `453eb69` | 29.1, 26.1, 27.0 | 5.5, 4.6, 4.4 | The virtual CPUs waited for their host for 40, 8 and 2 s during the runs of each seed |

The median of `host` is 0.74 times that of `3e4afda`, and was 0.75 at `dc8e426` on another machine. For `small` the ratios are 0.63 and 0.69. The kernel's
benchmark had predicted 2.7 s less for `host` (`solver-kernel.md`), and the profile about 1 s more (`solver-round.md`). The medians differ by 1.6 s, and machines differ by
as much. So **the gain of those changes for the whole scan is uncertain**. A direct comparison with `00b0881`, which precedes them, ran on a machine that
was starved of CPU time for two of its three pairs:

| Seed | `host` before; after | `small` before; after | Seconds that the virtual CPUs waited |
|---|---|---|---|
| 421 | 46.3 s; no result 90 s after the command started | 7.8 s; not run | 216; 615 |
| 422 | Both failed: the senders dropped 1,457; 5,853 frames | 8.4; 5.3 s | 311; 260 |
| 423 | 29.0; 26.9 s | 5.8; 6.2 s | 6; 1 |

The logs of the run without a result were not kept, so a hang is not excluded. The cause of the 6.2 s is unknown; all of its excess is in the rounds.

At `dc8e426`, `host` took 32.5 and 31.5 s with a destroyed worker. Before gateways recompressed frames, ingest was limited by the disk at 610 to 680 MB/s: 3.62 of 4 GB/s at a
background of 0.1, with 2.2% of the frames dropped and a compression of 17.7:1, and 6.34 of 8 GB/s as bitshuffle-LZ4, at 27.9:1.
