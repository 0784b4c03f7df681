# The scrub did not detect a corrupt block header

## How it showed

The storage tester suspected it, and the history tester flipped a bit of a header. The scrub passed, and the replica was
empty after the next restart.

## Cause

A verification used only the header in memory.

## Fix

It also reads the header on disk, and writes it again if it is corrupt.

## Tests

`BlockStoreTest.VerificationRewritesACorruptHeader`.
