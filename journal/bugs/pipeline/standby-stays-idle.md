# The standby stayed idle beside a primary that could not capture

**Found by** the detector, history and capture testers. With the primary's detector cable cut, 990 of 1,000 frames were lost under a clean
status. After a cut had ended, the standby yielded to a dead connection. With a full disk, the detector dropped 401 of 1,000 frames.

**Cause.** Any heartbeat of the primary kept the standby idle, and a TCP connection counted as alive for 50 s.

**Fix.** A heartbeat says whether its sender can capture: the detector and the position source answer, and the spools accept messages in time.
`LinkHealth` and `SilenceMeter` hold that evidence for both sources. Position sources now use the gateway's own connection instead of
libzmq, which shows neither why a connection fails nor whether it is silent. A gateway whose spool fails disconnects at the next pause once
its standby is connected, and after 5 s scans no longer wait for the messages in its memory.

| Option | Outcome |
|---|---|
| The standby connects whenever the primary is not connected | Rejected. A detector that starts after the pipeline would have its first series divided in plain use. A refused connection therefore counts as a working link |
| Close a silent connection at once | Rejected. That would discard the queue of a detector that is only paused. It closes only if TCP also retransmits the PING |
| Count a failed spool as unreachable 5 s after its first refusal | Built first. A disk that was full during one series then gave a needless provisional result, so the 5 s now begin with the last message |

**Measured.** 100 back-to-back scans of 100 frames at 80 Hz, with live positions, three coordinators, a sender that cannot wait, and some start and end
messages omitted. On PUSH, four cuts of the detector link lost 54 to 71 frames each, four cuts of the position link 40 to 90 positions (one lost none),
and three spool failures of 5 s nothing. On PUB, twelve such faults lost nothing. That is one run each.

**Cost.** An idle connection without heartbeats sends a keepalive probe each second. That is the kernel's shortest interval, so a cut position
link is detected only after up to 1.4 s. A sender that is paused for about 1 s causes a harmless takeover.

**Tests.** `test_pipeline_links.py[beamline]`, `test_standby_replaces_a_primary_whose_spool_fails`.
