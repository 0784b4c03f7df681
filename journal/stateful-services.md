# Services that keep data on their worker

## Problem

The engine treated a service instance like a task: it killed it for a 2 s pause or when its worker returned from a partition, and only a
coordinator could restart it. A gateway holds frames that exist nowhere else, so each of these lost data. `drain` never moved an instance.

## Decisions

- **A stage class of its own.** Flags in `TaskStage` were the first plan. Its invariant is one attempt per index, with every other attempt
  killed, and a handover needs the opposite. Without inputs and outputs the new class needs no fingerprints and no record per attempt.
- **A restart stays within the attempt.** A new attempt needs a coordinator's identifier. The worker only reports the new pid.
- **At most one instance on a worker, as a rule and not a preference.** With two gateway machines, a preference puts the replacement of
  a lost instance beside the standby. When the lost machine returns, its instance is stopped, and both stay on one machine for good.
- **Leftover state is handled by the service.** The engine cannot read a spool, so it runs the same function with a stop request already set.
- **The last instance does not leave a draining worker.** The drain waits and the job says why, because finishing it would lose frames.
- **Stop requests are signals.** The runtime's socket is read only inside calls of user code, and a reader thread would be needed otherwise.

## What remains

A restarted worker starts no instance until it has registered, because it keeps neither programs nor stage definitions. A gateway machine that
restarts while the cluster is down therefore captures nothing, although its spool is kept.
