# Frequent checkpoints keep a node with a slow link attached

Partly fixed. It costs time; the image is the same.

## Reproduction

Run 6 one-slot workers in network namespaces, as `tests/faults/slow_link_trial.py` does, with 600 frames of 64 x 64, an object of 112 x 112 and 300 rounds.
Limit the last node's link to 3 Mbit/s after the first progress report. These times are from a loaded host.

| `--checkpoint-interval` | Runs | Seconds | Detached |
|---|---|---|---|
| 10 | 6 | 5.0 to 7.4 | Always |
| 2 | 2 | 32 and 33 | Never |
| 1 | 2 | 35 and 41 | Never |

## Causes

The first guess was that four pending checkpoints limit a follower's lag to less than two reports, so that none is ever missing. Counting the lag in rounds **changed nothing**: 36 and 41 s.
A log of the reports showed three causes.

| Cause | State |
|---|---|
| A node that waits for a commit does not poll. Every healthy node reported that wait as overhead and as link delay, so the slow node seemed normal and became a relay again. It was a follower in only a third of the rounds | Fixed by `WorkQueue::record_blocked_time` |
| With such inflated times, a follower that lagged by 40 rounds got work without any report, and the gang waited 3.5 s for it. This also happened with an interval of 10 | Fixed: a follower without a report gets no work |
| Among 6 workers, almost every commit has a replica on the slow one, and takes about 0.3 s. With an interval of 1 or 2, that paces the rounds, so the follower does not lag | Open |

The node is now a follower throughout, and the runs take 24 and 26 s, of which 20 are waits for commits.
