# Slow machines on one host

## Problem

Half of the main job's time is [waiting for slow machines](time-at-9bbc7da.md), but only separate machines showed it. On one host the kernel moves
ranks to idle cores, and the engine and the solver select other schedules and no balancing at all.

## What makes a worker a machine

| Option | Outcome |
|---|---|
| Each worker reports its CPU set, and the leader groups workers whose sets intersect | Not built. About ten places compare host addresses: schedules, link probes, health tests, prepared connections. Each would need the second rule |
| A network namespace for each worker | Not built. It needs privileges and a bridge, and adds nothing to the waiting |
| A loopback address for each worker | Chosen. The address already is the machine's identity, so no engine code changed. `cluster start --cores-per-worker` gives out cores and addresses together |

Two workers that an operator starts with disjoint CPU sets and one address still count as one machine.

## How the time is taken

| Option | Outcome |
|---|---|
| SIGSTOP and SIGCONT | Not built. The worker sees stopped ranks, and its own threads would not slow down |
| A cgroup's CPU quota | Not built. It limits CPU time in 100 ms periods instead of taking a share, and needs a delegated cgroup |
| A real-time thread that spins on the core | Chosen. It slows ranks, the worker and the kernel's threads alike |

The thread keeps a debt, and pays it in bursts of at least 3 ms, about a host scheduler's time slice. That burst length is an assumption: the recorded
speeds have a resolution of 0.2 s. In one run on 11 cores, each row's granted speed was within 0.0002 of the requested one. Unlike steal time,
the loss appears as time in the run queue; both leave a thread's CPU clock stopped.

## Does it reproduce the waiting?

Commit 2851125 has the rules of 9bbc7da. It ran `bench scan --preset pinned` on a quiet 32-core host without AVX-512, alternately without and with a trace.

| Seed, trace | Without | With | Ratio | Frames on the slowest node | The gang's slowest speeds |
|---|---|---|---|---|---|
| 901, scan 1 | 41.7 s | 83.0 s | 1.99 | 78.4 s | 0.27, 0.31, 0.36, 0.49 |
| 902, scan 2 | 42.0 s | 58.4 s | 1.39 | 55.3 s | 0.35, 0.35, 0.58 |
| 903, scan 3 | 41.0 s | 54.1 s | 1.32 | One restart replaced a straggler | 0.35, 0.37, 0.71 |

The limit was 34 to 39 s, and the mean node's frames took 36 to 38 s without a trace. Each image had the same bits with and without. As on 400 machines, the total
follows the slowest node's frames, and the other nodes wait for object sums: 42.6 s and 19.5 s. The loss is smaller than there (37% to 43% efficiency), because 25 nodes meet fewer slow neighbours.
With 9 nodes and 100 rounds, a trace took 24.9 s against 8.2 s.

What it does not model: a round takes 125 ms instead of about 30, because a node has one core instead of four. Latency and the network's CPU time are those of loopback, and the
speeds change every 1.6 rounds instead of every 7. So it favours neither prediction nor messages, and only separate machines confirm a gain.

On a processor with AVX-512, the product's kernel needed 7.5 s where the limit's two FFTW transforms needed 13 to 15 s on a busy host. Debian's FFTW has no AVX-512 code, so `limit_seconds` is no lower bound there.
