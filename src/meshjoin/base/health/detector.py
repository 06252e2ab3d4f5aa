"""The failure detector: one state for each node, and one table that changes it.

A neighbour that gives a node up makes it SUSPECT, and the base then routes round it. It is DOWN only once a
ping, from another neighbour if there is one, has failed as well. A verdict lasts for one round, because a
report may name only a source that was cut off in its own time. A node that speaks in every round, and has
been silent for so long that it must have noticed, is GONE: it will most likely announce its own return,
so no first report waits for it. Unless that is sure, the backlog still tries it while it is waited for.
"""

from enum import IntEnum

import numpy as np

from meshjoin.deployment import BASE


class State(IntEnum):
    ALIVE = 0
    SUSPECT = 1
    DOWN = 2
    GONE = 3


class Event(IntEnum):
    HEARD = 0
    MISSED = 1  # by a neighbour, or in a roll call
    PING_FAILED = 2
    NEW_ROUND = 3
    LONG_SILENCE = 4


ALIVE, SUSPECT, DOWN, GONE = map(int, State)  # numpy takes four times as long to compare with a member
TRANSITIONS = {
    (ALIVE, Event.MISSED): SUSPECT,
    (SUSPECT, Event.HEARD): ALIVE,
    (SUSPECT, Event.PING_FAILED): DOWN,
    (DOWN, Event.HEARD): ALIVE,
    (DOWN, Event.NEW_ROUND): SUSPECT,
    (DOWN, Event.LONG_SILENCE): GONE,
    (GONE, Event.HEARD): ALIVE,
}
"""Any other event leaves the state as it is."""

_NEXT = np.array([[TRANSITIONS.get((state, event), state) for event in Event] for state in State], np.int8)


class Detector:
    """Arrays are by index."""

    def __init__(self, stations: int) -> None:
        self.state = np.zeros(stations, np.int8)
        self.is_root = np.arange(stations) == BASE
        """A gateway that works is ALIVE, whatever its neighbours say."""
        self.version = 0
        self.heard_ms = np.full(stations, -1)
        self.suspected_ms = np.full(stations, -1)  # when it last ceased to be ALIVE
        self.returned_ms = np.full(stations, -1)  # when it last became ALIVE again
        self.down_ms = np.full(stations, -1)  # when it was last found DOWN

    def take_over(self, earlier: "Detector") -> None:
        """From that of a smaller fleet."""
        for name in ("state", "heard_ms", "suspected_ms", "returned_ms", "down_ms"):
            getattr(self, name)[: len(earlier.state)] = getattr(earlier, name)
        self.state[self.is_root], self.version = ALIVE, self.version + 1

    def found_down_since(self, since_ms: int = 0) -> np.ndarray:
        """A mask of the stations that have failed a ping since then, and since they were last heard."""
        return (self.state != ALIVE) & (self.down_ms >= np.maximum(self.suspected_ms, since_ms))

    def apply(self, now_ms: int, indexes: np.ndarray | list[int], event: Event) -> None:
        indexes = np.asarray(indexes, int)
        indexes = indexes[~self.is_root[indexes]]
        before = self.state[indexes]
        after = _NEXT[before, event]
        if (before != after).any():
            self.version += 1
            self.state[indexes] = after
            missed = indexes[(before == ALIVE) & (after != ALIVE)]
            self.suspected_ms[missed] = now_ms
            self.returned_ms[indexes[(before != ALIVE) & (after == ALIVE)]] = now_ms
            self.down_ms[indexes[(before != DOWN) & (after == DOWN)]] = now_ms
        if event == Event.HEARD:
            self.heard_ms[indexes] = now_ms
