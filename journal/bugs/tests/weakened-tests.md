# Other tests lost strength, or no longer ran the default settings

A review of the tests' history found eleven.

## Cause

When a default, a threshold or a design changed, the test was pinned to the earlier value or given an easier input.

## Fix and tests

| Weakened test | Now | What it showed |
|---|---|---|
| 1% packet loss became 2% | `DegradesWorkerThatLosesOnePercentInOneDirection` | A threshold that was [too high](../gangs/health-decisions.md) |
| Momentum and 150,000 coincident frames ran only synchronous rounds | Both also run the default, pipelined rounds | No defect. With its momentum of 0.93 the default oscillates at first: an error of 0.014 after 8 rounds, and 7e-6 after 60. It gets 60 for the same limit |
| The mirrored axis got a larger scan | Both scans | Both pass |
| Disk faults ran with two stream replicas | The default of three. Old disks run with both | No defect |
| Real stalled connections were only simulated | `test_stalled_connections.py`, for a gateway and its standby | No defect |
| Two sockets sent no frame before the start or after the end message | `test_joins_frames_before_the_start_and_after_the_end_message` | The original input sent frames and then their start message on one socket. That stood for several receivers; on an ordered socket it is by design the tail of one series and the start of another. The other socket now sends the early frames |
| A frame was resent until the standby had it | It is sent once, after a barrier in the sender's libzmq | No defect |
| The gateway trial compared no image after a loss | It compares with a run without a fault that gets the same frames | Equal bits. Its limit of 1.5 s stays, because the goals of 0.2 s and 1 s are speed and belong to the benchmark. One run lost 0.17 s and 0.9 s |
| An image trial healed any cut at a gateway's worker after 10 s | Only a fault that isolates that worker ends | Three trials with a lasting cut of one link gave the right image |
| The saturation scenario had a fifth of its elements, and ignored retried tasks | Both are restored | No abort, retried task or election, but it has not passed. See below |
| The published campaigns preceded the present failure detection | One short campaign was added | No violation in 41 faults. The long ones were not repeated |
| Clock errors were capped at 5 s | `ClockErrorOfALongPeriodGivesNoSeriesOtherPositions` | **Wrong positions without a warning** in 29 of 10,000 seeds, for sources without `series_id`. It is [fixed](../pipeline/clock-error-pairs-other-positions.md) |

## The saturation scenario

It ran three times with `--seconds 35`, on 3 of 8 cores of a host with a load of 30 to 46. No run had an abort, a retried task or an election.

| Busy loops | Durations of the two jobs | Result |
|---|---|---|
| Unchanged | Both over 90 s | Failed the job timeout of 90 s |
| Unchanged | 85 s and over 90 s | Failed the same |
| Reniced to 15, as a control | 49 s and 56 s | Passed |

The jobs were slow, not stuck: in the first run they had reached round 9 of 9 and 8 of 11. Ranks run at nice 15, so that the daemons keep answering, and get about 3% of a core that they share
with a busy loop. Neither that priority nor the scenario was changed. The unchanged scenario has not run on an otherwise idle host.

## Cost

About 30 s of one core in the solver's tests, and 20 s in the pipeline's.
