# A stall of the spool disk failed correct scans with live positions

**Found by** the tester of operator procedures. After `fsfreeze` of the primary's disk for a few seconds, a scan failed with "no acquisition arrived together with the series", although all its frames and samples were stored.

**Cause.** One thread received the positions and appended them to the spool. The samples behind a hung write got the time of the disk's return as their arrival time, and a `pull+tcp` source got no PING meanwhile.

**Fix.** A second thread appends, as for frames. Up to 64 MiB of positions wait in memory with their arrival times.

**Cost.** One thread for each gateway with a position source.

**Test.** `test_hung_position_spool_keeps_the_arrival_times`. The tester's script passes with a PandABox, and with `series_id` and a stall of 65 s.
