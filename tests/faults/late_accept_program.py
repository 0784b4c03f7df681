"""Usage: late_accept_program.py. Rank 0 leaves the connections of rank 1 in a full accept queue for 11 s."""

import os
import socket
import time

ADDRESS = (os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"]))
CONNECTION_COUNT = 4

connections = []
if os.environ["RANK"] == "0":
    listener = socket.create_server(ADDRESS, backlog=1)
    time.sleep(11)
    connections = [listener.accept()[0] for _ in range(CONNECTION_COUNT)]
while len(connections) < CONNECTION_COUNT:
    try:
        connections.append(socket.create_connection(ADDRESS))
    except ConnectionRefusedError:
        time.sleep(0.05)
