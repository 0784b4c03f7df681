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

## Restarting without a coordinator

At first a restarted worker started no instance until it had registered, because it kept neither programs nor stage definitions.
A gateway machine that restarted while the cluster was down captured nothing. A sixth failure in 10 s had the same effect.

| Option | Outcome |
|---|---|
| Run the gateway as a systemd unit outside the engine | Not built. It needs a second way to deploy and update a pipeline |
| Keep the whole program cache across restarts | Not built. Every task's program would need an fsync |
| Store the two launch commands and hard links to the program, and start at once | Rejected on paper. The gateway of a job that ended meanwhile would connect to the detector, take frames from the current pipeline, and be killed with them |
| The same, but wait up to 1 s for a coordinator (chosen) | The registration lists the attempt without a process, so the existing adoption kills, relocates or keeps it. It needs no new message |

One case remains: the worker restarts while it is cut off from the cluster, and its job has ended. Its gateway then takes frames until the
worker registers. They stay in its spool, which a pipeline of the same name forwards; the messages in transit at the kill are lost.
