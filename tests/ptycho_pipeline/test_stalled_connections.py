"""Connections between a detector and its receivers that stall without closing."""

import contextlib
import select
import socket
import threading
import time

import pytest

from support.cluster import wait_until
from support.scans import read_image, wait_for_report


class StallingProxy:
    """Forwards TCP connections to a detector, and can hold back the data of the last one."""

    def __init__(self, detector):
        self._detector = detector
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.settimeout(detector.socket.rcvtimeo / 1000)
        self._sockets = [self._listener]
        self.address = f"tcp://127.0.0.1:{self._listener.getsockname()[1]}"
        self.stall_lock = threading.Lock()
        self._time_to_live_deciseconds = None

    def close(self):
        for entry in self._sockets:
            with entry, contextlib.suppress(OSError):
                entry.shutdown(socket.SHUT_RDWR)

    def accept_connections(self, connection_count):
        """The detector's round-robin order is the order of acceptance."""
        for _ in range(connection_count):
            receiver, _ = self._listener.accept()
            sender = socket.create_connection(("127.0.0.1", int(self._detector.address.rsplit(":", 1)[1])))
            self._sockets += [receiver, sender]
            self.stall_lock = threading.Lock()
            for arguments in (receiver, sender, self.stall_lock), (sender, receiver, self.stall_lock):
                threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()
            self._detector.wait_for_connections(1)

    def wait_for_time_to_live(self, seconds):
        wait_until(lambda: self._time_to_live_deciseconds == 10 * seconds)

    def wait_for_closure_by_detector(self):
        poller = select.poll()
        poller.register(self._sockets[-1], select.POLLRDHUP)
        wait_until(lambda: poller.poll(0))

    def _forward_bytes(self, source, target, lock):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with lock:
                    target.sendall(data)
                if target is self._sockets[-1] and b"PING" in data:
                    self._time_to_live_deciseconds = data[-1]


@pytest.fixture
def detector(start_detector):
    return start_detector()


@pytest.fixture
def proxy(detector):
    with contextlib.closing(StallingProxy(detector)) as proxy:
        yield proxy


def wait_for_stored_frames(cluster, name, frame_count):
    def has_frames():
        datasets = cluster.run_json("data", "list", name)["datasets"]
        return datasets and datasets[0]["record_count"] == frame_count

    wait_until(has_frames)


# Of four connections, the last gets the frames 2, 6, ..., 98, and the second gets the end message.
@pytest.mark.parametrize("first_stalled_index", [2, 50, 98])
def test_seal_waits_for_a_stalled_connection(
    shared_cluster, start_reconstruction, detector, proxy, expected_image, result_path, first_stalled_index
):
    name = f"stall-{first_stalled_index}"
    process = start_reconstruction(proxy.address, receivers=4, name=name)
    proxy.accept_connections(4)
    proxy.wait_for_time_to_live(6)
    detector.send_start(1)
    proxy.wait_for_time_to_live(0)  # Otherwise the detector would close the connection in a longer stall.
    detector.send_frames(1, range(first_stalled_index))
    wait_for_stored_frames(shared_cluster, f"{name}/1-test", first_stalled_index)
    with proxy.stall_lock:
        detector.send_frames(1, range(first_stalled_index, 100))
        detector.send_end(1)
        time.sleep(1.5)  # The duration of the fault, which exceeds the drain timeout.
    assert "warning" not in wait_for_report(process)
    assert read_image(result_path) == expected_image


def test_stall_timeout_gives_a_warning(start_reconstruction, detector, proxy):
    process = start_reconstruction(proxy.address, receivers=4, stall_timeout=0.1)
    proxy.accept_connections(4)
    with proxy.stall_lock:
        detector.send_series(1)
        report = wait_for_report(process)
    assert report["frame_counts"]["missing"] == 25
    assert "missing frames from index 2 on may have been sent" in report["warning"]


def test_frames_after_the_seal_complete_the_stored_scan(
    start_pipeline, start_reconstruction, detector, proxy, expected_image, result_path
):
    pipeline = start_pipeline(detector=proxy.address, receivers=4, stall_timeout=0.1)
    proxy.accept_connections(4)
    with proxy.stall_lock:
        detector.send_series(1)
        (scan,) = pipeline.wait_for_scans(1)
    assert "may have been sent" in scan["warning"]
    names = [scan["name"], f"{scan['name']}_2"]
    wait_for_stored_frames(pipeline.cluster, names[1], 25)
    late_scan = pipeline.cluster.run_json("pipeline", "stop", pipeline.name)["scans"][1]
    assert f"lockstep reconstruct {' '.join(names)}" in late_scan["warning"]
    wait_for_report(start_reconstruction(*names))
    assert read_image(result_path) == expected_image


def test_detector_closes_the_connection_of_a_lost_idle_receiver(
    start_reconstruction, detector, proxy, expected_image, result_path
):
    process = start_reconstruction(proxy.address, receivers=2)
    proxy.accept_connections(2)
    proxy.wait_for_time_to_live(6)
    with proxy.stall_lock:
        proxy.wait_for_closure_by_detector()
        detector.send_series(1)
        wait_for_report(process)
    assert read_image(result_path) == expected_image
