# `WorkLoop` does not react to a slow link

Open. It costs time; the sums are right.

## Reproduction

Run `lockstep.SharedWork` on 6 one-slot workers in network namespaces, with 200 items of 0.4 ms that have 4 holders each, and 10,000 random dense terms. Limit one link to 2 or 4 Mbit/s.
On a loaded host, 40 rounds took 6 to 29 s in 13 runs. In 10 of them, all ranks finished within 0.5 s of each other, so the gang ran at the speed of that link.

## Cause

`WorkLoop::finish_round` never calls `WorkQueue::record_link_delay`, so a node's reports have no link delay and only its computing time can make it a follower.
That call alone is no full fix. `WorkLoop` detaches no node and flushes its messages after each round, so the gang waits again once a follower's sockets are full.
