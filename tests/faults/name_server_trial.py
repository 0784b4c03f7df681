"""Runs a gang on workers with host names, while the first of two name servers never answers.

Usage: python3 -m faults.name_server_trial DIRECTORY. Prints the job as JSON.
"""

import json
import os
import pathlib
import re
import socket
import struct
import sys
import threading

from faults.network import make_isolated_command
from support.cluster import LocalCluster, run_program

SILENT_ADDRESS, ANSWERING_ADDRESS = "127.0.0.53", "127.0.0.54"
NAMED_WORKER_IDS = (2, 3, 4)


def answer_queries(server):
    """Resolves every name to 127.0.0.1."""
    while True:
        query, peer = server.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        is_ipv4_query = question.endswith(struct.pack(">2H", 1, 1))
        response = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4_query, 0, 0) + question
        if is_ipv4_query:
            response += struct.pack(">3HIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton("127.0.0.1")
        server.sendto(response, peer)


def start_name_servers(directory):
    servers = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
    servers[0].bind((SILENT_ADDRESS, 53))
    servers[1].bind((ANSWERING_ADDRESS, 53))
    threading.Thread(target=answer_queries, args=(servers[1],), daemon=True).start()
    configuration_file = directory / "resolv.conf"
    configuration_file.write_text(f"nameserver {SILENT_ADDRESS}\nnameserver {ANSWERING_ADDRESS}\n")
    run_program("mount", "--bind", configuration_file, "/etc/resolv.conf")
    return servers


def run_trial(directory):
    run_program("ip", "link", "set", "lo", "up")
    servers = start_name_servers(directory)
    cluster = LocalCluster(directory / "cluster", worker_count=1, slot_count=1)
    cluster.start()
    worker_file = cluster.directory / "nodes/worker.toml"
    configuration = re.sub(r"listen_host = .*", 'listen_host = "127.0.0.1"', worker_file.read_text())
    for worker_id in NAMED_WORKER_IDS:
        worker_file.write_text(f'advertised_host = "node-{worker_id}.test"\n{configuration}')
        cluster.start_extra_worker(worker_id, "named", slot_count=1)
    job = cluster.wait_for_job(cluster.submit_program("--ranks", 3, "--labels", "named", "--", "true"))
    cluster.close()
    servers[0].close()
    return job


if __name__ == "__main__":
    if os.getppid() != 1:
        command = make_isolated_command(sys.executable, "-m", "faults.name_server_trial", *sys.argv[1:])
        os.execvp(command[0], command)
    print(json.dumps(run_trial(pathlib.Path(sys.argv[1]))))
