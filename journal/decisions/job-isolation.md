# Isolation of jobs

## Problem

A job ran as the worker's account with its view of the files. On a local cluster it could read the authority's key, and anywhere the
worker's key and all blocks. A service was even given the worker's credentials, which act for any user. A descendant that called `setsid`
survived a worker that was killed. Most installations have neither root nor a delegated cgroup.

## Files

| Option | Result |
|---|---|
| One account for each user | Needs root on every worker |
| Landlock | It only grants. Hiding `/tmp/a/cluster` means that files created later in `/tmp` are unreadable too. RHEL 8 lacks it |
| New namespaces for each launch | Copies the mount table under a global lock, on 400 workers of one host at once. Not built |
| One mount namespace for each worker, entered with `setns` | Chosen. A launch costs two system calls |

A job also enters a user namespace below the one that owns the mounts. It then cannot unmount them, or reach the worker's view through
`/proc/PID/root`. The first version kept one for each user for the worker's lifetime, and the leak test found its descriptor. One for each job ends with the job.

Unexpected: MPICH failed between two workers of one host. UCX sees one machine and opens `/proc/PID/fd` of the other worker's ranks.
Such a gang now gets `UCX_TLS=^posix,cma`. Mounting only a service's own state directory also failed, because a service may delete it; the user's directory is mounted instead.

## Credentials of services

Neither a worker nor a coordinator has the authority's key. A token would need a further certificate without rights, which existing clusters
lack, and a proxy in the worker would stop a gateway's forwarding whenever the worker is paused. The worker signs an RFC 3820 proxy certificate instead.
OpenSSL enforces that its subject extends the worker's, and the coordinator takes the added name as a plain user.

## Descendants

| Option | Result |
|---|---|
| PID namespace | The kernel would kill everything, but a rank's `getpid` would differ from the process ID in `job show` and in debuggers |
| `cgroup.kill` | Needs a delegated cgroup, and a process that outlives the worker to write it. The systemd unit already has this effect |
| Make `setsid` and `setpgid` no-ops with seccomp | `timeout` and shells would then signal the whole rank |
| A watcher that waits for the end of a pipe | Chosen |

The watcher recognizes descendants by a random soft `RLIMIT_LOCKS`, which Linux ignores and every child inherits. Unlike an environment
variable it survives `env -i`, and it needs no namespace. A job that wants to can change it, as it can kill the watcher.
The worker itself still found an orphan's attempt by an environment variable, until the [sixth audit](promise-audit.md#sixth-audit) moved that mark to the hard limit.

## Cost

`bench wire-up --ranks 200 --repeats 9` on 25 workers of one 8-core host, alternating, at a load average of 30 to 50. Medians without
isolation: 0.56, 0.66, 0.41, 0.62 s. With it: 0.60, 0.49, 0.46, 0.65 s. Both have the watcher. This noise would hide a cost below about 20%.

## The search after a worker's death

The watcher's shell script read `limits` and `mounts` of every process on the host, at least twice, and the watchdog did the same. Killing 1,400 workers
stalled their host for five minutes.

| Option | Result |
|---|---|
| A guard that is the worker's parent and a subreaper | It would know exactly the orphans, but the started process must stay the worker: PID files, systemd and `SIGSTOP` name it |
| The worker reports its descendants | A daemon that starts after the last report is missed |
| Wait for the end of the mount namespace (`IN_UNMOUNT`), and search only after a timeout | It needs isolation, and in a mass failure all timeouts would expire. Not built |
| Examine only the children of the process that adopts orphans | Chosen |

Every survivor is a child of that process or lies below a marked one. One `prlimit` call rejects each other child. `mounts` is read only for a process with a
lowered hard limit, which is the orphan of some job. The cost still grows with the adopter's children, three for each worker of a local cluster, but not with their jobs.
The search is C++ now, so the watcher's shell executes `lockstep-cleanup`. The kernel's list of children can omit one while others exit, so the search ends after three more passes without a find.

CPU time of both searches for one killed worker, from `wait4`, with 20 of 40 idle workers killed at once on two cores. One run each:

| Processes on the host | Script | Now |
|---|---|---|
| About 560 | 93 ms | 8.0 ms |
| About 3,580 | 389 ms | 7.6 ms |

Workers that die together still see each other's orphans. With 4 ranks and 4 daemons on each worker, on 20 cores of a busy host, one run each:

| Killed workers | Until all their processes have ended | CPU time for each worker |
|---|---|---|
| 20 of 20 | 0.06 s | 11 ms |
| 20 of 140 | 0.46 s | 24 ms |
| 140 of 140 | 1.4 s | 66 ms; 89 ms when the first two passes read `mounts` too |

The rest is probably the adopter's list of children, which every pass reads. Killing 1,400 workers was not repeated.
