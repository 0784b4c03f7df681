# What the rounds wait for on 100 machines

## First question

On 100 machines with AVX-512 the rounds took 8.2 to 8.6 s, of which the frames needed 3.7 s of each core, and the cores were idle for 29%. The timelines show three kinds of waits: stalls of 200 to 600 ms,
the first 25 rounds, and about 5 ms of a median round. They do not show which message was late. **Which messages are on the critical path, and do the congestion control, pacing, checkpoints or previews cause the stalls?**
25 machines had no such stall, so this needs 100, with a build that logs each message's transit time.

## Second question

Stalls hit single links that had been idle, and ordinary messages have a long tail. **In which layer is a stalled message, and which of seven changes shortens a round?** Each is switched at random every 20 rounds of one long scan,
because two scans differ by more than the expected gains.

## Third question

**How much do detours and the cheaper merge gain, each by itself, and how many questions does a healthy link cause?** The same machines also time three modes, a killed rank and a stopped machine.

## Fourth question

With a timeout of 20 ms, delayed acknowledgements caused so many questions that detours cost 5%. **Do they cost nothing with 50 ms, and what do they gain?** Three modes have the most stalls. A killed rank and a stopped machine are timed again.
