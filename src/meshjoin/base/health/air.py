"""How harsh the air is: how long a working link may stay silent, as measured.

In calm air a neighbour is given up in little more than a second. If neighbours that were given up are heard
again at once, links are failing in spells, and every node is told to be more patient. Nodes then report the
spells that they sit out, and the word is withdrawn when those cease.
"""

from bisect import bisect_left

from meshjoin.net.timing import HARSH_MS, SPELLS_MS

REMEMBERED_MS, CALM_MS = 600_000, 240_000
FEWEST_SPELLS, NODES_PER_SPELL = 2, 120  # nodes that must have met one, for it to be more than chance


class Air:
    def __init__(self, nodes: int) -> None:
        self.harshness = 0
        """As the mesh was last told."""
        self._told_ms = 0
        self._enough = FEWEST_SPELLS + nodes // NODES_PER_SPELL
        self._spells: dict[tuple[int, int], int] = {}  # by station and the harshness called for: when

    def note_spell(self, now_ms: int, station: int, length_ms: int) -> None:
        self._spells[station, min(bisect_left(SPELLS_MS, length_ms), len(SPELLS_MS) - 1)] = now_ms

    def is_news(self, now_ms: int) -> bool:
        """Whether the mesh must be told: the air has worsened or calmed, or the last word will soon lapse."""
        if now_ms - self._told_ms >= HARSH_MS:
            self.harshness = 0
        measured = self._measured(now_ms)
        recent = {station for (station, level), ms in self._spells.items() if level and now_ms - ms < CALM_MS}
        if self.harshness and now_ms - self._told_ms > CALM_MS and len(recent) <= self._enough // 3:
            self._spells.clear()
            return True
        return measured > self.harshness or (measured > 0 and now_ms - self._told_ms > 0.85 * HARSH_MS)

    def tell(self, now_ms: int) -> int:
        self.harshness, self._told_ms = self._measured(now_ms), now_ms
        return self.harshness

    def _measured(self, now_ms: int) -> int:
        self._spells = {key: ms for key, ms in self._spells.items() if now_ms - ms < REMEMBERED_MS}
        levels = sorted(dict(sorted(self._spells)).values(), reverse=True)
        return levels[self._enough - 1] if len(levels) >= self._enough else 0
