# One table of worker health

## The problem

A dead machine cost a scan 4 s, but one 50 Mbit/s link took a 19 s scan to 60 s, and four partly reachable machines kept a
full-size scan from finishing (`facility-runs.md`). The scheduler, the membership and the gang stage each had their own
suspicion. It came only from aborts, expired after 30 s, and excluded the healthy end of each link too.

Separately, a retry filled its previous workers greedily. Nodes of 1, 2 and 2 ranks became nodes of 2, 2 and 1, which changed
floating-point sums although no worker had failed.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Choice | Rejected |
|---|---|---|
| Rank ranges of a retry | A matching of nodes to workers, largest node first, which finds one whenever it exists. 16 attempts now give one sum | Waiting for such a placement: a dead machine could block the job |
| Which end of a link | Repeatedly remove the worker with the most bad links. Silent links count for the order, failed ones for the quarantine | Counting failed links per worker: a healthy peer of two defective workers also has two |
| Quarantined workers | A last resort, unless their links are unreachable now | Never using them: on four machines, two restarts of one would block a gang that needs all |
| SIGKILL | A failure of the program from the second kill of the same rank | Every kill: an operator's three kills of different ranks would fail a job |
| Work reports | From each node's first rank, twice a second | From all ranks: 6,400 messages a second at full size |
| Links during the rounds | Tested when progress slows down | Tested always: 8 MiB per machine and test competes with the collectives |

## The first thresholds degraded healthy workers

They passed the simulator, in which healthy workers measure alike, and failed on real machines at once.

| Observation without a fault | First rule | Now |
|---|---|---|
| 28 virtual machines during ingest: links at 55 MB/s against a median of 288, and 28 against 140. On an overloaded host, one needless restart at 52 against 260 | Two links below a fifth of the median of each worker's best link | Three links below a tenth of it, and below a fifth of the median of the other links. A real fault measures 3 to 6 MB/s |
| The same machines retransmit 0.3% to 0.6% under load | 0.3% loss | 0.7%, and workers report only far higher TCP retransmission rates |
| 8 network namespaces on 8 cores at a load of 60: CPU shares of 3% to 10% against a median of 17% | Below 57% of the median | Compared only if the median is at least 80% |

Most of the false findings named peers that no test had measured, such as workers 3, 9, 13 and 21 for worker 24. Those rates came from
storage transfers, which are short and share the link, and they replaced the results of the tests. Storage no longer reports rates.

With the factor of 10, a worker whose link was still limited passed its release test on the overloaded host, probably because the
median had fallen. A release now needs one link above a fifth of the median.

## Needless restarts and smaller gangs

On the same 28 machines, four scans with a fault restarted to replace a healthy worker whose rounds were on time. The solver did not yet report
its work, the detector took the missing reports for a gang that only waits, and it assumed that a bad link then costs half of the
time. It now acts only on a measured loss of at least 25%: healthy scans ran 18 to 28 rounds a second, and 5% packet loss halved the rate.
Gangs with a minimum also shrank from 200 to 180 to 192 ranks to avoid every degraded worker. They now shrink only for a
defect that would abort them or that has delayed them.

## Results

In the simulator (`tests/simulation/reservation_test.cpp`), four of 404 workers that reach a random half of their peers are
quarantined within 9 s, and no other is even degraded. Among 29 workers, a 50 Mbit/s link, 1% or 5% loss, a processor
at a third of the speed and partial reachability are each replaced before the launch when they begin 5, 6 or 7 s before it.

`tests/faults/straggler_trial.py` limits one of 8 real workers in network namespaces to 50 Mbit/s. A limit during the reservation gave
one attempt without that worker. A limit during the rounds gave one replacement and the right result. With the present thresholds no healthy worker was
degraded. The host's load was 20 to 40, and the run without a fault was the slowest (38.9 s, against 36.9 and 19.4 s), so these
runs say nothing about the added time.

## Limits

- A slow disk needs two tests, so it can take longer than 5 s to find.
- A link that is slow in only one direction has two slow measurements of four, and is not found.
- A worker that runs tasks during a test has no processor measurement.
