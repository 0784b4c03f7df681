# What running the scan on separate machines showed

`docs/performance/machines.md` lists every run at full size.

## A destroyed machine damaged the next scan

In a rehearsal on 11 machines, a machine with a receiver was destroyed during the rounds. That scan was correct. The next one,
19 s later, was stored without its start message and gave no image; the one after it was correct again.

A destroyed machine sends no reset. The detector's PUSH socket keeps the idle connection and gives it its share of the next
series, until its buffers are full. Tests on one host never showed this, because the kernel closes a killed process's sockets. It
probably also explains the full-size run that lacked 18 frames, which followed a destroyed machine too, and which we had
attributed to a stalled connection. Idle receivers now send ZMTP heartbeats with a time to live of 6 s, so that the detector's end
closes the connection. The same rehearsal then passed, with the same machine destroyed.

## Four defective machines among 404

In the run of 85d65bd, four machines kept their connection to the coordinator, but often could not reach a new peer within 8 to
10 s. The network's own status named the same four. The three scans had 15 aborted attempts:

| Reason | Attempts |
|---|---|
| A link between two workers of the gang, always with a defective end | 5 |
| A block's holder had not answered for 10 s | 9 |
| The machine that we destroyed | 1 |

No result was wrong, but the cold scan lost 20.6 s and the warm one 9.3 s. The third lost 23 s before its first round. When a healthy
machine was destroyed at round 84, 399 healthy ones remained for a gang of 400, and three more attempts failed before we had to
stop the cluster. The rehearsals could not show this, because the network opens links on demand only above 256 machines.

- **The scheduler forgot the machines.** It avoided both ends of a failed link for 30 s, which is shorter than a scan, so each job found
  the same machines again at 8 s or more apiece. A worker that is an end of a second failed link while it is suspect is now avoided
  for 10 minutes. That has a unit test and has not run at full size. It does not help with a machine that fails once per scan.
- **Healthy machines used up the spares.** A failed link implicates its healthy end too, and there were only four spares. The weights
  separate the two ends only after a second failure.
- **Five attempts failed within 2.5 s of their start with a timeout of 10 s,** because a worker counts a holder's silence across attempts.
  That identifies a defective machine sooner, but each counts toward the limit of 20 infrastructure failures.

Not built: testing the links of a reserved gang during the scan, which would move this search before the scan's end.

## The rounds

In the warm scan, the 300 rounds took 26.1 s. The mean machine computed frames for 7.7 s and the slowest for 12.1 s; the sum of
each round's slowest machine was 14.8 s. The other 11 s, or 38 ms a round, are communication. The first cluster had taken 27.3 s.
