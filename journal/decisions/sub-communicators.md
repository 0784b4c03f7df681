# Sub-communicators

## Problem

Real MPI and PyTorch programs group their ranks. Every algorithm assumed that a node's ranks are consecutive and that all of them take part, the status
page and the votes have one sequence of calls, and a message named no communicator.

## Design

A rank's connections, threads, errors and heap moved into an `Endpoint`. Each communicator has its own topology, sequence, controls and slots, and an ID in its messages.
The alternatives were rejected by reasoning and have no timings.

| Choice | Alternative | Reason |
|---|---|---|
| A node of a group is a run of consecutive ranks on one machine | Sort the ranks by machine, and permute the blocks | No algorithm changes and nothing is copied. Two runs on one machine exchange messages through the existing rings. Only keys that alternate between machines are slower |
| `create_group` involves only its members, and `split` is an allgather before it | Only `split` | PyTorch creates a backend only in the members. My first version needed three allgathers of the parent |
| The ID is a hash of the list and of its earlier uses | Agree on a free ID | Creation needs no message between nodes |
| A node's first rank verifies each call with a concurrent barrier | Put the groups' hashes into the votes | Two ranks that each take themselves for a broadcast's root exchange nothing that either reads. A vote compares values that are equal on all ranks, which the groups' hashes are not. The barrier adds messages, but no hop |
| A waiting rank shows the worker one rank that it lacks, before each sleep | A history for each group in the status page | The worker already reports a wait for a rank that has exited. A value that is set once could name a rank that has since done its part |

Node and region allreduces of a group have no such barrier. If another rank calls a different collective in their place, they end in the collective timeout.

## Half precision

`_Float16` needs a newer clang-tidy than the project's, and x86 has no conversion of `bfloat16` below AVX-512. Both conversions are therefore integer operations on the compiler's
vectors. A kernel adds all its inputs in `float` and rounds once. A test compares 1.5 million results with the formats' definitions.
