# Healthy connections aborted gangs

Found by the tester of collectives and scheduling.

## Symptoms and causes

| Symptom | Cause |
|---|---|
| A rank sent 800 KB and returned; a receiver that was 12 s late lost its connection | The worker closed its duplicate of the socket at the rank's exit. Linux aborts an orphaned socket with a zero window once its probe backoff reaches the maximum, which we had lowered to 2 s |
| A rank that worked 85 s longer than its peer was aborted in every attempt | The peer's kernel had forgotten the closed socket and reset a keepalive. `tcpi_probes` stayed at 1, which counted as a stall |
| One lost packet on an idle connection aborted the gang | `tcpi_probes` also counts keepalives, which repeat only after 15 s |

## Fix

A rank's connections stay open until the attempt ends. A connection can stall only while `SIOCOUTQ` shows unacknowledged bytes. Window
probes count only from the third unanswered one, because before Linux 6.15 they can be minutes apart.

Rejected: `shutdown` at the rank's exit. Two ranks can have two connections, and the end of one would fail a receive on the other.

## Cost and tests

A worker keeps the descriptors of finished ranks. Before Linux 6.15, a TCP-only cut during a long zero window is found late.

`ConnectionProgressTest` and `test_late_receiver_gets_the_message_of_a_finished_rank`.
