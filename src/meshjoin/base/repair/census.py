"""Finds out at once who is left after wide damage.

Reports of broken links show only the edge of a district that is cut off, one link at a time. Until they have
shown all of it, its sources seem to be within reach. Requests to them then fill the channel, lead the routes
to the living through the dead, and hide the few that could be called among a crowd that cannot.

So a call after damage also names the *silent*: those that have missed a wave, and have not been heard since.
Whoever ignores it is a suspect.
"""

from collections.abc import Collection

import numpy as np

from meshjoin.base.health.detector import Event
from meshjoin.base.health.monitor import Monitor

FEW_ANSWERS = 3  # in a quiet stretch, that do not show a queue to be draining


class Census:
    def __init__(self, monitor: Monitor) -> None:
        self._monitor, self._named = monitor, np.zeros(0, int)
        self._called_ms = self._until_ms = 0

    @property
    def is_open(self) -> bool:
        return len(self._named) > 0

    def begin(self, now_ms: int, until_ms: int, named: Collection[int]) -> None:
        """A thorough flood has named them, and their answers are due by then."""
        self._named, self._called_ms, self._until_ms = np.fromiter(named, int), now_ms, until_ms

    def observe(self, now_ms: int, quiet_ms: int) -> None:
        """Ends it once its answers are due and have ceased for so long. Till then they may be queued."""
        if not self.is_open:
            return
        detector = self._monitor.detector
        is_heard = detector.heard_ms[self._named] >= self._called_ms
        if is_heard.sum() > FEW_ANSWERS:
            self._named, self._until_ms = self._named[~is_heard], max(self._until_ms, now_ms + quiet_ms)
        elif now_ms >= self._until_ms:
            detector.apply(now_ms, self._named[~is_heard], Event.MISSED)
            self._named = self._named[:0]
