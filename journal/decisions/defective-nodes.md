# Reports of defective nodes

## Problem

A program that finds wrong arithmetic could only fail. The engine then retried it from a checkpoint that might be wrong, often on the same machine, and the next job used that machine too.

## Choices

**The job fails.** A sample finds a defect only after some rounds, and acknowledged rounds are never redone. A new job also gets none of the retained memory.
The report counts even if another failure has already fenced its attempt.

**No durable state in the stage.** The quarantine, the fence and the job's end are three records in that order. If the leader fails between them, the workers repeat the abort's cause to its successor.

**The quarantine is absolute.** An ordinary quarantined worker is used when the others are too few, which is right for a machine that pauses, and wrong for one that miscalculates. A gang that needs every slot therefore waits for the release.

**Any user's program can report, and the engine cannot verify it.** None of the options was measured; they differ in what a false report can do.

| Option | Drawback |
|---|---|
| Only administrators' jobs count | Pipelines run as ordinary users |
| The worker is excluded only for the reporting user | Other users keep getting wrong values |
| Past a limit, the worker is degraded or used last | One user could still move everybody's work onto a few workers |
| **Past a limit, only the error and the log name the worker** | A facility with many defective machines needs its operator, who can drain them |

The limit of one user is half of the total, so that one user cannot use it up on 11 or more workers. Work that already runs on the worker continues, so a report cannot abort another user's job.
