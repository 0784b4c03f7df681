# Collapse of the control plane at 1,400 workers

## Problem

Every scenario passed with 25 workers. With 1,400 on 32 cores, the steady load was stable, but the first launch of 2,240 ranks made 1,400
processes runnable for about 5 s. The leader was deposed, and the cluster never recovered: 7 elections and 8,600 false worker losses in
6 minutes. Each loss restarted tasks and gangs, which caused the next overload.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| The leader had the CPU share of one worker | It was deposed 4 s after the run queue grew to 1,300 | Local coordinators and etcd get their own session, and nice -15 where permitted |
| The key exchange used P-384, which the system's OpenSSL configuration lists first | A new leader needed 9 s for 1,400 registrations; 80% of its profile was in libcrypto, mostly generic bignum code | Prefer X25519. The certificates are P-256, so the security level is the same |
| Standbys completed a handshake only to reject the worker | 5.3 CPU seconds for one failover of 600 workers | A standby closes the socket at once |
| A backlog looked like silent workers | Pauses were measured between events, and an overloaded loop has no gap between events | Measure them between the driver's ticks |
| Recovery ended after 1.5 s without a report | One leader declared 1,109 live workers lost | When 8 workers are silent at once, wait 8 s |
| Every heartbeat was answered | An idle leader of 600 workers used 0.17 cores, 60% of it in the kernel | Answer every second one |

The changes were made together, because the large machine was scarce, so there is no figure for each alone.

| | Before | After |
|---|---|---|
| `cluster start`, 1,400 workers | 9.5 s | 2.3 to 3.2 s |
| Failover | Recovery alone: 8.4 to 9.5 s | 4.1 to 4.9 s, including the election and a new job |
| Elections without a fault | 7 | 0 in three runs |

The first guess was that the state machine was too slow. It takes 0.03 cores at this size. Heartbeat aggregation and sharding were
therefore not built: the leader sustains 22,000 task starts a second, 55 times the design load, and uses 0.23 cores at the design load.

## What still fails

With these changes, the starvation scenario still did not end, in two runs of two. Its gangs ran plain `sleep`: 3,200 ranks among 45 gangs
of 56 ranks a second. The host was saturated, and about 140 attempts per run were aborted by timeouts between workers. By the code, a
plain gang costs a PMIx server per node and a connection between every pair of nodes, 80,000 for 400 nodes, each probed every 3 s; this
was not profiled. On separate machines that is 400 connections each. Probing less would weaken the 10 s abort for MPI programs, so the
system is unchanged. **The benchmark was changed instead**: its gangs use the runtime, as the solver does, and the small gangs last 5 s
instead of 2 s at the same demand for slots. The failover and election figures above come from that workload.

## Partitions

Fault tests on real processes found four slow recoveries.

| Fault | Before | Change |
|---|---|---|
| The leader is cut off for 2.7 s | It declared all workers lost and aborted healthy gangs | Silence of all workers counts as correlated; no abort in three runs |
| The leader reaches etcd but no worker | Jobs waited until the cut healed | It resigns after 4 s; recovery took 8 s |
| A worker is cut off from its peers and reports first | The retry avoided the healthy peer and failed again: 12.5 s | Avoid both ends, and add up each worker's suspicions |
| A task cannot read from such a worker | Three read timeouts for each level of the lineage | Recompute that worker's unreplicated output in all stages at the first failure |

## Elections that cause elections

A run of 1,400 workers on a host that had lost half of its CPU time changed its leader five times, three of them because "more workers reach a
standby". Clients found no leader for 70 s, and workers were quarantined over 500 times.

The reproductions had 140 workers and three coordinators, with the trace of `lockstep bench schedule`, on a 32-core host with a load average of about 100. A coordinator's share
was enforced with SIGSTOP and SIGCONT, from a token bucket on its main thread's CPU time, as `benchmarks/scheduling/throttled_failover.py` does. Each row is one run of 50 to 70 s.

| CPU time | 9bbc7da | Now |
|---|---|---|
| All workers on a quarter of one core | No election; 3 workers lost, 1 quarantined | |
| All coordinators at the lowest weight on one busy core | No election. Requests took over 30 s, because all three stood still | |
| Workers on an eighth of a core, and each coordinator on 4% | One election, because etcd did not answer; 4 workers lost | |
| **Each coordinator on 3%, and the leader killed** | **10 further elections, until the limit was lifted; no request answered** | No further election and no worker lost. Recovery took 18 s, and the slowest `status` 8.8 s |
| The same on 2%, which idle workers alone use up | 7 further elections | One, and 49 workers lost, with only the first change below |

The loop: all workers connect to a new leader at once. One turn of its event loop then ran up to 128 TLS handshakes, the heartbeat in etcd needs two or three turns, and
the idle standby took over, which began the next storm. No single step was long, so a bound on steps does not find it.

| Change | Reason |
|---|---|
| Four handshakes in a turn; the others wait in the kernel's backlog | The cause. A limit on *concurrent* handshakes would let a few silent peers block all others |
| A connection whose peer has given up is dropped before its handshake | A queue that is longer than the workers' timeout would otherwise serve nobody |
| 32 datagrams in a turn instead of 256 | At 2%, 91 registrations took 41 s. The likely cause is the probes of the waiting workers. Not measured by itself |
| Recovery continues while first registrations arrive | At its limit of 15 s it declared the queued workers lost, which restarts their work and counts towards their quarantine |
| A leader that gains workers, or hears them in turn, does not yield to a standby | The standby counts answers to datagrams, and the leader registered workers that it heard in the last 1.25 s. Under load the idle side always wins |

**The last cause was found by reading, and has only unit tests.** In the reproductions the standby's takeover always came first. The mass quarantines did not
occur at this size either. They probably followed from the losses after each election, and need a run at 1,400 workers.
