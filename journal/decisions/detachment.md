# Joining, lagging and detached nodes

It changes the last sections of [shared frames](shared-frames.md).

## One rule

A **follower without a report gets no work**. That covers a node that joins a retry, one that lags, and one that the checkpoint knew as slow. A lost share without a node is not a role at all: the retry
[renumbers the groups](recovery-from-memory.md), so the sums and the balancer never see an absent node.

## When a node may be detached

The gang used to wait for a follower's errors before it detached it. That order also had to protect the follower's part of a checkpoint, and [once did not](../bugs/solver/detached-node-saves-stale-sums.md).
Node 0 was exempt, because it alone stored the probe's state, which is complete only some rounds later.

Now a follower tells its frames' other holders each round that it starts. The one that adds its report marks it as detachable once it has passed the last round in which it can owe anything. No node waits for that,
and the invariant is in `WorkQueue`, where a test can script it. Therefore:

- The first relay stores the probe's state, so a starved node 0 is no longer on a commit's path with 2.6 MB.
- Node 0 can be detached. The first attached node publishes the progress, and sends node 0 the final state for the summary. With 6 machines in network namespaces and 3 Mbit/s for node 0, 300 rounds took 7.0 and 7.7 s,
  like 6.5 and 10.1 s for other nodes on that loaded host. Its `solver_seconds` then end at its detachment, and the straggler detector, which reads only its progress, keeps its last rate.

The first version let every follower pass the round in which it saves a checkpoint. Meanwhile the gang ran on and flooded its link with later results, so one round more took seconds, and the gang stopped for its votes for 1.7 s in one of three runs.
Now only the node that stores the probe's state owes that much. The others owe their errors, for which the gang waits at its next checkpoint anyway.

## A link that suffices for a follower

When the gang is slow for other reasons, such a follower keeps up and reports a normal delay. It got work again after about four reports, and stalled the gang each time: three times in 90 rounds.
Each such demotion now makes the delay decay four times as slowly. In the balancer's test, the node works in at most 4 of 100 reports.

## Not built

**The return of a detached node.** It would need the object, its velocity and the pending sums from its neighbours, the probe's state, the balancer's state and the open ranges of the errors, all of one round, and an exchange that can attach a node again.
That gains one node's share for the rest of a run of seconds. The node does return with any retry.

**A stall of 0.5 s for a slow link.** It is still the five to seven rounds until the node's report takes effect, each at the speed of the link.
With 9 machines in namespaces, frames of 256 x 256, 20 ms rounds and 20 Mbit/s, that was 0.8 to 1.4 s in three runs. The busy host allowed no clean run of the final rule, and two disturbed ones had a second stall of 2 and 3 s.

| Option | Why not |
|---|---|
| Apply reports earlier | Roles must be equal on all nodes, and a distant node may already have started the third round after the report's |
| A small sum of reports in every round, with a delay of 2 | By count it would save about half, but couples all nodes within two rounds, and the rounds already wait more than they compute on real machines |
| The slow node hands off all its frames at once, without agreement | It still sums tiles for others, and must receive its results before it can start, and hand off, the next round |
| Restart without it | A retry takes 0.7 s, besides the rounds that it loses |

What stands in the way is that a tile's owner cannot change within a sum.

**On 100 machines the stall is far longer.** With 20 Mbit/s for one machine, the gang completed about three rounds in 4.7 s, each in 1.3 to 1.5 s, so no report took effect. The leader's link test then found 4.9% of its packets lost, and straggler
replacement restarted the gang: 14.8 s against 8.5 s. Without that restart, the remaining rounds at the link's speed would probably have cost about as much again, so it must stay on for gangs that share their work.
I have not separated the bytes of a tile's owner from retransmission timeouts.

At that size a retry is the cheaper cure, and it comes too late. A node can see within one round that its own link is the cause: its delay is many rounds long while its queues are full. It has no call with which to ask for its replacement.
By count, such a call would cost one slow round and a retry, or about 2 s.
