"""Packets to a neighbour, over frames that get lost. It knows nothing of what packets hold.

An acknowledgement costs a third of a full frame, and a lost one costs a needless repeat. So a packet
goes as a *train*: only its last frame is acknowledged, and repeated until it is. If the receiver then
lacks some of the others it sends a *gap list*, and those go again as a train. A repeat is the very
same sealed frame, so the replay filter also drops the copies that lost acknowledgements cause.

In bursty air a gap list would have to wait for the way back, which has bad spells of its own. So there every
frame is acknowledged, a few go at a time, and in a bad spell those in doubt are tried in turn. The receiver
then has the packet as soon as the way there is good.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from meshjoin.deployment import Radio
from meshjoin.node.assembly import GAP_LIST, HEADER_BYTES, LAST, MAX_FRAMES, Assembly, name_of, read_gap_list
from meshjoin.node.pools import Memory
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import PACKET_LIFE_MS, frame_ms, retry_pause_ms
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import Opened, Seal

TRIES = 12
"""At 15% loss each way a working link then fails once in five million frames, and a dead one
is found in under a second."""

MORE_TRIES = 24  # on a poor link, and for a gap list, whose loss nobody would learn of
FEWEST_TRIES = 12  # in bursty air, where their time counts as well
BURST_FRAMES = 4  # at a time in bursty air, as a bad spell takes them all
LONGEST_SPELLS = 7  # times the mean length of a bad one
REPAIR_FRAMES = 12  # a packet with gaps holds back later ones for as long as this many frames take
GAP_LIST_WAIT_MS = 10_000  # if there is room, a train is kept so long in case part of it is asked for
_PACKET_BYTES = 16  # kept with each packet: its length, counter, expiry and frames to send
_FLOW_BYTES = 16  # kept with each flow, besides the frames in flight


@dataclass(slots=True)
class _Packet:
    dst: int
    data: bytes
    expires_ms: int
    is_gap_list: bool = False
    wants_ack: bool = True
    on_trust: bool = False  # kept, in case the receiver asks for it
    is_overtaken: bool = False
    counter: int | None = None  # of its first frame, once it has been sealed
    numbers: list[int] = field(default_factory=list)  # of the frames to send


@dataclass(slots=True)
class _Flow:
    """What is on its way to one neighbour."""

    packets: deque[_Packet]
    in_doubt: list[int] = field(default_factory=list)  # the first packet's frames, until acknowledged
    with_radio: list[int] = field(default_factory=list)
    tries: int = 0  # since the last acknowledgement
    first_try_ms: int = 0
    retry_ms: int = NEVER


class Link:
    def __init__(
        self,
        node: int,
        key: bytes,
        radio: Radio,
        memory: Memory,
        now_ms: int,
        is_poor: Callable[[int], bool] = lambda _: False,
    ) -> None:
        """`is_poor` says whether the link to a neighbour is known to lose many frames."""
        self._is_poor = is_poor
        self.outbox: list[Frame] = []
        self.wake_at_ms = NEVER
        self.rejected_frames = 0
        self.late_repeats = 0  # copies of frames that filled a gap: honest, but no different from a replay
        self.room_bytes = radio.payload_bytes - HEADER_BYTES
        self._seal = Seal(node, key, now_ms, memory.neighbours)
        self._is_bursty = radio.loss_burst_ms > 0
        repair_wait_ms = 0 if self._is_bursty else REPAIR_FRAMES * frame_ms(radio)
        self._assembly = Assembly(memory.reassembly, repair_wait_ms)
        self._pool, memory.shed = memory.queue, self._shed
        self._flow_bytes = _FLOW_BYTES + radio.payload_bytes
        self._pause_ms = retry_pause_ms(radio)
        self._longest_spell_ms = LONGEST_SPELLS * radio.loss_burst_ms
        self._flows: dict[int, _Flow] = {}
        self._kept: deque[tuple[int, _Packet]] = deque()  # trains that have been sent, and until when

    def send(self, now_ms: int, dst: int, data: bytes, once: bool = False, on_trust: bool = False) -> bool:
        """False if there is no room for it. Sent `once` or `on_trust`, it asks for no acknowledgement."""
        on_trust &= 4 * len(data) < self._pool.capacity_bytes  # or it might not be kept
        packet = _Packet(
            dst, data, now_ms + PACKET_LIFE_MS, wants_ack=not (once or on_trust), on_trust=on_trust
        )
        return len(data) <= MAX_FRAMES * self.room_bytes and self._queue(now_ms, packet, first=False)

    def repeat_trusted(self, now_ms: int, dst: int, until_acknowledged: bool) -> bool:
        """Sends what has lately gone on trust again. False if there is none.

        Its last frame is enough, unless later frames have moved the receiver's replay filter past it.
        """
        flow = self._flows.get(dst)
        kept = [packet for until_ms, packet in self._kept if now_ms < until_ms]
        trusted = [p for p in (*kept, *(flow.packets if flow else ())) if p.on_trust and p.dst == dst]
        if trusted and (until_acknowledged or not flow):
            packet = trusted[-1]
            again = _Packet(dst, packet.data, packet.expires_ms, wants_ack=until_acknowledged)
            if packet.counter is not None and not packet.is_overtaken:
                again.counter, again.numbers = packet.counter, packet.numbers[-1:]
            self._queue(now_ms, again, first=False)
        return bool(trusted)

    def is_receiving_from(self, now_ms: int, src: int) -> bool:
        """Whether a packet of its has ended with gaps that are still being filled."""
        return self._assembly.is_repairing(now_ms, src)

    def tries(self, dst: int) -> int:
        """That the frame in flight has had. In bursty air they say more of the moment than of the link."""
        return self._flows[dst].tries if dst in self._flows and not self._is_bursty else 1

    def is_sending_to(self, dst: int) -> bool:
        return dst in self._flows

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> list[bytes]:
        """Returns the packets for `dst`, if it has to be given up."""
        flow = self._flows.get(dst)
        if flow is None or not flow.with_radio:
            return []
        number = flow.with_radio.pop(0)
        if acked and number in flow.in_doubt:
            flow.in_doubt.remove(number)
            flow.tries, flow.first_try_ms = 0, now_ms
        if flow.with_radio:
            return []
        given_up = []
        if not flow.in_doubt:
            self._finish(now_ms, flow.packets.popleft())
        elif acked:
            self._transmit(flow, flow.in_doubt[:BURST_FRAMES])
            return []
        elif self._is_worth_a_try(now_ms, flow):
            flow.retry_ms = now_ms + (self._pause_ms if flow.tries > 1 else 0)
            self._retry(now_ms, flow)
            return []
        else:
            given_up = [p.data for p in flow.packets if now_ms < p.expires_ms and not p.is_gap_list]
            while flow.packets:
                self._release(flow.packets.pop())
        self._send_next(now_ms, dst, flow)
        return given_up

    def on_frame(self, now_ms: int, frame: Frame) -> list[bytes]:
        """Returns the packets from this sender that are now whole, in the order that they were sent."""
        opened = self._seal.open(now_ms, frame)
        if opened is None or not (opened.is_new or self._assembly.awaits(frame, opened)):
            self._count_dropped(frame, opened)
            return []
        if opened.payload[0] == GAP_LIST:
            self._repeat(now_ms, frame.src, *read_gap_list(opened.payload))
            return []
        packets, gap_list = self._assembly.add(now_ms, frame, opened)
        if gap_list and not self._is_bursty:
            self._queue(
                now_ms, _Packet(frame.src, gap_list, now_ms + PACKET_LIFE_MS, is_gap_list=True), first=True
            )
        return packets

    def on_timer(self, now_ms: int) -> None:
        self.wake_at_ms = NEVER
        for flow in list(self._flows.values()):
            self._retry(now_ms, flow)

    def _count_dropped(self, frame: Frame, opened: Opened | None) -> None:
        """A lost acknowledgement explains a copy of the latest frame, or of one that filled a gap."""
        if opened and opened.behind < (MAX_FRAMES if self._is_bursty else 1):
            return
        if opened and frame.wants_ack and not opened.payload[0] & (LAST | GAP_LIST):
            self.late_repeats += 1
        else:
            self.rejected_frames += 1

    def _is_worth_a_try(self, now_ms: int, flow: _Flow) -> bool:
        """Tries at a dead neighbour take air from the living. In bursty air, what counts is their time."""
        packet = flow.packets[0]
        if self._is_bursty:
            return flow.tries < FEWEST_TRIES or now_ms - flow.first_try_ms < self._longest_spell_ms
        return flow.tries < (MORE_TRIES if packet.is_gap_list or self._is_poor(packet.dst) else TRIES)

    def _retry(self, now_ms: int, flow: _Flow) -> None:
        if flow.retry_ms > now_ms:
            self.wake_at_ms = min(self.wake_at_ms, flow.retry_ms)
            return
        flow.retry_ms = NEVER
        if now_ms < flow.packets[0].expires_ms:
            flow.in_doubt.append(flow.in_doubt.pop(0))
            self._transmit(flow, flow.in_doubt[-1:])
        else:
            self._send_next(now_ms, flow.packets[0].dst, flow)

    def _queue(self, now_ms: int, packet: _Packet, first: bool) -> bool:
        flow = self._flows.get(packet.dst)
        size_bytes = len(packet.data) + _PACKET_BYTES + (0 if flow else self._flow_bytes)
        while self._kept and self._kept[0][0] <= now_ms:
            self._shed()
        if not self._pool.take(size_bytes):
            return False
        if flow:
            flow.packets.insert(1 if first else len(flow.packets), packet)
        else:
            self._flows[packet.dst] = flow = _Flow(deque([packet]))
            self._send_next(now_ms, packet.dst, flow)
        return True

    def _repeat(self, now_ms: int, dst: int, name: int, numbers: list[int]) -> None:
        flow = self._flows.get(dst)
        for packet in (*(flow.packets if flow else ()), *(packet for _, packet in self._kept)):
            if packet.dst == dst and packet.counter is not None and name_of(packet.counter) == name:
                again = [number for number in numbers if number * self.room_bytes < len(packet.data)]
                if again and not packet.is_gap_list:  # under another header, it would reuse its nonce
                    copy = _Packet(dst, packet.data, packet.expires_ms, counter=packet.counter, numbers=again)
                    self._queue(now_ms, copy, first=True)
                return

    def _finish(self, now_ms: int, packet: _Packet) -> None:
        may_have_gaps = len(packet.data) > self.room_bytes and packet.dst != BROADCAST and not self._is_bursty
        if packet.on_trust or may_have_gaps:
            self._kept.append((now_ms + GAP_LIST_WAIT_MS, packet))
        else:
            self._release(packet)

    def _shed(self) -> bool:
        if not self._kept:
            return False
        self._release(self._kept.popleft()[1])
        return True

    def _release(self, packet: _Packet) -> None:
        self._pool.give_back(len(packet.data) + _PACKET_BYTES)

    def _send_next(self, now_ms: int, dst: int, flow: _Flow) -> None:
        while flow.packets and flow.packets[0].expires_ms <= now_ms:
            self._release(flow.packets.popleft())
        if not flow.packets:
            del self._flows[dst]
            self._pool.give_back(self._flow_bytes)
            return
        packet = flow.packets[0]
        if packet.counter is None:
            packet.numbers = list(range(-(-len(packet.data) // self.room_bytes)))
            for _, earlier in self._kept:
                earlier.is_overtaken |= earlier.dst == dst
            packet.counter = self._seal.reserve(now_ms, len(packet.numbers))
        flow.tries, flow.first_try_ms, flow.in_doubt = 0, now_ms, []
        numbers = packet.numbers
        if packet.wants_ack and dst != BROADCAST and self._is_bursty:
            flow.in_doubt, numbers = list(numbers), numbers[:BURST_FRAMES]
        elif packet.wants_ack and dst != BROADCAST:
            flow.in_doubt = numbers[-1:]
        self._transmit(flow, numbers)

    def _transmit(self, flow: _Flow, numbers: list[int]) -> None:
        self.outbox += [self._frame(flow.packets[0], number, number in flow.in_doubt) for number in numbers]
        flow.with_radio, flow.tries = list(numbers), flow.tries + 1

    def _frame(self, packet: _Packet, number: int, wants_ack: bool) -> Frame:
        assert packet.counter is not None
        part = packet.data[number * self.room_bytes : (number + 1) * self.room_bytes]
        is_last = (number + 1) * self.room_bytes >= len(packet.data)
        header = GAP_LIST if packet.is_gap_list else number + LAST * is_last
        return self._seal.close(packet.dst, packet.counter + number, bytes([header]) + part, wants_ack)
