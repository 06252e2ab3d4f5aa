"""Spares a base that has just started the windows that wait only for the dead.

Every unsettled pair of a window has a source that its report names. If none of those has said anything since
the window began, no row can have come since the report. So it need not be judged until one of them speaks.
"""

from collections.abc import Collection

import numpy as np

from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.window import State, Window
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER

MOST_JUDGED = 5_000_000
"""Windows, times the stations of the mesh: a few seconds' work. Up to that all are judged at a start, which
spares a source that returns one round trip. See journal/decisions/restart-under-damage.md."""


class Dormant:
    def __init__(self, deployment: Deployment, last_word_ms: np.ndarray) -> None:
        """The evidence keeps that array up to date."""
        self._index_of, self._last_word_ms = deployment.index_of, last_word_ms
        self._windows: dict[bytes, list[Window]] = {}  # by the stations that they name
        self._first_ms = np.full(len(deployment.stations), NEVER)  # by index: the start of its oldest

    def take(self, restored: Collection[Window], held: int) -> set[Window]:
        """Those that can be, if there are many with the ones that are `held` already."""
        if (held + len(restored)) * len(self._first_ms) <= MOST_JUDGED:
            return set()
        taken = set()
        for window in restored:
            if len(named := self._silent_in(window)):
                self._windows.setdefault(named.tobytes(), []).append(window)
                self._first_ms[named] = np.minimum(self._first_ms[named], window.start_ms)
                taken.add(window)
        return taken

    def woken(self) -> list[Window]:
        """Takes out those that name a source which has spoken."""
        if not self._windows or not (has_spoken := self._last_word_ms > self._first_ms).any():
            return []
        groups = [named for named in self._windows if has_spoken[np.frombuffer(named, int)].any()]
        woken = [window for named in groups for window in self._windows.pop(named)]
        self.prune()
        return woken

    def prune(self) -> None:
        """Forgets those that something else has woken."""
        groups = {named: [w for w in own if w.state is State.DORMANT] for named, own in self._windows.items()}
        self._windows, self._first_ms[:] = {named: own for named, own in groups.items() if own}, NEVER
        for named, own in self._windows.items():
            indexes = np.frombuffer(named, int)
            self._first_ms[indexes] = np.minimum(self._first_ms[indexes], min(w.start_ms for w in own))

    def needs(self) -> Needs:
        """Any answer will wake a source's windows."""
        indexes = np.flatnonzero(self._first_ms < NEVER)
        firsts_ms = zip(indexes.tolist(), self._first_ms[indexes].tolist(), strict=True)
        return {index: Need(first_ms, first_ms + 1, frozenset()) for index, first_ms in firsts_ms}

    def _silent_in(self, window: Window) -> np.ndarray:
        """The stations that its report names, or none if it has to be judged."""
        entry, report, nobody = window.entry, window.latest, np.zeros(0, int)
        has_leavers = any(window.start_ms < each.at_ms for each in entry.retired)
        if not report or report.failure or entry.is_long or has_leavers:
            return nobody
        named = np.array([self._index_of.get(node, -1) for node in report.missing], int)
        is_silent = (named >= 0) & (self._last_word_ms[named] <= window.start_ms)
        return named if is_silent.all() else nobody
