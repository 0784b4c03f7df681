"""Gang.iterate_rounds in Python, and the restoration of its state."""

import collections
import dataclasses
import os
import random
import signal
import time
from types import SimpleNamespace

import numpy as np
import pytest

import lockstep
from lockstep._loop_state import LoopState
from lockstep._serialization import deserialize_value, serialize_value
from support.cluster import get_gang_stage
from support.python_client import connect_test_module


def write_everywhere(gang, _, kills_rank):
    yield "before", gang.rank
    yield "before", int(gang.allreduce(1))
    shared, own = SimpleNamespace(total=0), {"random": np.random.default_rng(gang.rank)}
    generator = own["random"]
    for round_number in gang.iterate_rounds(None, shared, own, checkpoint_interval=2):
        yield "equal"
        if kills_rank and gang.rank == 1 and round_number == 3 * gang.attempt_number <= 6:
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)
        shared.total += int(gang.allreduce(generator.integers(1000)))
        yield round_number, shared.total
        if round_number == 7:
            break
    yield "after", shared.total


def test_output_equals_that_of_a_run_without_failures(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        source = client.parallelize([0])
        expected = source.map_gang(lambda *arguments: write_everywhere(*arguments, False), 2).collect()
        job = source.map_gang(lambda *arguments: write_everywhere(*arguments, True), 2).submit()
        assert job.collect() == expected and len(expected) == 2 * 17
    attempts = get_gang_stage(shared_cluster.get_job(job.job_id))["attempts"]
    assert [attempt["restored_round"] for attempt in attempts] == [0, 2, 4]


class SlowEntry:
    """Delays the save in rank 0 and the restore in rank 1, so that the other rank could start its round."""

    def __init__(self, rank):
        self.rank = rank

    def state_dict(self):
        time.sleep(0.2)
        return {}

    def load_state_dict(self, _):
        time.sleep(0.2 * self.rank)


def add_to_node_array(gang, _):
    totals = gang.allocate_array(2, np.int64, is_node_shared=True)
    state = {"delay": SlowEntry(gang.rank), "totals": totals}
    for round_number in gang.iterate_rounds(4, state, checkpoint_interval=2):
        totals[gang.local_rank] += round_number
        gang.node_barrier()
        if (round_number, gang.attempt_number, gang.rank) == (4, 1, 0):
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)
    yield gang.node_count, totals.tolist()


