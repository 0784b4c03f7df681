# Keeping and pairing live positions

## Problem

A position source cannot repeat a sample, and neither a PandABox nor the two JSON layouts name the detector's series. The
first design gave each series the acquisition that overlapped it most. Three audits found scans that succeeded with another
scan's positions (1 case, 2 of 34 and 3 of 20), and each fix added a preference: both ends closer, the first acquisition,
adjacent series by order. Two cases remained, because a preference always selects something. The rule had to become a test
that can fail.

## Keeping

| Option | Result |
|---|---|
| The controller's memory | A controller failure lost the running scan's positions |
| Append to the open scan's description | Not built. The pairing is known only after the scan |
| One stream per pipeline | Not built. It grows without bound, and a new controller cannot tell what was used |
| **One stream per acquisition, deleted once a scan has it** | What exists is exactly what is unused. `pipeline stop` and a limit of 64 once deleted the rest; now only a user does |

Storing has its own thread. On the reading thread it blocked during coordinator outages and falsified the arrival times.

## Pairing

Frame i and sample i come from one trigger, so the rule compares their arrival times, not those of start and end messages,
which can be lost and can precede the triggers by seconds. An arrival is a range: a reader that was paused, blocked or
replaced widens it until its socket has been idle for 0.1 s. Each report of a receiver carries its time, which bounds the
error of that clock. Delays in the network remain invisible, but a backlog arrives at once, so two streams that run
together for over 1 s are both live. Anything weaker must also have no rival.

`tests/ptycho_pipeline/acquisition_log_test.cpp` runs 10 scans per seed, with absent, extra and cancelled scans of equal
length, clock errors, and up to three losses, stalls, pauses or restarts, a third of which last exactly one scan period.

| Version | Seeds with a wrong position |
|---|---|
| n series and n acquisitions that time cannot separate are paired in order | 178 of 10,000 |
| Such groups fail; clock errors no longer make a neighbour adjacent. The generator also stopped combining faults with a source that is always a period late | 30 of 30,000 |
| Samples outside the received frames are dropped; any second candidate is an error. From here the undecidable case below is counted separately | 13 of 100,000 |
| Parts are joined only inside a series; a fast clock is corrected; rivals get time to be reported | 8 of 100,000 |
| A backlog at the start of an acquisition is inconclusive | 1 of 100,000 |
| An acquisition with a gap must have no earlier series without positions | 0 of 100,000 |

I expected order to be good evidence. It is not: one absent and one extra acquisition shift every pair between them and
leave the counts equal. Dropping it costs scans that end less than 1.3 s apart and series that waited whole in a backlog;
they now need `series_id`. I had also not expected that losing exactly one scan's messages leaves consecutive indices, so
that the head of one acquisition and the tail of the next look like one.

If nothing arrives of one scan's positions and of another's frames, and the remainders end together, the messages equal
those of a correct scan. In the last run that happened to 7 of 904,422 series; 508,571 got their own positions and 395,844
an error.

On real processes with a simulated PandABox and distinct positions, 30 of 30 scans of 2 s with gaps of 0.05 s were paired,
and 30 of 30 that were sent at once every 2 s. Of 50 scans of 3 s with 16 pauses or kills of a receiver, the controller or
the leader, 44 had the right positions, 5 failed and 1 lost its start message.

| Not built | Reason |
|---|---|
| Require `series_id` for short scans and for sources that send at the end | It would remove that case, but refuse every correct scan of such a source |
| `arm_date` and `arm_time` | They would date a backlog, but Stream V1 and the three PandABox captures have none, and they add two unsynchronized clocks |
| Judge by the solver's error | Two scans of one nominal pattern differ only by encoder noise |

## Also found

`pipeline stop` during a scan hung: the stopped receiver's last report named the scan, and the controller waited for the
name to disappear. `reconstruct --name` with a used name would have picked up the earlier scan; it is now refused.

## A source that is a scan late, after the move to gateways

The gateway's rule only warned about such a source (promise-audit.md). Its messages equal those of a first scan whose source was not
armed, followed by correct scans. So one of the two must fail.

| Option | Assessment |
|---|---|
| Fail every scan after any unpaired input | One fault would fail all later scans of a continuous run |
| Hold those scans until a pause shows whether an acquisition is left over | A continuous run has no pause |
| Fail them until a pause, as `3e4afda` did | A script that publishes a stale buffer at each scan is late whatever the pause |
| **Fail them until the source has once been on time** | A scan of another length proves that. Otherwise the operator states it with `pipeline update` |

Positions that arrive before the scan still need `series_id`. Without it they equal the last message of a scan without frames, and I estimated that
accepting them would give wrong positions in about 1 of 1,000 seeds.

The model now also runs each seed that has a fault with a standby on a PUSH socket. Each row is 102,000 seeds, or 1.6 million series. A wrong pairing with a warning now fails the test.

| Rule | First seed | Wrong | Undecidable | Errors |
|---|---|---|---|---|
| The warnings about a restart or another gateway's refusal are errors | 0 | 35 | 53 | 571,130 |
| Concurrent streams must start together. Matching by end time needs nearly equal last indices, no other acquisition or series near the end, and a gateway without a backlog | 0 | 12 | 39 | 570,625 |
| Paired series still compete for another gateway's copy; a later version checks the samples added since the claim | 0 | 3 | 40 | 573,497 |
| The same competition for concurrent streams | 0 | 0 | 40 | 573,906 |
| Unchanged | 200,000 | 4 | 47 | 578,574 |
| No match by end time right after a takeover or before a gateway has reported; no tail from after a restart and the last frame | 400,000 | 7 | 43 | 575,895 |

I had expected the seeds to be exhausted after the fourth row; each set of new seeds showed new combinations. From the third row on, "undecidable"
is decided for each sample, and includes own samples that arrive after the decision.

The last seven come from five seeds. 400564 and 428055 join the head of an unpaired series' acquisition with the next tail, which is now
refused. **405905, 423133 and 479205 remained** until the [sixth audit](promise-audit.md#sixth-audit). In each, the scan's own positions are absent or late, and a second fault makes a neighbour's arrive like them.
On the deciding gateway, the messages until the decision could also come from correctly paired scans. Two have scans 0.62 s apart. A process test sends
the positions of another raster direction on time, and the fit diagnosis names positions of another scan.

Also found: an error offered an acquisition whose stream was still open, and `reconstruct --positions` right afterwards gave another image. The error now waits until it is stored.
