"""A checkpoint that release 9bbc7da saved for a job of release 0.1.0 can be restored."""

import os
import signal

from lockstep._serialization import serialize_value
from support.python_client import connect_test_module


def save_prefixed_state(gang, _):
    checkpoint = gang.restore_checkpoint()
    if gang.attempt_number == 1:
        gang._serialize_states = lambda state, _: (b"no earlier records\0" + serialize_value(state), b"")
        gang.save_checkpoint(1, {"total": 7})
        gang.wait_for_checkpoint()
        os.kill(os.getpid(), signal.SIGKILL)
    yield checkpoint.shared_state


def test_prefix_of_the_shared_state_is_removed(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        assert client.parallelize([0]).map_gang(save_prefixed_state, 1).collect() == [{"total": 7}]
