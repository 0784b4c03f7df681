"""Usage: ring_program.py. MPI ranks pass their attempt number around a ring, in attempt 1 without an end."""

import itertools
import os
import time

from mpi4py import MPI

ATTEMPT_NUMBER = int(os.environ["LOCKSTEP_ATTEMPT_NUMBER"])
WORLD = MPI.COMM_WORLD

for round_index in itertools.count() if ATTEMPT_NUMBER == 1 else range(3):
    received = bytearray(1)
    requests = [
        WORLD.Isend(bytes([ATTEMPT_NUMBER]), (WORLD.rank + 1) % WORLD.size),
        WORLD.Irecv(received, (WORLD.rank - 1) % WORLD.size),
    ]
    while not MPI.Request.Testall(requests):
        time.sleep(0.01)
    assert received[0] == ATTEMPT_NUMBER
    if round_index == 5:
        print("connected", flush=True)
    time.sleep(0.02)
