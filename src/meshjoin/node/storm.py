"""Storm mode at a node: for as long as the base's sweeps keep coming, rounds go by a timetable, not the tree.

A *sweep* is a flood, so it leaves a gradient that has only living nodes in it. Each node holds the evidence
of a round until its *turn*, which comes the later the nearer it is to the base. So batches meet and merge on
their way down the gradient as they would in a wave, with no parent, no enrolment and no NACK.

A sweep may also ask for an earlier round again. That *voids* all that is still on its way of that round, so
that no new batch overlaps an old one.
"""

from meshjoin.knobs import K
from meshjoin.net.timing import Timing, next_multiple
from meshjoin.wire import messages as m


class Storm:
    def __init__(self, timing: Timing) -> None:
        self.until_ms = -1
        """Rounds that end by then go by the timetable."""
        self._timing = timing
        self._farthest_etx = 0
        self._again_ms = self._again_from_ms = -1  # the round that is run again, and when that begins

    def on_sweep(self, sweep: m.FloodedRequest) -> bool:
        """Returns whether it voids a round. Only the first of its pages to come does."""
        before = self._again_ms, self._again_from_ms
        swept_ms, timing = 1000 * sweep.flood.stamp_s, self._timing
        self.until_ms, self._farthest_etx = swept_ms + timing.storm_ms, sweep.farthest
        if sweep.sources:
            self._again_ms, self._again_from_ms = sweep.end_ms, swept_ms + timing.sweep_ms(sweep.farthest)
        return before != (self._again_ms, self._again_from_ms)

    def is_on(self, now_ms: int) -> bool:
        return now_ms <= self.until_ms

    def back_ms(self, round_ms: int, cost: int) -> int:
        """When to enrol with the parent again: the farthest first, once the last harvest is in."""
        if self.until_ms < 0:
            return 0
        middle_ms = self.until_ms - self.until_ms % round_ms + round_ms // 2
        return middle_ms + self._timing.harvest_ms(self._farthest_etx - cost // m.COST_STEPS)

    def is_void(self, now_ms: int, fact: m.Fact) -> bool:
        """The new batches of a round leave only once the sweep has had time to reach everyone."""
        return isinstance(fact, m.Packed) and fact.end_ms == self._again_ms and now_ms < self._again_from_ms

    def turn_ms(self, now_ms: int, fact: m.Fact, round_ms: int, cost: int) -> int:
        """From when a node of that cost may pass it on."""
        end_ms = now_ms - now_ms % round_ms
        if isinstance(fact, m.Hello | m.Battery) and K["gate"]:
            end_ms += round_ms // 2
        elif isinstance(fact, m.Evidence):
            end_ms = min(next_multiple(fact.end_ms - 1, round_ms), end_ms)
            end_ms = self._again_from_ms if end_ms == self._again_ms else end_ms
        return end_ms + self._timing.harvest_ms(self._farthest_etx - cost // m.COST_STEPS)
