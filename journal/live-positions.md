# Keeping and pairing live positions

## Problem

A position source cannot repeat a sample and shares no identifier with the detector. The first version kept acquisitions
in the controller's memory and paired each series with the one that it overlapped most in time. A review found four
defects, none of which the tests then covered:

- A controller failure lost every position of the running scan.
- A scan whose job was refused, for example for a wrong probe size, never stored its positions, so it could not be
  reconstructed again.
- If a subscriber lost a stop and the following start, the next scan's positions overwrote those of the last.
- A wrong channel name gave only "no positions"; the cause was in a log.

## Options

| Option | Result |
|---|---|
| Append to the open scan's description on arrival | Not built. Positions can precede the start message or follow the next one, so the pairing is known only after the scan |
| One stream per pipeline | Not built. It grows without bound, and a new controller cannot tell which acquisitions were used |
| One stream per acquisition, deleted once its scan has the positions (chosen) | What exists is exactly what is unused. It costs a stream's creation and deletion per scan |

An acquisition ends at a start or stop, at a falling index, and at a gap in the indices that lasts over 0.5 s. Two parts
are joined only if their indices rise and the interruption lies within one series. An outage across two scans therefore
gives frames without a position, never frames with another scan's position.

The final audit found that a series whose positions were all lost took the acquisition of the next one if that began within
5 s, and succeeded with it. The log now knows every unpaired series. Giving each acquisition to the series that it overlaps
most was rejected, because positions that arrive just after their scan would go to the next; both ends must be closer to the
other series. The audit also found that a scan without a start message never stored its positions.

A campaign with distinct positions for each series then gave 2 of 34 scans the next one's positions. A paused receiver had lost
an end message and the whole next series, so one extent covered two acquisitions. A series now prefers its first acquisition,
and joins no parts if its end message was lost.

Coordinator outages of up to 9 s, with a series every 2 s, permuted the positions of 3 of 20 scans: both readers blocked in
`create_stream` and then timed their backlog. Positions are now stored by a second thread. A receiver cannot know when a
message entered the detector's queue, so adjacent series with consecutive numbers are paired by order.

## Also found

`pipeline stop` during a scan hung: the stopped receiver's last report named the scan, and the controller waited for the
name to disappear. `reconstruct --name` with a used name would have picked up the earlier scan; it is now refused.
