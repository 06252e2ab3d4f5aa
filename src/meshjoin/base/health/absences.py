"""When each node was seen to be away. It is how the base tells a long crash from a flash that was put back.

Both leave the same hole in a node's log. But a node that had gone on running would have been heard, so a
hole that matches an absence is taken to be time spent down.

An absence that has ended is history, and is true in any copy of the store. One that is still open says
"not heard since", which an old copy cannot know. So it outlasts a restart only if it was saved too lately
for the store to have been put back. Otherwise it is forgotten, and the node's log counts as lost.
"""

from typing import Any

import numpy as np

STALE_STORE_MS = 600_000
"""A store that has been put back is taken to be at least this old."""
NOTICED_MS = 150_000  # at most, from a crash until the node is missed
ON_ITS_WAY_MS = 30_000  # at most, from a crash until the last word that the node had sent arrives
REMEMBERED = 4  # for each node
PRESENT = -1


class Absences:
    """Arrays are by station."""

    def __init__(self, stations: int, now_ms: int, saved: dict[str, Any] | None = None) -> None:
        """`saved` is an earlier `state`."""
        self._ended: dict[int, list[list[int]]] = dict(saved["ended"]) if saved else {}
        self._since_ms = np.full(stations, PRESENT)  # the earliest moment at which it can have gone down
        self._heard_ms = np.zeros(stations, int)
        self._was_never_heard = np.full(stations, now_ms == 0)
        if saved and now_ms - saved["at_ms"] < STALE_STORE_MS:
            self._was_never_heard[saved["never_heard"]] = True
            for station, since_ms in saved["open"]:
                self._since_ms[station] = since_ms

    def state(self, now_ms: int) -> dict[str, Any]:
        away = np.flatnonzero(self._since_ms != PRESENT)
        return {
            "at_ms": now_ms,
            "ended": list(self._ended.items()),
            "open": np.column_stack([away, self._since_ms[away]]).tolist(),
            "never_heard": np.flatnonzero(self._was_never_heard).tolist(),
        }

    def note_missed(self, now_ms: int, stations: np.ndarray) -> None:
        newly = stations[self._since_ms[stations] == PRESENT]
        since_ms = np.maximum(self._heard_ms[newly] - ON_ITS_WAY_MS, max(now_ms - NOTICED_MS, 1))
        self._since_ms[newly] = np.where(self._was_never_heard[newly], 0, since_ms)

    def note_heard(self, now_ms: int, stations: np.ndarray) -> None:
        for station in stations[self._since_ms[stations] != PRESENT].tolist():
            earlier = self._ended.get(station, [])[1 - REMEMBERED :]
            self._ended[station] = [*earlier, [int(self._since_ms[station]), now_ms]]
        self._since_ms[stations], self._was_never_heard[stations] = PRESENT, False
        self._heard_ms[stations] = now_ms

    def was_away(self, station: int, start_ms: int, end_ms: int) -> bool:
        """Whether it was seen to fall silent about when the span began, and was not heard before it ended."""
        return any(
            since_ms <= start_ms and end_ms <= until_ms for since_ms, until_ms in self._ended.get(station, ())
        )
