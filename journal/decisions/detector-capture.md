# Capturing one detector socket into a spool

## Problem

Receivers lost frames in three ways that concern the connection itself. A libzmq 4.1 sender queued the PINGs that we wrote into
libzmq's descriptor, and finally stopped noticing a closed connection. A destroyed receiver's half-open connection kept taking half of
the messages. And closing a PULL socket discards what the sender has queued for it. One socket also has to carry 2 GB/s, where three did.

## libzmq or our own ZMTP

Read in libzmq's source (`zmtp_engine.cpp`, `stream_engine_base.cpp`, `lb.cpp`):

- The peer's version stays inside the engine, and `ZMQ_HEARTBEAT_IVL` has to be chosen before connecting.
- Any received message cancels the time to live, and a PING with 0 sets no new one.
- The end of the stream is a connection error. The sender drops its queue, but its kernel still delivers what it has been given.
- PUSH skips a connection only while its queue is full. No command means "send me nothing more", so no handover during a series can be proved safe.

| Option | Outcome |
|---|---|
| libzmq, after a probe connection that reads the greeting | Not built. It gives the version, but no half-close, and heartbeats cannot be suspended during a backlog |
| Pass the descriptor to the successor | Not built. It works only on one machine, and a killed process leaves the stream in the middle of a message |
| Our own PULL and SUB (chosen) | About 500 lines. Messages are parsed and compressed where they were received, in reused 4 MiB chunks |

Three alternating runs with an unpaced libzmq sender over loopback. The 8-core machine had a load average of 16 to 19, so the rates are
lower bounds and the CPU time, of all receiving threads, is the better figure. The capture includes compression, the spool and reading it back.

| Receiver and frames | GB/s of pixels | CPU seconds per GB | Page faults per message, with start-up |
|---|---|---|---|
| libzmq, only receiving; 1028 x 512 | 1.10, 1.73, 1.90 | 0.43, 0.29, 0.27 | 42, 11, 7 |
| Capture; 1028 x 512 | 1.15, 1.35, 1.92 | 0.42, 0.39, 0.27 | 1.8, 2.3, 1.4 |
| The same at a background of 0.1 | 1.17, 1.65, 1.78 | 0.50, 0.39, 0.30 | 2.3, 2.9, 1.6 |
| Capture; 256 x 256 | 0.84, 0.96, 0.97 | 0.77, 0.65, 0.64 | 0.3, 0.6, 0.9 |
| Capture; 1028 x 512 as bslz4 | 8.3, 10.8, 14.9 | 0.10, 0.08, 0.08 | 7.4, 2.7, 3.5 |

The whole capture costs about what libzmq needs to receive.

## One socket on 32 cores

`lockstep bench ingest` with 1,400 workers showed what limits one loopback socket. I expected the gateway's compression, but each
of its compression threads used about a tenth of a core. The limit is the sender's ZeroMQ I/O thread, almost entirely in the kernel: over
loopback it also runs the receiver's TCP code and wakes the capture thread. With `SO_RCVLOWAT` the capture thread now sleeps until the rest
of the message, or 512 KiB of it, has arrived. Alternating runs of 12 s, one pair at each rate, without and with that option:

| Offered | Sender's I/O thread, % of a core | Busiest gateway thread | Greatest lag of a frame | Stored |
|---|---|---|---|---|
| 2 GB/s | 78, 67 | 51, 47 | 0.043, 0.021 s | all, all |
| 2.5 GB/s | 91, 82 | 63, 57 | 0.088, 0.052 s | all, all |
| 3 GB/s | 93, 89 | 66, 65 | frames dropped, 0.115 s | 2.60 GB/s, all |

So 4 GB/s of uncompressed frames needs two sockets on this host. Two concurrent benchmarks of 2 GB/s on one cluster, at a background of 0.1 for
60 s, dropped 2.0% and 2.5% of their frames and stored 3.62 GB/s together. That is one run, and its cause is not isolated: the virtual
CPUs waited 105 s for their host, and the three replicas wrote 610 MB/s to one disk. The disk probably cannot do much more. At 8 GB/s as
bslz4 for 60 s no frame was dropped, but the replicas' 52 GB took 76 s, which is 680 MB/s. A run of 10 s had hidden this: 7.93 GB/s.

## Closing a connection

