"""A connection between a detector and its gateway that stalls without closing."""

import contextlib
import multiprocessing
import os
import signal
import socket
import threading
import time
import types

import cbor2
import numpy as np
import pytest
import zmq

from faults.namespace_cluster import pause_processes
from support.cluster import DEFAULT_TIMEOUT_SECONDS, wait_until
from support.gateways import list_frame_counts, wait_for_gateways
from support.scans import SHORT_HEARTBEAT, SMALL_FRAME_COUNT, SMALL_SCAN_ARGUMENTS, ScriptedDetector
from support.scans import encode_stored_frame_prefix, read_image, wait_for_report
from support.standing_pipeline import Pipeline


class StallingProxy:
    """Forwards TCP connections to a detector. `stall_lock` holds back the detector's data on the first."""

    def __init__(self, detector):
        self._detector_port = int(detector.address.rsplit(":", 1)[1])
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.address = f"tcp://127.0.0.1:{self._listener.getsockname()[1]}"
        self.stall_lock = threading.Lock()
        self.connection_count = 0
        self.close_callbacks = []  # Each precedes the forwarding of one end of a stream.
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
                self.connection_count += 1
                for arguments in (gateway, sender, threading.Lock()), (sender, gateway, lock):
                    threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()
                lock = threading.Lock()

    def _forward_bytes(self, source, target, lock):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with lock:
                    target.sendall(data)
            if self.close_callbacks:
                self.close_callbacks.pop()()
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
        # The socket serves its connections in turn, so the standby gets an end message.
        detector.send_frames(1, range(50, SMALL_FRAME_COUNT))
        detector.send_end(1)
        detector.send_end(1)
        (scan,) = pipeline.wait_for_scans(1)
        assert scan["frame_counts"]["missing"] > 0 and "missing" in scan["warning"]
    wait_until(lambda: pipeline.wait_for_scans(1)[0]["frame_counts"]["used"] == SMALL_FRAME_COUNT)
    assert read_image(pipeline.wait_for_scans(1)[0]["result_file"]) == expected_image


def send_series_with_pauses(connection):
    """Stop this process twice: with frames in its queue, and while the standby waits to disconnect."""
    detector = ScriptedDetector(np.ones((300, 512, 512), np.uint16))
    messages = []
    push_socket, detector.socket = detector.socket, types.SimpleNamespace(send=messages.append)
    detector.send_series(1, range(300))
    connection.send(detector.address)
    connection.recv()
    for index, message in enumerate(messages):
        push_socket.send(message, copy=False)
        if 150 < index < 200:
            time.sleep(0.01)
        if index in (100, 200):
            os.kill(os.getpid(), signal.SIGSTOP)
    connection.recv()


def test_paused_sender_loses_no_frame(shared_cluster, tmp_path):
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    sender = context.Process(target=send_series_with_pauses, args=(child_connection,), daemon=True)
    sender.start()
    pipeline = Pipeline(shared_cluster, tmp_path, {"detector": connection.recv(), "idle_timeout": 10})
    connection.send("start")
    for _ in range(2):
        os.waitid(os.P_PID, sender.pid, os.WSTOPPED)
        time.sleep(2)  # The duration of the fault.
        os.kill(sender.pid, signal.SIGCONT)
    wait_until(lambda: [scan["state"] for scan in pipeline.get_status()["scans"]] == ["stored"])
    shared_cluster.run("pipeline", "stop", pipeline.name)
    connection.send("exit")
    sender.join()
    assert list_frame_counts(pipeline) == [300]


