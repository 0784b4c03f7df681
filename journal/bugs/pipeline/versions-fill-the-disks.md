# The versions of one scan can fill the disks

**Open. Found by** the tester of the pipeline's fixes. It is a regression of the fix for [a restore that lost a later version](restore-loses-later-version.md).

**Symptom.** A series of 24 MiB arrived in 12 bursts, with pauses above `idle_timeout`, and filled three workers with a quota of 100 MiB each. It and the next scan stayed `receiving`,
and `pipeline delete` answered "is still being written". No data is lost. `data delete SCAN/version-N` of the versions between the first and the last frees the space.

**Cause.** Each version copies all earlier frames, and all versions stay. N equal bursts need (N + 1) / 2 times the size of the scan.

**Fix.** Not attempted, for lack of time. A version would have to refer to the frames of the earlier ones, which changes the format and every reader.
The causing fix stays: undoing it, or limiting the number of versions, lets a restore lose confirmed frames, which is worse.

**Test.** `test_versions_of_a_scan_need_at_most_twice_its_size` is an expected failure. It shows the growth, not the full disks.
