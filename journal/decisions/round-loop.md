# The engine owns the loop over rounds

## Problem

With `restored_round` and `save_checkpoint`, a record after the restore and before the loop is repeated by each retry, and one after a round's save is lost. Both languages guessed at such records.

## Decision

`iterate_rounds` leaves no such position. Every rank replaces its earlier records immediately before the first body, and saves immediately after a body. A second loop or a manual save is refused, because
records between two loops would be repeated. The replacement is forced even if the rank has restored before: the first version of the phases would have kept a header that follows an early `restore_rank_state`.

`RoundIterator` holds the logic, and the callback form and Python's generator both call it. A loop that is left early saves nothing, so a retry repeats that round and leaves again.

`HeaderTracker` remains for programs with their own loop in which only rank 0 restores. It replaces a rank's records only under the documented rule: those before its first communication, if the checkpoint has the same ones.
A loop that writes a constant record and then learns its round from a broadcast breaks that rule unknowingly, and lost one record in each retry. The tracker now sees the same records follow a checkpoint,
and fails the retry. It cannot see that if no attempt completes a round after its own first checkpoint.
