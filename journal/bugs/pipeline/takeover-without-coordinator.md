# Nobody captured when the primary and the coordinators failed together

**Found by** the capture tester: 0 of 400 frames.

**Cause.** A standby that lost both at once assumed that it was cut off itself, and waited for a coordinator.

**Fix.** It connects after 0.25 s without an answer; the same case now stores 366 frames. The two situations look the same to the standby, and only waiting loses frames.
Because a standby may now capture without a report, the controller also queries it about a scan that lacks frames.

**Cost.** A standby that is cut from the cluster and its primary, but not from the detector, holds half of each scan until it returns, and those results are provisional.
So is a scan with missing frames while the standby is down.

**Test.** `test_pipeline_links.py[cluster]`.
