"""A gateway's end of the network: the same stack as a node's, with the base above it instead of a parent."""

from collections.abc import Callable, Iterator, Sequence
from random import Random

from meshjoin.deployment import BASE, Settings
from meshjoin.gateway.hearing import Hearing
from meshjoin.gateway.interface import FETCHING_MS, Arrival, flood_after
from meshjoin.net.children import Children
from meshjoin.net.discovery import Discovery
from meshjoin.net.dissemination import Dissemination, plan_area_bytes
from meshjoin.net.flooding import Flooding
from meshjoin.net.guests import Guests
from meshjoin.net.link import PING_TRIES, TRIES
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Mac
from meshjoin.net.transport import Transport
from meshjoin.node.detours import PACKET_FRAMES
from meshjoin.node.fragments import Fragments
from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch
from meshjoin.wire.bits import Malformed
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.keyring import Keyring
from meshjoin.wire.plan import zone_of
from meshjoin.wire.seal import sealed_ms

RAM_BYTES = 1 << 26


class PlanArea:
    """Holds the query plan where a node has flash."""

    def __init__(self, size_bytes: int) -> None:
        self._bytes = bytearray(size_bytes)

    def read(self, offset: int, length: int) -> bytes:
        return bytes(self._bytes[offset : offset + length])

    def write(self, offset: int, data: bytes) -> None:
        self._bytes[offset : offset + len(data)] = data

    def sync(self) -> None:
        pass


