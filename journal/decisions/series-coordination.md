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

The `drain` phase, with the first `drain_timeout` of 0.5 s:

| Receivers | Machines | Scan end to seal |
|---|---|---|
| 2 | 1 | 0.56 to 0.58 s |
| 6 | 1, with 1,400 workers | 0.57 to 0.59 s |
| 12 | 30 | 0.61 to 0.62 s |
| 20 | 107 | 0.66 s |

The protocol itself costs 0.06 to 0.16 s. The last filter tasks run during that time, so the `filter` phase was 0
in all of these runs. That timeout had to cover two TCP retransmissions. With the stall detection below it only covers
frames that a sender emits after its end message, so it is 0.2 s, and `drain` takes 0.23 to 0.30 s on one host.

## Stalled connections

Silence does not prove that a connection is empty. On 428 machines one scan lacked 18 sent frames.

| Option | Outcome |
|---|---|
| Wait 10 s if a receiver is six turns behind the end message | The first guard. It missed a stall in the last six turns, and its timeout was silent |
| Wait whenever a frame above a receiver's highest index is missing | Not built. With 168 receivers and 1% of frames never sent, 81% of scans would wait |
| Two PING round trips without a frame between them | Not built. It would be a proof, but libzmq does not report a PONG |
| **Round-robin order, then the exact missing indices** | Chosen |

If the last n messages of a socket arrived on n different connections, none holds a frame, and the scan is sealed at
once. Otherwise the receivers store their frame indices. A connection is a suspect only if a frame of its socket above
its highest index is missing. The controller waits 30 s if that frame was due in the connection's next turn and 3 s if
not, and then seals with a warning. A skipped connection and an unsent frame look the same as a stall, so no finite wait
is exact.

A seeded model of 20,000 series found one gap, a series shorter than one round. With real TCP in a network
namespace, 8 receivers and a scan of 3 s, every sent frame was stored in all 21 runs:

| Fault on one connection | Runs | Seal, after the scan's start |
|---|---|---|
| No packets from 1 s to 6 s | 7 | 6.7 to 10.1 s |
| No packets from 2.93 s to 6 s | 7 | 6.6 to 6.7 s; 3.3 s once |
| 1 MB/s, a fifth of its share | 7 | 5.3 to 8.4 s |

The longer times include the 3 s wait for frames that the simulator never sent.

## The connection of a lost machine

A stall was probably the wrong explanation for those 18 frames. That scan followed one in which a machine had been
destroyed, and a later rehearsal lost a start message in the same sequence. A PUSH socket keeps an idle half-open connection
and gives it messages until it is full. Only the detector can close it, and a ZMTP PING with a time to live asks it to.

`ZMQ_HEARTBEAT_IVL` sends such pings all the time. Then a stall longer than the time to live would discard frames, and a
ping that reaches a sender which has just closed would reset the connection with unsent data. So the receiver writes the
9 bytes itself while no series is open, and cancels the time to live when one opens. The first version cancelled it
up to 2 s later, and a stall of 8 s that began in that time lost 374 of 400 frames. The second cancelled it at once, which
reset senders that had sent a short series and closed: 10 of 24 such series lost frames. It is now cancelled once the
connection has had no unread bytes for 0.1 s, and at the latest after 3 s.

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
- **A seal discarded unacknowledged frames.** Found by reading: when an idle timeout or the controller sealed a scan
  while a receiver was appending, only the frame of the failed call moved to the next generation. The receiver now
  keeps every frame until it is durable.

## A deleted scan that came back

`test_result_file_of_a_deleted_scan_is_kept` hung in one of three runs of the whole suite. The series number had been repeated
while the receiver still knew the deleted scan. The receiver created the stream again, found that the series had already started,
and moved on to `SERIES_2`. Both images were right, but an empty scan stayed open. A receiver now creates a stream only for a
name that it does not know.
