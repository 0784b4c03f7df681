"""Converts a local cluster's etcd records and workers' files to and from JSON."""

import base64
import tomllib
import zlib

from faults.etcd_client import EtcdClient, encode_base64
from support.cluster import wait_until
from support.paging import configure_paging

WORKER_NAMES = ["worker-1", "worker-2"]
# The stored job names this program as its interpreter, so that the reader can choose the Python package.
INTERPRETER_NAME = "python-with-lockstep"
RECORD_PREFIXES = ("coordinator/", "storage/", "pages/")
SECRET_KEY = "coordinator/token_key"
SEQUENCE_KEY = "coordinator/sequence"
ALL_KEYS = {"key": "AA==", "range_end": "AA=="}
BLOCK_HEADER_SIZE_BYTES = 64


def encode_bytes(content):
    return base64.b64encode(zlib.compress(content, 9)).decode()


def decode_bytes(text):
    return zlib.decompress(base64.b64decode(text))


def install_interpreter(directory, package_directory):
    path = directory / INTERPRETER_NAME
    path.write_text(f'#!/bin/sh\nPYTHONPATH={package_directory} exec /usr/bin/python3 "$@"\n')
    path.chmod(0o755)


def read_cluster_id(cluster):
    return tomllib.loads(cluster.client_file.read_text())["cluster_id"]


def kill_all_but_etcd(cluster):
    for node_name in ["coordinator-1", *WORKER_NAMES]:
        cluster.kill_node(node_name)


def list_durable_files(cluster):
    data_directory = cluster.directory / "data"
    patterns = ["worker-*/storage/*", "*/write-position", "worker-*/state/**/*"]
    return sorted(path for pattern in patterns for path in data_directory.glob(pattern) if path.is_file())


def capture_snapshot(cluster):
    """Crash the cluster and return its durable state, without secrets and uploaded executables."""
    kill_all_but_etcd(cluster)
    listing = EtcdClient(cluster.directory).send_request(1, "kv/range", **ALL_KEYS)
    values = {base64.b64decode(entry["key"]).decode(): entry.get("value", "") for entry in listing["kvs"]}
    del values[SECRET_KEY]
    # The digest would miss that key.
    values[SEQUENCE_KEY] = encode_base64(base64.b64decode(values[SEQUENCE_KEY]).decode().split()[0])
    return {
        "cluster_id": read_cluster_id(cluster),
        "revision": int(listing["header"]["revision"]),
        "records": {key: values[key] for key in values if key.startswith(RECORD_PREFIXES)},
        "files": {
            str(path.relative_to(cluster.directory)): encode_bytes(path.read_bytes())
            for path in list_durable_files(cluster)
            if not path.read_bytes().startswith(b"\x7fELF", BLOCK_HEADER_SIZE_BYTES)
        },
    }


def restore_snapshot(cluster, snapshot):
    """Replace the state of a new cluster, which keeps its addresses and credentials, and restart it."""
    kill_all_but_etcd(cluster)
    etcd = EtcdClient(cluster.directory)

    def put_value(key, value):
        request = {"key": encode_base64(key), "value": value}
        return int(wait_until(lambda: etcd.send_request(1, "kv/put", **request))["header"]["revision"])

    # The workers would report lower revisions as a rollback.
    while put_value("padding", "") < snapshot["revision"]:
        pass
    wait_until(lambda: etcd.send_request(1, "kv/deleterange", **ALL_KEYS))
    for key, value in snapshot["records"].items():
        put_value(key, value)
    for path in list_durable_files(cluster):
        path.unlink()
    for name, content in snapshot["files"].items():
        (cluster.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (cluster.directory / name).write_bytes(decode_bytes(content))
    cluster_id = read_cluster_id(cluster)
    for path in [cluster.client_file, *cluster.directory.glob("nodes/*.toml")]:
        path.write_text(path.read_text().replace(cluster_id, snapshot["cluster_id"]))
    configure_paging(cluster)
    cluster.start()
