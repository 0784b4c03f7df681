# A registration, launch or commit exceeded the frame limit

## How it showed

The storage, crash and engine testers used wide shuffles, a broadcast of a repartitioned dataset, and a gang with a
million partitions. Workers were disconnected on every attempt, and leaders lost their elections while building
launches.

## Cause

Manifests grow with tasks times partitions, and only receivers checked sizes.

## Fix

A registration has 4 MiB of finished tasks, and a recovering leader requests the rest in pages. Commands share frames of
at most 4 MiB, and launches with large manifests are paced. Senders check results, launches, stored manifests and
responses, and fail only that job or request.

## Alternatives and wrong guesses

Larger frames only move the limit, and the leader's time for one message grows with it. Sending a broadcast manifest
once for each worker would not help wide shuffles, whose launches all differ.

## Cost

Large launches are limited to 80 MB/s. A single commit above 63 MiB, such as 3,200 ranks that each write 3,200
partitions, is refused.

## Tests

`JobLimitsTest`, and `WorkerMachineTest.ReportsLargeFinishedTasksInPagesAfterItsRegistration` and
`ResultThatExceedsAFrameFailsItsAttempt`.
