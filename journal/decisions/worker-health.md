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

## Second revision: the remaining false findings

| Observation | Cause | Change |
|---|---|---|
| On 28 machines, three healthy spares lost "0.8% to 4.0%" in their first test, and one was replaced | The sum covered only lossy links. We infer that each had lost its first probe | Loss is one sum over all of a worker's test probes, from each link's first answer on. TCP retransmissions no longer count |
| A true loss of 1% cost that scan under 1 s | | The threshold is 1.5% of round trips instead of 0.7%. Counts decay in 1.5 s instead of 3 s, because an earlier clean test hid 1% each way in the simulator |
| A link that is slow in one direction was not found | The rule needed three slow links of four | Each direction is compared by itself, with one factor of 8 instead of 10 and 5. The meter omits its longest wait, so that one pause is no slow link |
| 40 workers on 8 cores at a load of 40: 33 of 36 were degraded, at up to 640 times the median time per unit | Under overload, many nodes exceed the factor twice by chance | No node is slow while more than a tenth are. The next run, of 32 workers at a load of 55, degraded none |
| With all disks full, the writers were quarantined | Each failed write counted against its writer | Only a local write counts, only if few workers lack space, and it never quarantines |
| A retry on 98 machines used one that was 4 to 6 times slower | A gang shrank only for a defect that had already delayed it | It omits every worker with a slow processor or a bad link |

The first rule for one direction acted on a single test. With 404 workers on 32 cores it gave 309 false findings in 80 s, at medians of 7 to
40 MB/s. A finding now needs three consecutive slow samples, which a link that is slow both ways gives in one test. While more than a tenth of
the rates are 2 to 8 times below the median, it needs eight. A retest before every finding was rejected: by our estimate it adds 1.5 s to a
replacement that already costs 3 to 3.6 s of the allowed 5. With independent log-normal rates, the rule degrades nobody at a sigma of 1.3,
which gives about twice as many slow directions as that run. With 2.5 instead of 2 it missed the overload by chance, also at 1.8.

`tests/faults/partial_reachability_trial.py` runs a scan on real processes. Among 32 workers, the four partly reachable ones were quarantined
6.4 to 6.9 s before the launch, and no other was degraded. The only abort was that of the fifth, destroyed worker, and the image had the same bits.
It also passed with 404 workers on 32 cores (95e551c), with the quarantines 3.4 to 3.7 s before the launch.

## Limits

- A slow disk needs two tests, so it can take longer than 5 s to find.
- A processor that is slow only at times passes its release test. One of 106 machines was released twice, after 23 s and 43 s.
- A worker that runs tasks during a test has no processor measurement.
