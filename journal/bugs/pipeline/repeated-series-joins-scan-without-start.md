# A repeated series joined an earlier scan that had lost its start message

**Found by** the beamline tester. A gateway was killed with a start message in transit, and the scan succeeded without it. Later the detector repeated the series, with the same unique ID,
to another gateway. The finished scan got a second version with the frames of both series and failed, and the second series had no image.

**Cause.** A start message on another gateway was always taken for the scan's own, delayed one. `find_overlap` ignored every part with a start message.

**Fix.** A PUSH socket delivers each frame once, so a delayed start message is followed only by frames that the scan lacks. If the scan has ended or paused for over 5 s, `find_start_overlap`
counts the repeated frames. Over 16, or over half of the scan's, are another series. Until then the part waits.

The first fix ended that wait after a pause of 1 s, so a detector that was armed long before its trigger still joined the earlier scan. The limit is now `idle_timeout`, like that of
any pause in a series. It stays 1 s for the usual return of a paused gateway: the part has frames, the scan is unsealed or provisional, and the gateway ran when the scan began.

**Cost.** Any other delayed start message reaches a scan that has ended only with the gateway's next series, or after `idle_timeout`.

**Still open.** The repeated series joins the earlier scan if it pauses for longer than `idle_timeout` before its 17th repeated frame, or for over 1 s after a frame in the excepted case.
It then has the messages of a paused gateway that resumes, and waiting without a limit would keep those from their scan. A full fix must move a part to another
scan after it has been stored. This was not attempted.

**Tests.** `RepeatedSeriesWithAStartMessageLeavesAScanWithoutOne` and three `RepeatedSeriesWithAPause` tests, of which `RepeatedSeriesWithAPauseAfterAFrameLeavesAProvisionalScan`
is the expected failure for the open case.
