# What a rank does itself, and what its worker does

## Problem

The full scan puts 3,200 ranks and about 7,800 tasks on one host with 32,768 process IDs. Anything that a rank owns, such
as a thread, a TLS session or a connection to a replica holder, exists 3,200 times, and wire-up has 1 s.

## Options

These were compared by counting, not by building both.

| | Ranks have a storage client | The worker does all block I/O |
|---|---|---|
| Connections for one checkpoint with 3 replicas | up to 9,600 | up to 800, already open |
| Blocks and manifest entries per checkpoint | 3,200 | 400 |
| Threads per rank | 3: user code, collectives, storage | 2 |
| Credentials in user processes | yes | no |

The worker does the I/O. A rank copies its output or checkpoint into a `memfd` and passes the descriptor over its Unix
socket, so the commit proceeds while the rank computes, without a thread. Input arrives the same way. The price is that
all of a node's storage traffic passes through one worker process.

Two consequences followed.

- **Shared checkpoint state is read by rank 0 and broadcast.** Otherwise 400 workers would fetch it from its 3 holders at the
  moment when recovery time counts.
- **Tile owners are computed once,** with one minimum-allreduce over the tile grid, and reused until the caller changes
  `layout_version`. Later checkpoints need no collective traffic.

## Result

On 32 cores, an 8-byte checkpoint of 8 ranks is acknowledged in 6 ms, and 64 MB of shared state in 250 ms. 256 C++ ranks
wire up in 27 ms.
