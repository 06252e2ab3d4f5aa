"""The node: events in, frames out.

It hands each event to the part that it concerns. What it keeps itself is its standing in the mesh: asking for
a parent, answering a roll call, and passing on an alert.
"""

from random import Random

from meshjoin.deployment import BASE, Settings, Station, Values
from meshjoin.net.discovery import Discovery
from meshjoin.net.dissemination import NO_PLAN, Dissemination
from meshjoin.net.flooding import Flooding
from meshjoin.net.guests import Guests
from meshjoin.net.link import PING_TRIES
from meshjoin.net.neighbours import ALERTED_MS
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Flash, Outbox
from meshjoin.net.timing import ANSWER_TRIES, HELLO_PAUSE_MS, LONGEST_BURST_MS, PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.node import fragments
from meshjoin.node.alerts import Alerts
from meshjoin.node.collection import Collection
from meshjoin.node.detours import Detours
from meshjoin.node.footprint import fixed_bytes
from meshjoin.node.health import HealthNews
from meshjoin.node.log import Log
from meshjoin.node.ration import Ration, Use
from meshjoin.node.replies import Replies
from meshjoin.node.source import Source
from meshjoin.node.survey import SavedSurvey
from meshjoin.node.waves import as_copies
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.keyring import Keyring
from meshjoin.wire.seal import sealed_ms

FIRST_PLEA_MS, LAST_PLEA_MS = 30_000, 120_000  # between requests for a parent, doubling
IDLE_PLEA_MS = 1_920_000  # up to which that goes on while no query runs, as the base may be resting
FIRST_PLEA_TRIES = 20  # after a late start, or after a first route has been found
COMMISSIONING_MS = 240_000  # after the survey, before a node asks for one