Fifty handovers in the middle of a paced series of 256 x 256 frames, with the successor already connected, on the same loaded machine:

| Close | Frames per second | Lost frames |
|---|---|---|
| `close` | 2,000 | 146 |
| Half-close directly after a message, then read to the end | 100 | 0 |
| The same | 2,000 | 50 |
| The same | 8,000, more than the loaded machine carried | 6,210 |

The guess was that an empty receive buffer means an empty queue at the sender, which would make the half-close nearly free. That is wrong
whenever the sender's I/O thread is late. So a gateway keeps reading until the detector has paused for 0.23 s, and the half-close is only
the last resort. A threshold of 20 ms was rejected without a trial: a sender that was descheduled for that long sends a burst next.

A worker's shutdown used to force the close after 45 s, and a drain after 24 h, so a rolling restart during a long series lost frames.
I read libzmq again for a way to make the sender stop choosing a connection before it closes:

| Idea | Why it fails |
|---|---|
| Stop reading until the sender's queue is full, then read it and close | `lb_t` activates the pipe again when it is half empty, so it refills while we empty it |
| Half-close while that queue is full | The end of the stream deletes the engine at once, and only the engine reads the pipe |
| Send data to the PUSH socket until it stops polling for input | `_io_error` then stops the output too, and it relies on a protocol violation |
| Close directly after an end message | Without a pause the next start message is already being queued, which is the worst one to lose |

None was built. A handover is now never forced: both gateways capture until the detector pauses, and the status says why the drain waits.
The price is that a worker's shutdown can take as long as a series, so its systemd unit has no stop timeout.

## Taking over while the cluster is down

A standby connected only after it had published that it would. Nobody therefore captured while the primary's machine rebooted during an outage.
Connecting unconditionally would be worse for the more likely fault: a standby whose own uplink fails would keep half of every scan from the cluster.
The order of the two silences separates the cases. A standby that still heard the primary 1 s after its last answer from a coordinator is
not cut off, and takes over unannounced. A file records the takeover, so that the standby's next process resumes it.
If the primary and the cluster fail within the same second, the standby still waits for a coordinator.

## A client that waited for ever

One fault trial of `reconstruct` with a killed worker hung, and left no logs. The code has such a state: the worker dies before its gateway has reported
the start message, and the replacement on another worker connects before the standby does. The replacement has a new spool, so no report said that a
gateway had failed. The client took the remaining frames for the tail of a series that it had joined late, and waited for the next one.
An unreachable capturing gateway now counts as a failure too. I cannot show that this was the trial's cause.

If a whole series is in the spool of a gateway that died before reporting it, the cluster cannot know that the series exists. The client then
keeps waiting, and now shows that a gateway is unreachable.

## The time to live

A standby connects after about 0.6 s, and the dead connection then takes every second message until it is closed. The goal of 1 s of
frames therefore allows 1.4 s; we use 1.3 s. The price is that a pause or a stalled link of that length discards a queue that would otherwise
have been delivered late. libzmq 4.2 to 4.3.2 understand PING but announce ZMTP 3.0, like 4.1, and get none.

## The spool

Records are written with `pwritev` and read with `pread`, because a mapping turns a full disk into `SIGBUS`. A file that is released
within a second is never fsynced.

The cluster can acknowledge a record that the spool then loses in a power failure. Reusing its sequence number would make the cluster drop a new
frame as a duplicate. A new identity for each process would avoid that, but each restart would then look like another gateway. Instead each
opening takes a new range of numbers. The fsync of that range delays the first read, not the first append, so a slow disk does not lengthen a restart.

## Frames lost by each fault

`python3 -m faults.gateway_trial` in `tests/`, one run each: five workers in network namespaces, and 30 frames a second from a sender that queues
0.5 s for each connection and drops every other message at once. A lasting fault ends 2.8 s later, after the end message.

| Fault of the connected gateway | Seconds of frames lost on PUSH | On PUB |
|---|---|---|
| Its process is killed | 0.10 | 0 |
| Its worker is killed | 0.13 | 0 |
| Its process is paused | 0 | 0 |
| Its machine is cut off from everything, as if destroyed | 0.90 | 0 |
| It is cut off from the coordinators; from the other workers; its worker is paused | 0; 0; 0 | |

The pause probably lost nothing only because these 15 kB frames fit in the kernel's buffers. At a high rate, expect the loss of the cut.
