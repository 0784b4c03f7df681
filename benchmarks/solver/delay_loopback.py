#!/usr/bin/python3
"""Runs a command in a new network namespace in which every IPv4 loopback packet is delayed.

It needs root. The packets pass through a TUN device and this process, so the kernel needs no netem module.
"""

import argparse
import ctypes
import fcntl
import os
import queue
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
DEVICE_NAME = "delay0"
MTU_BYTES = 60000
# Packets that the namespace sends use table 7. Those that return from the device use the local table.
IP_COMMANDS = f"""link set lo up
link set {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 10000 up
route add 127.0.0.0/8 dev {DEVICE_NAME} src 127.0.0.1 table 7
rule add preference 1 iif lo table 7
rule add preference 2 table local
rule delete preference 0
"""


def create_namespace() -> int:
    """Moves this process to a new network namespace, and returns the descriptor of its TUN device."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN_NO_PI))
    for device in ("all", DEVICE_NAME):
        for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(value)
    subprocess.run(["ip", "-batch", "-"], input=IP_COMMANDS, text=True, check=True)
    return descriptor


def start_forwarding(descriptor: int, delay_seconds: float) -> None:
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_packets() -> None:
        while packet := os.read(descriptor, MTU_BYTES):
            packets.put((time.monotonic() + delay_seconds, packet))

    def write_packets() -> None:
        while True:
            delivery_time, packet = packets.get()
            if (remaining_seconds := delivery_time - time.monotonic()) > 0:
                time.sleep(remaining_seconds)
            os.write(descriptor, packet)

    for function in (read_packets, write_packets):
        threading.Thread(target=function, daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("delay_milliseconds", type=float, help="the delay in each direction")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    start_forwarding(create_namespace(), arguments.delay_milliseconds / 1000)
    sys.exit(subprocess.run(arguments.command).returncode)


if __name__ == "__main__":
    main()
