# Frequent checkpoints keep a node with a slow link attached

Open. It costs time; the image is the same.

## Reproduction

Run 6 one-slot workers in network namespaces, as `tests/faults/slow_link_trial.py` does, with 600 frames of 64 x 64, an object of 112 x 112 and 300 rounds.
Limit the last node's link to 3 Mbit/s after the first progress report. These times are from a loaded host.

| `--checkpoint-interval` | Runs | Seconds | Detached |
|---|---|---|---|
| 10 | 6 | 5.0 to 7.4 | Always |
| 2 | 2 | 32 and 33 | Never |
| 1 | 2 | 35 and 41 | Never |

## Likely cause

A follower's report is missing only while it lags by two reports, here 8 rounds, and six in a row must be missing. But the gang stops at four pending checkpoints, which lack the follower's
vote. With an interval of 2, that limits the lag to about 8 rounds, so the gang runs at the speed of the link. A fix could count a report as missing when the gang has waited for that follower's vote.
