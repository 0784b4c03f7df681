# A version for the runtime protocol

## Problem

C++ programs link the runtime statically and are stored with their jobs. The status page's layout was therefore frozen, and 14 files had code for programs of release 0.1.0.

## Decision

Each message has the sender's version, and the worker requires its own. Messages without one count as version 1.

Accepting version 1 for as long as the layouts happen to agree was rejected. Programs of 0.1.0 are silent too, and their checkpoints omit records, so the worker would have kept its inspection of
checkpoint headers. A handshake before user code would stop an old program earlier, but an old runtime answers an unknown command only with exit status 1. The worker accepts nothing from such a program in any case.

The first version reported an ordinary failure. A pipeline of 9bbc7da that was still running at an upgrade then restarted its gateways without end: 22 times in 15 s. `Failure.is_permanent` now fails the job at once,
and `pipeline start` finds the spooled frames.

## Checkpoints of format version 1

Only a Python job can still meet one, because it runs on the installed package. Restoring it can lose records silently, and ignoring it discards acknowledged state. The runtime keeps the earlier remedy,
now independent of the language (`CheckpointReplay`): it repeats the rounds, and restores the checkpoint if they write nothing.

9bbc7da prefixed the shared state of such a job's later checkpoints. The first version dropped that prefix's code, so such a job could not resume. The Python binding now removes it.
Its test writes the prefix itself; no job has been carried through all three releases.
