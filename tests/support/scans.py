"""Simulated scans, a scripted detector and result files."""

import dataclasses
import json
import struct
import time
from pathlib import Path
from socket import create_connection

import cbor2
import h5py
import numpy as np
import zmq
from zmq.utils.monitor import recv_monitor_message

from support.cluster import DEFAULT_TIMEOUT_SECONDS, run_lockstep

SMALL_FRAME_COUNT = 100
SMALL_SCAN_ARGUMENTS = ["--frames", SMALL_FRAME_COUNT, "--object-size", 160, "--probe-size", 64]
SMALL_SCAN_ARGUMENTS += ["--detector-height", 80, "--detector-width", 96, "--defect-fraction", 0]
SMALL_SOLVER_SETTINGS = {"crop": 64, "ranks": 3, "rounds": 20}
SHORT_HEARTBEAT = {"heartbeat_timeout": 1.3}  # For tests that wait for a failed connection's close.


@dataclasses.dataclass
class SmallScan:
    """The files of `lockstep simulate` with SMALL_SCAN_ARGUMENTS."""

    scan_path: Path
    positions_path: Path
    probe_path: Path

    @classmethod
    def write_files(cls, directory, *options):
        scan = cls(directory / "scan.cxi", directory / "positions.csv", directory / "probe.npy")
        outputs = ["--write-scan", scan.scan_path, "--write-positions", scan.positions_path]
        run_lockstep("simulate", *SMALL_SCAN_ARGUMENTS, *options, *outputs, "--write-probe", scan.probe_path)
        return scan

    def get_arguments(self, **overrides):
        """Return the options of `reconstruct` for this scan."""
        return [f"--{key.replace('_', '-')}={value}" for key, value in self.get_settings(**overrides).items()]

    def get_settings(self, **overrides):
        files = {"positions": str(self.positions_path), "probe": str(self.probe_path)}
        return SMALL_SOLVER_SETTINGS | files | overrides

    def read_frames(self):
        with h5py.File(self.scan_path) as scan:
            return scan["entry_1/instrument_1/detector_1/data"][()]

    def read_translations(self):
        return np.loadtxt(self.positions_path, delimiter=",", skiprows=1)

    def compute_error(self, result_path):
        """Return the error of the result file's model for this scan's frames."""
        with h5py.File(result_path) as result:
            image, probe = result["entry_1/object/data"][()], result["entry_1/probe/data"][0]
            frames = self.read_frames()[result["entry_1/frames/frame_index"][()], 8:72, 16:80].astype(float)
            corners = result["entry_1/frames/position"][()].astype(int)
        patches = np.array([image[row:, column:][:64, :64] for row, column in corners])
        model = np.fft.fftshift(abs(np.fft.fft2(probe * patches, norm="ortho")), (1, 2))
        is_valid = frames < 65534
        return ((model - np.sqrt(frames)) ** 2)[is_valid].sum() / frames[is_valid].sum()


def encode_stored_frame_prefix(frame_index):
    """Return the first bytes of a small scan's stored frame. Fewer can also occur in an uploaded program."""
    return struct.pack("<BcQBII", 1, b"F", frame_index, 1, 80, 96)


def read_image(result_path):
    """Return the bytes of the object and the probe."""
    with h5py.File(result_path) as result:
        return result["entry_1/object/data"][()].tobytes() + result["entry_1/probe/data"][()].tobytes()


def wait_for_report(process):
    """Return the JSON document of a background command, which must succeed."""
    output, errors = process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
    assert process.returncode == 0, errors
    return json.loads(output)


def wait_for_failure(process):
    """Return the last line of the standard error of a background command, which must fail."""
    _, errors = process.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
    assert process.returncode == 1, errors
    return errors.splitlines()[-1]


def start_simulator(cluster, *arguments):
    """Start `lockstep simulate` on a free port and return its address."""
    process = cluster.start_command("simulate", "--bind", "tcp://127.0.0.1:*", *arguments)
    return process.stderr.readline().split()[-1]


def bind_socket(socket_type):
    """Return a ZeroMQ socket on a free loopback port, and its address."""
    socket = zmq.Context.instance().socket(socket_type)
    socket.linger = 0
    socket.sndtimeo = socket.rcvtimeo = 1000 * DEFAULT_TIMEOUT_SECONDS
    socket.bind("tcp://127.0.0.1:*")
    return socket, socket.last_endpoint.decode()


