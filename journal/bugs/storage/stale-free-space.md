# The status showed free space on a full disk (open)

**Found by** the developer who fixed launches on a full disk. `lockstep status` showed 1.65 GB free 32 s after another program had filled a worker's file system. The manual promises a value that is at most 5 s old.

The cause is unknown. No fix was attempted, and no test shows it.
