"""A gateway's program: a `Radio` that takes its orders from a wire, and tells a base what it has heard.

It keeps the tree's root going whether a base is there or not, so the mesh cannot tell that one restarts.
What the rounds bring waits here until a base has committed it. That only saves asking the nodes again:
their logs remain the truth, so a gateway may lose its buffer, and may tell the same thing twice.
One of several that has no session, and hears of a flood which it did not start, knows that the base is
running and that its own wire is cut. It then runs as an ordinary relay, until it has a session again.
Like a node's program, it does no I/O and reads no clock.
"""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from random import Random

from meshjoin.deployment import BASE, GATEWAY, Settings, Station
from meshjoin.gateway import messages as g
from meshjoin.gateway.interface import Arrival
from meshjoin.gateway.kept import Kept, Safe
from meshjoin.gateway.radio import PlanArea, Radio
from meshjoin.net.dissemination import plan_area_bytes, plan_room_bytes
from meshjoin.net.ports import NEVER, Outbox
from meshjoin.net.timing import usual_shape
from meshjoin.node import fragments
from meshjoin.node.program import Node
from meshjoin.node.waves import pack
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Keyring

BUFFER_BYTES = 1 << 18  # a serial line at 115,200 bit/s carries it in 25 s. The oldest packets go first
ORDER_LIFE_MS = 5_000  # either side of the gateway's clock. By then the base has other plans for the channel
LINKS_EVERY_MS = 1_000  # at most
DIALLING_MS = 3_000  # after a boot or a session's end, before it concludes anything from having none
UNNOTICED_MS = 6_500  # for which a wire may have been cut, when the session ends
MOST_AWAITED = 8
MOST_SURVEY_FRAMES = 20_000  # so that they fit one message
_HEARD_BYTES = 23  # on the wire, besides its packet


