# A position table's rows or columns were misread

The file, capture and client testers found an omitted trigger number, tabs in a header, a comment that replaced the header, and any row count for an aborted scan.

## Cause

Each was a tolerance for untidy files that also accepted a wrong one.

## Fix

A dense counter with a gap is an error also when it ascends. Padding in a header is removed if the rows lack it, and is an error if it could be an index.
A comment no longer replaces a header. An aborted scan needs its recorded or its planned count.

## Cost

None.

## Test

`PositionFileTest`, and `test_aborted_scan_needs_the_recorded_or_the_planned_position_count`.
