"""What a node tells the base about itself unasked: that it is alive, its battery, and bursts of loss."""

from meshjoin.deployment import Settings
from meshjoin.net.neighbours import POOR_ETX
from meshjoin.net.timing import next_multiple
from meshjoin.net.transport import Transport
from meshjoin.node.collection import Collection
from meshjoin.node.detours import Detours
from meshjoin.node.notes import NOTES_WAIT_MS
from meshjoin.node.ration import Ration, Use
from meshjoin.node.source import Source
from meshjoin.wire import messages as m

HEALTH_MS = 3_300_000
"""Every node is heard from this often, which leaves the base time to ask within the hour."""
HEALTH_MS_PER_COST, HEALTH_AHEAD_MS = 200, 40_000
BATTERY_NEWS_MJ = 0.8
"""A node reports its battery when its radio has used this much times the square of its cost. So the news is
freshest near the base, where it is cheap, and where the first battery dies."""
LEAST_BATTERY_NEWS_MJ = 80.0  # of which a report takes half a per cent
BURST_NEWS_MS = 100_000  # at least, between one node's reports of a link that was silent for a burst
FIRST_BURST_NEWS_MS = 5_000  # the same, until the base has said that the links are bursty


class HealthNews:
    def __init__(
        self,
        transport: Transport,
        collection: Collection,
        detours: Detours,
        ration: Ration,
        source: Source | None,
        settings: Settings,
        now_ms: int,
    ) -> None:
        self._transport, self._collection, self._detours = transport, collection, detours
        self._ration, self._source, self._settings = ration, source, settings
        self._reserve_told_mj: float | None = None
        self._etx_told, self._burst_news_ms = POOR_ETX, now_ms
        collection.health_at_ms = next_multiple(now_ms, HEALTH_MS) - HEALTH_AHEAD_MS

    def tell_in_turn(self, now_ms: int) -> None:
        """Sends the hourly status. All nodes do so together, the farthest first, so that a dormant branch
        sends one packet on each link."""
        hour_ms = next_multiple(now_ms + HEALTH_AHEAD_MS, HEALTH_MS) - HEALTH_MS
        turn_ms = hour_ms - min(
            HEALTH_MS_PER_COST * self._transport.neighbours.best(now_ms)[0], HEALTH_AHEAD_MS
        )
        if now_ms < turn_ms:
            self._collection.health_at_ms = turn_ms
            return
        speaks = self._source and self._source.next_end_ms(now_ms) < now_ms + NOTES_WAIT_MS
        self._collection.tell_health(
            now_ms, [] if speaks else [self.status(now_ms)], hour_ms + HEALTH_MS - HEALTH_AHEAD_MS
        )

    def tell_of_burst(self, now_ms: int) -> None:
        burst, self._transport.has_seen_burst = m.Burst(self._transport.node), False
        if now_ms < self._burst_news_ms or self._ration.is_spent(now_ms, Use.NEWS):
            return
        if self._transport.is_bursty(now_ms):
            self._burst_news_ms = now_ms + BURST_NEWS_MS
            self._collection.note(now_ms, [burst])
        else:  # the base may not know, and such links may well lose this report
            self._burst_news_ms = now_ms + FIRST_BURST_NEWS_MS
            self._detours.post(now_ms, [burst])

    def status(self, now_ms: int) -> m.Fact:
        return (self._source and self._source.status(now_ms)) or m.Alive(self._transport.node)

    def tell_of_battery(self, now_ms: int, battery_mj: float) -> None:
        """Reports a battery that has fallen, or a link to the parent that has become poor, as a round
        ends."""
        parent, neighbours = self._collection.parent, self._transport.neighbours
        if parent is None or now_ms % 1000:
            return
        reserve_mj = battery_mj + self._settings.resting_mw * now_ms / 1000  # falls only by radio use
        if self._reserve_told_mj is None:
            self._reserve_told_mj = reserve_mj
        least_mj = min(LEAST_BATTERY_NEWS_MJ, battery_mj / 1000)  # a low one is watched closely
        news_mj = max(BATTERY_NEWS_MJ * neighbours.best(now_ms)[0] ** 2, least_mj)
        if self._reserve_told_mj - reserve_mj > news_mj:
            self._reserve_told_mj = reserve_mj
            self._collection.note(now_ms, [m.Battery(self._transport.node, max(int(battery_mj), 0))])
        if (etx := neighbours.etx(parent)) > 1.3 * self._etx_told:
            self._etx_told = etx
            self._collection.note(
                now_ms, [m.Degraded(self._transport.node, parent, max(round(m.QUALITY_STEPS / etx**0.5), 1))]
            )
