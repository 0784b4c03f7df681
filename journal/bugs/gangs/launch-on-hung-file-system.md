# A hung file system left a gang half-started

**Found by** reading the launch path for waits on users' file systems.

**Cause.** A plain rank counted as launched once it was forked. It entered its working directory concurrently and called exec after the start fence, both without a deadline.
The other ranks ran and waited for it, and no message named the path. A task waited for ever.

**Fix.** The child enters its directory and opens its program before its node reports the launch. It publishes its step in the memory that it shares with the worker, which polls
that from 1 ms on; a descriptor for each rank would cost every launch. After 15 s asleep in one of these steps or in exec, the attempt fails with the step and the path.

**Still open.** The dynamic loader of a plain program runs after the start fence. A wait there, like any later one, is the program's own.

**Test.** `tests/integration/test_launch_files.py`, in which a file lease blocks `open`.
