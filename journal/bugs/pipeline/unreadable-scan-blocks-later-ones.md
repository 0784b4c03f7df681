# One unreadable block stopped a pipeline, without a warning

**Found by** killing 90 of 300 workers during a solve. Later scans waited behind that scan for its job's queue timeout of an hour.

**Cause.** Only the text of one wait reason, that of a blocked rank, made a scan yield.

**Fix.** `ScanStatus::blocked_reason` is set after 15 s of unreadable data or of any step that keeps timing out, and such a scan yields. The engine still gives a wait reason only as
text, which `find_blocked_reason` alone interprets.

**Test.** `test_later_scan_passes_an_unreadable_one`.
