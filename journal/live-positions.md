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
