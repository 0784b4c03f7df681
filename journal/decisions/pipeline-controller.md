# One controller that routes the gateways' spools

## Problem

Up to 168 receivers each named scans, created streams and agreed on the end of a series through one shared record
(series-coordination.md). That took a drain timeout of 0.2 s on every scan, a guess about stalled connections, and a limit of
256 open series, past which series were discarded. None of it could run in a simulation, because it was threads around blocking calls.

## Who decides

| Option | Assessment |
|---|---|
| Each gateway names its scans and seals them | No round trip at the start of a scan. But a detector repeats its series numbers, so a gateway with a backlog and one without must agree on the generation, and a seal races with the other gateway's first append. Not built |
| **Gateways report parts, and the controller routes them** | About three more metadata transactions before the first frame is uploaded. The spool absorbs them, and they are not on the path from the last frame to the solver |

A part is a run of consecutive spool records, because a stream deduplicates one gap-free interval of sequence numbers for
each writer name. Positions interleave with frames, so they have a second spool. A gateway stores no progress locally: it
releases only records that its published report covers, and after a restart it continues from that report.

After the last frame come three serial transactions: the writer's close, the report and the seal. The job, the reservation
and the initial probe are in place from the start message. The time from the last message to the seal, for 100 small frames on a
loaded 8-core host, in alternating runs against one cluster:

| Design | Three runs |
|---|---|
| Receivers | 265, 293, 292 ms |
| Gateway | 38, 60, 62 ms |

## The standby

Heartbeats through etcd would cost ten transactions a second for each gateway, for weeks. They are datagrams instead.

In my first design a standby connected whenever it heard nothing. A standby that is cut off from the cluster but reaches the detector
would then take half of the frames without the controller's knowledge, and every result with a missing frame would have to wait
for every standby. Now the standby must publish that it is capturing before it connects. The price is that a takeover needs a
coordinator, so a gateway should not share the leader's machine.

Two subscribers would double the stored frames and the filter's work. The second part therefore waits in its spool, and is
dropped if the sum of the hashes of its frame indices equals that of the stored part.

## Late frames

| Option | Assessment |
|---|---|
| A separate scan `SERIES_2`, as before | The user must notice it and combine the two |
| A job that reads several streams | Every reader of a scan would need the union, and a stage has one partitioned input |
| **A new version with a copy of the earlier frames** | Each version is an ordinary stored scan. It doubles the space of a scan that had this fault; each further version [stays too](../bugs/pipeline/restore-loses-later-version.md) |

## Simulation

`tests/ptycho_pipeline/pipeline_simulation_test.cpp` runs the real controller, part table and takeover policy with one or
three sockets, PUSH or PUB, repeated series numbers, absent end messages, restarts, cuts, outages and operations that time out
after they applied. A seed takes about 10 ms. The first 3,000 seeds found two defects:

- With Stream V1 and a restarted detector, a standby reported the last frames of a new series 2 before the primary reported the
  start of a 24 s older series 2, which then joined that scan (1 seed). I assumed the opposite order and tightened the rule for frames
  after a pause three times, without effect on the seed. Those conditions stay. The fix is that a part which ended over 5 s before a scan cannot join it.
- If one of several PUB sockets sent no end message, both subscribers uploaded (4 seeds).

One case stays undecidable without a `series_unique_id`: a series breaks off without an end message, the detector restarts
and repeats its number, and another gateway gets the new series only from about the same index on.

## Pairing

The old rule compared the arrival of the first frame and its sample within a fixed second, so an exposure of 2 s failed. It
needed arrival ranges and clock-error bounds, because receivers and the recorder ran on different machines and blocked on the
cluster. A gateway's capture threads never wait for the cluster and share a clock, so both went. The rule now compares two
intervals, with a tolerance of 1 s plus one frame period. A source that sends everything at the end delays the image by two
tolerances instead of 5 s. The seeded model of live-positions.md tested the deleted mechanism; the new rule has one test for each
failure class found there, but no seeded model.

## A live scan in a temporary cluster

Exporting the frames when the command fails would not cover `kill -9` or a full disk, and a successful scan's frames are
irreplaceable too. The cluster's directory is therefore created beside the result and marked, so that neither the command nor its watchdog deletes it.
