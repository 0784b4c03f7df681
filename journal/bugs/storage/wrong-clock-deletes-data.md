# One machine's wrong clock deleted new scans and job output

## How it showed

A standby coordinator or a worker booted with a clock that was a year ahead. Once it led, or ran a pipeline's controller, it deleted
everything as expired.

## Cause

Each age was the difference of two wall clocks, read on any two machines. A clock that was behind at the creation had the same effect.

## Fix

The catalog adds up the leaders' monotonic time, stores the sum every minute, and stamps it on datasets and ended jobs. An age is the
minimum of the two clocks' ages (`RetentionClock`), so both must be wrong to delete early.

## Alternatives

- The median of the workers' clocks also counts the time in which the cluster is stopped. But all machines of a site can share one wrong
  time server, a single host has only one clock, and the creation time would need the same vote.
- Refusing to lead with a deviating clock turns a wrong clock into an outage.

## Cost

A cluster that is often stopped keeps data longer than its retention. So does data that was created under a clock that was ahead.

## Tests

`RetentionClockTest` and `ClientServiceTest.WrongWallClockDoesNotShortenRetentionAndFailoverDoesNotRestartIt`.
