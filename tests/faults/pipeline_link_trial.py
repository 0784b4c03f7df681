"""Cuts one link of a pipeline's service, and checks that a later scan succeeds with all its frames.

    python3 -m faults.pipeline_link_trial DIRECTORY beamline|cluster|controller|large_packets

It needs the namespaces of make_isolated_command.
"""

import contextlib
import sys
from pathlib import Path

import zmq

from faults.namespace_cluster import NamespaceCluster
from faults.network import CLIENT_MACHINE, ROUTER
from support.cluster import run_program, wait_until
from support.gateways import wait_for_gateways
from support.scans import SHORT_HEARTBEAT, ScriptedDetector, SmallScan, bind_socket
from support.standing_pipeline import Pipeline


class Beamline:
    def __init__(self, directory):
        self.cluster = NamespaceCluster(directory / "cluster", worker_count=5)
        self.scan = SmallScan.write_files(directory)
        self.detector = ScriptedDetector(self.scan.read_frames())
        self.publisher, _ = bind_socket(zmq.XPUB)
        self.publisher.xpub_verbose = True
        host = self.cluster.network.get_address(CLIENT_MACHINE)
        addresses = {"detector": f"tcp://{host}:9001", "positions": f"tcp://{host}:9002"}
        self.detector.socket.bind(addresses["detector"])
        self.publisher.bind(addresses["positions"])
        settings = self.scan.get_settings(**addresses, **SHORT_HEARTBEAT)
        self.pipeline = Pipeline(self.cluster, directory, settings)
        self.gateway_workers = [f"worker-{entry['worker_id']}" for entry in wait_for_gateways(self.pipeline)]
        self.wait_for_subscription()

    def wait_for_subscription(self):
        while self.publisher.recv() != b"\x01":
            continue

    def send_scan(self, series_number):
        x, y = self.scan.read_translations().T.tolist()
        self.publisher.send_json(dict(message_type="data", frame_number=0, x=x, y=y, series_id=series_number))
        self.detector.send_series(series_number)

    def check_scans(self, scan_count):
        scans = self.pipeline.wait_for_scans(scan_count)
        assert [scan["frame_counts"]["used"] for scan in scans] == [100] * scan_count, scans

    def wait_for_warning(self, text):
        wait_until(lambda: any(text in warning for warning in self.pipeline.get_status()["warnings"]))


def list_links(machine, peers):
    return [link for peer in peers for link in ((machine, peer), (peer, machine))]


def cut_beamline_links(beamline):
    cluster, primary = beamline.cluster, beamline.gateway_workers[0]
    nft = [*cluster.network.get_command_prefix(ROUTER), "nft"]
    for number, (port, warning) in enumerate([(9001, "from the detector"), (9002, "receive positions")], 1):
        rule = f"type filter hook forward priority 0; iifname {primary} tcp dport {port} drop;"
        run_program(*nft, f"table ip cut {{ chain forward {{ {rule} }}; }}")
        beamline.wait_for_subscription()
        beamline.wait_for_warning(warning)
        if port == 9001:
            beamline.detector.wait_for_open_connections(1)
            beamline.wait_for_warning("cannot connect")
        beamline.send_scan(number)
        beamline.check_scans(number)
        run_program(*nft, "delete table ip cut")
        wait_for_gateways(beamline.pipeline)
        while beamline.publisher.poll(0):
            beamline.publisher.recv()


@contextlib.contextmanager
def block_frames_to_primary(beamline):
    nft = [*beamline.cluster.network.get_command_prefix(ROUTER), "nft"]
    condition = f"oifname {beamline.gateway_workers[0]} tcp sport 9001 ip length gt 1000"
    rule = f"type filter hook forward priority 0; {condition} drop;"
    run_program(*nft, f"table ip cut {{ chain forward {{ {rule} }}; }}")
    beamline.detector.socket.send(bytes(10_000))
    beamline.wait_for_subscription()
    beamline.detector.wait_for_open_connections(1)
    beamline.wait_for_warning("unequal MTUs")
    yield
    run_program(*nft, "delete table ip cut")


def drop_large_packets(beamline):
    with block_frames_to_primary(beamline):
        pass
    # The rest of the abandoned connection proves that the link works again.
    wait_for_gateways(beamline.pipeline)
    beamline.detector.wait_for_open_connections(1)
    while beamline.publisher.poll(0):
        beamline.publisher.recv()
    with block_frames_to_primary(beamline):
        for number in 1, 2:
            beamline.send_scan(number)
            beamline.check_scans(number)
    # The sender's kernel may have stopped retransmitting during the scans.
    beamline.cluster.run("pipeline", "update", beamline.pipeline.definition_path)
    wait_for_gateways(beamline.pipeline)
    beamline.send_scan(3)
    beamline.check_scans(3)


def cut_gateways_from_cluster(beamline):
    cluster, (primary, standby) = beamline.cluster, beamline.gateway_workers
    peers = [peer for peer in cluster.heads + cluster.workers if peer != standby]
    with cluster.network.drop_packets(list_links(standby, peers)):
        beamline.wait_for_subscription()
        beamline.detector.wait_for_connections(2)
        beamline.send_scan(1)
        assert beamline.pipeline.wait_for_scans(1)[0]["is_provisional"]
    wait_until(lambda: beamline.pipeline.get_status()["scans"][0]["frame_counts"]["used"] == 100)
    wait_for_gateways(beamline.pipeline)
    while beamline.publisher.poll(0):
        beamline.publisher.recv()
    with cluster.kill_nodes(primary, *cluster.coordinators):
        beamline.wait_for_subscription()
        beamline.send_scan(2)
    beamline.check_scans(2)


def cut_controller_from_workers(beamline):
    cluster, job_id = beamline.cluster, beamline.pipeline.job_id
    (task,) = cluster.get_job(job_id)["stages"][-1]["running_tasks"]
    worker = f"worker-{task['worker_id']}"
    assert worker not in beamline.gateway_workers
    peers = [peer for peer in cluster.workers if peer != worker]
    with cluster.network.drop_packets(list_links(worker, peers)):
        beamline.send_scan(1)
        wait_until(lambda: task not in cluster.get_job(job_id)["stages"][-1]["running_tasks"])
        beamline.check_scans(1)


if __name__ == "__main__":
    trials = {
        "beamline": cut_beamline_links,
        "cluster": cut_gateways_from_cluster,
        "controller": cut_controller_from_workers,
        "large_packets": drop_large_packets,
    }
    trials[sys.argv[2]](Beamline(Path(sys.argv[1])))
