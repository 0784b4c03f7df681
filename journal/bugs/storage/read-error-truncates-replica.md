# One read error truncated an intact replica

## How it showed

The storage tester suspected it, and the history tester failed one `pread` after a restart. The replica stayed empty.

## Cause

An I/O error was treated like a checksum mismatch, so the worker stored the shorter, synced prefix in the header.

## Fix

Only a mismatch or a short file shortens a replica. After any other error it is unchanged, and not durable until it is
read.

## Tests

`BlockStoreTest.TransientReadErrorDoesNotShortenAReplica`.
