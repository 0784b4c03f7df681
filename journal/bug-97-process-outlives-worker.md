# A job's process outlived its killed worker

**Found by** the reader of the journal and the manual, and then reproduced with a daemon that changed `RLIMIT_LOCKS`, and with a killed watcher.

**Cause.** The watcher recognized descendants only by that limit, and nothing replaced it.

**Fix.** It also recognizes them by the source name of the mounts that hide the keys, which an isolated job cannot remove. The worker replaces a killed watcher, as its sibling,
because it would kill an unknown child as an orphan. The **cost** is a longer search after a worker's death.

**Still open.** A daemon survives if the watcher and the worker are killed together, or if it changes the limit on a worker without isolation. A PID namespace would end this,
but process IDs pass between ranks and the worker. The systemd unit kills such processes through its cgroup.

**Tests.** The last three of `tests/integration/test_job_isolation.py`; the last is an expected failure.
