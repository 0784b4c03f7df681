# Repair retried only a worker that was still full

## How it showed

The storage tester lost a worker while all disks were full, and then freed all but one. Some blocks were never repaired.

## Cause

A block's list of failed targets only grew. Once it had all workers, the fixed order chose the same one each time.

## Fix

Failed targets rank below all others, and the list is cleared when one of them has to be chosen again.

## Tests

`StorageCatalogTest.RepairKeepsTryingEveryWorkerAfterAllHaveFailed`.
