# A job's process outlived its killed worker

**Found by** the reader of the journal and the manual, and then reproduced with a daemon that changed `RLIMIT_LOCKS`, and with a killed watcher.

**Cause.** The watcher recognized descendants only by that limit, and nothing replaced it.

**Fix.** It also recognizes them by the source name of the mounts that hide the keys, which an isolated job cannot remove. The worker replaces a killed watcher, as its sibling,
because it would kill an unknown child as an orphan. The **cost** is a longer search after a worker's death.

A signal to the worker and the watcher together still left the daemon, and one command sends it: both have `lockstep` in their command lines. The worker's `scope-watchdog` process, which has not,
now runs the same search when the worker dies. That **costs** a second search.

**Still open.** A daemon survives if all three processes are killed together, or if it changes the limit on a worker without isolation. More watchers cannot end this; only the kernel can.
A PID namespace would, but process IDs pass between ranks, the worker and users. A seccomp filter against `setsid` and `setpgid` would keep daemons in the group that the kernel kills, but would break
programs that control process groups, such as `timeout`. A cgroup needs privileges; the systemd unit has one, and kills such processes.

**Tests.** The last four of `tests/integration/test_job_isolation.py`; the last is an expected failure.
