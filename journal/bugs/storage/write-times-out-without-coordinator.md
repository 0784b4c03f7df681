# A finished gang aborted after 60 s without a coordinator

## How it showed

The history tester stopped all coordinators for 60 s while a gang finished. It ran a second time.

## Cause

Its worker had no cached replica targets, and the write's timeout ran while the lookup was unanswered.

## Fix

In a worker, that timeout does not run while a lookup is over 1 s late. Lookups no longer wait for the inventory, which
a hung disk would block.

## Tests

`SimulatedCoordinatorOutageTest.FirstWriteOfAGangWaitsForTheCoordinator`.
