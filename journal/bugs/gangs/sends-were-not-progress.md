# Gangs that used sends and receives failed as stalled

Found by the tester of collectives and scheduling.

## Symptoms and causes

- Both timeouts failed ranks that completed 20 calls a second. Progress was the collectives' sequence numbers and a sampled bit;
  sends, receives, node barriers and requests to the worker have no sequence number.
- A rank that had waited 5 s for a message was reported to wait for a finished rank, although the message had arrived. The root combined
  the sender's new state with the receiver's old one, and counted the time for transit from the start of the wait.

## Fix

The status page counts every completed call, and the worker every request. A finished rank is blamed only after none of its bytes has
been in transit for one gang lease, which bounds the age of the receiver's state, and not while the receiver waits for a CPU.
Counting 5 s from the sender's end was rejected: a full send buffer takes longer on a slow link.

## Cost and tests

A receive for which no send exists is reported 9.5 s after the sender's end, instead of 3 to 5 s.

`test_calls_without_a_sequence_number_are_progress` and `RunningGangTest.BlamesAFinishedSenderOnlyAfterItsMessagesHaveArrived`.
