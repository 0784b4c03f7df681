# Which thread executes a collective, and how it waits

## Problem

One library must serve 8 ranks on 8 cores, where a barrier should cost a few cache misses, and 3,200 ranks on 32 cores, where
every wakeup and every spin takes time from the solver. Operations overlap computation, and a rank may have two threads.

## Design

The alternatives were rejected by reasoning. They were not built, so this table has no timings.

| Choice | Alternative | Reason |
|---|---|---|
| Algorithms are coroutines that wait for conditions. The caller's thread runs them while it waits, and a background thread only while the caller computes | A progress thread runs everything | That adds two context switches to each blocking call, and 3,200 threads |
| One rank per node executes a node allreduce, and another the region allreduce. The others publish a counter and sleep once | Each rank handles a slice | Eight times the messages and wakeups. Now the solver needs two background threads per node |
| A rank that waits only for its node sleeps on the node's futex, with its own bit, so one system call wakes any subset. One that also waits for sockets sleeps in epoll and is woken by a datagram | epoll always | Seven sends and receives for each release of a node |
| Ranks spin only if the gang's ranks on the host do not exceed its cores | Always spin briefly | With 100 ranks per core, the awaited rank is almost never running |
| A connection is read only while a receive is posted | Read eagerly, or ask before sending | TCP's flow control then bounds memory and payloads arrive in place, without an extra hop of 1 ms |
| The first error stops the executor, and no coroutine resumes | Return a status through every step | A gang retries as a unit, so no algorithm has anything to undo |

## Defects found

- **A rank cannot see its host's load.** It first compared only its own node's 8 ranks with the cores, so all 3,200 ranks of
  the first `host` scan spun. That scan spent 43 of its 78 s in collectives. The worker now passes `host_rank_count`. Integer
  packing arrived at the same time, so this change's own gain is not known.
- **Unread wakeups lose later ones.** A Unix datagram is charged to its sender until it is read. A rank that found its condition
  true without sleeping left the datagram unread, and once the sender's buffer was full it could wake nobody. Ranks now count and
  drain their wakeups. Review found this, no test of the collectives did; `PollerTest` fails on the earlier code.
- **Finishing one tile at a time made aliasing visible.** Memory that is needed for one tile and contributed to another could be
  overwritten before it was read. Planning now rejects it.
- **`target_clones` crashes under ThreadSanitizer**, because its resolver runs before the sanitizer starts. The first guess was
  the 512 GiB mapping.

The tests pass under AddressSanitizer, UndefinedBehaviorSanitizer and ThreadSanitizer. Each rank maps the node's memory at its own
address, so ThreadSanitizer checks a rank's two threads against each other, but not ranks against each other.
