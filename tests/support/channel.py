"""A few programs, and air between them that loses exactly the frames that a test chooses."""

import heapq
from contextlib import suppress
from itertools import count, pairwise
from random import Random
from typing import NamedTuple

from meshjoin.emulator.flash import Chip
from meshjoin.lab.review.wiretap import Listener
from meshjoin.net.children import Children
from meshjoin.net.discovery import Discovery
from meshjoin.net.dissemination import Dissemination
from meshjoin.net.flooding import Flooding
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Outbox
from meshjoin.net.transport import Transport
from meshjoin.node.program import Node
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch, read_batch
from meshjoin.wire.bits import BitReader, Malformed
from meshjoin.wire.codec import SERIAL_BITS
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import sealed_ms
from tests.support.basin import PERIOD_MS, SETTINGS, STATIONS

KEY = bytes(16)
SURVEYED_MS = 30_000


class Sent(NamedTuple):
    at_ms: int
    frame: Frame
    message: m.Message | None  # that it carries the last part of, on any try


class Root:
    """The base's end of the network, which does nothing of its own accord and notes all that comes."""

    def __init__(self, settings, now_ms):
        self.outbox, flash_bytes = Outbox(), settings.hardware.flash_bytes
        self.transport = Transport(0, settings, KEY, self.outbox, Memory(1 << 20), Random(0))
        self.plans = Dissemination(self.transport, Chip.in_memory(flash_bytes), flash_bytes)
        self.flooding = Flooding(self.transport, lambda: self.plans.held)
        self.discovery = Discovery(self.transport, self.flooding, now_ms)
        self.children, self.plan = Children(self.transport), None
        self.batches, self.facts, self.replies, self.given_up = [], [], [], []

    @property
    def wake_at_ms(self):
        return min(part.wake_at_ms for part in (self.transport, self.flooding, self.discovery, self.children))

    def on_timer(self, now_ms, battery_mj):
        for part in (self.transport, self.flooding, self.discovery, self.children):
            if part.wake_at_ms <= now_ms:
                part.on_timer(now_ms)

    def on_sent(self, now_ms, dst, acked):
        for message, _ in self.transport.on_sent(now_ms, dst, acked):
            self.given_up.append((dst, type(message)))
            if isinstance(message, m.Poll) and self.children.give_up(now_ms, dst):
                self.transport.broadcast(now_ms, m.Alert(dst))
        self.plans.serve(now_ms)

    def on_frame(self, now_ms, frame):
        with suppress(Malformed):
            self._on_frame(now_ms, frame)

    def _on_frame(self, now_ms, frame):
        data, src = self.transport.on_frame(now_ms, frame), frame.src
        if data == b"":
            self.children.on_progress(now_ms, src)
        match message := data and self.transport.decode(now_ms, frame, data):
            case m.Wave():
                at_ms, plan = sealed_ms(now_ms, frame), self.plan
                if batch := self.children.on_wave(now_ms, at_ms, src, message, plan, plan.checksum):
                    self._take([batch, *message.notes])
            case m.Upward() | m.Detour():
                self._take(message.facts)
            case m.Reply():
                self.replies.append(message)
            case m.Enrol():
                self.children.enrol(now_ms, src, *message)
            case m.Survey():
                self.discovery.on_survey(src, message)
            case m.Solicit():
                self.discovery.on_solicit(now_ms, src, message, frame.dst != BROADCAST)
            case m.Beacon():
                self.discovery.on_beacon(now_ms, src, message, frame.dst != BROADCAST)
                if frame.wants_ack and message.version != self.plans.held:
                    self.transport.deliver(now_ms, src, self.flooding.beacon(now_ms))
            case m.FloodedRequest():
                self.flooding.on_heard(now_ms, src, message.cost, message.flood)
            case m.Fetch():
                self.plans.on_fetch(now_ms, message)

    def _take(self, arrivals):
        for each in arrivals:
            if isinstance(each, m.Packed) and each.checksum == self.plan.checksum:
                each = read_batch(BitReader.of(each.data), each.end_ms, self.plan, None)
            (self.batches if isinstance(each, Batch) else self.facts).append(each)


