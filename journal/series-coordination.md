# Deciding that a series is complete

## Problem

A detector's PUSH socket deals all messages round-robin, so the start and the end each reach one receiver, and the
end can be processed before the last frames. The end message has no frame count, and frames can be missing. The
gang can start only when the stream is sealed, and a frame that arrives after the seal is not in the image.

## Options

| Option | Outcome |
|---|---|
| Seal when the announced number of frames is stored | Not built. One missing frame or an aborted scan would wait for a timeout |
| The receiver of the end message seals after a fixed delay | Not built. A paused or starved receiver would lose its queue, and the image would depend on the load |
| Seal when the receivers that opened the series have drained | Not built. A receiver whose whole share of a short series is still in its socket has opened nothing |
| A proxy that copies the start and the end to every receiver | Not built. All 2 GB/s would cross one process and one link; a test machine's link carries about 0.2 GB/s |
| **Every receiver confirms every series** | Chosen |

Each receiver publishes its open series as an attribute of one state stream and reads those of its peers. When
any receiver of its socket has seen the end, and its own connection has delivered no frame of the series for
`drain_timeout`, it closes its writer and reports that. The controller seals when all have. The quiet time is a
sum of receive timeouts of at most 20 ms each, so a pause of the receiver does not count as silence of the detector.

The socket thread needs the coordinator only to open a series. A second thread does the rest, so a coordinator
failover during a scan does not stall the socket. A message for a sealed series opens a new stream instead of
being dropped.

## Cost

The `drain` phase, with a `drain_timeout` of 0.5 s:

| Receivers | Machines | Scan end to seal |
|---|---|---|
| 2 | 1 | 0.56 to 0.58 s |
| 6 | 1, with 1,400 workers | 0.57 to 0.59 s |
| 12 | 30 | 0.61 to 0.62 s |
| 20 | 107 | 0.66 s |

The protocol itself costs 0.06 to 0.16 s. The last filter tasks run during that time, so the `filter` phase was 0
in all of these runs. The timeout stays above TCP's minimum retransmission timeout of 0.2 s, taken twice.

## One code path

`reconstruct tcp://`, the standing pipeline and the three benchmarks all submit the same two service stages. The
controller handles each scan as sequential, repeatable steps in a thread of its own, and exits on any error that
it cannot record. Its replacement repeats the steps; a submission key keeps that from creating a second job.

## Failures

- **A 30 s stall at every start.** The first job with several program files deadlocked in their download. The
  holders of all files were one list, so two workers that each stored a different file waited for each other's
  copy until a timeout. A worker now asks only the holders of the file and its parent in the download tree.
  A whole `small` run with a failing solver went from 38 s to 6.6 s.
- **`retain = "cropped"` made frames larger.** The first version kept the detector's shape and masked the rest,
  so that no later stage had to change. A masked pixel costs 3 bits in the sparse encoding, which by arithmetic
  is 190 kB for a `host` frame that takes 16 kB whole. The record now holds only the crop and its location.
- **A storage timeout failed the scan for good.** The controller recorded every error of a step as the scan's
  own. A partition test showed it. Timeouts now end the controller, and its worker is avoided.
- **Two series with one number became one scan** if the detector restarted within the idle timeout. I had judged
  that too unlikely to handle; the audit reproduced it with Stream V1, which has no unique identifier.
- **Silence did not prove that a connection was empty.** On 428 machines, one of the six scans with 168 receivers
  was sealed without 18 of its 150,007 sent frames, during a period in which the network was slow. Eighteen frames
  are about what one connection buffers, so a stalled connection is the probable cause; the benchmark had deleted
  the streams before I could confirm it. Round-robin delivery gives a test without clocks: a receiver whose highest
  frame index is more than six of its own strides below that of the end message's receiver waits 20 drain timeouts.
  It did not trigger in any of 21 later scans on one host. It cannot help the only receiver of a socket, which needs
  no help, because the end message is behind its frames; and it misses a stall in the last six frames.
