# A gateway's fault adds duplicates that the detector never sent (open)

**Found by** the testers of the beamline and of operator procedures. A scan reported 5 to 10 duplicates after its PUSH gateway was cut off from the cluster, and 46 to 60 after a short fault of one subscriber's
detector link. Every frame is used once, so the image is right. Only `duplicate`, `frame_count` and the stored size are too high.

**Causes.**

- A stream deduplicates a repeated upload by its writer's name. If the scan was sealed meanwhile, the gateway repeats its unacknowledged frames in the next version's stream, which also gets a copy of the sealed one.
- A subscriber uploads its whole part if the other subscriber's part lacks any frame.

**Fix.** None was built. Two designs were examined for the first cause:

- Asking the sealed stream for the writer's last record needs a new storage request, and the catalog does not keep that state for a sealed stream.
- Omitting equal records from the copy would hide a detector's real duplicates. It would also change the sequence numbers between two attempts of the copy, which could lose frames.

**Tests.** `test_upload_that_is_repeated_after_a_seal_adds_no_duplicate` stores 110 of 100 frames. It and `test_subscriber_that_completes_a_scan_adds_no_duplicate` are expected failures.
