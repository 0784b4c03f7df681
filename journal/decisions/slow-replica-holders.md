# Leaving a slow replica holder

## Problem

Transfers left a worker only after 1 s of silence or 5 s without an acknowledgement. A 50 Mbit/s link is never silent, so
it set the pace of every checkpoint, stream and read that involved it.

## Options

- **An absolute minimum rate.** Not built. It fails on a uniformly slow cluster, and misses a slow worker in a fast one.
- **Always write four replicas and wait for three.** Not built. It adds a third to all disk traffic.
- **Only the leader's health table.** It takes seconds to react, and cannot see a client's path. It is used as well.
- **Compare with the other replicas of the same transfer.** Chosen. The rules are in `docs/formats/storage-protocol.md`.

A read has no second replica in progress to compare with. It fetches one chunk from another holder first, because moving
blindly would repeat the transfer when the reader's own link is the limit. Program files are exempt unless their holder is
silent: a parent in the distribution tree delays its answer on purpose.

## Measurement

Six workers in network namespaces on one 8-core machine with a load average of 19 to 29; one link is limited to 50 Mbit/s.
Three alternating runs, in seconds. The old version keeps two replicas of a stream and the new one three.

| Operation | Old, healthy | Old, slow link | New, healthy | New, slow link |
|---|---|---|---|---|
| Write and seal 96 MiB | 0.47, 0.63, 0.61 | 4.84, 6.69, 6.69 | 1.51, 0.98, 0.60 | 1.86, 1.47, 1.20 |
| Export it, 9 times | 0.35 to 0.59 | 0.49 to 5.78 | 0.34 to 0.78 | 0.41 to 0.55 |
| Checkpoint of 64 MiB, 12 times | 0.09 to 1.04 | 5.41 to 5.85 | 0.37 to 1.88 | 0.27 to 0.74 |

Healthy stream writes were slower in two runs. The third replica explains a factor of 1.5; the machine was too noisy to
attribute the rest. The gains of hedging and of remembering the slow worker were not separated. Slow disks are tested only
with delayed answers of a fake worker, and packet loss is not measured.

## Bytes in flight

A stream writer could queue 64 MiB on one connection, which is 54 s at 10 Mbit/s. Each connection now has a window that
shrinks while a round trip exceeds 250 ms. The server reports its own service time, because otherwise a slow fsync would
shrink the window and prevent group commit. The floor of 512 KiB, 0.42 s at 10 Mbit/s, keeps an overloaded host working.

The window is per peer, so a slow machine that talks to ten peers can still queue ten floors. One window for all peers was
rejected, because a dead peer would occupy it.

## Failure detection

Storage's own timeouts of 2, 3, 4, 10 and 20 s and its path probes are gone. Requests fail when the link monitor finds the
peer unreachable. Without witnesses that takes 6 to 8 s, so a task on an isolated worker now fails later than before.
