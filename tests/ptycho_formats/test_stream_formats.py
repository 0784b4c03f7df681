"""Streams that cbor2, json and the reference bitshuffle library encode give the image of the CXI file."""

import json
from concurrent.futures import ThreadPoolExecutor

import cbor2
import h5py
import numpy as np
import pytest
import zmq

from ptycho_formats import scan_files as scan
from support.cluster import DEFAULT_TIMEOUT_SECONDS

MILLIMETRES = scan.TRANSLATIONS[:, :2] * 1000


def encode_json(**fields):
    return json.dumps(fields).encode()


def make_stream_v1():
    shape = [scan.WIDTH, scan.HEIGHT]
    configuration = encode_json(
        nimages=scan.FRAME_COUNT // 2,
        ntrigger=2,
        x_pixels_in_detector=scan.WIDTH,
        y_pixels_in_detector=scan.HEIGHT,
        x_pixel_size=scan.PIXEL_SIZE,
        y_pixel_size=scan.PIXEL_SIZE,
        wavelength=scan.WAVELENGTH_ANGSTROMS,
        detector_distance=scan.DISTANCE,
    )
    start = [encode_json(header_detail="all", htype="dheader-1.0", series=1), configuration]
    for htype in ("dflatfield-1.0", "dpixelmask-1.0", "dcountrate_table-1.0"):
        start += [encode_json(htype=htype, shape=shape, type="uint32"), scan.MASK.tobytes()]
    yield start
    for index, frame in enumerate(scan.FRAMES.astype("u4")):
        pixels = scan.compress_with_bitshuffle(frame)
        description = encode_json(htype="dimage_d-1.0", shape=shape, type="uint32", encoding="bs32-lz4<")
        header = encode_json(frame=index, htype="dimage-1.0", series=1)
        yield [header, description, pixels, encode_json(htype="dconfig-1.0")]
    yield [encode_json(htype="dseries_end-1.0", series=1)]


def make_stream_v2():
    def encode_message(**fields):
        return [cbor2.dumps(fields | {"series_id": 1, "series_unique_id": "a"})]

    yield encode_message(
        type="start",
        number_of_images=scan.FRAME_COUNT,
        image_size_x=scan.WIDTH,
        image_size_y=scan.HEIGHT,
        pixel_size_x=scan.PIXEL_SIZE,
        pixel_size_y=scan.PIXEL_SIZE,
        incident_energy=scan.ENERGY_EV,
        detector_translation=[0, 0, -scan.DISTANCE],
    )
    for index, frame in enumerate(scan.FLAGGED_FRAMES):
        encodings = [
            frame.tobytes(),
            cbor2.CBORTag(56500, ["bslz4", 2, scan.compress_with_bitshuffle(frame)]),
            cbor2.CBORTag(56500, ["lz4", 0, scan.make_lz4_blocks(frame)]),
        ]
        array = cbor2.CBORTag(40, [frame.shape, cbor2.CBORTag(69, encodings[index % len(encodings)])])
        yield encode_message(type="image", image_id=index, data={"threshold_1": array})
    yield encode_message(type="end")


def send_json_positions(socket):
    socket.recv()
    socket.send_json({"msg_type": "start"})
    channels = zip("xy", MILLIMETRES.repeat(2, axis=0).T.tolist())
    datasets = {name: {"starting_sample_number": 0, "data": samples} for name, samples in channels}
    socket.send_json({"msg_type": "data", "series_id": 1, "datasets": datasets})
    socket.send_json({"msg_type": "stop"})


@pytest.fixture
def start_sender():
    """A function that calls `send_messages(socket)` in a thread and returns the socket's HOST:PORT."""
    context, sockets, sends = zmq.Context(), [], []
    context.rcvtimeo = context.sndtimeo = 1000 * DEFAULT_TIMEOUT_SECONDS

    def bind_and_send(socket_type, send_messages):
        sockets.append(context.socket(socket_type))
        sockets[-1].bind("tcp://127.0.0.1:*")
        address = sockets[-1].last_endpoint.decode().removeprefix("tcp://")
        sends.append(executor.submit(send_messages, sockets[-1]))
        return address

    with ThreadPoolExecutor() as executor:
        yield bind_and_send
    context.destroy(linger=0)
    for send in sends:
        send.result()


