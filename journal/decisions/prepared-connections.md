# Opening connections before they are needed

## Problem

On 400 machines, `input` took 1.05 to 3 s and `read` 1.04 s. On 25 machines, with the same frames for each machine, `input` took
0.27 to 0.44 s. Above 256 machines, the test network delays the first packet to a peer that has been idle for 30 s, by seconds if many
machines start at once. So I counted, from the code, the peers that a machine meets for the first time after the scan:

| Step | New peers of one machine |
|---|---|
| Input: a node's frames lie in 2 or 3 half-second segments of each of 8 gateways | 16 to 24 for a reader, and about 110 for each of about 70 holders |
| Collectives, circulant with radix 20 | 57 |
| Region allreduce | About 30, partly the same |
| Result: 400 blocks with three replicas | About 200 for the client |

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Launch the ranks during the scan | They would occupy the slots of the filter tasks; see [scan-to-image.md](scan-to-image.md) |
| Prefetch each node's frames | A node's range depends on the final counts. A prediction from the partition index fails for an uneven scan |
| Connect all pairs | 80,000 connections, most of them never used |
| Connect to one holder of every input block, and to the collectives' peers | Each reader uses only about two thirds of its holders |

## What was built

- Every 0.4 s, the leader tells each reserved worker up to 4 new holders and 4 new peers of the collectives. No worker is the target of more than
  32 new connections in a step. The 70 peers of a `facility` machine take about 4 s. Unpaced, these connections would only move
  the burst into the scan, where it could delay the gateways and the link tests.
- The connection is a storage ping. Ranks open their own connections, so for collectives it prepares only the network's path, and is omitted
  between workers of one host.
- The filter tasks rotated over the 32 *idlest* workers. That set drifts with the number of running tasks, so the last task could run on a worker
  without the program and without connections. They now keep to the same 32 while these have more than half of their slots idle.
- A read of less than 512 KiB for each holder prefers holders that are already connected.
- `Client::prepare_output` connects a client to the gang's workers, 8 every 50 ms. `reconstruct`, the benchmark and the pipeline's controller
  call it during the rounds.

The edges of the workers' tree, the neighbours in the region allreduce and the targets of checkpoints are not prepared, unless they are
also peers of the collectives.

## Gain

**Not measured by itself.** The delay exists only above 256 machines. On one host, an earlier prototype bounds the gain: the first read of the
frames took 0.19 s, and a second one over open connections 0.04 s.

A projection for 400 machines: each of 64 holders still sends 31 MB, which takes 0.15 to 0.25 s, and the client receives 64 MB in 0.2 to 0.3 s.
Running the filter on 64 workers would halve the first figure, for 13,000 more connections. I did not want to add those without a measurement.
