# Accounts, gang preemption and lent reservations

## Problem

At 9bbc7da, a gang of priority -5 held a scan of priority 100 until it ended: 29 s instead of 0.6 s. Three acquisitions of 40 s raised another user's latency from 0.1 s to 43 s while no rank ran,
because a scan reserved its slots from its first frame. Any user could take any priority, and fill all disks. A scan's rank count came from the slots that were free at its first frame.

## One order for all work

Each task, gang and reservation has an `EffectivePriority`: guaranteed, or else its job's priority. Every pass first divides each guarantee among its account's work. All guaranteed work is equal, so
"no account takes another's guarantee" follows from the existing rule that work takes slots only from a smaller value.

| Option, compared by reasoning | Objection |
|---|---|
| A partition of the workers for each account | Idle guarantees are lost, or need the same preemption anyway |
| No labels: evict by priority, and let the victim reclaim its guarantee | Work is lost twice, and two accounts can evict each other without end |
| **Label the work in each pass** | The cost grows with the jobs of accounts that have a guarantee. Nothing needs storing for a failover |

The same value fixed [an old bug](../bugs/coordinator/borrowers-survive-a-worker-pause.md). The scheduler's CPU time for each placement rose from 7.9 to 9.6 µs to 9.7 to 12.3 µs (`bench-backfill-policies`, 1,400 workers,
no accounts, three alternating runs on a busy host). On 32 workers and ten cores of a busy host, `bench schedule` started 20,500 and 21,300 empty tasks a second at 9bbc7da, 18,300 and 23,400 now, and
18,900 and 26,100 with a guarantee of half of the slots. With ten beamlines on 1,400 workers in virtual time, the longest pass took 15 ms, and the slowest 1% 1.4 ms.

**Protection has no state either.** Of the running gangs with three preemptions since their last checkpoint, the oldest that fit the unguaranteed slots are protected. The count follows from the stored attempts.

**Lending replaces overtaking.** A reservation without input gives its slots to any ready gang of at least its priority, or that it could preempt, and does not take them back before it is ready. Three limits were needed:

- A borrower of lower priority gets only idle slots. Otherwise it would evict tasks of its own priority by way of the scan's reservation.
- A borrower of equal priority does not get the slots of the lender's own tasks, which have no protection against repeated evictions.
- Gangs leave a sixteenth of the largest waiting scan to tasks. Otherwise a filter task of 20 ms preempts a gang, which restarts when the task ends. The largest scan counts, not the sum: ten beamlines would keep all of ten slots.

## Policies on one trace

`bench-facility-policies` replays the trace of `bench beamlines` (600 s; scans need 50% of the slots, and others demand 70%) against the real scheduler in virtual time. It is a model: a launch takes 0.4 s, speed is proportional
to the ranks, and nothing fails. Each row changes one thing. Late scans exceed 1.5 times their idle latency plus 2 s. The columns have 10 slots (`--seeds 6`); then 400 slots (`--workers 100 --slots 4 --seeds 4`).

| Policy | Late scans | Slowest 1% of the smallest scans, s | Of the largest, s | Kept work | Restarts of a scan |
|---|---|---|---|---|---|
| **Default** | 46%; 20% | 3.9; 11 | 65; 49 | 71%; 78% | 0.8; 0.5 |
| No accounts | 28%; 17% | 24; 23 | 67; 52 | 65%; 73% | 0.1; 0.1 |
| A higher priority for smaller scans | 22%; 18% | 3.0; 5.4 | 238; 119 | 64%; 70% | 3.4; 3.3 |
| No restart with more ranks | 47%; 26% | 3.8; 11 | 228; 99 | 70%; 79% | 0.1; 0.1 |
| No wait for a checkpoint | 44%; 21% | 3.8; 11 | 79; 50 | 71%; 78% | 0.9; 0.5 |
| No protection | 29%; 16% | 3.8; 10 | 57; 49 | 64%; 71% | 0.6; 0.4 |
| Fixed ranks, 1.5 times the mean need | 0.1%; 0% | 3.6; 10 | 116; 100 | 75%; 81% | 0; 0 |

