"""A connection between a detector and its gateway that stalls without closing."""

import contextlib
import socket
import threading
import time

import pytest

from support.cluster import wait_until
from support.scans import SMALL_FRAME_COUNT, read_image, wait_for_report


class StallingProxy:
    """Forwards TCP connections to a detector. `stall_lock` holds back the detector's data on the first."""

    def __init__(self, detector):
        self._detector_port = int(detector.address.rsplit(":", 1)[1])
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.address = f"tcp://127.0.0.1:{self._listener.getsockname()[1]}"
        self.stall_lock = threading.Lock()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        for entry in self._sockets:
            with entry, contextlib.suppress(OSError):
                entry.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self):
        lock = self.stall_lock
        with contextlib.suppress(OSError):
            while True:
                gateway, _ = self._listener.accept()
                sender = socket.create_connection(("127.0.0.1", self._detector_port))
                self._sockets += [gateway, sender]
                for arguments in (gateway, sender, threading.Lock()), (sender, gateway, lock):
                    threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()
                lock = threading.Lock()

    def _forward_bytes(self, source, target, lock):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with lock:
                    target.sendall(data)
            target.shutdown(socket.SHUT_WR)


@pytest.fixture
def detector(start_detector):
    return start_detector()


@pytest.fixture
def proxy(detector):
    with contextlib.closing(StallingProxy(detector)) as proxy:
        yield proxy


@pytest.mark.parametrize("first_stalled_index", [2, 98])
def test_command_waits_for_a_stalled_connection(
    start_reconstruction, detector, proxy, expected_image, result_path, first_stalled_index
):
    process = start_reconstruction(proxy.address)
    detector.send_start(1)
    detector.send_frames(1, range(first_stalled_index))
    with proxy.stall_lock:
        detector.send_frames(1, range(first_stalled_index, SMALL_FRAME_COUNT))
        detector.send_end(1)
        time.sleep(1.5)  # The duration of the fault, in which the standby connects.
    assert wait_for_report(process)["frame_counts"]["used"] == SMALL_FRAME_COUNT
    assert read_image(result_path) == expected_image


def test_stalled_frames_complete_a_scan_that_the_standby_has_ended(
    start_pipeline, detector, proxy, expected_image
):
    pipeline = start_pipeline(detector=proxy.address)
    detector.wait_for_connections(1)
    detector.send_start(1)
    detector.send_frames(1, range(40))
    pipeline.wait_for_frames(40)
    with proxy.stall_lock:
        detector.send_frames(1, range(40, 50))
        detector.wait_for_connections(1)
        # The socket alternates between both connections, so each gets frames and an end message.
        detector.send_frames(1, range(50, SMALL_FRAME_COUNT))
        detector.send_end(1)
        detector.send_end(1)
        (scan,) = pipeline.wait_for_scans(1)
        assert scan["frame_counts"]["missing"] > 0 and "missing" in scan["warning"]
    wait_until(lambda: pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == SMALL_FRAME_COUNT)
    assert read_image(pipeline.wait_for_scans(1)[0]["result_file"]) == expected_image
