# Pauses, failed gateways and the detector's time to live

Supersedes the section "The time to live" of [detector-capture.md](detector-capture.md).

## Problem

A sender that was stopped for 2 s lost frames, although no gateway or link had failed. libzmq's poller runs its due timers before it reads
(`epoll_t::loop`), so the 1.3 s of our last PING expired when the sender resumed, and it discarded the burst that it had just queued.
A gateway without CPU time for 1.3 s lost its queue in the same way. But that timer is also the only thing that closes the connection of a destroyed
gateway, which otherwise takes every second frame, and a failure may cost at most 1 s of frames.

## Options

The timer is armed exactly when a PING was the last message, and nothing that arrives during the pause is read before it fires. So no
rule of the receiver tells the two cases apart.

| Option | Longest harmless pause | Frames lost to a destroyed gateway |
|---|---|---|
| 1.3 s, as before | 1.3 s | 0.95 s |
| No time to live | Any | The sender's high-water mark: 1,000 messages by default, 100,000 in Diamond's fan-out |
| 10 s | 10 s | 5.3 s |
| 10 s during a series, 1.3 s between series | 1.3 s, if a series begins in the pause | 5.3 s |
| **10 s, and the successor opens 32 connections** | 10 s | 0.6 + 9.4 / 33 = 0.9 s |

The figures are arithmetic. `lb_t` serves its pipes in turn, so the successor can reduce the dead connection's share although it cannot close it.
The price is a merge that restores the order (`MessageMerger`, 90 lines), and that a gateway which fails between two series now takes a 33rd of the
next 10 s instead of nothing. A failed spool gets the same treatment, so that 3% instead of half of the frames wait in its gateway's memory.
A merely slow spool does not: the two gateways would take turns at being overloaded.

Measured at 500 Hz with a high-water mark of 100,000, eight consecutive series and a primary that was paused and then killed: the later series lose 3% for 10 s,
and keep their order and start messages. The loss is 0.96 to 1.05 s of frames, and was 0.97 s before, so there is no margin to the limit of 1 s.
Both figures are corrected by hand for the first scan's duplicates, which the script counted as received.

## What the longer time alone did not fix

With 12 pauses of 2 s in a series of 17,000 frames, 33 frames were still lost. The standby connects during the first pause, and then leaves at the
detector's next pause, which was the second pause of its process. A pause now counts only while the sender answers PINGs. After that, none was lost.

## A link that carries no data

With packets above 1,400 bytes dropped, the primary's handshake succeeded and it took half of every later series.

| Option | Assessment |
|---|---|
| Probe with large packets before the handshake | libzmq sends under 100 bytes before it attaches the pipe. A large PING tests only the other direction |
| Reconnect with a small `TCP_MAXSEG` | Hides the fault at a fraction of the rate, and covers only this cause |
| Never return after any link failure | A cable that was unplugged once would leave a permanent warning |
| **Half-close the stalled connection, and use it as the probe** | An acknowledged FIN without the sender's own shows that small packets pass and data does not. Its arrival proves the repair, and saves what the sender's kernel holds |

In three series of 60 frames after the fault, 2 frames were lost; 1 when the link dropped everything.

The probe expires: the sender's socket is an orphan, which Linux retransmits for about a minute and then deletes. After a cut of 90 s, the gateway
stayed disconnected with its warning while the standby captured. `pipeline update` is then needed.

## The ingest threads

At 2 GB/s with `retain = "cropped"` (10 s, 10 cores, CPU time of each thread from `schedstat`), the gateway's busiest thread used 44 to 52% of a core in the runs
without loss, and 40 to 49% before these changes. The sender's own libzmq thread used 66 to 81%. Nothing was optimised. At a load average of 100, both versions dropped frames.

## What remains

A pause beyond `heartbeat_timeout` still loses the queue. libzmq keeps the time in 16 bits of milliseconds, so the option ends at 60 s.
A pushed position source keeps 1.3 s, because its messages have no common order for a merge.