class Node:
    def __init__(
        self,
        station: Station,
        settings: Settings,
        key: bytes | Keyring,
        flash: Flash,
        now_ms: int,
        seed: int,
        log: Log | None = None,
    ) -> None:
        """`seed` stands for the chip's generator of random numbers. `log` is open already, if it is given."""
        self._node, self._settings = station.node, settings
        self.outbox = Outbox()
        self.memory = Memory(settings.hardware.ram_bytes, fixed_bytes(settings))
        self._transport = transport = Transport(
            station.node, settings, key, self.outbox, self.memory, Random(seed), now_ms
        )
        self._plans = Dissemination(transport, flash, settings.hardware.flash_bytes)
        self._flooding = Flooding(transport, lambda: self._plans.advertised)
        self._guests = Guests(transport, self._flooding.version)
        self._survey = survey = SavedSurvey(flash, settings.hardware.flash_bytes)
        self._discovery = Discovery(
            transport, self._flooding, now_ms, lambda heard: survey.save(heard, self._plans.newest.size_bytes)
        )
        self._ration = Ration(settings, now_ms)
        self._detours = Detours(transport, self._discovery, self._ration)
        self._replies = Replies(transport, self._detours)
        table = settings.tables.get(station.kind)
        self._source = None
        if table:
            log = log or Log(flash, table, settings.hardware.flash_bytes, now_ms)
            self._source = Source(log, transport, table.period_ms, list(settings.tables).index(station.kind))
        self.collection = Collection(transport, self._source, self._detours, now_ms)
        transport.on_stale = self.collection.rescue
        self._version = NO_PLAN
        # Orders may overtake each other.
        self._ordered_ms = dict.fromkeys(("parent", "awake", "band"), now_ms)
        timing = transport.timing
        is_late = self._discovery.is_soliciting
        self._plead_at_ms = (
            now_ms + FIRST_PLEA_TRIES * timing.try_ms if is_late else timing.surveyed_ms + COMMISSIONING_MS
        )
        self._plea_gap_ms = FIRST_PLEA_MS
        self._answer_at_ms = self._check_at_ms = self._look_at_ms = NEVER
        self._owes_hello, self._owes_status, self._compare_at_ms = False, False, now_ms
        self._is_hello_spread = False  # the one that it owes is among the whole mesh's
        self._alerts = Alerts(transport)
        self._health = HealthNews(
            transport, self.collection, self._detours, self._ration, self._source, settings, now_ms
        )
        self._follow_plan(now_ms)
        self.wake_at_ms = now_ms

    @property
    def peak_ram_bytes(self) -> int:
        return self.memory.peak_bytes

    @property
    def rejected_frames(self) -> int:
        return self._transport.rejected_frames

    @property
    def repeated_frames(self) -> int:
        return self._transport.repeated_frames

    def on_sample(self, now_ms: int, values: Values | None) -> None:
        if self._source:
            self._source.on_sample(now_ms, values)
            if values and (facts := self._source.send_ahead(now_ms, values)):
                self.collection.send_up(now_ms, facts, 0)
                self._rearm()

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._ration.read_gauge(now_ms, battery_mj)
        if self._ration.is_spent(now_ms, Use.RETRIES):
            self._detours.withdraw_news(now_ms)
        self._health.tell_of_battery(now_ms, battery_mj)
        if self.memory.is_awaited_by_plan:
            self._follow_plan(now_ms)
        self._do_what_is_due(now_ms)

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        data = self._transport.on_frame(now_ms, frame)
        if data is None:
            self.wake_at_ms = min(self.wake_at_ms, self._transport.wake_at_ms)
            return
        if self.wake_at_ms <= now_ms or self._transport.has_seen_burst:
            self._do_what_is_due(now_ms)
        try:
            if data:
                self._on_message(now_ms, frame, self._transport.decode(now_ms, frame, data))
            elif frame.dst != BROADCAST:
                self.collection.children.on_progress(now_ms, frame.src)
        except Malformed:
            self._transport.rejected_frames += 1
        self.collection.children.on_contact(now_ms, frame.src)
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        for message, tries in self._transport.on_sent(now_ms, dst, acked):
            self._on_undelivered(now_ms, dst, message, m.Broken(self._node, dst, tries == PING_TRIES))
        if self._transport.stalled is not None:
            self._on_stall(now_ms, dst)
        if acked:
            self.collection.children.on_contact(now_ms, dst)
        if acked and self._discovery.on_acknowledged(dst):
            self._detours.post(now_ms, [self._hello()])
        if dst == BROADCAST:
            self._plans.serve(now_ms)
        elif not self._transport.is_busy(dst):
            self.collection.on_idle(now_ms, dst)
        self._detours.on_sent(now_ms)
        self._rearm()

    def _do_what_is_due(self, now_ms: int) -> None:
        self._ration.has_poor_links |= self._transport.has_seen_burst or self._transport.is_bursty(now_ms)
        if self._transport.has_seen_burst:
            self._health.tell_of_burst(now_ms)
        if self._plead_at_ms <= now_ms:
            self._plead(now_ms)
        if self._look_at_ms <= now_ms:
            self._look_for_a_way_out(now_ms)
        if self._check_at_ms <= now_ms:
            self._check_parent(now_ms)
        if self._answer_at_ms <= now_ms:
            keyed = self._transport.rekeying.statement() if self._owes_status else []
            self._detours.post(now_ms, [self._answer(now_ms), *keyed])
            self._answer_at_ms, self._owes_hello, self._owes_status = NEVER, False, False
        if self._alerts.wake_at_ms <= now_ms:
            self._alerts.on_timer(now_ms)
        if self.collection.health_at_ms <= now_ms:
            self._health.tell_in_turn(now_ms)
        if self.collection.children.wake_at_ms <= now_ms or self.collection.wake_at_ms <= now_ms:
            self.collection.on_timer(now_ms)
        if self._detours.parking.wake_at_ms <= now_ms:
            self.collection.send_up(now_ms, self._detours.parking.on_timer(now_ms), 0)
        if self._plans.serve_at_ms <= now_ms:
            self._plans.serve(now_ms)
        if self._plans.wake_at_ms <= now_ms and (server := self._plans.doubted_server) is not None:
            self._compare_plans(now_ms, server)
        if self._plans.wake_at_ms <= now_ms and self._plans.wants_another_holder:
            self._discovery.look(now_ms)
        for part in (
            self._transport,
            self._flooding,
            self._guests,
            self._detours,
            self._discovery,
            self._plans,
            self._replies,
        ):
            if part.wake_at_ms <= now_ms:
                part.on_timer(now_ms)
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            self._transport.wake_at_ms, self._discovery.wake_at_ms, self._plans.wake_at_ms,
            self._replies.wake_at_ms, self._detours.wake_at_ms, self.collection.wake_at_ms,
            self.collection.children.wake_at_ms, self._plead_at_ms, self._answer_at_ms,
            self._alerts.wake_at_ms, self.collection.health_at_ms, self._flooding.wake_at_ms,
            self._plans.serve_at_ms, self._detours.parking.wake_at_ms, self._check_at_ms, self._look_at_ms,
            self._guests.wake_at_ms,
        )  # fmt: skip

    def _on_message(self, now_ms: int, frame: Frame, message: m.Message) -> None:
        src, collection = frame.src, self.collection
        match message:
            case m.Wave():
                collection.on_wave(now_ms, sealed_ms(now_ms, frame), src, message)
                if message.packed and message.packed.checksum != self._version.checksum and not message.zone:
                    self._compare_plans(now_ms, src)
            case m.Chunk():
                self._on_chunk(now_ms, src, message)
            case m.Survey():
                self._discovery.on_survey(src, message)
            case m.Nack(received):
                collection.on_nack(now_ms, src, received)
            case m.Poll(packed):
                collection.on_poll(now_ms, src, packed)
            case m.Enrol(end_ms, due_ms):
                collection.children.enrol(now_ms, src, end_ms, due_ms)
                collection.reschedule(now_ms)
                collection.on_timer(now_ms)
            case m.Upward() if src == collection.parent:  # each takes the other for its parent
                self._detours.post(now_ms, [*message.facts, m.Unplaced(self._node)])
            case m.Upward():
                collection.on_upward(now_ms, message)
            case m.Detour():
                self._detours.on_detour(now_ms, src, message._replace(facts=collection.adopt(message.facts)))
            case m.Reply():
                self._replies.add(now_ms, src, message)
            case m.Dispatch():
                self._on_dispatch(now_ms, src, message)
            case m.Beacon():
                self._on_beacon(now_ms, frame, message)
            case m.Alert():
                self._on_alert(now_ms, message)
            case m.Wake() if self._source:
                self._source.wake(now_ms)
                collection.reschedule(now_ms)
            case m.Solicit(has_route):
                self._discovery.on_solicit(now_ms, src, message, frame.dst != BROADCAST)
                if frame.dst == BROADCAST and (src == BASE or not has_route):
                    collection.on_reboot(now_ms, src)
                    if self._source:
                        self._source.on_reboot(src)
            case m.FloodedRequest():
                self._on_segment(now_ms, src, message)
            case m.Fetch():
                self._plans.on_fetch(now_ms, message, self._transport.neighbours.entry(src).cost == 0, src)

    def _on_undelivered(self, now_ms: int, dst: int, message: object, broken: m.Broken) -> None:
        self._ration.has_poor_links |= self._transport.neighbours.in_doubt > 1
        match message:
            case m.Dispatch(issued_ms):
                self._replies.add(now_ms, dst, m.Reply(issued_ms, True, [broken]))
            case m.Detour(_, setbacks, facts):
                self._detours.post(now_ms, as_copies(facts), setbacks + 1)
            case m.Reply(facts=facts) | m.Upward(facts=facts):
                self._detours.post(now_ms, as_copies(facts))
            case m.Poll():
                has_orphans = self.collection.children.give_up(now_ms, dst)
                if has_orphans:
                    self._on_alert(now_ms, m.Alert(dst))
                    self._detours.post(now_ms, [broken])
                elif has_orphans is not None:
                    self.collection.note(now_ms, [broken])
        if dst == self.collection.parent and isinstance(message, m.Wave | m.Enrol | m.Upward):
            if not self._transport.neighbours.is_alerted(dst, now_ms - ALERTED_MS):
                self._detours.post(now_ms, [broken])
            self.collection.on_parent_failure(now_ms)
        if isinstance(message, m.Wave):
            self.collection.rescue(now_ms, message)
        self.collection.on_timer(now_ms)

    def _on_stall(self, now_ms: int, dst: int) -> None:
        """What was on its way to the base takes another neighbour. A parent is still tried, for a verdict."""
        transport, self._transport.stalled = self._transport, None
        if not transport.neighbours.stall(now_ms, dst):
            return
        is_for_parent = dst == self.collection.parent and any(
            transport.holds(dst, k) for k in (m.Wave, m.Enrol)
        )
        for message in transport.take_back(dst, m.Detour | m.Upward | m.Reply):
            assert isinstance(message, m.Detour | m.Upward | m.Reply)
            setbacks = message.setbacks if isinstance(message, m.Detour) else 0
            self._detours.post(now_ms, as_copies(message.facts), setbacks + 1)
        if is_for_parent:
            self.collection.on_parent_stall(now_ms, dst)

    def _on_alert(self, now_ms: int, alert: m.Alert) -> None:
        """Nobody polls a relay whose parent has failed with it. So all who hear of a failure try theirs,
        unless every wave is acknowledged anyway."""
        if not self._alerts.on_alert(now_ms, alert.node):
            return
        if alert.node == self.collection.parent:
            self.collection.check_parent(now_ms)
        elif not self._transport.is_bursty(now_ms):
            self.collection.check_parent(now_ms, unless_heard_ms=now_ms - ALERTED_MS)

    def _on_beacon(self, now_ms: int, frame: Frame, beacon: m.Beacon) -> None:
        is_addressed, best = frame.dst != BROADCAST, self._transport.neighbours.best
        is_answer = is_addressed or beacon.hailed == self._node
        is_lost = is_answer and self.collection.parent is None and best(now_ms)[0] == m.NO_ROUTE
        is_new = self._discovery.on_beacon(now_ms, frame.src, beacon, is_addressed)
        self._guests.on_heard(now_ms, frame.src, beacon)
        if is_lost:
            self._plead_at_ms = min(
                self._plead_at_ms, now_ms + FIRST_PLEA_TRIES * self._transport.timing.try_ms
            )
        if is_new:
            self._on_flood(now_ms, beacon.flood)
        self._detours.on_route(now_ms)
        self._on_version(now_ms, frame.src, beacon, frame.wants_ack)

    def _on_version(self, now_ms: int, src: int, beacon: m.Beacon, is_compared: bool) -> None:
        plans, version = self._plans, beacon.version
        if plans.on_version(now_ms, src, version, beacon.tail):
            self._discovery.pass_on(now_ms, plans)
        elif (
            is_compared
            and version.stamp_s < plans.held.stamp_s
            and version.zone == plans.held.zone == plans.zone
        ):
            self._compare_plans(now_ms, src)
        self._follow_plan(now_ms)

    def _on_flood(self, now_ms: int, flood: m.Flood) -> None:
        """In a roll call the farthest answer first, so that each node sends one packet for all behind it."""
        self._detours.on_flood(now_ms)
        if now_ms - 1000 * flood.stamp_s >= PACKET_LIFE_MS:
            flood = m.Flood(flood.stamp_s)
        self._is_hello_spread = flood.hellos_over_s > 0 or (self._is_hello_spread and self._owes_hello)
        if flood.is_replay and self._is_hello_spread and now_ms > self._settings.warmup_ms:
            self._answer_at_ms += HELLO_PAUSE_MS
        if flood.roll_call or flood.is_replay or self._flooding.has_missed_one:
            self._check_at_ms = now_ms + ANSWER_TRIES * self._transport.timing.crowded_ms
        if flood.roll_call or self._flooding.has_missed_one:
            self._answer_in_turn(now_ms, flood.roll_call, 1000 * flood.hellos_over_s)
            self._owes_status |= flood.roll_call > 0
            is_stranger = self._discovery.owes_survey and self.collection.parent is None
            self._owes_hello |= flood.hellos_over_s > 0 or is_stranger

    def _answer_in_turn(self, now_ms: int, farthest_etx: int, spread_ms: int = 0) -> None:
        self._detours.news_held_until_ms = turn_ms = now_ms + self._turn_ms(now_ms, farthest_etx)
        if (
            not self._owes_hello or spread_ms
        ):  # a hello keeps its moment, as all at once would fill the channel
            self._answer_at_ms = turn_ms + self._transport.random.randrange(spread_ms + 1)

    def _check_parent(self, now_ms: int) -> None:
        """A moment after a flood. A parent that has passed it on is alive, and has a way to the base."""
        self._check_at_ms, neighbours = NEVER, self._transport.neighbours
        known = neighbours.table.get(self.collection.parent)  # type: ignore[arg-type]
        if self._flooding.has_missed_one or not known or known.failures or known.flood_s < neighbours.flood_s:
            self.collection.check_parent(now_ms)

    def _turn_ms(self, now_ms: int, farthest_etx: int) -> int:
        own_etx = self._transport.neighbours.best(now_ms)[0] // m.COST_STEPS
        return self._transport.timing.turn_ms(farthest_etx - own_etx)

    def _hello(self) -> m.Hello:
        return self._survey.recalled_in(self._discovery.hello())

    def _answer(self, now_ms: int) -> m.Fact:
        if self._owes_hello:
            return self._hello()
        source = self._source
        status = source.status(now_ms) if source and self._owes_status else None
        return status or (source and source.presence()) or m.Alive(self._node)

    def _on_segment(self, now_ms: int, src: int, segment: m.FloodedRequest) -> None:
        self._guests.on_heard(now_ms, src, segment)
        if self._flooding.on_heard(now_ms, src, segment.cost, segment.flood):
            self._on_flood(now_ms, segment.flood)
        if self._flooding.on_segment(now_ms, src, segment):
            self._answer_segment(now_ms, segment)
        self._discovery.consider_proving(now_ms, src)

    def _answer_segment(self, now_ms: int, segment: m.FloodedRequest) -> None:
        source, detours = self._source, self._detours
        if segment.is_for_presence:
            if source.is_named_by(segment) if source else segment.farthest:
                self._answer_in_turn(now_ms, segment.farthest)
            elif segment.farthest:
                detours.news_held_until_ms = now_ms + self._turn_ms(now_ms, segment.farthest)
            return
        if segment.farthest:
            detours.batches_held_until_ms = now_ms + self._turn_ms(now_ms, segment.farthest)
        if source:
            wait_ms = ANSWER_TRIES * self._transport.timing.crowded_ms
            detours.post(now_ms, source.answer_segment(now_ms, segment), wait_ms=wait_ms)
            if segment.farthest:
                self.collection.reschedule(now_ms)

    def _compare_plans(self, now_ms: int, neighbour: int) -> None:
        """Whichever of the two has the older one will fetch the other's."""
        if self._transport.holds(neighbour, m.Beacon):
            return
        self._transport.deliver(
            now_ms, neighbour, self._flooding.beacon(now_ms)._replace(tail=self._plans.tail)
        )

    def _follow_plan(self, now_ms: int) -> None:
        held, before = self._plans.held, self._version
        if not self.memory.make_room_for_plan(held.size_bytes):
            return
        self._version = held
        if held[1:] != before[1:]:
            try:
                plan = fragments.load(self._plans.read(), self._settings)
            except Malformed:
                plan = None
            self.memory.hold_plan(held.size_bytes)
            self._ration.is_idle = plan is not None and not plan.running
            if not self._ration.is_idle and self._plea_gap_ms > LAST_PLEA_MS:
                self._plea_gap_ms = LAST_PLEA_MS
                self._plead_at_ms = now_ms + (self._plead_at_ms - now_ms) % LAST_PLEA_MS
            self.collection.follow(now_ms, plan)
            if self._source:
                self._source.follow(plan)
            self.collection.reschedule(now_ms)

    def _on_dispatch(self, now_ms: int, src: int, dispatch: m.Dispatch) -> None:
        if now_ms - dispatch.issued_ms > PACKET_LIFE_MS:
            return
        order, is_crossing = dispatch.branch.order, dispatch.branch.is_crossing
        self._plans.join(dispatch.branch.zone)
        self._replies.pass_on(
            now_ms, src, dispatch, self._obey(now_ms, dispatch.issued_ms, order) if order else []
        )
        if src == self.collection.parent:
            self.collection.is_parent_abroad = is_crossing
        if dispatch.zone != self._plans.zone:
            return
        if dispatch.parcels:
            self._open_parcels(now_ms, src, dispatch.parcels)
            return
        if order and order.parent is not None and not dispatch.branch.wants_reply:  # the move is unhurried
            self.collection.await_new_children(now_ms, dispatch.branch.height)
            if not dispatch.branch.onward:
                self.collection.note(now_ms, [m.Placed(self._node, dispatch.issued_ms)])
        is_other_plan = dispatch.plan_check != self._version.checksum % (1 << codec.PLAN_CHECK_BITS)
        is_other_plan |= self._version.zone != dispatch.zone  # it ignored the news, not knowing its zone
        if is_other_plan and not self._plans.is_fetching and now_ms >= self._compare_at_ms:
            self._compare_at_ms = now_ms + PACKET_LIFE_MS
            self._discovery.solicit(now_ms) if is_crossing else self._compare_plans(now_ms, src)

    def _open_parcels(self, now_ms: int, src: int, parcels: tuple[bytes, ...]) -> None:
        """The base brings a plan so, where no gateway of the zone can."""
        for parcel in parcels:
            match message := self._transport.read(now_ms, now_ms, parcel):
                case m.Beacon():
                    self._on_version(now_ms, src, message, False)
                case m.Chunk():
                    self._on_chunk(now_ms, src, message)

    def _on_chunk(self, now_ms: int, src: int, chunk: m.Chunk) -> None:
        if self._plans.on_chunk(now_ms, src, chunk):
            self._discovery.pass_on(now_ms, self._plans)
        self._follow_plan(now_ms)

    def _obey(self, now_ms: int, issued_ms: int, order: m.Order) -> list[m.Fact]:
        source, fresh = self._source, set()
        for part, ordered_ms in self._ordered_ms.items():
            if getattr(order, part) is not None and issued_ms >= ordered_ms:
                self._ordered_ms[part] = issued_ms
                fresh.add(part)
        if "parent" in fresh:
            self.collection.parent, self._plea_gap_ms, self._plead_at_ms = order.parent, FIRST_PLEA_MS, NEVER
        if source and "awake" in fresh:
            source.wake(now_ms) if order.awake else source.sleep(now_ms)
        if source and "band" in fresh:
            source.take_band(issued_ms, order.band or ())
        if (source and order.request and source.linger(now_ms, order.request)) or fresh:
            self.collection.reschedule(now_ms)
        if source and order.misses_times:
            source.keep_times(now_ms)
        facts = source.answer(now_ms, order.request) if source and order.request else []
        facts += [self._hello()] if order.introduce else []
        facts += [m.Placed(self._node, issued_ms)] if order.ping and order.parent is not None else []
        if order.wants_reply and not facts:
            return [self._health.status(now_ms), *self._transport.rekeying.statement()]
        return facts

    def _plead(self, now_ms: int) -> None:
        """Until it has a parent, and ever more rarely. If that goes unheeded, the base may lack its links."""
        is_unheeded = self._plea_gap_ms >= LAST_PLEA_MS
        hello: list[m.Fact] = [self._hello()] if is_unheeded and not self._discovery.is_surveyed else []
        if not self._ration.is_spent(now_ms, Use.PLEAS):
            self._detours.post(now_ms, [m.Unplaced(self._node), *hello])
        self._plead_at_ms = now_ms + self._plea_gap_ms
        can_wait = self._ration.is_idle and self._discovery.is_surveyed
        self._plea_gap_ms = min(2 * self._plea_gap_ms, IDLE_PLEA_MS if can_wait else LAST_PLEA_MS)
        if hello:
            self._look_at_ms = min(self._look_at_ms, now_ms + 1)

    def _look_for_a_way_out(self, now_ms: int) -> None:
        """Once in each round in which it speaks, as the base may be counting on it to announce its return.
        If it booted in a district that was cut off, it knows none of the neighbours that lead out."""
        is_waiting = self._source is not None and self.collection.parent is None
        self._look_at_ms = self._source.next_end_ms(now_ms) if self._source and is_waiting else NEVER
        if self._look_at_ms != NEVER and now_ms - 1000 * self._flooding.flood.stamp_s > LONGEST_BURST_MS:
            self._discovery.look(now_ms)
