"""Saturates a link of the test network. Usage: link_load.py OWN_ADDRESS PEER_ADDRESS"""

import socket
import sys
import threading
import time

PORT = 5201
BUFFER_SIZE_BYTES = 1 << 18


def discard_input(listener):
    connection = listener.accept()[0]
    while connection.recv(BUFFER_SIZE_BYTES):
        pass


def main(own_address, peer_address):
    threading.Thread(target=discard_input, args=[socket.create_server((own_address, PORT))]).start()
    while (connection := socket.socket()).connect_ex((peer_address, PORT)) != 0:
        time.sleep(0.1)
    while True:
        connection.sendall(bytes(BUFFER_SIZE_BYTES))


if __name__ == "__main__":
    main(*sys.argv[1:])
