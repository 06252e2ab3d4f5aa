"""Storm mode at a node: it leaves the tree, and speaks once for each round, when a sweep has reached it.

In a storm every flood of the base is a *sweep*, and one comes just before each round ends. A node that has
not had that sweep has no way to the base, so it keeps quiet and wastes no air. The next sweep that it hears
has it speak for the rounds that it has left out, from its log, and those batches merge like any others.

A sweep may also ask some sources for earlier rounds again. That *voids* the batches of those rounds which are
still on their way, so that no new batch overlaps an old one.

The storm ends with the first flood that is no sweep, or when no sweep has come for long.
"""

from meshjoin.net.ports import NEVER
from meshjoin.net.timing import STORM_MS, next_multiple
from meshjoin.net.transport import Transport
from meshjoin.node.collection import LATE_START_MS, Collection
from meshjoin.node.detours import Detours
from meshjoin.node.harvest import MOST_LATE_ROUNDS
from meshjoin.node.source import Source
from meshjoin.node.waves import pack
from meshjoin.wire import messages as m


class Storm:
    def __init__(
        self, transport: Transport, source: Source | None, collection: Collection, detours: Detours
    ) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._source = transport, source
        self._collection, self._detours, self._harvest = collection, detours, detours.harvest
        self._swept_ms = self._spoken_ms = 0  # the latest sweep's stamp, and the latest round that is done

    @property
    def is_on(self) -> bool:
        return self._harvest.farthest_etx > 0

    def on_flood(self, now_ms: int, flood: m.Flood) -> None:
        if not flood.storm_etx:
            if self.is_on:
                self._end(now_ms)
            return
        if was_calm := not self.is_on:
            self._spoken_ms = max(self._collection.round.end_ms, now_ms - LATE_START_MS)
        self._swept_ms = 1000 * flood.stamp_s
        self._harvest.on_sweep(now_ms, flood)
        if was_calm:
            self._harvest.post(now_ms, self._detours.take_all())
        plan, source = self._harvest.plan, self._source
        if plan and source and not plan.periods_ms(plan.number_of.get(self._transport.node, 0)):
            source.wake(now_ms)  # so that no answer can show that another is needed
        self._collection.leave_tree(now_ms)
        self.wake_at_ms = now_ms + 1  # after its page, if it came as one

    def on_question(self, now_ms: int, page: m.FloodedRequest) -> None:
        """For the batches of the rounds in its span."""
        plan, source = self._harvest.plan, self._source
        if self._harvest.void(now_ms, page.start_ms, page.end_ms):
            self._collection.void(page.start_ms, page.end_ms)
        round_ms = plan.round_ms if plan else max(page.end_ms - page.start_ms, 1)
        for end_ms in range(page.end_ms, page.start_ms, -round_ms)[:MOST_LATE_ROUNDS]:
            self._harvest.begin_late(end_ms)
            if source and source.is_named_by(page):
                self._harvest.post(now_ms, source.answer_page(now_ms, _for_round(page, end_ms, round_ms)))
                self._spoken_ms = max(self._spoken_ms, end_ms)

    def on_timer(self, now_ms: int) -> None:
        reach_ms = self._swept_ms + self._transport.timing.ahead_ms
        self._speak(now_ms, min(now_ms, reach_ms))
        if now_ms >= self._swept_ms + STORM_MS:
            self._end(now_ms)
            return
        next_ms = self._source.next_end_ms(now_ms) if self._source else NEVER
        self.wake_at_ms = next_ms if next_ms <= reach_ms else self._swept_ms + STORM_MS

    def _speak(self, now_ms: int, until_ms: int) -> None:
        """For each of its rounds that has ended by then, can still be on time, and is not yet spoken for."""
        plan, source, timing = self._harvest.plan, self._source, self._transport.timing
        after_ms = max(self._spoken_ms, timing.live_from_ms(now_ms + timing.ahead_ms))
        while plan and source and (end_ms := source.next_end_ms(after_ms)) <= until_ms:
            if next_multiple(end_ms, plan.round_ms) > now_ms:
                batch, facts = source.end_round(now_ms, end_ms)
                facts += [pack(batch, plan)] if batch else []
            else:
                page = m.FloodedRequest(0, m.Flood(0), 0, 0, 0, (), (1 << plan.size) - 1)
                facts = _without_readings(source.answer_page(now_ms, _for_round(page, end_ms, plan.round_ms)))
            if end_ms < self._swept_ms:
                self._harvest.begin_late(end_ms)
            self._harvest.post(now_ms, facts)
            self._spoken_ms = after_ms = end_ms

    def _end(self, now_ms: int) -> None:
        """The farthest enrol first, so that each does so only once."""
        own_etx = self._transport.neighbours.best(now_ms)[0] // m.COST_STEPS
        turn_ms = now_ms + self._transport.timing.turn_ms(self._harvest.farthest_etx - own_etx)
        self.wake_at_ms = NEVER
        self._detours.post(now_ms, self._harvest.end())
        self._collection.rejoin_tree(now_ms, turn_ms)


def _for_round(page: m.FloodedRequest, end_ms: int, round_ms: int) -> m.FloodedRequest:
    return page._replace(start_ms=end_ms - round_ms, end_ms=end_ms)


def _without_readings(facts: list[m.Fact]) -> list[m.Fact]:
    """If they show a hole. Reports name such a source anyway, so its readings can wait to be asked for."""
    return [fact for fact in facts if isinstance(fact, m.Hole)] or facts
