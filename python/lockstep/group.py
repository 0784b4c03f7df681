"""Subsets of a gang's ranks that call collectives among themselves."""
import weakref
from collections.abc import Callable, Sequence

from . import _native
from .collectives import Array, Collectives, Request
from .errors import FailedPreconditionError

# Destroying a request waits for its peers, which would delay a failed rank's report.
_abandoned_handles: list[object] = []


class GroupResources:
    """The requests and the communicators of one Gang, which must not outlive it."""

    def __init__(self, on_communication: Callable[[], None]) -> None:
        self.on_communication = on_communication
        self.pending_requests: set[Request] = set()
        self._communicators: weakref.WeakKeyDictionary[Group, _native.Communicator]
        self._communicators = weakref.WeakKeyDictionary()
        self._unreleased: list[_native.Communicator] = []  # The collector may run in any thread.

    def add_group(self, group: "Group", communicator: _native.Communicator) -> None:
        if not self.pending_requests:
            self._unreleased = list(self._communicators.values())
        self._unreleased.append(communicator)
        self._communicators[group] = communicator

    def get_communicator(self, group: "Group") -> _native.Communicator:
        if (communicator := self._communicators.get(group)) is None:
            raise FailedPreconditionError("the gang function has ended")
        return communicator

    def release_handles(self) -> None:
        if self.pending_requests:
            _abandoned_handles.extend([*self.pending_requests, *self._unreleased])
        self._communicators.clear()
        self._unreleased.clear()


class Group(Collectives[Array]):
    """Ranks with their own numbers and their own sequence of collectives. Valid as long as their Gang.

    `start` has the asynchronous form of each collective: group.start.allreduce(values).wait().
    """

    def __init__(self, communicator: _native.Communicator, resources: GroupResources) -> None:
        super().__init__(communicator.rank, communicator.rank_count, self._run_collective)
        self.start = Collectives(self.rank, self.rank_count, self._start_collective)
        self.node_index = communicator.node_index
        self.node_count = communicator.node_count
        self.local_rank = communicator.local_rank
        self.local_rank_count = communicator.local_rank_count
        self._resources = resources
        resources.add_group(self, communicator)

    def split(self, color: int | None, key: int = 0) -> "Group | None":
        """Return the group of the ranks that pass the same `color`, or None for None. Collective.

        Its ranks are ordered by `key`, and then by their rank here.
        """
        self._resources.on_communication()
        communicator = self._communicator.split(color, key)
        return None if communicator is None else Group(communicator, self._resources)

    def create_group(self, ranks: Sequence[int]) -> "Group":
        """Return the group whose rank i is ranks[i]. Only those ranks call it, with the same list."""
        self._resources.on_communication()
        return Group(self._communicator.create_group(list(ranks)), self._resources)

    @property
    def _communicator(self) -> _native.Communicator:
        return self._resources.get_communicator(self)

    def _run_collective(self, collective: _native.Collective, result: Array) -> Array:
        self._resources.on_communication()
        self._communicator.run(collective)
        return result

    def _start_collective(self, collective: _native.Collective, result: Array) -> Request:
        self._resources.on_communication()
        return Request(self._communicator.start(collective), result, self._resources.pending_requests)
