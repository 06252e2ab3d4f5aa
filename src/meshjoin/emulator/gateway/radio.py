"""Node 0 as a `Device` of the world: a gateway's radio, with a base somewhere behind it.

In real time it tells the base what it hears, transmits what it is given, and waits for nothing. At any other
speed the emulator sets the pace: as with a node's process, mesh time may not run far past a message that the
base has not dealt with, and the base's timer is rung from here.
"""

import json
import time
from collections import defaultdict, deque
from collections.abc import Collection
from typing import Any, NamedTuple

from meshjoin.deployment import BASE, Values
from meshjoin.emulator.board import Usage
from meshjoin.emulator.gateway.drills import Drills
from meshjoin.emulator.gateway.port import Port
from meshjoin.emulator.mote import Reading
from meshjoin.emulator.processes.remote import SLOW_CPU_MS, Context
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Fault
from meshjoin.station.gateway import packets as p

# Real time. At the emulator's pace, it is the longest that a call from the service waits for an idle base.
TICK_EVERY_S = 0.025
LONGEST_TURN_S = 0.25  # time for which the medium itself was stalled is not held against the base


class _Unanswered(NamedTuple):
    sequence: int
    sent_us: int
    is_order: bool


class GatewayRadio:
    """What happens when the base comes, goes or falls silent is for a subclass to say."""

    spared_kinds: Collection[str] = ()

    def __init__(self, port: Port, context: Context, patience_s: float) -> None:
        self.node, self.failures, self.past_lives = BASE, 0, Usage()
        self._port, self._context, self._patience_s = port, context, patience_s
        self._world = world = context.world
        self._mote, self._agenda = world.base, world.agenda
        self._drills = Drills(world, context.speed, self.spared_kinds)
        self._lookahead_us = (world.settings.radio.hop_latency_ms + SLOW_CPU_MS) * 1000
        self.is_on = self._is_silent = False
        self._held: list[p.Message] | None = None  # until the base that is starting has connected
        self._unanswered = deque[_Unanswered]()
        self._numbers: defaultdict[int, deque[int]] = defaultdict(deque)  # of frames in the air, by addressee
        self._rejected_frames = 0
        self._waited_s, self._attended_at_s = 0.0, time.monotonic()
        self._tick_at_s, self._tick_sequence = 0.0, 0

    @property
    def settled(self) -> bool:
        """No answer is worth waiting for. In real time, only those to orders are."""
        return self._is_silent or not any(self._context.is_paced or e.is_order for e in self._unanswered)

    @property
    def horizon_us(self) -> int:
        """Mesh time must not pass this."""
        return NEVER if self.settled else self._unanswered[0].sent_us + self._lookahead_us

    @property
    def pids(self) -> list[int]:
        """Of the base's processes on this machine, as far as the emulator knows them."""
        return []

    def watch(self) -> None:
        """Looks after those processes."""

    def attend(self) -> None:
        now_s = time.monotonic()
        turn_s, self._attended_at_s = min(now_s - self._attended_at_s, LONGEST_TURN_S), now_s
        self._waited_s = self._waited_s + turn_s if self._unanswered else 0
        if now_s >= self._tick_at_s:
            self._tick_at_s = now_s + TICK_EVERY_S
            self._tick()
        self._port.attend(self)
        if self._waited_s > self._patience_s and not self._is_silent:
            self._is_silent = True
            self._silence_changed()

    # As a device

    def boot(self, now_ms: int) -> None:
        self.is_on, self._held = True, []
        self._send(p.Accept(now_ms, is_emulated=True, is_paced=self._context.is_paced))

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        if method == "on_frame":
            self._send(p.Heard(now_ms, *args))
        elif method == "on_timer":
            self._send(p.Tick(now_ms))
        elif method != "on_sent":
            self._send(p.Command(now_ms, json.dumps([method, *args]).encode()))
        elif numbers := self._numbers[args[0]]:
            self._send(p.Sent(now_ms, numbers.popleft(), args[1]))

    def cut_power(self, while_writing: Reading | None) -> None:
        self.kill()

    def kill(self) -> None:
        self.is_on, self._held = False, None
        self._unanswered.clear()
        self._numbers.clear()
        self.past_lives, self._rejected_frames = self.usage(), 0
        if self._is_silent:
            self._is_silent = False
            self._silence_changed()

    def freeze(self, frozen: bool) -> None:
        """A base that hears nothing is as good as frozen."""

    def come_to_rest(self) -> bool:
        if self._context.is_paced:
            self._context.wait_until(lambda: self.settled)
        return self.is_on and self.settled and not self._is_silent

    def usage(self) -> Usage:
        return self.past_lives.followed_by(Usage(rejected_frames=self._rejected_frames))

    def sample(self, now_ms: int, values: Values | None) -> None:
        raise AssertionError("the base has no sensor")

    def spoil_flash(self, fault: Fault) -> None:
        raise AssertionError("the base has no flash")

    # As the port's listener

    def claimed(self) -> None:
        held, self._held = self._held, None
        for message in held or ():
            self._port.send(message)

    def lost(self) -> None:
        raise NotImplementedError

    def received(self, message: p.Message) -> None:
        if not self.is_on or self._held is not None:
            return
        match message:
            case p.Transmit(number, frame) if len(frame.payload) <= self._world.settings.radio.payload_bytes:
                self._numbers[frame.dst].append(number)
                is_reply = self._context.is_paced and self._unanswered
                queued_us = self._unanswered[0].sent_us if is_reply else self._agenda.now_us
                self._world.medium.hand_over(self._world.medium.transceivers[BASE], frame, queued_us)
            case p.Done():
                self._note_done(message)
            case p.Request(text):
                ticket, *request = json.loads(text)
                self.call("resolve", self._agenda.now_ms, ticket, *self._drills.carry_out(*request))

    def _note_done(self, done: p.Done) -> None:
        while self._unanswered and self._unanswered[0].sequence <= done.sequence:
            self._unanswered.popleft()
        self._waited_s, self._rejected_frames = 0, done.rejected_frames
        self._mote.take_effects(self._agenda.now_us, (), done.wake_at_ms)
        if self._is_silent:
            self._is_silent = False
            self._silence_changed()

    def _silence_changed(self) -> None:
        raise NotImplementedError

    def _tick(self) -> None:
        """At the emulator's pace a busy base gets one at a time, so that it can come to rest."""
        waits = self._context.is_paced and any(e.sequence == self._tick_sequence for e in self._unanswered)
        if self.is_on and self._mote.running and not waits:
            self._send(p.Tick(self._agenda.now_ms))
            self._tick_sequence = self._unanswered[-1].sequence

    def _send(self, message: p.Message) -> None:
        """A session's packets are numbered from 1, which is its `Accept`."""
        if not self.is_on:
            return
        self._world.folder.write_ahead()
        if self._held is None:
            sequence = self._port.send(message)
        else:
            self._held.append(message)
            sequence = len(self._held)
        is_order = isinstance(message, p.Command | p.Accept)
        self._unanswered.append(_Unanswered(sequence or NEVER, self._agenda.now_us, is_order))
