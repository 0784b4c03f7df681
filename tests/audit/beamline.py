"""A detector and a position source that cannot wait, and that record what they send."""

import contextlib
import dataclasses
import threading
import time

import numpy as np
import zmq

from support.cluster import run_lockstep
from support.scans import SMALL_FRAME_COUNT, SMALL_SCAN_ARGUMENTS, ScriptedDetector, SmallScan, read_image

SERIES_PERIOD_SECONDS = 3.5
QUEUE_SECONDS = 0.5
POSITION_BATCH_SIZE = 5
SAMPLE_COUNT = 3


@dataclasses.dataclass
class Sample:
    """Samples differ in frames, positions and energy, so an image shows any input of an adjacent series."""

    scan: SmallScan
    energy: float
    frames: np.ndarray
    translations: np.ndarray
    expected_image: bytes


def make_sample(cluster, directory, index):
    directory.mkdir()
    scan = SmallScan(directory / "scan.cxi", directory / "positions.csv", directory.parent / "probe.npy")
    outputs = ["--write-scan", scan.scan_path, "--write-positions", scan.positions_path]
    outputs += ["--write-probe", scan.probe_path] if index == 0 else []
    run_lockstep("simulate", *SMALL_SCAN_ARGUMENTS, "--seed", index + 1, *outputs)
    energy, result_path = 10_000.0 + 200 * index, directory / "expected.h5"
    cluster.run("reconstruct", scan.scan_path, *scan.get_arguments(energy=energy), "--output", result_path)
    return Sample(scan, energy, scan.read_frames(), scan.read_translations(), read_image(result_path))


class Beamline(ScriptedDetector):
    """`position_mode` is "file", "numbered" (live, with series_id), "timed" (live, without it) or "short".

    "short" is like "timed", with series that last less than the tolerance of the pairing.
    `socket_type` is "push" or "pub". With the suffix "-plain", a series has no unique ID, as in Stream V1.
    """

    def __init__(self, samples, directory, host, socket_type, position_mode):
        has_unique_id = not socket_type.endswith("-plain")
        socket_type = socket_type.removesuffix("-plain")
        super().__init__(samples[0].frames, zmq.PUB if socket_type == "pub" else zmq.PUSH)
        if not has_unique_id:
            self.unique_id = ""
        self.samples, self.directory, self.position_mode = samples, directory, position_mode
        self._series_seconds = 0.5 if position_mode == "short" else 2.5
        self.socket.sndhwm = int(QUEUE_SECONDS / self._series_seconds * SMALL_FRAME_COUNT)
        self.socket.sndtimeo = 0
        self.socket.bind(f"tcp://{host}:*")
        self._position_socket = zmq.Context.instance().socket(zmq.PUB)
        self._position_socket.bind(f"tcp://{host}:*")
        positions = self._position_socket.last_endpoint.decode()
        self.settings = samples[0].scan.get_settings(
            detector=self.socket.last_endpoint.decode(),
            socket_type=socket_type,
            positions=str(directory / "{series}.csv") if position_mode == "file" else positions,
        )
        self.series_count = 0
        self.dropped_messages = []
        self._moments = {name: threading.Event() for name in ("start", "middle", "end")}

    def close(self):
        super().close()
        self._position_socket.close(linger=0)

    def get_sample(self, series_number):
        return self.samples[series_number % len(self.samples)]

    def get_series_name(self, series_number):
        return f"{series_number}-{self.unique_id}".rstrip("-")

    def wait_for_moment(self, name):
        """Return just before the next start message, middle frame or end message."""
        self._moments[name].clear()
        assert self._moments[name].wait(60), "the detector has stopped"

    @contextlib.contextmanager
    def send_in_background(self):
        is_finished = threading.Event()

        def send_until_finished():
            while not is_finished.wait(SERIES_PERIOD_SECONDS - self._series_seconds):
                self._send_next_series()

        thread = threading.Thread(target=send_until_finished)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()

    def _send_next_series(self):
        number = self.series_count = self.series_count + 1
        sample = self.get_sample(number)
        self.frames = sample.frames
        (self.directory / f"{number}.csv").write_bytes(sample.scan.positions_path.read_bytes())
        self._moments["start"].set()
        self.send_start(number)
        for index in range(SMALL_FRAME_COUNT):
            time.sleep(self._series_seconds / SMALL_FRAME_COUNT)
            if index == SMALL_FRAME_COUNT // 2:
                self._moments["middle"].set()
            self.send_frames(number, [index])
            if (index + 1) % POSITION_BATCH_SIZE == 0:
                self._send_positions(number, index + 1 - POSITION_BATCH_SIZE)
        self._moments["end"].set()
        self.send_end(number)

    def _send_positions(self, series_number, first_index):
        x, y = self.get_sample(series_number).translations[first_index:][:POSITION_BATCH_SIZE].T.tolist()
        message = {"message_type": "data", "frame_number": first_index, "x": x, "y": y}
        if self.position_mode == "numbered":
            message["series_id"] = series_number
        self._position_socket.send_json(message)

    def _send_message(self, message_type, series_number, **fields):
        if message_type == "start":
            fields["incident_energy"] = self.get_sample(series_number).energy
        try:
            super()._send_message(message_type, series_number, **fields)
        except zmq.Again:
            self.dropped_messages.append((series_number, fields.get("image_id", message_type)))
