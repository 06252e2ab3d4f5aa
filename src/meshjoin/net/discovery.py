"""Finding neighbours that work both ways: the survey, solicitations, and advertisements.

When the mesh is commissioned, every node broadcasts a fixed number of frames, and then the counts that
it has heard, so both ends know each link in both directions. A node that starts later solicits instead, and
counts the answers, each of which has crossed the link both ways. Merely hearing a neighbour proves nothing,
as it may stand on a mast. A frame to a mast silences all who hear it, for the acknowledgement that may come.
So no node is addressed until it has shown that it hears this one. Before that it is *hailed*: named in a
broadcast beacon, which takes only the channel nearby. It answers by address, as in OLSR's link sensing.
"""

from collections.abc import Callable

from meshjoin.deployment import BASE
from meshjoin.net.dissemination import Dissemination
from meshjoin.net.flooding import Flooding
from meshjoin.net.neighbours import UNTRIED_ETX, WORST_ETX
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.net.transport import Transport
from meshjoin.wire import codec
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Beacon, Hello, Solicit, Survey

COUNT_LISTS = 4  # times that a node broadcasts its counts
MOST_LISTED = 26
SOLICITS = 4
SOLICIT_GAP_TRIES = 6
SOLICIT_REST_MS = 60_000  # a neighbour that finds a route meanwhile will advertise it
LOOKING_MS = 12_000  # between the single solicits of a node that has never had a route
LATE_LOOKING_MS = 1_200_000  # for which one that starts late keeps that up. Then it looks once in a round
SECOND_LOOK_TRIES = 40  # after the first route, by when the other neighbours will have one too
PROOF_WAIT_TRIES = 50  # for a flood to come over a proven link, before an unproven one is tried
HAIL_GAP_TRIES = (4, 4, 8, 16, 32, 64, 256, 1_024, 4_096, 16_384)  # after each that is not answered
MOST_PROOFS = 3
EAGER_HAILS = 6  # after so many, one goes only when the neighbour has just been heard again
SHARED_LISTED = 0.25  # of its list, that a node in range has for neighbours too. By geometry, 0.39 at least
TAIL_WAIT_TRIES = 5
BASE_REPEATS = 4  # of a new version, which nobody else can tell of
ENOUGH_COPIES = 3  # a node that has heard an advertisement from fewer neighbours sends its own once more


