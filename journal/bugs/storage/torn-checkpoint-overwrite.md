# A torn overwrite of a checkpoint file could restore an older round

## How it showed

The audit of the promises deduced it for a state that embeds both its own CRC-32C and its CRC-64.

## Cause

A CRC is linear, so content can be constructed to have any value, whatever the seed.

## Fix

Version 2 of a pooled file has a SipHash-2-4 that is keyed with the block's random identifier. Version 1 is still read.

## Cost

SipHash took 28% of the storage threads' CPU time for checkpoints of 500 MB, so version 3 has a GMAC with the same key, which uses carry-less multiplication. A block write cannot continue after a restart of
its target, and starts again.

## Tests

`ReplicaFilesTest.RestartRemovesAFileWhoseOtherContentHasTheSameCrcs` and `KeepsAPooledFileOfFormatVersion1`.
