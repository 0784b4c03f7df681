# A busy host stalled healthy workers

With a load average of up to 250 on 32 cores, two tests of the fault suite failed. A healthy worker was lost for a silence of 2.5 s during a launch, and was silent for 2.3 s more after the leader had closed its connection. Another was quarantined for pauses of 1.5 s.

## Causes

I sampled the state and the kernel stack of every worker's control thread every 10 ms during those tests, at a load average of about 110. Ten busy loops on the same two cores had shown nothing.

| Longest stall | State | Cause |
|---|---|---|
| 0.79 s | Blocked in `rtnl_dumpit` | `getifaddrs` takes the kernel's routing lock, which all network namespaces share. Other tests were creating and deleting theirs, as containers do on a real host |
| 0.78 s | Runnable | The wait for a CPU |

A worker called `getifaddrs` in each launch of a gang on several hosts, and in each tick while its leader was silent. Those are the two moments of the lost worker's stalls, but the failure itself was not reproduced.

## Fixes

- A launch lists the addresses on another thread, and the received bytes come from `/proc/net/dev`, which takes no such lock.
- A reported pause omits the thread's time in the run queue. A stopped process and a virtual machine that its host has paused still count.
- A worker that waits for a CPU has a sign of life for the other network namespaces of its host too, so it is not fenced early.

A worker that gets no CPU for 2.5 s is still lost.