def test_node_shared_array_has_each_round_once(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        assert client.parallelize([0]).map_gang(add_to_node_array, 2).collect() == [(1, [10, 10])] * 2


def iterate_twice(gang, _):
    return [*gang.iterate_rounds(2), *gang.iterate_rounds(2)]


def test_second_loop_is_refused(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        with pytest.raises(lockstep.JobFailedError, match="call iterate_rounds once"):
            client.parallelize([0]).map_gang(iterate_twice, 2).collect()


def resume_state(create_state, run_rounds):
    """Return the state of a retry, and its entries from before the restore."""
    first_state, second_state = create_state(), create_state()
    first_loop, second_loop = LoopState("state", first_state), LoopState("state", second_state)
    initial_entries = SimpleNamespace(**vars(second_state))
    run_rounds(first_state)
    second_loop.restore_snapshot(deserialize_value(serialize_value(first_loop.take_snapshot())))
    return second_state, initial_entries


@dataclasses.dataclass
class Model:
    weights: list
    step_count: int = 0


def test_objects_that_the_rounds_change_are_restored_in_place():
    def create_state():
        containers = dict(seen={1}, window=collections.deque([0], 2), errors=[], random=random.Random(1))
        return SimpleNamespace(model=Model([np.zeros(2)]), pair=(np.zeros(1), 5), **containers)

    def run_rounds(state):
        state.model.weights[0] += 3
        state.model.step_count = 7
        state.pair[0][0] = 2
        state.seen.add(2)
        state.window.extend([1, 2])
        state.errors.append(0.5)
        state.random.random()

    state, initial = resume_state(create_state, run_rounds)
    assert all(vars(state)[name] is value for name, value in vars(initial).items())
    assert (state.model.weights[0].tolist(), state.model.step_count, state.pair[0][0]) == ([3, 3], 7, 2)
    assert (state.seen, list(state.window), state.errors) == ({1, 2}, [1, 2], [0.5])
    expected_random = random.Random(1)
    assert state.random.random() == [expected_random.random() for _ in range(2)][1]


@dataclasses.dataclass(frozen=True)
class FrozenState:
    image: np.ndarray


@pytest.mark.parametrize("wrap_state", [lambda state: state, lambda state: {"entry": state}])
def test_hashable_object_is_restored_in_place(wrap_state):
    saved, restored = FrozenState(np.zeros(2)), FrozenState(np.zeros(2))
    saved_loop, restored_loop = (LoopState("state", wrap_state(state)) for state in (saved, restored))
    saved.image[:] = 3
    restored_loop.restore_snapshot(deserialize_value(serialize_value(saved_loop.take_snapshot())))
    assert restored.image.tolist() == [3, 3]


class SlotBase:
    __slots__ = ("total",)


class SlotState(SlotBase):
    pass


def test_replaced_entry_leaves_the_initial_object_unchanged():
    def create_state():
        zeros = np.zeros(2)
        return SimpleNamespace(current=zeros, previous=zeros, removed=1)

    def run_rounds(state):
        state.current = state.current + 1
        state.added = 2
        del state.removed

    state, initial = resume_state(create_state, run_rounds)
    assert (state.current.tolist(), initial.current.tolist()) == ([1, 1], [0, 0])
    assert state.previous is initial.previous and list(vars(state)) == ["current", "previous", "added"]


def test_swapped_buffers_keep_their_identity():
    def run_rounds(state):
        state.back[:] = 4
        state.front, state.back = state.back, state.front

    state, initial = resume_state(lambda: SimpleNamespace(front=np.zeros(1), back=np.ones(1)), run_rounds)
    assert state.front is initial.back and state.back is initial.front
    assert (state.front[0], state.back[0]) == (4, 0)


class Sum:
    """Derives a value from its argument when it is rebuilt."""

    def __init__(self, values):
        self.values, self.total = values, values.sum()

    def __reduce__(self):
        return Sum, (self.values,)


def test_initial_object_inside_a_new_object_is_restored_in_place():
    def run_rounds(state):
        state.back[:] = 4
        state.buffers = (Sum(state.back), {"front": state.front})
        state.alias = state.buffers[1]
        del state.front, state.back

    state, initial = resume_state(lambda: SimpleNamespace(front=np.zeros(1), back=np.ones(1)), run_rounds)
    assert state.buffers[0].values is initial.back and state.buffers[1]["front"] is initial.front
    assert (initial.back[0], state.buffers[0].total) == (4, 4) and state.alias is state.buffers[1]


class CountingList(list):
    total = 0

    def extend(self, values):
        super().extend(values)
        self.total += 100


class AttributeDictionary(dict):
    def __init__(self):
        self.__dict__ = self


@pytest.mark.parametrize("base", [list, dict, set, tuple, collections.deque, collections.OrderedDict])
def test_attributes_of_a_containers_subclass_are_restored(base):
    subclass = type("Subclass", (base,), {})

    def create_state():
        state = SimpleNamespace(container=subclass(), history=CountingList(), mirror=AttributeDictionary())
        state.container.weights = np.zeros(1)
        return state

    def run_rounds(state):
        state.container.weights += 2
        state.container.total = state.history.total = state.mirror.total = 3
        state.history.append(1)

    state, initial = resume_state(create_state, run_rounds)
    assert state.container is initial.container and vars(state.container) == {"weights": [2], "total": 3}
    assert (state.history, state.history.total, state.mirror) == ([1], 3, {"total": 3})


@pytest.mark.parametrize(
    "state, message",
    [
        (np.zeros(2), "state is a ndarray, expected a dict"),
        (0, "state is a int, expected a dict"),
        (SlotState(), "state is a SlotState, expected a dict"),
        ({"entry": SlotState()}, "is a SlotState, which cannot be restored in place"),
        ({"entry": type("SlotList", (list,), {"__slots__": ("total",)})()}, "is a SlotList, which cannot"),
        ({"lines": (line for line in "ab")}, r"state\['lines'\] is a generator, which cannot be"),
    ],
)
def test_unsuitable_state_is_refused_before_the_first_round(state, message):
    with pytest.raises(TypeError, match=message):
        LoopState("state", state)


def test_array_of_another_shape_is_refused():
    snapshot = LoopState("state", {"image": np.zeros(3)}).take_snapshot()
    with pytest.raises(ValueError, match=r"state\['image'\] is float64 of shape \(2,\)"):
        LoopState("state", {"image": np.zeros(2)}).restore_snapshot(snapshot)