class Discovery:
    def __init__(
        self,
        transport: Transport,
        flooding: Flooding,
        now_ms: int,
        on_counted: Callable[[tuple[tuple[int, int], ...]], None] | None = None,
    ) -> None:
        self._on_counted = on_counted
        self._transport, self._neighbours, self._flooding = transport, transport.neighbours, flooding
        self._surveyed = (
            now_ms - transport.timing.survey_from_ms < transport.timing.survey_ms // QUALITY_STEPS
        )
        self._is_introduced = False  # after a reboot, the base keeps the hello of an earlier life
        self._surveys = 0
        self._survey_at_ms = self._survey_time_ms() if self._surveyed else NEVER
        self._solicits_left, self._solicit_at_ms, self._rested_ms = 0, NEVER, 0
        self._unproven, self._prove_at_ms = 0, NEVER
        self._beacon_at_ms, self._copies, self._repeats = NEVER, 0, 0
        self._plans: Dissemination | None = None  # whose small addition is to be passed on
        self._tail_at_ms, self._tail_copies = NEVER, 0
        self._is_pushing = False  # it is too long for the advertisement's own frame, and follows as chunks
        self._look_at_ms = max(now_ms, transport.timing.surveyed_ms) + 3 * LOOKING_MS
        self._look_until_ms = NEVER if self._surveyed else now_ms + LATE_LOOKING_MS
        self._looking_until_ms = 0  # for which answers to its latest look may come
        self.wake_at_ms = self._survey_at_ms
        if not self._surveyed:
            self.solicit(now_ms)

    @property
    def is_soliciting(self) -> bool:
        return self._solicit_at_ms != NEVER

    @property
    def owes_survey(self) -> bool:
        """It took part in the survey, and has never told the base what it heard."""
        return self._surveyed and not self._is_introduced

    @property
    def is_surveyed(self) -> bool:
        return self._surveyed

    def hello(self) -> Hello:
        self._is_introduced = True
        for known in self._neighbours.table.values():
            if known.is_proven and not known.heard:  # it has answered a hail
                known.heard = QUALITY_STEPS // 2
        return Hello(self._transport.node, self._surveyed, self._neighbours.heard(MOST_LISTED))

    def on_acknowledged(self, node: int) -> bool:
        """Returns whether the hello has changed: the link works, although the survey made nothing of it."""
        known = self._neighbours.entry(node)
        if 4 * known.heard > QUALITY_STEPS or self.is_soliciting:
            return False
        before, known.heard = self._neighbours.heard(MOST_LISTED), QUALITY_STEPS // 2
        is_needed = len(before) < ENOUGH_COPIES  # or the base knows enough ways to it already
        return self._is_introduced and is_needed and self._neighbours.heard(MOST_LISTED) != before

    def solicit(self, now_ms: int, batch_ms: int = 0) -> None:
        """At least once for each round that has a batch, as the base counts on a source to speak up."""
        looks_anyway = self._look_until_ms <= now_ms and self._look_at_ms != NEVER
        if looks_anyway and not batch_ms and self._neighbours.best(now_ms)[0] == NO_ROUTE:
            return
        if now_ms >= self._rested_ms or batch_ms > self._rested_ms - SOLICIT_REST_MS:
            self._solicit(now_ms)

    def look(self, now_ms: int) -> None:
        """One solicit, for a neighbour that this node does not know of."""
        self._looking_until_ms = now_ms + SECOND_LOOK_TRIES * self._transport.timing.try_ms
        self._transport.broadcast(now_ms, Solicit(self._claims_a_route(now_ms)))

    def advertise(self, now_ms: int, wait_tries: float = 1, repeats: int = 1) -> None:
        """So many times, and then once more unless enough neighbours have."""
        try_ms = self._transport.timing.try_ms
        wait_ms = int(wait_tries * try_ms) + self._transport.random.randrange(try_ms)
        self._beacon_at_ms, self._repeats = min(self._beacon_at_ms, now_ms + wait_ms), repeats
        self._copies = 0
        self._rearm()

    def pass_on(self, now_ms: int, plans: Dissemination) -> None:
        """A new version of the plan. A small addition goes along, and then, as in Trickle, a node that hears
        enough neighbours pass it on keeps quiet."""
        is_root, is_small = self._neighbours.is_root, plans.has_small_addition
        if is_root or not is_small:
            self.advertise(now_ms, 3 * TAIL_WAIT_TRIES if is_small else 1, 1 + BASE_REPEATS * is_root)
        if is_small:
            try_ms = self._transport.timing.try_ms
            self._plans, self._tail_copies = plans, 0
            whole = codec.encode(self._flooding.beacon(now_ms)._replace(tail=plans.tail), now_ms)
            is_long = not plans.tail or len(whole) > self._transport.payload_bytes
            # No wave shows up a node that lacks a first plan, so that is told of more often.
            self._is_pushing = is_long and len(plans.tail) < plans.held.size_bytes
            self._tail_at_ms = now_ms + self._transport.random.randrange(TAIL_WAIT_TRIES * try_ms)
            self._rearm()

    def on_timer(self, now_ms: int) -> None:
        transport, try_ms = self._transport, self._transport.timing.try_ms
        if self._survey_at_ms <= now_ms:
            heard = self._neighbours.heard(MOST_LISTED) if self._surveys >= QUALITY_STEPS else None
            transport.broadcast(now_ms, Survey(heard, len(heard or ()) == MOST_LISTED))
            if heard and self._surveys == QUALITY_STEPS and self._on_counted:
                self._on_counted(heard)
            self._surveys += 1
            self._survey_at_ms = self._survey_time_ms()
        if self._solicit_at_ms <= now_ms:
            self._solicit_at_ms = now_ms + SOLICIT_GAP_TRIES * try_ms if self._solicits_left else NEVER
            if self._solicits_left and not transport.is_busy(BROADCAST):
                self._solicits_left -= 1
                transport.broadcast(now_ms, Solicit(self._claims_a_route(now_ms)))
        if self._look_at_ms <= now_ms:  # it cannot tell when its sleep, or a partition, has ended
            self._look_at_ms = NEVER
            if self._neighbours.best(now_ms)[0] == NO_ROUTE:
                self._look_at_ms = now_ms + LOOKING_MS - transport.random.randrange(LOOKING_MS // 4)
                if now_ms >= self._look_until_ms:  # the base may have written it off, and count on its word
                    self._look_at_ms = next_multiple(now_ms, transport.timing.longest_round_ms)
                transport.broadcast(now_ms, Solicit(has_route=False))
        if self._prove_at_ms <= now_ms:
            self._prove(now_ms)
        if self._tail_at_ms <= now_ms:
            self._send_tail(now_ms)
        if self._beacon_at_ms <= now_ms:
            if self._repeats or self._copies < ENOUGH_COPIES:
                transport.broadcast(now_ms, self._flooding.beacon(now_ms))
            self._beacon_at_ms = now_ms + SOLICIT_GAP_TRIES * try_ms if self._repeats else NEVER
            self._repeats = max(self._repeats - 1, 0)
        self._rearm()

    def on_survey(self, src: int, survey: Survey) -> None:
        known = self._neighbours.entry(src)
        if survey.heard is None:
            known.heard += 1
        elif self._surveyed:
            counts, node = dict(survey.heard), self._transport.node
            shared = len({node, *self._neighbours.table} & counts.keys())
            is_near = shared >= SHARED_LISTED * len(counts) or (shared and self._neighbours.is_full)
            there = counts.get(
                node, known.heard / 2 if survey.is_cut_short and is_near and src != BASE else 0
            )
            known.hears |= node in counts
            if counts and not shared and 2 * known.heard > QUALITY_STEPS:  # it is loud, and far away
                known.hails = len(HAIL_GAP_TRIES) - 1
            known.etx = min(QUALITY_STEPS**2 / max(there * known.heard, 1), WORST_ETX)

    def on_solicit(self, now_ms: int, src: int, solicit: Solicit, is_for_this_node: bool) -> None:
        """Only a node with a route answers, so a district that is cut off does not fill its own channel."""
        known, transport = self._neighbours.entry(src), self._transport
        if not solicit.has_route:
            known.cost = NO_ROUTE
        beacon = self._flooding.beacon(now_ms)
        if is_for_this_node:
            known.hears = True
            transport.deliver(now_ms, src, beacon)
        elif src == BASE or (beacon.cost < NO_ROUTE and not transport.is_busy(src)):
            if known.may_be_addressed:
                transport.mention(now_ms, src, beacon)
            else:
                self._hail(now_ms, src)

    def on_beacon(self, now_ms: int, src: int, beacon: Beacon, is_addressed: bool) -> bool:
        """Returns whether it brings a flood that is new to this node."""
        neighbours, had_route = self._neighbours, self._neighbours.best(now_ms)[0] < NO_ROUTE
        known, is_hail = neighbours.entry(src), beacon.hailed == self._transport.node
        known.zone = beacon.version.zone
        is_answer = is_addressed or is_hail
        if is_addressed and known.hails and src == self._unproven and self._needs_proof(now_ms, src):
            neighbours.on_delivered(src, known.hails)
        if is_answer:
            known.hears, known.hails, known.hail_at_ms = True, 0, 0
        is_found = now_ms < self._looking_until_ms and not known.is_proven
        if is_answer and (is_found or (self.is_soliciting and not (self._surveyed and known.is_proven))):
            answers = min(round(SOLICITS * (known.heard / QUALITY_STEPS) ** 2) + 1, SOLICITS)
            known.heard = round(QUALITY_STEPS * (answers / SOLICITS) ** 0.5)
            known.etx = min((SOLICITS + 1) / answers, UNTRIED_ETX - 1)
        is_new = self._flooding.on_heard(now_ms, src, beacon.cost, beacon.flood)
        self._copies += beacon.version == self._flooding.version()
        self._tail_copies += bool(beacon.tail)
        if not had_route and neighbours.best(now_ms)[0] < NO_ROUTE:
            if not is_new:
                self.advertise(now_ms, known.etx)
            if not self.is_soliciting and len(neighbours.heard(ENOUGH_COPIES)) < 2 and not self.owes_survey:
                self._solicit(now_ms + SECOND_LOOK_TRIES * self._transport.timing.try_ms)
        if is_hail and not self._transport.is_busy(src):
            answer = self._transport.mention if self.is_soliciting else self._transport.deliver
            answer(now_ms, src, self._flooding.beacon(now_ms))
        self.consider_proving(now_ms, src)
        return is_new

    def consider_proving(self, now_ms: int, src: int) -> None:
        """The neighbour has just advertised its cost."""
        if self._needs_proof(now_ms, src) and now_ms >= (known := self._neighbours.table[src]).hail_at_ms:
            is_likely = known.etx == UNTRIED_ETX and src != BASE and known.hails < EAGER_HAILS
            is_urgent = is_likely and self._neighbours.best(now_ms)[0] == NO_ROUTE
            at_ms = now_ms + (1 if is_urgent else PROOF_WAIT_TRIES) * self._transport.timing.try_ms
            if is_likely or self._prove_at_ms == NEVER:
                self._unproven, self._prove_at_ms = src, min(self._prove_at_ms, at_ms)
                self._rearm()

    def _prove(self, now_ms: int) -> None:
        node, self._prove_at_ms = self._unproven, NEVER
        if not self._needs_proof(now_ms, node):
            return
        if (known := self._neighbours.table[node]).hears:
            self._transport.deliver(now_ms, node, Solicit(has_route=True))
            return
        self._hail(now_ms, node)
        if known.hails < EAGER_HAILS:
            self._prove_at_ms = max(known.hail_at_ms, now_ms + self._transport.timing.exchange_ms)

    def _hail(self, now_ms: int, node: int) -> None:
        transport, known = self._transport, self._neighbours.table[node]
        if now_ms >= known.hail_at_ms and not (known.hails and transport.is_busy(BROADCAST)):
            known.hails = min(known.hails + 1, len(HAIL_GAP_TRIES))
            known.hail_at_ms = now_ms + HAIL_GAP_TRIES[known.hails - 1] * transport.timing.try_ms
            transport.broadcast(now_ms, self._flooding.beacon(now_ms)._replace(hailed=node))

    def _claims_a_route(self, now_ms: int) -> bool:
        """By claiming none, a gateway shows its children that it has started again. Node 0 need not."""
        if self._neighbours.is_root:
            return self._transport.node == BASE
        return self._neighbours.best(now_ms)[0] < NO_ROUTE

    def _needs_proof(self, now_ms: int, node: int) -> bool:
        """It offers a route or a flood that no proven neighbour has brought, and has seldom failed."""
        neighbours, known = self._neighbours, self._neighbours.table.get(node)
        if not known or known.is_proven or known.failures >= MOST_PROOFS or known.cost == NO_ROUTE:
            return False
        has_more = known.flood_s > neighbours.flood_s or neighbours.best(now_ms)[0] == NO_ROUTE
        return has_more and not neighbours.is_root and not self._transport.is_busy(node)

    def _solicit(self, at_ms: int) -> None:
        self._surveyed &= bool(self._neighbours.heard(1))  # or it has slept through the survey
        self._solicits_left, self._rested_ms = SOLICITS, at_ms + SOLICIT_REST_MS
        self._solicit_at_ms = at_ms + self._transport.random.randrange(self._transport.timing.exchange_ms)
        self._rearm()

    def _send_tail(self, now_ms: int) -> None:
        transport, plans = self._transport, self._plans
        assert plans
        beacon = self._flooding.beacon(now_ms)
        if self._is_pushing:
            if plans.has_news:
                transport.broadcast(now_ms, beacon)
                plans.push()
            if not self._neighbours.is_root:  # for whoever has missed the news, and can fetch the chunks
                self.advertise(now_ms, 3 * TAIL_WAIT_TRIES, repeats=0)
            self._tail_at_ms = NEVER
            return
        if self._tail_copies < ENOUGH_COPIES:
            frames = transport.mention(now_ms, BROADCAST, beacon._replace(tail=plans.tail))
            if len(frames) > 1 and not self._neighbours.is_root:
                self.advertise(now_ms, 3 * TAIL_WAIT_TRIES)  # whoever loses one frame must learn to fetch
        self._tail_copies += 2  # so that a node with few neighbours sends it twice
        is_done = self._tail_copies >= ENOUGH_COPIES
        self._tail_at_ms = NEVER if is_done else now_ms + 2 * TAIL_WAIT_TRIES * transport.timing.try_ms

    def _survey_time_ms(self) -> int:
        """Each frame goes at a random moment of its own share of the survey."""
        timing, share = self._transport.timing, self._surveys + self._transport.random.random()
        if self._surveys < QUALITY_STEPS:
            return timing.survey_from_ms + int(share * timing.survey_ms / QUALITY_STEPS)
        if self._surveys < QUALITY_STEPS + COUNT_LISTS:
            counted_ms = timing.survey_from_ms + timing.survey_ms
            return counted_ms + int((share - QUALITY_STEPS) * (timing.surveyed_ms - counted_ms) / COUNT_LISTS)
        return NEVER

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            self._survey_at_ms, self._solicit_at_ms, self._look_at_ms, self._prove_at_ms, self._beacon_at_ms,
            self._tail_at_ms,
        )  # fmt: skip
