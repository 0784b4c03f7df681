# `reconstruct tcp://` failed with the error of a version that was already replaced

**Found by** the capture tester. A gateway reported a start message, was cut off and killed before it stored anything, and returned 10 s later. The command failed, although
all frames were then stored and solved.

**Wrong guess.** It was recorded as a missing 30 s wait. A log of the scan's states showed that the command did wait, and failed only after the gateway's return.

**Cause.** The command copied a scan's status only while it had a job or an error. The second version has neither at first, so the command kept the failed first
version, and reported it as soon as the scan was no longer provisional.

**Fix.** Once the command has selected a scan, it follows that name.

**Cost.** None.

**Test.** `test_reconstruct_forgets_the_error_of_a_provisional_version`.
