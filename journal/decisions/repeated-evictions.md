# Tasks that every scan evicts

## Problem

A task borrows a slot of a scan's reservation when no other slot is free, and is evicted when the gang starts. It returns to the
front of its queue, so it is the first to borrow from the next reservation. If it runs longer than a scan, it loses its work once
per scan without limit. We found this by reading the scheduler; no benchmark counted evictions.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Lend no reserved slots | They would idle for the whole scan, although short tasks could finish on them |
| Let the gang wait for a task that was evicted before | A task has no time limit, so the image would have none |
| Lend no slot after one eviction | A short task that happened to start just before the gang would lose all later chances |
| Lend no slot after two evictions | The second loan usually starts with a reservation, so it shows that the task is longer than a scan |

In a scripted cluster that is no larger than the gang, six scans start each of 12 endless tasks exactly twice. A gang of higher
priority can still evict a task any number of times. The lost work of a loaded cluster, which
`bench pipeline` now reports, has not been measured with and without the rule.
