"""Reads and writes a test cluster's etcd members directly, through their JSON gateway."""

import base64
import http.client
import json
import ssl
import tomllib

REQUEST_TIMEOUT_SECONDS = 3


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


class EtcdClient:
    """Members are numbered from 1."""

    def __init__(self, cluster_directory):
        self._addresses = tomllib.loads((cluster_directory / "nodes/etcd-1.toml").read_text())[
            "etcd_addresses"
        ]
        credentials = cluster_directory / "credentials/etcd"
        self._context = ssl.create_default_context(cafile=credentials / "ca.pem")
        self._context.load_cert_chain(credentials / "certificate.pem", credentials / "private_key.pem")

    def send_request(self, member_number, path, **fields):
        """Return the response, or None if the member does not serve the request."""
        connection = http.client.HTTPSConnection(
            self._addresses[member_number - 1], timeout=REQUEST_TIMEOUT_SECONDS, context=self._context
        )
        try:
            connection.request("POST", f"/v3/{path}", json.dumps(fields))
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def put_key(self, member_number, key):
        return self.send_request(member_number, "kv/put", key=encode_base64(key)) is not None

    def has_key(self, member_number, key):
        """A linearizable read. Returns None if the member does not serve it."""
        response = self.send_request(member_number, "kv/range", key=encode_base64(key))
        return response and "kvs" in response

    def is_serving(self, member_number):
        return self.has_key(member_number, "unused") is not None

    def get_member_id(self, member_number):
        status = self.send_request(member_number, "maintenance/status")
        return status and status["header"]["member_id"]

    def find_leader_number(self):
        for number in range(1, len(self._addresses) + 1):
            status = self.send_request(number, "maintenance/status")
            if status and status.get("leader") == status["header"]["member_id"]:
                return number
        return None
