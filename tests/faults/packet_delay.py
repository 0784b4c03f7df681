"""Returns each packet of a TUN device after a delay, because many kernels lack netem.

Usage: packet_delay.py DEVICE DELAY_SECONDS. It prints one line when it is ready.
"""

import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MAXIMUM_PACKET_SIZE_BYTES = 1 << 16


def main(device_name, delay_seconds):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", device_name.encode(), IFF_TUN_WITHOUT_PACKET_INFORMATION)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    print("ready", flush=True)
    packets = collections.deque()
    while True:
        timeout_seconds = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([descriptor], [], [], timeout_seconds)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(descriptor, MAXIMUM_PACKET_SIZE_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
