"""Small facts for the base that wait for a wave, because a frame of their own costs more than their bytes."""

from meshjoin.net.pools import Pool
from meshjoin.wire.facts import held_bytes, size_bytes
from meshjoin.wire.messages import Broken, Digested, Fact, Hole, Logged, Undated

NOTES_WAIT_MS = 120_000


def can_wait(facts: list[Fact], for_ms: int) -> bool:
    """Readings, holes and failures would be stale by the next round."""
    return for_ms <= NOTES_WAIT_MS and not any(
        isinstance(fact, Logged | Digested | Hole | Undated | Broken) for fact in facts
    )


class Notes:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._facts: list[Fact] = []

    @property
    def air_bytes(self) -> int:
        return sum(map(size_bytes, self._facts))

    def add(self, facts: list[Fact]) -> None:
        """Those for which the pool has no room are dropped."""
        self._facts += [fact for fact in facts if self._pool.take(held_bytes(fact))]

    def take(self) -> list[Fact]:
        facts, self._facts = self._facts, []
        self._pool.give_back(sum(map(held_bytes, facts)))
        return facts