def start_detector(start_sender, messages):
    return "tcp://" + start_sender(zmq.PUSH, lambda socket: list(map(socket.send_multipart, messages)))


@pytest.mark.parametrize("make_stream", [make_stream_v1, make_stream_v2])
def test_detector_stream(make_stream, start_sender, tmp_path, reconstruct, assert_reference_image):
    detector = start_detector(start_sender, list(make_stream()))
    assert_reference_image(reconstruct(detector, "--positions", scan.write_positions(tmp_path)))


USER_DATA = {"sample": "catalyst", "angle": -37.5, "is_cold": True, "stage/x": {"range": [1, 2.5]}}


@pytest.mark.parametrize(
    "make_stream, user_data",
    [(make_stream_v1, USER_DATA), (make_stream_v2, USER_DATA), (make_stream_v2, json.dumps(USER_DATA))],
)
def test_user_data_reaches_the_result(make_stream, user_data, start_sender, tmp_path, reconstruct):
    messages = list(make_stream())
    if make_stream is make_stream_v1:
        messages[0].append(encode_json(**user_data))
    else:
        messages[0] = [cbor2.dumps(cbor2.loads(messages[0][0]) | {"user_data": user_data})]
    detector = start_detector(start_sender, messages)
    with h5py.File(reconstruct(detector, "--positions", scan.write_positions(tmp_path))) as result:
        metadata = json.loads(result["entry_1/metadata_json"][()])
        assert scan.PIXEL_SIZE in metadata.pop("detector_settings").values()
        assert metadata == USER_DATA
        assert result["entry_1/sample_1/name"][()] == b"catalyst"
        assert result["entry_1/metadata/angle"][()] == -37.5
        assert list(result["entry_1/metadata/stage%2Fx/range"]) == [1, 2.5]


def test_stream_v1_without_header_detail(start_sender, tmp_path, reconstruct, assert_reference_image):
    messages = list(make_stream_v1())
    messages[0] = [encode_json(header_detail="none", htype="dheader-1.0", series=1)]
    options = ["--energy", scan.ENERGY_EV, "--distance", scan.DISTANCE, "--pixel-size", scan.PIXEL_SIZE]
    options += ["--positions", scan.write_positions(tmp_path)]
    options += ["--mask", scan.write_npy(tmp_path / "mask.npy", scan.MASK)]
    assert_reference_image(reconstruct(start_detector(start_sender, messages), *options))


def test_stream_v2_with_two_channels_and_an_off_centre_beam(start_sender, tmp_path, reconstruct):
    def encode_channels(values, tag):
        arrays = {"difference": values[::-1], "threshold_2": values}
        return {
            name: cbor2.CBORTag(40, [array.shape, cbor2.CBORTag(tag, array.tobytes())])
            for name, array in arrays.items()
        }

    frames = np.roll(scan.FRAMES, (2, -4), (1, 2))
    start, *images, end = (cbor2.loads(parts[0]) for parts in make_stream_v2())
    start |= {"channels": ["threshold_2", "difference"], "pixel_mask": encode_channels(scan.MASK, 70)}
    for image, frame in zip(images, frames):
        image["data"] = encode_channels(frame, 69)
    detector = start_detector(start_sender, [[cbor2.dumps(message)] for message in (start, *images, end)])
    result_path = reconstruct(detector, "--positions", scan.write_positions(tmp_path))
    source = scan.write_cxi(tmp_path, {scan.DETECTOR + "data": frames})
    expected_path = reconstruct(source, "--beam-center", "14,11")
    with h5py.File(result_path) as result, h5py.File(expected_path) as expected:
        for name in ("entry_1/detector/beam_center", "entry_1/object/data"):
            np.testing.assert_array_equal(result[name], expected[name])


def test_json_positions(start_sender, reconstruct, assert_reference_image):
    detector = start_detector(start_sender, list(make_stream_v2()))
    positions = "tcp://" + start_sender(zmq.XPUB, send_json_positions)
    options = ["--positions", positions, "--position-unit", "mm", "--samples-per-frame", 2]
    assert_reference_image(reconstruct(detector, *options))
