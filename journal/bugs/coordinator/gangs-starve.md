# Gangs starved behind later gangs of lower priority

Found by the tester of scheduling: over 20 later gangs overtook a blocked one until its queue timeout.

- A rank with several cores or GPUs accumulated on one worker, which might run an endless job. It now accumulates on every worker that
  could run it. A rank of one core and one GPU still claims only one, because no smaller request can take its resources piece by piece.
- Only one gang in the cluster could accumulate, even if it waited for a single GPU. A later gang now accumulates too if the earlier ones
  have other labels or wait for devices that it does not need. An earlier gang can take its slots, so there is no deadlock.

While a rank as large as a worker waits, no later gang starts: a tester saw 9 of 12 slots unused by gangs. Tasks still borrow them. Claiming
only some workers was rejected, because all of those may run endless jobs.

That rule ignored cores, and the amounts of GPUs and memory. A rank of 8 cores claims nothing on workers with 3 slots, yet it kept a later gang from accumulating there, which gangs of lower priority then
overtook. An earlier gang now excludes a later one only if its ranks are no larger in any resource.

`StarvationTest` shows all three.
