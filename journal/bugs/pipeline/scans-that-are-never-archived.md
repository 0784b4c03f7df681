# Two kinds of scans are never archived (open)

Their archive job fails in every attempt, and the scan has a warning. Nothing is lost, because retention keeps a scan without an archive file. But it counts towards `retention_bytes` until it is deleted by hand.

| Scan | Cause |
|---|---|
| Its last two or more positions are exactly (0, 0) | The file's reader takes such rows for unwritten ones and returns NaN, so `check_description` finds other positions than were written. With one position file for all scans, no scan is archived |
| All its frames have another shape than its start message states | `FrameCopier` omits every frame, and the writer refuses a file without frames |

**Test.** Both cases of `test_finished_scan_is_archived` are expected failures.