def test_primary_keeps_a_pushed_position_source_after_a_slow_handshake(
    start_pipeline, start_detector, small_scan
):
    detector, source = start_detector(zmq.XPUB), start_detector()
    with contextlib.closing(StallingProxy(source)) as proxy:

        def complete_handshake():
            wait_until(lambda: proxy.connection_count)
            time.sleep(0.3)  # The duration of the handshake, in which the standby sends heartbeats.
            proxy.stall_lock.release()

        proxy.stall_lock.acquire()
        threading.Thread(target=complete_handshake, daemon=True).start()
        settings = dict(socket_type="pub", positions=f"pull+{proxy.address}", samples_per_frame=10, rounds=2)
        pipeline = start_pipeline(detector=detector.address, **settings)
        assert detector.socket.recv() == b"\x01"
        samples = np.repeat(small_scan.read_translations(), 10, axis=0)
        for first_index, end_index in (0, 25), (25, len(samples)):
            x, y = samples[first_index:end_index].T.tolist()
            message = dict(message_type="data", frame_number=first_index, x=x, y=y, series_id=1)
            source.socket.send_json(message)
            time.sleep(0.5)  # A pause in which a closing connection would end.
        detector.send_series(1)
        assert (pipeline.wait_for_scans(1)[0]["frame_counts"]["used"], proxy.connection_count) == (100, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="libzmq discards the connection's queue")
def test_series_that_begins_during_a_close_is_complete(shared_cluster, tmp_path):
    frames = np.zeros((SMALL_FRAME_COUNT, 512, 512), np.uint16)  # They exceed the kernel's socket buffers.
    with contextlib.ExitStack() as stack:
        detector = stack.enter_context(contextlib.closing(ScriptedDetector(frames)))
        proxy = stack.enter_context(contextlib.closing(StallingProxy(detector)))
        pipeline = Pipeline(shared_cluster, tmp_path, {"detector": proxy.address, "idle_timeout": 1})

        def send_series():
            proxy.stall_lock.acquire()
            detector.send_series(1)

        proxy.close_callbacks.append(send_series)
        process = shared_cluster.start_command("pipeline", "update", pipeline.definition_path, "--json")
        detector.wait_for_disconnections(1)
        proxy.stall_lock.release()
        wait_for_report(process)
        shared_cluster.run("pipeline", "stop", pipeline.name)
    assert list_frame_counts(pipeline) == [SMALL_FRAME_COUNT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each version deduplicates by itself")
def test_upload_that_is_repeated_after_a_seal_adds_no_duplicate(start_cluster, detector, tmp_path):
    cluster = start_cluster(worker_count=3, slot_count=1)
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address} | SHORT_HEARTBEAT)
    gateway_pid = wait_for_gateways(pipeline)[0]["pid"]

    def is_frame_replicated(frame_index):
        record_prefix = encode_stored_frame_prefix(frame_index)
        directories = [cluster.get_data_directory(f"worker-{number}") / "storage" for number in (1, 2, 3)]
        paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
        with contextlib.suppress(FileNotFoundError):
            return sum(record_prefix in path.read_bytes() for path in paths) >= 2

    detector.send_start(1)
    detector.send_frames(1, range(50))
    wait_until(lambda: list_frame_counts(pipeline) == [50])
    with contextlib.ExitStack() as stack:
        with pause_processes([cluster.get_node_pid("coordinator-1")]):
            detector.send_frames(1, range(50, 60))
            wait_until(lambda: is_frame_replicated(59))  # The gateway gets no acknowledgement.
            stack.enter_context(pause_processes([gateway_pid]))
        detector.wait_for_takeover()
        detector.send_frames(1, range(60, SMALL_FRAME_COUNT))
        detector.send_end(1)
        wait_until(lambda: pipeline.get_status()["scans"][0]["state"] == "stored")
    wait_for_gateways(pipeline)
    (scan,) = cluster.run_json("pipeline", "stop", pipeline.name)["scans"]
    assert scan["frame_count"] == SMALL_FRAME_COUNT


def test_simulator_drops_no_frame_for_its_own_pause(shared_cluster):
    arguments = [*SMALL_SCAN_ARGUMENTS, "--frame-rate", 100, "--json"]
    process = shared_cluster.start_command("simulate", "--bind", "tcp://127.0.0.1:*", *arguments)
    with zmq.Context.instance().socket(zmq.PULL) as receiver:
        receiver.rcvtimeo = 1000 * DEFAULT_TIMEOUT_SECONDS
        receiver.connect(process.stderr.readline().split()[-1])
        message_types = [cbor2.loads(receiver.recv())["type"]]
        with pause_processes([process.pid]):
            time.sleep(1)
        while message_types[-1] != "end":
            message_types.append(cbor2.loads(receiver.recv())["type"])
    assert message_types.count("image") == SMALL_FRAME_COUNT