- **Only fixed ranks meet the latency goal, and they do so by being slow on an idle cluster too.** Scans that each take half of the slots at a load of 50% are a queue with two servers, in which a third of the arrivals find both busy.
  The default keeps the range, because its median is often less than half and its tail is about the same or shorter.
- Guarantees bound the tail of small scans, and make more scans slightly late: a scan starts at once on few ranks instead of waiting.
- Without accounts, tasks lose 22% to 30% of the slots' time, probably because most gangs cannot be preempted and every scan evicts the same long tasks.
- Priorities by size fail, because each small scan restarts a large one twice: to shrink, and to grow.
- The wait for a checkpoint gains about 0.5% of kept work on this trace, whose gangs are short. Protection gains 7%, and costs latency.

Wrong guesses:

- *Small scans evict too much, so they should ask for fewer ranks.* Asking only for the ranks that end within 1 s more than on an idle cluster changed kept work by 1% and late scans by about 1%. It was not built.
- *Twice-evicted tasks should never borrow.* Overlapping reservations cover every slot for minutes, so such tasks starved, and blocked their users' later stages. 8% to 10% of 400 slots were idle. Letting them borrow from higher priorities
  turned most of that into lost work, and 1.5% to 3% into kept work.

## On real processes

The case of the three long acquisitions, once, on a busy host and without accounts: the other user's scans now take 0.3 to 0.6 s during them, and up to 9.7 s while all three long scans are solved.

[The results](../../docs/performance/beamlines.md) miss both goals. They are the two of nine runs that finished within a limit of 300 s, so the others were slower; whether those would have finished was not observed.
With fixed ranks, a one-rank scan took about 1.7 times as long as on the idle cluster, although it had its slot. In a trace of 60 s on a busy host, ten cores ran 1.2 cores of etcd, 1.1 of gateways and controllers, 0.7 of workers, 0.3 of
coordinators and 0.2 of senders. Ranks have the lowest priority, so they pay for all of it. A short trace has more scans a second, and each has 30 commits. The full trace, with the coordinators on other cores, has not been run.

## What the checks found

- Random histories: the slots that a victim keeps for its producers were not counted, so a guaranteed gang lacked one slot for ever. Guaranteed tasks were evicted through their own job's reservation. Afterwards 28,000 histories with accounts passed; the suite runs 1,000.
- The simulator found two livelocks with `--accounts`. A gang that was preempted for a guarantee restarted beyond its own, on the slots that it had just lost: first because waiting tasks were not counted, then because
  the slots that it left were degraded or lacked memory. After two such preemptions it now starts within its guarantee. And a guaranteed task evicted another from a slot that it could not use. Afterwards, 4,200 seeds had no livelock.
- An independent test found that isolated services were not exempt from the quota, and that a preemption ran a job with `max_attempts` 1 twice.

## The quota

A hard quota on frames only moves them to a finite spool. No quota lets one pipeline fill the cluster. So services are exempt in the engine, and a pipeline holds new scans back only while the cluster has under a fifth free.
The engine refuses the first *writer* of a stream, not its creation, because a pipeline's commands, such as the one that deletes scans, are streams without records. Any user can run a service, so the quota stops accidents, not intent.

## What remains

In the model's 400 slots, 22% of the time is not kept: tasks lose 8.5%, gangs 6.4%, and launches take 6.5%.

- **Suspend tasks instead of evicting them.** A loading attempt has fixed nodes, so it evicts whatever runs there, however old. Most scans take seconds.
- **Ask a gang for a checkpoint.** The scheduler only waits for one that is due. `RoundIterator` would need the ranks to agree on a round without a collective in each.
- **Divide slots equally among scans beyond their guarantees.** A newcomer gets its guarantee and what is left. That needs a change of size that is cheaper than a restart.
- A guarantee ignores labels, GPUs and memory. Python has no function for accounts, nor `minimum_initial_rank_count`.
