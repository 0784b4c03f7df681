# All ranks drew the same random numbers, and a retried task drew another task's

The client tester found it. After `from numpy.random import normal`, four ranks drew one number. With a captured `default_rng(1)`, a killed task's retry
repeated the first task's numbers.

## Cause

Those functions are methods of the global generators, which were pickled as copies. An executor loaded the job's functions once, so tasks inherited their state.

## Fix

The global generators are pickled by reference, and seeded from a job's seed, the stage and the task. Ranks get new entropy, because a resumed rank must not
repeat the numbers of its first rounds. Each task loads the functions again. That alone would give all tasks the same captured sequence, so a captured generator
is seeded from its state, the stage and the task or rank. The same mistake affected generators in the script's own modules, and PyTorch's global generator.

Seeding every captured generator would have changed a correct program: `generators[index]` with one generator for each record. Collections of several
generators keep their states. Forking for each task would also reset imported modules, but breaks threads and CUDA contexts that tasks create at import;
importing the modules again would repeat their registrations.

## Cost

Each task unpickles the job's functions and runs one garbage collection. A cache in the script's globals lasts for one task.

## Test

tests/integration/test_python_random_numbers.py.

## What the first fix broke

It also reseeded a captured `default_rng(0)` in each rank. The tester of the fix showed that this silently spoils the usual way to shard a shuffled epoch,
`permutation(100)[rank::rank_count]`. Ranks now keep a generator that has a seed. A NumPy generator without one is reseeded wherever it is held, also in a list.

## What the second fix broke

It took every seed above 64 bits for one that NumPy had drawn. NumPy's manual recommends fixed seeds of 128 bits, and the clients tester showed that these spoiled the same sharding.
The two generators have equal contents, so the package now replaces the function with which NumPy draws seeds, and fixes their low 32 bits to a random value of the process.
The seed's reference count was rejected as evidence: a seed that is computed from a hash has no other reference either.

**Cost:** a drawn seed has 96 random bits within one process, instead of 128. **Limit:** a generator that precedes the import is still judged by its seed's size.
**Test:** `test_ranks_keep_a_fixed_seed_of_128_bits`.

The tester of that fix showed that NumPy also draws a seed for a jumped or copied generator. The state must now follow from the seed (`test_generator_with_a_replaced_state_is_seeded`).
The next tester showed that this gave all ranks the same numbers from an unseeded `RandomState` after one draw in the script. Its first 1,000 keys are now searched.

**Still open.** With NumPy 1, copies of a seeded and of an unseeded generator have the same form, so ranks keep both, as in the releases: `test_copy_of_an_unseeded_generator_is_unseeded`.
