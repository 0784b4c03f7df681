# One hung disk stopped repair, seals and task jobs

## How it showed

The storage tester made fsync hang on one worker. Its copies occupied all 256 repair slots, seals waited for it, and a
task never finished the download of its program.

## Cause

A copy had no timeout, and nothing watched the disk thread.

## Fix

Copies to a worker that gives no result for 10 s, plus 1 s for each 5 MB, count as failed. A disk probe without an
answer for 20 s marks the disk as failed: the worker gets no replicas or work, and its tasks are retried elsewhere.

## Alternatives and wrong guesses

A deadline for each copy would expire those that only wait in a worker's rate-limited queue. The watchdog cannot run on
the storage network thread, which reads from the disk itself.

## Cost

A disk that stalls for over 20 s costs its running tasks an attempt.

## Tests

`DiskWatchdogTest` and `StorageCatalogTest.CopyWithoutAResultMovesToAnotherWorker`.
