"""When to call a rally, and what to make of it.

Finding a way round damage one failed route at a time takes a few seconds a try, which does for a dead
relay but not for a dead area or a partition. A rally floods the mesh once instead. Stranded claims
follow the fresh routes, nodes that would otherwise be silent say that they are alive, and rounds
stay short for a while. It costs every node about as much as three rounds, so it needs a reason.
"""

import numpy as np

from meshjoin.base.muster import Muster
from meshjoin.base.reach import Reach
from meshjoin.node.neighbours import Neighbours
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.schedule import CAUTION_MS

NEWLY_SILENT_SOURCES = 8
NEWLY_DOUBTED_NODES = 6
CLOSE_CALL_SHARE = 0.4
"""Of a tick, which is what a long round leaves for repair. A window with only this much time left came
too near its deadline. If no node has failed it is just a busy round, and half as much will do."""

ANSWERS_WITHIN_HOPS = 14  # worth of patience, for beacons to go out and detours to come back
SHORTEST_GAP_MS = 25_000


class Rallies:
    def __init__(self, neighbours: Neighbours, reach: Reach, cadence: Cadence) -> None:
        self._neighbours = neighbours
        self._reach = reach
        self._answers_within_ms = cadence.patience_ms(ANSWERS_WITHIN_HOPS)
        self._close_call_ms = CLOSE_CALL_SHARE * cadence.tick_ms
        self._called_ms = -NEVER
        self._count_at_ms = NEVER
        self.start_afresh()

    def start_afresh(self) -> None:
        """At each round and each rally: only what happens from now on is a reason for the next."""
        self._doubted = self._reach.doubted.copy()
        self._newly_silent = np.zeros(len(self._doubted), bool)

    def after_collecting(self, now_ms: int, muster: Muster) -> None:
        """A silent branch may only be slow, so by itself it is a reason only if it is most of the mesh."""
        reach = self._reach
        self._newly_silent = (
            muster.silent & ~reach.doubted & (reach.heard_ms >= muster.end_ms - muster.round_ms)
        )
        if self._newly_silent.sum() >= max(NEWLY_SILENT_SOURCES, muster.due.sum() / 2):
            self._call(now_ms)

    def while_repairing(
        self, now_ms: int, muster: Muster, parent: np.ndarray, deadline_ms: int | None
    ) -> None:
        """`deadline_ms` is that of the most urgent window that has no report yet."""
        reach = self._reach
        if now_ms >= self._count_at_ms:
            self._count_at_ms = NEVER
            reach.fence(now_ms, np.flatnonzero(~reach.seems_alive(parent, muster)))
        if deadline_ms is None:
            return
        unfenced = self._count_at_ms == NEVER and not reach.fenced(now_ms).any()
        failed = (reach.doubted & ~self._doubted).sum()
        lost = (self._newly_silent & muster.silent).sum() >= NEWLY_SILENT_SOURCES and failed >= 2
        spreading = lost or (unfenced and failed >= NEWLY_DOUBTED_NODES)
        caution_ending = self._neighbours.schedule.cautious_for_ms(now_ms) < CAUTION_MS // 4
        close_call = deadline_ms - now_ms < self._close_call_ms / (1 if failed >= 2 else 2)
        if spreading or (close_call and caution_ending):
            self._call(now_ms)

    def _call(self, now_ms: int) -> None:
        if now_ms - self._called_ms >= SHORTEST_GAP_MS:
            self._neighbours.rally(now_ms)
            self._called_ms, self._count_at_ms = now_ms, now_ms + self._answers_within_ms
            self.start_afresh()