class GatewayProgram:
    def __init__(
        self,
        settings: Settings,
        key: bytes | Keyring,
        now_ms: int,
        seed: int,
        kept: Kept,
        keep: Callable[[Kept], None],
        node: int = BASE,
    ) -> None:
        """`keep` returns once that is durable."""
        self.outbox = Outbox()
        self.boot = Random(f"boot/{seed}").getrandbits(64)
        self._safe = Safe(kept, keep)
        self.stale_orders = 0
        self._settings, self._shape = settings, usual_shape(settings)
        self._node, self._key, self._seeds = node, key, Random(f"roles/{seed}")
        self._plan_area = PlanArea(plan_area_bytes(settings.hardware.flash_bytes))
        self._radio = self._as_root(now_ms, seed)
        self._relay: Node | None = None  # which runs instead of the radio
        self._alone_ms = now_ms  # since when it has had no session
        self._unpublished: fragments.Fragments | None = None
        self._is_opening = False  # nothing has come in this session yet
        self._buffer, self._buffer_bytes, self._number = deque[g.Heard](), 0, 0
        self._orders = deque[g.Flood | g.Send]()  # from a base whose clock is ahead
        self._unsent: list[g.Message] | None = None  # while there is a session
        self._told: dict[type, g.Message] = {}
        self._state_at_ms = self._links_at_ms = self._tick_ms = NEVER
        self.wake_at_ms = now_ms

    @property
    def kept(self) -> Kept:
        return self._safe.kept

    @property
    def rejected_frames(self) -> int:
        return self._radio.rejected_frames

    @property
    def is_relaying(self) -> bool:
        return self._relay is not None

    def on_welcome(self, now_ms: int, welcome: g.Welcome) -> bool:
        """Returns whether the session may go on. A base that has been superseded is not obeyed."""
        if welcome.generation < self.kept.generation:
            return False
        self._safe.note(self.kept._replace(generation=welcome.generation))
        if self._relay:
            self._relay, self._radio = None, self._as_root(now_ms, self._seeds.getrandbits(63))
        self._tick_ms, self._is_opening = max(welcome.tick_ms, 1), True
        self._unsent, self._told = [*self._safe.show(), *self._buffer], {}
        self._orders.clear()
        self._state_at_ms = self._links_at_ms = now_ms
        self._rearm()
        return True

    def on_goodbye(self, now_ms: int) -> None:
        self._unsent, self._state_at_ms, self._alone_ms = None, NEVER, now_ms
        self._rearm()

    def on_message(self, now_ms: int, message: g.Message) -> None:
        match message:
            case g.Progress(at_ms, committed):
                self._radio.confirm_plan(now_ms, at_ms)
                while self._buffer and self._buffer[0].number <= committed:
                    self._forget_oldest()
            case g.Publish(plan) if len(plan) <= plan_room_bytes(self._settings.hardware.flash_bytes):
                with suppress(Malformed):
                    self._unpublished = fragments.load(plan, self._settings)
                    has_missed_it = self._is_opening and self._radio.plan and plan != self.kept.plan
                    self._safe.note(self.kept._replace(plan=plan))
                    if has_missed_it and self._settings.has_gateways:  # the others have spread it meanwhile
                        self._radio = self._as_root(now_ms, self._seeds.getrandbits(63))
            case g.Revoke(age_ms, bulletin):
                self._radio.revoke(now_ms, bulletin, age_ms)
            case g.Flood() | g.Send() if abs(message.at_ms - now_ms) > ORDER_LIFE_MS:
                self.stale_orders += 1
            case g.Flood() | g.Send():
                self._orders.append(message)
            case _ if (answer := self._safe.answer(message)) is not None:
                self._tell(answer)
        self._is_opening = False
        self._obey(now_ms)
        self._rearm()

    def take_messages(self, now_ms: int) -> list[g.Message]:
        """For the base. `State` comes last, so that no round seems to be in before its batches are."""
        if self._unsent is None:
            return []
        if bulletins := self._radio.bulletins:
            self._tell_if_new(g.Knows(bulletins))
        state, told = self._state(now_ms), self._told.get(g.State)
        if told and told[1:] == state[1:] and not self._unsent and now_ms < self._state_at_ms:
            return []
        has_changed = not told or told[1:3] != state[1:3]  # whether it is soliciting, or fetching
        if has_changed or self._links_at_ms <= now_ms:
            self._links_at_ms = now_ms + LINKS_EVERY_MS
            self._tell_if_new(g.Links(*self._radio.hello()[1:]))
            if not (self._settings.has_gateways and (state.is_soliciting or state.is_fetching)):
                self._tell_if_new(
                    g.Holds(self._radio.log)
                )  # the others may have spread a later one meanwhile
            if not state.is_soliciting:
                self._tell_if_new(g.Surveyed(tuple(self._radio.survey_frames[:MOST_SURVEY_FRAMES])))
        if state.is_fetching and self._radio.fetched_ms:
            self._tell_if_new(g.Fetched(self._radio.fetched_ms))
        self._tell_if_new(state)
        messages, self._unsent, self._state_at_ms = self._unsent, [], now_ms + self._tick_ms
        self._rearm()
        return messages

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        if self._step_down_at_ms <= now_ms:
            self._step_down(now_ms)
        if self._relay:
            self._relay.on_timer(now_ms, 1000 * self._settings.hardware.battery_j)
        else:
            self._radio.on_timer(now_ms)
            self._obey(now_ms)
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        if self._relay:
            self._relay.on_frame(now_ms, frame)
        elif arrival := self._radio.on_frame(now_ms, frame):
            heard = g.Heard(now_ms, 0, frame.src, b"")
            if packet := self._packet(now_ms, arrival):
                heard = self._buffered(heard._replace(packet=packet))
            self._tell(heard)
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        if self._relay:
            self._relay.on_sent(now_ms, dst, acked)
        else:
            for broken in self._radio.on_sent(now_ms, dst, acked):
                self._tell(g.Unreached(now_ms, broken.neighbour, broken.pinged))
        self._rearm()

    def _as_root(self, now_ms: int, seed: int) -> Radio:
        arguments = self._settings, self._key, self.outbox, now_ms, seed, self.kept.plan
        return Radio(*arguments, lambda: None, self._node, self._plan_area)

    @property
    def _step_down_at_ms(self) -> int:
        if self._unsent is not None or self._relay or not self._settings.has_gateways:
            return NEVER
        return self._alone_ms + DIALLING_MS if self._radio.is_bypassed else NEVER

    def _step_down(self, now_ms: int) -> None:
        """To its neighbours that is a reboot. The batches that the wire may have lost go on by air."""
        station, seed = Station(self._node, GATEWAY, 0, 0), self._seeds.getrandbits(63)
        self._relay = relay = Node(station, self._settings, self._key, self._plan_area, now_ms, seed)
        self._unpublished = None
        self._orders.clear()
        since_ms = max(self._alone_ms - UNNOTICED_MS, now_ms - self._settings.deadline_ms)
        for heard in (heard for heard in self._buffer if heard.at_ms >= since_ms):
            message = codec.decode(heard.packet, heard.at_ms, self._shape)
            assert isinstance(message, m.Upward | m.Detour | m.Reply)
            relay.collection.send_up(
                now_ms, [fact for fact in message.facts if isinstance(fact, m.Packed)], 0
            )

    def _packet(self, now_ms: int, arrival: Arrival) -> bytes:
        """Encodes an arrival as a relay would pass it on. A batch is packed, so that a base needs no other to
        read it."""
        facts, plan = list(arrival.facts), self._radio.plan
        if arrival.reply:
            return codec.encode(arrival.reply, now_ms)
        if arrival.is_detour:
            return codec.encode(m.Detour(0, 0, facts), now_ms)
        if arrival.batch and plan:
            facts.append(pack(arrival.batch, plan))
        return codec.encode(m.Upward(0, facts), now_ms) if facts else b""

    def _buffered(self, heard: g.Heard) -> g.Heard:
        self._number += 1
        self._buffer.append(heard := heard._replace(number=self._number))
        self._buffer_bytes += _HEARD_BYTES + len(heard.packet)
        while self._buffer_bytes > BUFFER_BYTES:
            self._forget_oldest()
        return heard

    def _forget_oldest(self) -> None:
        self._buffer_bytes -= _HEARD_BYTES + len(self._buffer.popleft().packet)

    def _obey(self, now_ms: int) -> None:
        """No order goes on the air before its own time, since nodes read its stamp as one of the past.

        One of several first learns from its neighbours whether the mesh has the plan already."""
        if self._unpublished and not (self._settings.has_gateways and self._radio.is_catching_up(now_ms)):
            self._radio.publish(now_ms, self._unpublished, self.kept.plan)
            self._unpublished = None
        while self._orders and (order := self._orders[0]).at_ms <= now_ms:
            self._orders.popleft()
            packets = order.packets if isinstance(order, g.Flood) else [order.packet]
            with suppress(Malformed):
                match order, [codec.decode(packet, order.at_ms, self._shape) for packet in packets]:
                    case g.Send(neighbour=node), [m.Dispatch() as dispatch] if node != self._node:
                        self._radio.send(now_ms, node, dispatch)
                    case g.Flood(), [m.Beacon(flood=flood), *rest]:
                        segments = [segment for segment in rest if isinstance(segment, m.FloodedRequest)]
                        self._radio.flood(now_ms, flood, segments)

    def _state(self, now_ms: int) -> g.State:
        radio, awaited = self._radio, list[tuple[int, int]]()
        end_ms = now_ms - 2 * radio.timing.longest_round_ms
        while len(awaited) < MOST_AWAITED and (end_ms := radio.next_end_ms(end_ms)) != NEVER:
            awaited.append((end_ms, radio.due_ms(end_ms) or 0))
        return g.State(
            now_ms,
            radio.is_soliciting or now_ms < radio.timing.surveyed_ms,
            radio.is_fetching,
            radio.last_heard_ms,
            radio.last_frame_ms,
            radio.batch_frame_ms,
            radio.flood_s,
            radio.heard_flood.stamp_s,
            radio.heard_flood.is_bursty,
            radio.rejected_frames % (1 << 32),
            radio.repeated_frames % (1 << 32),
            tuple(awaited),
        )

    def _tell(self, message: g.Message) -> None:
        if self._unsent is not None:
            self._unsent.append(message)

    def _tell_if_new(self, message: g.Message) -> None:
        if self._told.get(type(message)) != message:
            self._told[type(message)] = message
            self._tell(message)

    def _rearm(self) -> None:
        if self._relay:
            self.outbox += self._relay.outbox
            self._relay.outbox.clear()
            self.wake_at_ms = self._relay.wake_at_ms
            return
        order_ms = self._orders[0].at_ms if self._orders else NEVER
        self.wake_at_ms = min(self._radio.wake_at_ms, self._state_at_ms, order_ms, self._step_down_at_ms)
