#!/usr/bin/python3
"""Measures the hardware limits of an allreduce on the cluster of LOCKSTEP_CLUSTER, without its collectives.

Memory: all ranks copy 64 MB at once. Links: each rank sends plain TCP to a rank of the next node in a ring.
"""
import argparse
import socket
import statistics
import threading
import time
from collections.abc import Callable

import numpy as np

import lockstep

SIZE_BYTES = 64_000_000


def measure_node_rate(gang: lockstep.Gang, transfer: Callable[[], object]) -> float:
    samples = []
    for _ in range(3):
        gang.barrier()
        start_time = time.perf_counter()
        transfer()
        samples.append(float(gang.allreduce(time.perf_counter() - start_time, "maximum")))
    return gang.local_rank_count * SIZE_BYTES / statistics.median(samples)


def measure_link_rate(gang: lockstep.Gang, worker_host: str) -> float:
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((worker_host, 1))  # Selects the local address, and sends nothing.
        listener = socket.create_server((route.getsockname()[0], 0))
    gang.put(str(gang.rank), listener.getsockname())
    gang.fence()
    outgoing = socket.create_connection(gang.get(str((gang.rank + gang.local_rank_count) % gang.rank_count)))
    incoming, _ = listener.accept()
    sent, received = bytes(SIZE_BYTES), bytearray(SIZE_BYTES)

    def exchange_bytes() -> None:
        sender = threading.Thread(target=outgoing.sendall, args=[sent])
        sender.start()
        assert incoming.recv_into(received, SIZE_BYTES, socket.MSG_WAITALL) == SIZE_BYTES
        sender.join()

    return measure_node_rate(gang, exchange_bytes)


def measure_limits(gang: lockstep.Gang, worker_host: str) -> str:
    source, destination = np.ones((2, SIZE_BYTES), np.uint8)
    memory_rate = 2 * measure_node_rate(gang, lambda: np.copyto(destination, source))
    report = f"per node: {memory_rate / 1e9:.1f} GB/s of memory reads and writes"
    if gang.node_count > 1:
        report += f", {measure_link_rate(gang, worker_host) / 1e6:.0f} MB/s each way over TCP"
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=8, help="a multiple of the slots per worker")
    rank_count = parser.parse_args().ranks
    with lockstep.connect() as client:
        host = client.get_cluster().workers[0].host
        reports = client.parallelize([0]).map_gang(lambda gang, _: [measure_limits(gang, host)], rank_count)
        print(reports.collect()[0])
