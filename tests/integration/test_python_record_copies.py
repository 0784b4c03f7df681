"""A record keeps its value and its internal references, and equal keys form one group."""

import dataclasses
import enum
import operator
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from lockstep._keys import hash_key
from lockstep._serialization import copy_records
from lockstep._shuffle import bucket_pairs, join_broadcast


@pytest.mark.parametrize("part", [np, threading.Lock(), memoryview(b"x"), {}.keys()])
def test_record_with_a_part_that_deepcopy_refuses_keeps_its_value(part):
    def yield_records():
        record = SimpleNamespace(total=np.zeros(1), part=part)
        for _ in range(3):
            record.total += 1
            yield record, memoryview(record.total)

    copies = list(copy_records(yield_records()))
    assert [(record.total[0], view[0]) for record, view in copies] == [(1, 1), (2, 2), (3, 3)]


def test_copy_keeps_the_references_between_parts():
    weights, key = np.zeros(1), object()
    records = [(weights, [weights]), (weights, SimpleNamespace(weights=weights)), (key, {key: 1})]
    plain, mixed, keyed = copy_records(records)
    assert plain[0] is plain[1][0] and plain[0] is not weights
    assert mixed[0] is mixed[1].weights and mixed[0] is not weights
    assert keyed[0] in keyed[1]


def test_joined_records_share_no_value():
    totals = []
    for _, (left, right) in join_broadcast([(0, np.ones(1)), (0, np.ones(1))], [(0, np.ones(1))] * 2):
        left += 1
        right += 1
        totals.append(left[0] + right[0])
    assert totals == [4] * 4


def test_hash_of_a_key_follows_its_equality():
    @dataclasses.dataclass(frozen=True)
    class Name:
        text: str

        def __eq__(self, other):
            return self.text.lower() == other.text.lower()

        def __hash__(self):
            return hash(self.text.lower())

    assert hash_key(Name("Fe")) == hash_key(Name("FE"))
    # hash(None), which a flag without a name has, differs between the processes of some interpreters.
    assert hash_key(enum.Flag("Defect", "HOT")(0)) == 0


@pytest.mark.parametrize("combiner", [None, operator.add])
def test_shuffle_buffer_is_bounded_after_small_records(combiner):
    read_counts = [0]

    def yield_pairs():
        yield from ((index, b"") for index in range(5000))
        for index in range(60):
            read_counts[-1] += 1
            yield -1 - index, bytes(1 << 20)

    for _ in bucket_pairs(yield_pairs(), 1, combiner, 0):
        read_counts.append(0)
    assert sum(read_counts) == 60 and max(read_counts) <= 17


def test_copy_keeps_keys_and_parts_that_cannot_be_rebuilt():
    class FrameError(Exception):
        def __init__(self, index, reason):
            super().__init__(f"{index}: {reason}")

    key, error = object(), FrameError(1, "blank")
    assert list(copy_records([{key: 1}, {key: error}])) == [{key: 1}, {key: error}]


@pytest.mark.parametrize("other_part", [None, threading.Lock()], ids=["deepcopy", "pickle"])
def test_object_that_is_also_a_key_keeps_its_value(other_part):
    class Particle:
        position = 0

    particle = Particle()
    records = list(copy_records((particle, {particle: 7}, other_part) for particle.position in range(3)))
    assert [(copy.position, weights[copy]) for copy, weights, _ in records] == [(0, 7), (1, 7), (2, 7)]


class Node:
    """Compares by identity."""


def test_tuple_key_refers_to_the_copies_of_its_elements():
    nodes = [Node(), Node()]
    [(copies, weights)] = copy_records([(nodes, {tuple(nodes): 7})])
    assert weights == {tuple(copies): 7}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key is either the copy or the original")
def test_original_of_a_copied_key_is_found():
    node = Node()
    [(_, weights)] = copy_records([([node], {node: 7})])
    assert node in weights
