# Cores, GPUs and memory for each rank

## Problem

GPUs were attached to slots, and a gang is packed onto few workers. On three workers with eight slots and two GPUs each, six ranks
therefore shared two GPUs while four were idle.

## Options

| Option | Result |
|---|---|
| Convert a request into slots by its largest share of a worker, so that the ledger keeps one dimension | Rejected by calculation. With 8 slots and 3 GPUs a rank takes 3 slots, and the third GPU is never used. A rank with one of two GPUs also blocks three cores that it does not use |
| Indexes of free GPUs and memory, and separate reservations of them | Every move of slots between reservations would need a matching move of devices. A total over workers also does not tell whether whole ranks fit |
| Derive a reservation's devices from its slots | Chosen |

A reservation still holds only slots. On each worker it claims the devices of as many ranks as those slots belong to, rounded up.
A gang may take the claims of later gangs as it takes their slots. Those gangs are served later in the same pass, and find then that they
are incomplete, so nothing has to be revoked.

The first blocked gang also holds slots for ranks whose devices are busy. Otherwise requests for 4 GB could keep one for 9 GB off a
10 GB worker forever. It allows no backfill, because the backfill limit is a count of slots.

## Cost and checks

A waiting gang with such a request examines every worker in each pass. Other gangs still use the totals. This was not timed at
1,400 workers. The property test runs 1,500 further seeds with random requests against a model of each worker's three amounts.

A worker frees a rank's GPUs when the rank succeeds, not when the commit is acknowledged. The coordinator frees them at the commit, and
its next launch can reach a node before the acknowledgement has come down the tree.

Memory is not enforced. `RLIMIT_AS` counts address space, of which CUDA and the collectives reserve far more than they use, and an
unprivileged worker has no memory cgroup. No GPU was available, so all tests use declared devices.
