# A refused deletion or a failed reconstruction deleted stored data

**Found by** the detector and engine testers. A refused `pipeline delete` had removed the positions and the result. A failed `reconstruct --name N`
removed an earlier scan N, a concurrent command's scan, or the user's `N/result`.

**Cause.** A scan's datasets were deleted one at a time and by name. `create_stream` is idempotent, so it did not show who had created a stream, and a
timeout passed for an absent name.

**Fix.** `Client::delete_datasets` checks all datasets and deletes them in one metadata transaction. Deleting the frames first would not have been
enough, because a job can read any of them. An upload marks its two streams with a random identifier, continues only if it reads that identifier back,
and deletes only marked streams.

**Cost.** A new catalog request, and four more requests per upload.

**Tests.** The first tests of `test_stored_scan_safety.py`.
