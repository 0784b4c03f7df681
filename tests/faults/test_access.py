"""A running cluster refuses wrong credentials and oversized messages, and continues to serve."""

import contextlib
import socket
import ssl
import struct
import tomllib

import pytest

from support.cluster import DEFAULT_TIMEOUT_SECONDS, list_tcp_sockets, run_lockstep

OVERSIZED_FRAME_HEADER = struct.pack("<I", 2**32 - 1)
# Less than the handshake timeout, which would also close the connection.
CLOSE_TIMEOUT_SECONDS = 25


@pytest.fixture(scope="module")
def other_credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("other-cluster")
    run_lockstep(
        "cluster", "init", "--directory", directory, "--coordinators", "127.0.0.1", "--failure-domains", 1
    )
    return directory / "credentials"


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    shared_cluster.run("run", "--ranks", 32, "--", "true")


def read_address(cluster, file_name, key):
    host, _, port = tomllib.loads((cluster.directory / file_name).read_text())[key][0].rpartition(":")
    return host, int(port)


def exchange_until_closed(address, request, tls_context=None):
    """Send `request`, and return everything that the server sends before it closes the connection."""
    response = b""
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(socket.create_connection(address, CLOSE_TIMEOUT_SECONDS))
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            if tls_context:
                connection = stack.enter_context(tls_context.wrap_socket(connection))
            connection.sendall(request)
            while data := connection.recv(4096):
                response += data
    return response


def make_tls_context(credentials_directory):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials_directory:
        context.load_cert_chain(
            credentials_directory / "certificate.pem", credentials_directory / "private_key.pem"
        )
    return context


def test_client_with_the_certificate_of_another_cluster_is_refused(cluster, other_credentials, tmp_path):
    credentials = other_credentials / "administrator"
    (credentials / "ca.pem").write_bytes(
        (cluster.directory / "credentials/administrator/ca.pem").read_bytes()
    )
    client_file = tmp_path / "client.toml"
    client_file.write_text(
        cluster.client_file.read_text().replace("credentials/administrator", str(credentials))
    )
    result = run_lockstep("status", client_file=client_file, check=False)
    assert result.returncode == 1 and "TLS" in result.stderr


def test_worker_with_a_client_certificate_is_refused(cluster, tmp_path):
    configuration_file = cluster.directory / "nodes/misconfigured-worker.toml"
    text = (cluster.directory / "nodes/worker.toml").read_text()
    configuration_file.write_text(text.replace("credentials/worker", "credentials/administrator"))
    worker = cluster.start_command(
        "worker", "--config", configuration_file, "--worker-id", 99, "--data-directory", tmp_path
    )
    assert "role" in worker.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)[1]
    assert 99 not in [entry["worker_id"] for entry in cluster.get_status()["workers"]]


@pytest.mark.parametrize(
    "role, is_served", [("etcd", True), ("administrator", False), ("worker", False), (None, False)]
)
def test_etcd_serves_only_its_own_credentials(cluster, role, is_served):
    address = read_address(cluster, "nodes/etcd-1.toml", "etcd_addresses")
    context = make_tls_context(role and cluster.directory / "credentials" / role)
    assert bool(exchange_until_closed(address, b"GET /version HTTP/1.0\r\n\r\n", context)) == is_served


@pytest.mark.parametrize("role", ["administrator", "worker"])
@pytest.mark.parametrize(
    "frame", [OVERSIZED_FRAME_HEADER, b"\3\0\0\0\xff\xff\xff"], ids=["oversized", "malformed"]
)
def test_coordinator_closes_the_connection_after_an_invalid_frame(cluster, role, frame):
    address = read_address(cluster, "client.toml", "coordinator_addresses")
    context = make_tls_context(cluster.directory / "credentials" / role)
    assert exchange_until_closed(address, frame, context) == b""


@pytest.mark.parametrize(
    "frame", [OVERSIZED_FRAME_HEADER, b"\x40\0\0\0" + bytes(64)], ids=["oversized", "wrong_key"]
)
def test_worker_ports_close_the_connection_after_an_invalid_response(cluster, frame):
    addresses = [
        entry.local_address
        for entry in list_tcp_sockets(cluster.get_node_pid("worker-1"))
        if entry.is_listening
    ]
    assert len(addresses) == 2
    for address in addresses:
        response = exchange_until_closed(address, frame)
        challenge_frame, verdict_frame = response[:24], response[24:]
        assert b"LSA1" in challenge_frame and verdict_frame in (b"", bytes(4))
