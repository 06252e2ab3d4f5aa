"""Finding neighbours and a way to the base: the survey, solicitations, and floods.

When the mesh is first switched on, every node broadcasts a fixed number of beacons, and then the counts that
it has heard, so both ends know each link in both directions. A node that starts later solicits instead, and
counts the answers, each of which has crossed the link both ways. The base's flood gives every node a cost. A
node passes it on after a wait in proportion to its link's ETX, so that the best routes tend to be heard
first.
"""

from collections.abc import Callable

from meshjoin.deployment import BASE
from meshjoin.net.neighbours import UNTRIED_ETX, WORST_ETX
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import HARSH_MS, SPELLS_MS
from meshjoin.net.transport import Transport
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Beacon, Flood, Hello, Solicit, Survey, Version

COUNT_LISTS = 4  # times that a node broadcasts its counts
MOST_LISTED = 26
SOLICITS = 4
SOLICIT_GAP_TRIES = 6
TAIL_WAIT_TRIES = 5
BASE_REPEATS = 4  # of a new version, which nobody else can tell of
ENOUGH_COPIES = 3  # a node that has heard a flood from fewer neighbours passes it on once more


class Discovery:
    def __init__(self, transport: Transport, version: Callable[[], Version], now_ms: int) -> None:
        self.flood = Flood(0, 0)
        self._transport, self._neighbours, self._version = transport, transport.neighbours, version
        timing = transport.timing
        self._surveyed = now_ms < timing.survey_ms // QUALITY_STEPS
        self._is_introduced = False  # after a reboot, the base keeps the hello of an earlier life
        self._surveys = 0
        self._survey_at_ms = self._survey_time_ms() if self._surveyed else NEVER
        self._solicits_left, self._solicit_at_ms = 0, NEVER
        self._beacon_at_ms, self._copies, self._repeats = NEVER, 0, 0
        self._tail, self._tail_at_ms, self._tail_copies = b"", NEVER, 0
        self.wake_at_ms = self._survey_at_ms
        if not self._surveyed:
            self.solicit(now_ms)

    @property
    def is_soliciting(self) -> bool:
        return self._solicit_at_ms != NEVER

    def hello(self) -> Hello:
        self._is_introduced = True
        return Hello(self._transport.node, self._surveyed, self._neighbours.heard(MOST_LISTED))

    def on_acknowledged(self, node: int) -> bool:
        """Returns whether the hello has changed: the link works, although the survey made nothing of it."""
        known = self._neighbours.entry(node)
        if 4 * known.heard > QUALITY_STEPS or self.is_soliciting:
            return False
        before, known.heard = self._neighbours.heard(MOST_LISTED), QUALITY_STEPS // 2
        is_churn = self._neighbours.is_full and len(before) >= ENOUGH_COPIES  # of a table that is too small
        return self._is_introduced and not is_churn and self._neighbours.heard(MOST_LISTED) != before

    def beacon(self, now_ms: int) -> Beacon:
        return Beacon(self._neighbours.best(now_ms)[0], self.flood, self._version())

    def solicit(self, now_ms: int) -> None:
        if not self.is_soliciting:
            self._solicits_left = SOLICITS
            self._solicit_at_ms = now_ms + self._transport.random.randrange(
                self._transport.timing.exchange_ms
            )
            self._rearm()

    def advertise(self, now_ms: int, wait_tries: float = 1) -> None:
        try_ms = self._transport.timing.try_ms
        wait_ms = int(wait_tries * try_ms) + self._transport.random.randrange(try_ms)
        self._beacon_at_ms, self._repeats = min(self._beacon_at_ms, now_ms + wait_ms), 1
        self._copies = 0
        self._rearm()

    def pass_on(self, now_ms: int, tail: bytes) -> None:
        """A new version of the plan. A small change goes along, and then, as in Trickle, a node that hears
        enough neighbours pass it on keeps quiet."""
        is_base = self._transport.node == BASE
        if is_base or not tail:
            self.advertise(now_ms, 3 * TAIL_WAIT_TRIES if tail else 1)
            self._repeats += BASE_REPEATS * is_base
        if not tail:
            return
        try_ms = self._transport.timing.try_ms
        self._tail, self._tail_copies = tail, 0
        self._tail_at_ms = now_ms + self._transport.random.randrange(TAIL_WAIT_TRIES * try_ms)
        self._rearm()

    def start_flood(self, now_ms: int, flood: Flood) -> None:
        self._adopt(flood)
        self.advertise(now_ms, 0)

    def on_timer(self, now_ms: int) -> None:
        transport, try_ms = self._transport, self._transport.timing.try_ms
        if self._survey_at_ms <= now_ms:
            heard = self._neighbours.heard(MOST_LISTED) if self._surveys >= QUALITY_STEPS else None
            transport.broadcast(now_ms, Survey(heard, len(heard or ()) == MOST_LISTED))
            self._surveys += 1
            self._survey_at_ms = self._survey_time_ms()
        if self._solicit_at_ms <= now_ms:
            self._solicit_at_ms = now_ms + SOLICIT_GAP_TRIES * try_ms if self._solicits_left else NEVER
            if self._solicits_left:
                self._solicits_left -= 1
                transport.broadcast(now_ms, Solicit())
        if self._tail_at_ms <= now_ms:
            if self._tail_copies < ENOUGH_COPIES:
                frames = transport.mention(now_ms, BROADCAST, self.beacon(now_ms)._replace(tail=self._tail))
                if len(frames) > 1 and transport.node != BASE:  # whoever loses one must learn to fetch
                    self.advertise(now_ms, 3 * TAIL_WAIT_TRIES)
            self._tail_copies += 2  # so that a node with few neighbours sends it twice
            is_done = self._tail_copies >= ENOUGH_COPIES
            self._tail_at_ms = NEVER if is_done else now_ms + 2 * TAIL_WAIT_TRIES * try_ms
            self._tail = b"" if is_done else self._tail
        if self._beacon_at_ms <= now_ms:
            if self._repeats or self._copies < ENOUGH_COPIES:
                transport.broadcast(now_ms, self.beacon(now_ms))
            self._beacon_at_ms = now_ms + SOLICIT_GAP_TRIES * try_ms if self._repeats else NEVER
            self._repeats = max(self._repeats - 1, 0)
        self._rearm()

    def on_survey(self, src: int, survey: Survey) -> None:
        known = self._neighbours.entry(src)
        if survey.heard is None:
            known.heard += 1
        elif self._surveyed:
            there = dict(survey.heard).get(
                self._transport.node, known.heard / 2 if survey.is_cut_short else 0
            )
            known.etx = min(QUALITY_STEPS**2 / max(there * known.heard, 1), WORST_ETX)

    def on_solicit(self, now_ms: int, src: int) -> None:
        self._neighbours.entry(src).cost = NO_ROUTE
        self._transport.mention(now_ms, src, self.beacon(now_ms))

    def on_beacon(self, now_ms: int, src: int, beacon: Beacon, is_answer: bool) -> bool:
        """Returns whether it brings a flood that is new to this node."""
        neighbours, had_route = self._neighbours, self._neighbours.best(now_ms)[0] < NO_ROUTE
        neighbours.on_beacon(src, beacon.cost, beacon.flood.stamp_s)
        if is_answer and self.is_soliciting and not self._surveyed:
            known = neighbours.entry(src)
            answers = min(round(SOLICITS * (known.heard / QUALITY_STEPS) ** 2) + 1, SOLICITS)
            known.heard = round(QUALITY_STEPS * (answers / SOLICITS) ** 0.5)
            known.etx = min((SOLICITS + 1) / answers, UNTRIED_ETX - 1)
        self._copies += beacon.flood == self.flood
        self._tail_copies += bool(beacon.tail)
        is_new = beacon.flood.stamp_s > self.flood.stamp_s and beacon.cost < NO_ROUTE
        if is_new:
            self._adopt(beacon.flood)
        if is_new or (not had_route and neighbours.best(now_ms)[0] < NO_ROUTE):
            self.advertise(now_ms, min(neighbours.etx(src), UNTRIED_ETX))
        return is_new

    def _adopt(self, flood: Flood) -> None:
        self.flood, self._neighbours.flood_s = flood, flood.stamp_s
        self._transport.harshness = min(flood.harshness, len(SPELLS_MS) - 1)
        self._transport.harsh_until_ms = 1000 * flood.stamp_s + HARSH_MS

    def _survey_time_ms(self) -> int:
        """Each beacon goes at a random moment of its own share of the survey."""
        timing, share = self._transport.timing, self._surveys + self._transport.random.random()
        if self._surveys < QUALITY_STEPS:
            return int(share * timing.survey_ms / QUALITY_STEPS)
        if self._surveys < QUALITY_STEPS + COUNT_LISTS:
            return timing.survey_ms + int(
                (share - QUALITY_STEPS) * (timing.surveyed_ms - timing.survey_ms) / COUNT_LISTS
            )
        return NEVER

    def _rearm(self) -> None:
        self.wake_at_ms = min(self._survey_at_ms, self._solicit_at_ms, self._beacon_at_ms, self._tail_at_ms)
