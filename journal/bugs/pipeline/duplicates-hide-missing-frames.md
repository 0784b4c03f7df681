# Duplicate frames hid missing ones in a stored scan

**Found by** the capture tester: 20 duplicates and 20 absent frames gave `missing = 0`.

**Cause.** A scan without a result counted the records of its stream.

**Fix.** The status has the number of distinct indices. If the gateways' rising indices do not account for every record, the controller reads the
stream to count them.

**Cost.** A stored or failed scan with duplicates, reordering or a takeover is read once before it finishes. Two sockets are assumed to send different
indices.

**Tests.** `test_stored_scan_has_its_options_and_exact_counts`.