class Air:
    """Each chain of nodes is a line of links that work both ways. The nodes are those of the basin."""

    def __init__(self, *chains, settings=SETTINGS):
        self.settings, self.now_ms = settings, 0
        self.links = {link for chain in chains for a, b in pairwise(chain) for link in ((a, b), (b, a))}
        self.lose = lambda sent: False
        self.measure = lambda node, now_ms: (90 if node % 2 else 990,)
        self.log: list[Sent] = []
        self.programs, self.frozen = {}, set()
        nodes = sorted({node for chain in chains for node in chain})
        self.chips = {node: Chip.in_memory(settings.hardware.flash_bytes) for node in nodes}
        self._events, self._order, self._free_ms = [], count(), dict.fromkeys(nodes, 0)
        self._listener, self._messages = Listener(KEY, settings), {}
        for node in nodes:
            self.boot(node)
            if node:
                self._at(node * 701 % PERIOD_MS, self._sample, node)
        self.root = self.programs[0]

    def boot(self, node):
        chip, seed = self.chips[node], self.now_ms + node
        chip.cut_power()
        self.programs[node] = (
            Node(STATIONS[node], self.settings, KEY, chip, self.now_ms, seed)
            if node
            else Root(self.settings, self.now_ms)
        )

    def crash(self, node):
        del self.programs[node]

    def surveyed(self):
        """With a gradient toward the base."""
        return self.run_to(SURVEYED_MS).flood(roll_call=len(self.chips)).run_for(10_000)

    def flood(self, **parts):
        serial = (self.root.flooding.flood.serial + 1) % (1 << SERIAL_BITS)
        self.root.flooding.start(self.now_ms, m.Flood(self.now_ms // 1000, serial=serial, **parts))
        return self

    def publish(self, log, plan=None):
        self.root.plan = plan
        self.root.plans.publish(self.now_ms // 1000, log)
        self.root.discovery.pass_on(self.now_ms, self.root.plans)
        return self

    def collecting(self, compiled, parents):
        """With every source awake, from the round that ends at two minutes."""
        self.surveyed().publish(compiled.log, compiled.plan).run_to(65_000)
        for node, parent in parents.items():
            route = [node]
            while parents[route[0]]:
                route.insert(0, parents[route[0]])
            self.order(route, m.Order(parent, awake=True)).run_for(1_000)
        return self

    def order(self, route, order, issued_ms=None):
        branch = m.Branch(order, {})
        for node in reversed(route[1:]):
            branch = m.Branch(None, {node: branch})
        return self.dispatch(route[0], branch, issued_ms)

    def dispatch(self, node, branch, issued_ms=None):
        check = self.root.plans.held.checksum % (1 << codec.PLAN_CHECK_BITS)
        self.root.transport.deliver(
            self.now_ms, node, m.Dispatch(issued_ms or self.now_ms, check, False, branch)
        )
        return self

    def said(self, kind, src=None, dst=None, since_ms=0):
        """Every try of the last frame of such a message."""
        return [
            sent
            for sent in self.log
            if isinstance(sent.message, kind)
            and src in (None, sent.frame.src)
            and dst in (None, sent.frame.dst)
            and sent.at_ms >= since_ms
        ]

    def run_for(self, for_ms):
        return self.run_to(self.now_ms + for_ms)

    def run_to(self, until_ms, or_when=lambda: False):
        for _ in range(1_000_000):
            running = {node: program for node, program in self.programs.items() if node not in self.frozen}
            for node, program in running.items():
                self._transmit(node, program)
            wake_ms, node = min((program.wake_at_ms, node) for node, program in running.items())
            event_ms = self._events[0][0] if self._events else NEVER
            if or_when():
                return self
            self.now_ms = max(self.now_ms, min(wake_ms, event_ms, until_ms))
            if event_ms <= self.now_ms:
                _, _, action, arguments = heapq.heappop(self._events)
                action(*arguments)
            elif wake_ms <= self.now_ms:
                running[node].on_timer(
                    self.now_ms, 21_600_000 - self.settings.hardware.idle_mw * self.now_ms / 1000
                )
            else:
                return self
        raise AssertionError("time stands still")

    def _at(self, at_ms, action, *arguments):
        heapq.heappush(self._events, (at_ms, next(self._order), action, arguments))

    def _sample(self, node):
        if node in self.programs and node not in self.frozen:
            self.programs[node].on_sample(self.now_ms, self.measure(node, self.now_ms))
        self._at(self.now_ms + PERIOD_MS, self._sample, node)

    def _transmit(self, node, program):
        radio = self.settings.radio
        for frame in program.outbox:
            self._free_ms[node] = (
                max(self._free_ms[node], self.now_ms) + radio.airtime_us(len(frame.payload)) // 1000
            )
            self._at(self._free_ms[node] + radio.hop_latency_ms, self._arrive, program, frame)
        program.outbox.clear()

    def _arrive(self, sender, frame):
        if self.programs.get(frame.src) is not sender:
            return
        heard = self._listener.hear(self.now_ms, frame)
        self.log.append(
            sent := Sent(self.now_ms, frame, self._messages.setdefault(heard.original, heard.message))
        )
        ears = [node for node in self.programs if frame.dst in (node, BROADCAST) and node not in self.frozen]
        ears = [] if self.lose(sent) else [node for node in ears if (frame.src, node) in self.links]
        for node in ears:
            self.programs[node].on_frame(self.now_ms, frame)
        acked = frame.wants_ack and bool(ears) and (frame.dst, frame.src) in self.links
        sender.on_sent(self.now_ms, frame.dst, acked)


def first(times, kind, src=None):
    """A pattern of loss: so many tries of such messages."""
    lost = count()
    return lambda sent: (
        isinstance(sent.message, kind) and src in (None, sent.frame.src) and next(lost) < times
    )
