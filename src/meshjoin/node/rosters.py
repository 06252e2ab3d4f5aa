"""The rosters of the latest two rounds, as they crossed each link in one direction.

A sender relies on a roster only if it has seen the whole of it go, and each slot once, and it adds nothing
once a later round has gone. So whatever part of it the receiver has, agrees with it (see wire/roster.py).
Forgetting one is always safe.
"""

from meshjoin.node.pools import Pool
from meshjoin.wire.messages import Bundle, Claim, Topic
from meshjoin.wire.roster import Recall, Roster

SLOT_BYTES = 2
ROSTER_BYTES = 8
POOL_SHARE = 4  # at most one part in so many goes on rosters


class Rosters:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._rosters: dict[tuple[int, int], dict[int, bool] | None] = {}  # by neighbour and round's end
        self._used_bytes = 0

    def recall(self, neighbour: int) -> Recall:
        def before(topic: Topic) -> Roster | None:
            return self._rosters.get((neighbour, topic.start_ms))

        return before

    def note(self, neighbour: int, bundle: Bundle) -> bool:
        """One packet of a round. False if its roster cannot be relied on."""
        topic = bundle.topic
        assert topic
        for old in [key for key in self._rosters if key[1] < topic.start_ms]:
            self._drop(old)
        key = (neighbour, topic.end_ms)
        if key not in self._rosters:
            if not self._take(ROSTER_BYTES):
                return False
            self._rosters[key] = {}
        roster = self._rosters[key]
        more = {
            f.slot: f.series is not None for f in bundle.facts if isinstance(f, Claim) and f.topic == topic
        }
        if roster is None or not roster.keys().isdisjoint(more) or not self._take(SLOT_BYTES * len(more)):
            self.spoil(neighbour, topic.end_ms)
            return False
        roster.update(more)
        return True

    def spoil(self, neighbour: int, from_ms: int = 0) -> None:
        """Those of the rounds that ended at this time or later are not to be used, nor added to."""
        for key, roster in self._rosters.items():
            if key[0] == neighbour and key[1] >= from_ms:
                self._give_back(SLOT_BYTES * len(roster or ()))
                self._rosters[key] = None

    def _drop(self, key: tuple[int, int]) -> None:
        self._give_back(ROSTER_BYTES + SLOT_BYTES * len(self._rosters.pop(key) or ()))

    def _take(self, size_bytes: int) -> bool:
        fits = POOL_SHARE * (self._used_bytes + size_bytes) <= self._pool.capacity_bytes and self._pool.take(
            size_bytes
        )
        self._used_bytes += size_bytes * fits
        return fits

    def _give_back(self, size_bytes: int) -> None:
        self._pool.give_back(size_bytes)
        self._used_bytes -= size_bytes