class Radio:
    """A `Gateway`."""

    is_connected = True

    def __init__(
        self,
        settings: Settings,
        key: bytes | Keyring,
        mac: Mac,
        now_ms: int,
        seed: int,
        log: bytes,
        on_later_life: Callable[[], None],
        node: int = BASE,
        plan_area: PlanArea | None = None,
    ) -> None:
        """`log` is the stored query plan. If a neighbour holds another, this base cannot have made it: then
        `on_later_life` is called, and that plan is fetched, so that the next one can be added to it."""
        self._transport = transport = Transport(
            node, settings, key, mac, Memory(RAM_BYTES), Random(seed), now_ms
        )
        flash_bytes, transport.rekeying.is_gateway = settings.hardware.flash_bytes, True
        transport.neighbours.is_root, self._is_one_of_several = True, settings.has_gateways
        self._plans = Dissemination(
            transport, plan_area or PlanArea(plan_area_bytes(flash_bytes)), flash_bytes
        )
        if log and not self._plans.held.size_bytes:
            self._plans.publish(0, log, zone_of(log))
        self._flooding = Flooding(transport, lambda: self._plans.held)
        self._guests = Guests(transport, self._flooding.version)
        self._discovery = Discovery(transport, self._flooding, now_ms)
        self._children = Children(transport)
        self._hearing = Hearing(transport)
        self._plan: Fragments | None = None
        self._rival: tuple[int, m.Version] | None = None  # a later version, and when it was first heard of
        self._on_later_life = on_later_life
        self.survey_frames: list[tuple[int, int]] = []
        self._started_ms, self.timing = now_ms, transport.timing
        self.batch_frame_ms = self._ordered_s = 0
        self.heard_flood = m.Flood(0)
        self.last_frame_ms = self.last_heard_ms = now_ms

    @property
    def wake_at_ms(self) -> int:
        return min(
            self._transport.wake_at_ms, self._flooding.wake_at_ms, self._discovery.wake_at_ms,
            self._children.wake_at_ms, self._plans.wake_at_ms, self._hearing.wake_at_ms,
            self._guests.wake_at_ms,
        )  # fmt: skip

    @property
    def rejected_frames(self) -> int:
        return self._transport.rejected_frames

    @property
    def repeated_frames(self) -> int:
        return self._transport.repeated_frames

    @property
    def is_soliciting(self) -> bool:
        return self._discovery.is_soliciting or self._hearing.is_deaf

    @property
    def log(self) -> bytes:
        return self._plans.read()

    @property
    def is_fetching(self) -> bool:
        return self._plans.is_fetching

    @property
    def fetched_ms(self) -> int:
        """When it last got a chunk that it lacked, or 0."""
        return self._plans.progress_ms

    @property
    def flood_s(self) -> int:
        """The stamp of its own latest flood."""
        return self._flooding.flood.stamp_s

    @property
    def is_bypassed(self) -> bool:
        """Whether the base has flooded its zone or sent a dispatch by another gateway, since this one's
        latest flood."""
        return self._ordered_s > self.flood_s

    @property
    def plan(self) -> Fragments | None:
        return self._plan

    @property
    def bulletins(self) -> tuple[bytes, ...]:
        return self._transport.rekeying.bulletins

    def revoke(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        self._transport.take_bulletin(now_ms, bulletin, age_ms)

    def is_catching_up(self, now_ms: int) -> bool:
        idle_ms = now_ms - max(self._started_ms, self.fetched_ms)
        return self._discovery.is_soliciting or (self.is_fetching and idle_ms < FETCHING_MS)

    def hello(self) -> m.Hello:
        return self._discovery.hello()

    def due_ms(self, end_ms: int) -> int | None:
        return self._children.due_ms(end_ms)

    def next_end_ms(self, after_ms: int) -> int:
        """Of the first later round in which a child is expected, or NEVER."""
        return self._children.next_end_ms(after_ms)

    def note_rejected(self) -> None:
        self._transport.rejected_frames += 1

    def publish(self, now_ms: int, plan: Fragments, log: bytes) -> None:
        self._plan = plan
        if self._plans.held != self._plans.newest or log != self.log or not self._plans.held.stamp_s:
            self._plans.publish(max(now_ms // 1000, self._plans.newest.stamp_s + 1), log, plan.zone)
            self._discovery.pass_on(now_ms, self._plans)

    def confirm_plan(self, now_ms: int, as_of_ms: int) -> None:
        """The base had published no other by then. So a later version that was about is from an earlier life,
        and must not win. Until that is known, it may be one that another gateway was given first."""
        if self._rival and self._rival[0] <= as_of_ms:
            (_, version), self._rival, held = self._rival, None, self._plans.held
            if version != held and version.stamp_s >= held.stamp_s:
                self._plans.publish(max(now_ms // 1000, version.stamp_s + 1), self.log, held.zone)
                self._discovery.pass_on(now_ms, self._plans)

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> m.Flood:
        return flood_after(self.flood_s, now_ms, is_bursty, is_thorough)

    def flood(self, now_ms: int, flood: m.Flood, segments: Sequence[m.FloodedRequest] = ()) -> None:
        if not self._transport.neighbours.is_foreign(flood.zone):
            self._flooding.start(now_ms, flood, segments)
            return
        for segment in segments:
            self._guests.carry(now_ms, segment)
        if not segments:
            self._guests.carry(now_ms, m.Beacon(0, flood, self._plans.held))

    def send(self, now_ms: int, node: int, dispatch: m.Dispatch, gateway: int = BASE) -> None:
        self._transport.deliver(
            now_ms, node, dispatch, PING_TRIES if dispatch.is_ping and dispatch.branch.order else TRIES
        )

    def on_timer(self, now_ms: int) -> None:
        if self._hearing.wake_at_ms <= now_ms:
            self._hearing.on_timer(now_ms)
        if self._guests.wake_at_ms <= now_ms:
            self._guests.on_timer(now_ms)
        if self._plans.wake_at_ms <= now_ms and self._plans.wants_another_holder:
            self._discovery.look(now_ms)
        for part in (self._transport, self._flooding, self._discovery, self._children, self._plans):
            if part.wake_at_ms <= now_ms:
                part.on_timer(now_ms)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> Iterator[m.Broken]:
        for message, tries in self._transport.on_sent(now_ms, dst, acked):
            has_orphans = isinstance(message, m.Poll) and self._children.give_up(now_ms, dst)
            if has_orphans:
                self._transport.broadcast(now_ms, m.Alert(dst))
                self._transport.broadcast(now_ms, m.Alert(dst))
            if has_orphans is not None and not isinstance(message, m.Beacon):
                yield m.Broken(self._transport.node, dst, tries == PING_TRIES)
            if self._is_one_of_several:
                self._hearing.doubt(now_ms)
        if dst == BROADCAST:
            self._plans.serve(now_ms)

    def on_frame(self, now_ms: int, frame: Frame) -> Arrival | None:
        """None unless the frame is genuine and new."""
        if (data := self._transport.on_frame(now_ms, frame)) is None:
            return None
        self.last_heard_ms = now_ms
        self._hearing.on_heard()
        if frame.dst != BROADCAST:
            self.last_frame_ms = now_ms
            if not data and self._transport.latest_part > PACKET_FRAMES:
                self.batch_frame_ms = now_ms
        try:
            if data:
                return self._on_message(
                    now_ms, frame, self._transport.decode(now_ms, frame, data)
                ) or Arrival([])
            if frame.dst != BROADCAST:
                self._children.on_progress(now_ms, frame.src)
        except Malformed:
            self.note_rejected()
        return Arrival([])

    def _on_message(self, now_ms: int, frame: Frame, message: m.Message) -> Arrival | None:
        src, plan = frame.src, self._plan
        match message:
            case m.Wave():
                batch = self._children.on_wave(
                    now_ms, sealed_ms(now_ms, frame), src, message, plan, plan.checksum if plan else 0
                )
                if isinstance(batch, Batch):
                    return Arrival(message.notes, batch)
                return Arrival([*message.notes, batch]) if batch else None
            case m.Upward(facts=facts) | m.Detour(facts=facts):
                return Arrival(facts, is_detour=isinstance(message, m.Detour))
            case m.Reply(facts=facts):
                return Arrival(facts, reply=message)
            case m.Dispatch(issued_ms):
                self._ordered_s = max(self._ordered_s, issued_ms // 1000)
            case m.Enrol(end_ms, due_ms):
                self._children.enrol(now_ms, src, end_ms, due_ms)
            case m.Survey():
                self._discovery.on_survey(src, message)
                into_ms = now_ms - self.timing.survey_from_ms
                self.survey_frames += [(into_ms, src)] if 0 <= into_ms < self.timing.survey_ms else []
            case m.Solicit():
                self._discovery.on_solicit(now_ms, src, message, frame.dst != BROADCAST)
            case m.Fetch():
                self._plans.on_fetch(now_ms, message)
            case m.Chunk() if plan is None:
                self._plans.on_chunk(now_ms, src, message)
            case m.FloodedRequest(cost, flood):
                self._note_flood(now_ms, src, message)
                self._flooding.on_heard(now_ms, src, cost, flood)
            case m.Beacon():
                self._on_beacon(now_ms, frame, message)
        return None

    def _note_flood(self, now_ms: int, src: int, message: m.Beacon | m.FloodedRequest) -> None:
        self.heard_flood = max(self.heard_flood, message.flood)
        self._guests.on_heard(now_ms, src, message)
        if not self._transport.neighbours.is_foreign(message.flood.zone):
            self._ordered_s = max(self._ordered_s, message.flood.stamp_s)

    def _on_beacon(self, now_ms: int, frame: Frame, beacon: m.Beacon) -> None:
        version, plans = beacon.version, self._plans
        self._discovery.on_beacon(now_ms, frame.src, beacon, frame.dst != BROADCAST)
        self._note_flood(now_ms, frame.src, beacon)
        if self._plan is None and not plans.newest.size_bytes and version.size_bytes:
            plans.join(version.zone)  # most likely its own, and the base will say
        if version.zone != plans.zone:
            return
        if self._plan is None and version.size_bytes:
            plans.on_version(now_ms, frame.src, version)
            if plans.is_fetching:
                self._on_later_life()
        elif version != plans.held and version.stamp_s >= plans.held.stamp_s and self._plan:
            if self._is_one_of_several and version[1:] == plans.held[1:]:  # another has stamped it later
                plans.publish(version.stamp_s, self.log, version.zone)
            elif not self._rival or self._rival[1] < version:
                self._rival = now_ms, version
            if not self._is_one_of_several:
                self.confirm_plan(now_ms, now_ms)
        is_heeded = version in (plans.held, plans.newest, self._rival and self._rival[1])
        if frame.wants_ack and not is_heeded and not self._transport.holds(frame.src, m.Beacon):
            self._transport.deliver(
                now_ms, frame.src, self._flooding.beacon(now_ms)._replace(tail=plans.tail)
            )
