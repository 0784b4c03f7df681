# Compacting a repartitioned dataset aborted every coordinator

## How it showed

The storage tester and the crash tester saved `repartition(20000)` of some hundred MB. Once the cluster had 20,000
fragmented blocks, each leader in turn aborted, also after a restart.

## Cause

The compactor bounded a dataset's size and its partition count separately. In shuffled output each merged block has a
section of every partition, so the manifest exceeded one etcd transaction, which the writer treats as a programming
error.

## Fix

Before the first merge, the compactor computes an upper bound of the new manifest and skips the dataset above 1 MB. A
compaction has no durable state, so a stopped cluster starts again. From a lead of the storage tester: partitions are
merged only if the blocks are in their order, because the records were otherwise reordered.

## Alternatives and wrong guesses

Writing the manifest in several transactions needs a new stored format, and gains little: sections, not blocks, dominate
such a manifest.

## Cost

Such datasets keep their small blocks.

## Tests

`StorageCatalogTest.CompactionSkipsADatasetWhoseMergedManifestExceedsATransaction` and
`CompactionKeepsPartitionsWhoseOrderDiffersFromThatOfTheBlocks`.
