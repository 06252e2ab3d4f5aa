"""A gateway at the end of a wire, as the base sees it: what it has last said, and what is to be said to it.

While there is no session it looks like a radio that hears nothing, and orders are lost as if on the air.
The base copes with that already. It does no I/O and reads no clock.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

from meshjoin.deployment import BASE, Settings
from meshjoin.gateway import messages as g
from meshjoin.gateway.interface import FETCHING_MS, Arrival, flood_after
from meshjoin.net.dissemination import NO_PLAN
from meshjoin.net.timing import PACKET_LIFE_MS, Timing, usual_shape
from meshjoin.node.fragments import Fragments, load
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.plan import zone_of

DIALLING_MS = 10_000  # that a base which has just started waits for its gateway, before it takes it for deaf
NEWS_MS = PACKET_LIFE_MS  # what was heard longer ago says nothing of the mesh's health now
HUNG_MS = 30_000  # with no `State`, which is due every 5 s. Its wire may well go on pinging
LONGEST_POLL_MS = 5_000  # a longer gap is the base's own stall, and says nothing of the gateway
AHEAD_MS = 5_000  # that a stamp may be of the base's clock
_NEWS = (m.Alive, m.Battery, m.Broken, m.Degraded, m.Placed, m.Present, m.Burst, m.Status)


class Listener(Protocol):
    def on_arrival(self, now_ms: int, neighbour: int, arrival: Arrival) -> None: ...

    def on_unreached(self, now_ms: int, broken: m.Broken) -> None: ...


class RemoteGateway:
    """A `Gateway`."""

    def __init__(
        self, settings: Settings, now_ms: int, log: bytes, on_later_life: Callable[[], None], node: int = BASE
    ) -> None:
        self.node = node
        self.timing, self._shape, self._settings = Timing.of(settings), usual_shape(settings), settings
        self.log, self._on_later_life = log, on_later_life
        self.last_heard_ms = self.last_frame_ms = self._started_ms = now_ms
        self._fetched_ms = now_ms  # when this boot was met, or last got a chunk of the plan
        self.batch_frame_ms = self.rejected_frames = self.repeated_frames = 0
        self.heard_flood = m.Flood(0)
        self.bulletins: tuple[bytes, ...] = ()
        self.survey_frames: list[tuple[int, int]] = []
        self.state: g.State | None = None
        """The latest of this session."""
        self._silent_ms, self._polled_ms = (
            0,
            now_ms,
        )  # how long the base has listened for a `State`, and until when
        self.emulated_ms: tuple[int, int] | None = None
        """If its mesh is emulated: since when, and when it was last heard."""
        self._links = g.Links(False, ())
        self._is_dialling, self._has_published, self._flood_s = True, False, 0
        self._boot: int | None = None
        self._boot_before: int | None = None
        self.twin_ms: int | None = None
        """When a power-on that had been displaced last came back, which shows that there are two devices."""
        self._counted: tuple[int, int] | None = None  # its rejected and repeated frames, as last told
        self._taken = self._committed = 0  # numbers of that boot
        self._hello_ms = 0  # only what was heard until then can come a second time
        self._unsent: list[g.Message] | None = None  # while there is a session

    # What the base's loop does

    def on_hello(self, now_ms: int, hello: g.Hello) -> None:
        if hello.boot != self._boot:
            if hello.boot == self._boot_before:
                self.twin_ms = now_ms
            self._boot_before = self._boot
            self.emulated_ms = None
            self._counted = None if self._boot is None else (0, 0)
            self._boot, self._taken, self._committed, self._fetched_ms = hello.boot, 0, 0, now_ms
        self._hello_ms, self._silent_ms, self.bulletins = hello.at_ms, 0, ()
        self.state, self._unsent = None, [g.Publish(self.log)] if self._has_published else []
        self.tell_progress(now_ms)

    def on_goodbye(self) -> None:
        self.state = self._unsent = None

    def on_message(self, now_ms: int, message: g.Message, base: Listener) -> None:
        if self.emulated_ms:
            self.emulated_ms = self.emulated_ms[0], now_ms
        match message:
            case g.Emulated(since_ms):
                self.emulated_ms = since_ms, now_ms
            case g.Heard(at_ms, number, neighbour, packet) if number > self._taken or at_ms > self._hello_ms:
                self._taken = number or self._taken
                try:
                    arrival = self._arrival(now_ms, at_ms, packet)
                except Malformed:
                    self.rejected_frames += 1
                else:
                    if arrival.facts or now_ms - at_ms <= NEWS_MS:
                        base.on_arrival(now_ms, neighbour, arrival._replace(gateway=self.node))
            case g.Unreached(at_ms, neighbour, pinged) if now_ms - at_ms <= NEWS_MS:
                base.on_unreached(now_ms, m.Broken(self.node, neighbour, pinged))
            case g.State():
                self._take_state(now_ms, message)
            case g.Fetched(at_ms):
                self._fetched_ms = max(self._fetched_ms, min(at_ms, now_ms))
            case g.Knows(bulletins):
                self.bulletins = bulletins
            case g.Links():
                self._links = message
            case g.Surveyed(frames):
                self.survey_frames = list(frames)
            case g.Holds(plan) if not self._has_published and not self.log.startswith(plan):
                with suppress(Malformed):
                    load(plan, self._settings)
                    self.log = plan
                    self._on_later_life()

    def note_saved(self, now_ms: int, has_saved_all: bool) -> None:
        """Whether the store holds all the evidence that has been taken."""
        if has_saved_all and self._committed != self._taken:
            self._committed = self._taken
            self.tell_progress(now_ms)

    def tell_progress(self, now_ms: int) -> None:
        self._tell(g.Progress(now_ms, self._committed))

    def take_messages(self, now_ms: int) -> list[g.Message]:
        self._is_dialling &= now_ms - self._started_ms < DIALLING_MS
        self._silent_ms += min(now_ms - self._polled_ms, LONGEST_POLL_MS)
        self._polled_ms = now_ms
        if self._silent_ms > HUNG_MS:
            self.state = None
        if not self._unsent:
            return []
        messages, self._unsent = self._unsent, []
        return messages

    # What the base does

    @property
    def is_connected(self) -> bool:
        return self.state is not None

    @property
    def is_soliciting(self) -> bool:
        if self.state:
            return self.state.is_soliciting
        return self._is_dialling or (self._unsent is not None and self._silent_ms <= HUNG_MS)

    def is_catching_up(self, now_ms: int) -> bool:
        """No plan is made before the gateway has said which one the mesh runs."""
        state, idle_ms = self.state, now_ms - self._fetched_ms
        return not state or state.is_soliciting or (state.is_fetching and idle_ms < FETCHING_MS)

    def hello(self) -> m.Hello:
        return m.Hello(self.node, *self._links)

    def due_ms(self, end_ms: int) -> int | None:
        return dict(self.state.awaited).get(end_ms) if self.state else None

    def publish(self, now_ms: int, plan: Fragments, log: bytes) -> None:
        self.log, self._has_published = log, True
        self._tell(g.Publish(log))

    def revoke(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        self._tell(g.Revoke(max(age_ms, 0), bulletin))

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> m.Flood:
        return flood_after(self._flood_s, now_ms, is_bursty, is_thorough)

    def flood(self, now_ms: int, flood: m.Flood, segments: Sequence[m.FloodedRequest] = ()) -> None:
        if not flood.is_hosted_by(zone_of(self.log)):
            self._flood_s = flood.stamp_s
        parts: list[m.Message] = [m.Beacon(0, flood, NO_PLAN), *segments]
        self._tell(g.Flood(now_ms, tuple(codec.encode(part, now_ms) for part in parts)))

    def send(self, now_ms: int, node: int, dispatch: m.Dispatch, gateway: int = BASE) -> None:
        self._tell(g.Send(now_ms, node, codec.encode(dispatch, now_ms)))

    def _arrival(self, now_ms: int, at_ms: int, packet: bytes) -> Arrival:
        """Its times are read against the gateway's stamp, so it means the same however long it has waited."""
        if not packet:
            return Arrival([])
        if at_ms > now_ms + AHEAD_MS:
            raise Malformed("a stamp from the future")
        message = codec.decode(packet, at_ms, self._shape)
        if not isinstance(message, m.Upward | m.Detour | m.Reply):
            raise Malformed("a packet that holds no facts")
        if now_ms - at_ms > NEWS_MS:
            return Arrival([fact for fact in message.facts if not isinstance(fact, _NEWS)], is_old=True)
        reply = message if isinstance(message, m.Reply) else None
        return Arrival(message.facts, None, reply, isinstance(message, m.Detour))

    def _take_state(self, now_ms: int, state: g.State) -> None:
        self.state, self._is_dialling, self._silent_ms = state, False, 0
        self.last_heard_ms = min(max(self.last_heard_ms, state.last_heard_ms), now_ms)
        self.last_frame_ms = min(max(self.last_frame_ms, state.last_frame_ms), now_ms)
        self.batch_frame_ms = min(max(self.batch_frame_ms, state.batch_frame_ms), now_ms)
        latest_s = (now_ms + AHEAD_MS) // 1000  # a stamp far ahead would silence every flood until then
        self._flood_s = max(self._flood_s, min(state.flood_s, latest_s))
        self.heard_flood = m.Flood(state.heard_flood_s, state.is_bursty)
        counted = state.rejected_frames, state.repeated_frames
        before, self._counted = self._counted or counted, counted
        self.rejected_frames += max(counted[0] - before[0], 0)
        self.repeated_frames += max(counted[1] - before[1], 0)

    def _tell(self, message: g.Message) -> None:
        if self._unsent is not None:
            self._unsent.append(message)