MONITORED_EVENTS = (zmq.EVENT_ACCEPTED, zmq.EVENT_HANDSHAKE_SUCCEEDED, zmq.EVENT_DISCONNECTED)


class ScriptedDetector:
    """Sends single Stream V2 messages, encoded without any code of Lockstep."""

    def __init__(self, frames, socket_type=zmq.PUSH):
        self.frames = frames
        self.unique_id = "test"
        self.socket, self.address = bind_socket(socket_type)
        monitor_address = f"inproc://{self.address}"
        self._event_counts = dict.fromkeys(MONITORED_EVENTS, 0)
        self._open_count = 0
        self._monitor = self.socket.get_monitor_socket(sum(self._event_counts), monitor_address)
        self._monitor.rcvtimeo = self.socket.rcvtimeo

    def close(self):
        self.socket.disable_monitor()
        self._monitor.close()
        self.socket.close()

    def wait_for_connections(self, connection_count):
        self._consume_events(zmq.EVENT_HANDSHAKE_SUCCEEDED, connection_count)

    def wait_for_disconnections(self, connection_count):
        self._consume_events(zmq.EVENT_DISCONNECTED, connection_count)

    def wait_for_takeover(self):
        """Return once only the standby is connected. Call it right after a failure of the primary.

        The pipeline needs SHORT_HEARTBEAT. A busy host can cause earlier takeovers, or delay this one.
        """
        while self._monitor.poll(0):
            self._receive_event()
        self._event_counts[zmq.EVENT_DISCONNECTED] = 0
        # Until then, the standby may still open its further connections.
        time.sleep(SHORT_HEARTBEAT["heartbeat_timeout"] + 1)
        self.wait_for_open_connections(1)

    def wait_for_open_connections(self, connection_count):
        """Return once a connection has closed and `connection_count` remain. Consumes all events."""
        while (
            self._monitor.poll(0)
            or self._event_counts[zmq.EVENT_DISCONNECTED] == 0
            or self._open_count != connection_count
        ):
            self._receive_event()
        self._event_counts = dict.fromkeys(self._event_counts, 0)
        self.drop_closed_connections()

    def drop_closed_connections(self):
        """libzmq reports a disconnection before it stops queueing messages for that connection.

        Its I/O thread executes commands in order, so it has done that when it reports a later one.
        """
        host, port = self.address.removeprefix("tcp://").split(":")
        create_connection((host, int(port))).close()
        self.wait_for_disconnections(1)
        self.socket.getsockopt(zmq.EVENTS)  # Makes the socket process that thread's commands.

    def send_start(self, series_number, **fields):
        frame_count, height, width = self.frames.shape
        sizes = dict(number_of_images=frame_count, image_size_x=width, image_size_y=height)
        lengths = dict(pixel_size_x=75e-6, pixel_size_y=75e-6, detector_translation=[0.0, 0.0, -2.0])
        self._send_message("start", series_number, incident_energy=10_000.0, **(sizes | lengths | fields))

    def send_frames(self, series_number, frame_indices, encode_pixels=np.ndarray.tobytes):
        for index in frame_indices:
            frame = self.frames[index]
            array = cbor2.CBORTag(40, [frame.shape, cbor2.CBORTag(69, encode_pixels(frame))])
            self._send_message("image", series_number, image_id=index, data={"threshold_1": array})

    def send_end(self, series_number):
        self._send_message("end", series_number)

    def send_series(self, series_number, frame_indices=range(SMALL_FRAME_COUNT)):
        self.send_start(series_number)
        self.send_frames(series_number, frame_indices)
        self.send_end(series_number)

    def _consume_events(self, event, event_count):
        while self._event_counts[event] < event_count:
            self._receive_event()
        self._event_counts[event] -= event_count

    def _receive_event(self):
        message = recv_monitor_message(self._monitor)
        self._event_counts[message["event"]] += 1
        # A connection can close before its handshake.
        self._open_count += {zmq.EVENT_ACCEPTED: 1, zmq.EVENT_DISCONNECTED: -1}.get(message["event"], 0)

    def _send_message(self, message_type, series_number, **fields):
        header = {"type": message_type, "series_id": series_number, "series_unique_id": self.unique_id}
        self.socket.send(cbor2.dumps(header | fields))
