# Explaining a job's time

## Problem

The [table of the main job](time-at-9bbc7da.md) took a timeline of all nodes, a sampler on each machine and a script. A failover loses the timeline, a pipeline's scan had no
breakdown at all, and the dashboard's "slowest rank" came from the last round only.

## Options

| Option | Outcome |
|---|---|
| The client analyses the timeline | Not built. It is volatile, omits spans above its rate limit, and has no CPU times |
| Each worker reports to the leader when its ranks end | Not built. The reports race with the record of the ended job, and add a message for each node |
| Profiles travel with the output's vote, and the root summarizes them | Chosen. The summary is in the commit's own transaction, and stays below 4 KB for 3,200 nodes |

An aborted attempt has no vote, and so no profile. Its row has only its duration and cause.

## Measuring the shares

The machine's counters cannot separate jobs on one machine, and count polling as computing. A thread's CPU clock is a system call, too slow for each collective. The progress engine
therefore reads the time-stamp counter when a call begins and ends, and around polls and sleeps. That is wall time. On a busy host it exceeded a short scan's whole CPU time, and `compute` came out as 0.
Each rank now scales it by its CPU time's share of the time in which it was runnable, which assumes that waits for a core are spread evenly.

## Finding the slow workers

My first idea was to rank nodes by their time outside collectives. With shared work that names the wrong ones, because a slow node gets the least work and a fast one the most. The rule
now estimates, for each cause, the seconds that it costs a node more than the median node. For missing CPU time it assumes the median's work. A node with more work is listed only if it also
computed for longer.

The job that an attempt waited for is the last one whose gang released slots on the attempt's workers while it was ready. Sampling the scheduler's wait reason would have needed a timer for each queued gang, and that text names no job.

## Not done

A slow link has no measure here. The dashboard does not show the explanation.
