# Threads crashed the client's interpreter

The client tester found a segmentation fault with one output iterator in several threads, and an abort when a script ended while a daemon thread waited.

## Cause

The reader released the GIL without a lock. A finalizing interpreter ends a thread that asks for the GIL, and that unwinding met a destructor.

## Fix

`read_output` locks its outermost iterator; a lock in the native reader alone would let `itertools.chain` lose a batch. A thread that cannot get the GIL back sleeps until the process exits.

## Cost

One lock for each record that `read_output` returns.

## Test

tests/integration/test_python_client_threads.py.
