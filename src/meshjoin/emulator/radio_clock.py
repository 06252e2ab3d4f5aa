"""Runs a node's `Timekeeper` beside its radio, as the MAC runs there: on ticks, and with frames of its own.

A battery node's program is told each new reckoning, and a sampled radio is kept in step with it.
"""

from collections import deque
from collections.abc import Callable
from random import Random

from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.board import Firmware
from meshjoin.emulator.crystal import GRAIN_US, Crystal
from meshjoin.emulator.medium import Medium, Transceiver
from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning
from meshjoin.net.timekeeper import Timekeeper
from meshjoin.wire.frame import OWN_RADIO, Frame
from meshjoin.wire.keyring import Key
from meshjoin.wire.receipts import keys_in
from meshjoin.wire.time_frames import is_about_time

STEP_US = 25  # about, by which a sampled radio's phase is moved at a time
LONGEST_STEP_US = 20_000_000


class RadioClock:
    def __init__(
        self,
        firmware: Firmware,
        is_gateway: bool,
        agenda: Agenda,
        medium: Medium,
        radio: Transceiver,
        tell: Callable[[Reckoning], None],
    ) -> None:
        self.keeper: Timekeeper | None = None
        self._firmware, self._is_gateway, self._tell = firmware, is_gateway, tell
        self._agenda, self._medium, self._radio = agenda, medium, radio
        self._crystal = Crystal(firmware.seed, radio.node, firmware.drift_ppm)
        self._with_radio: dict[int, deque[Frame | None]] = {}  # by addressee. None is the program's
        self._keys = [Key(0, firmware.factory_key)]  # which a radio keeps through a power cut
        self._told: Reckoning | None = None
        self._is_frozen = False
        self._alarm_us = self._step_at_us = NEVER

    def boot(self) -> None:
        firmware, node, now_ms = self._firmware, self._radio.node, self._agenda.now_ms
        random = Random(f"time/{firmware.seed_for(node, now_ms)}")
        self._crystal.boot(1000 * now_ms)
        self.keeper = Timekeeper(node, firmware.settings, self._is_gateway, self._keys, random, self._send)
        self._told = self.keeper.reckoning
        if not self._is_gateway:
            self._radio.lose_time(self._lead_us(self._agenda.now_us))
        self._settle()

    def cut_power(self) -> None:
        self.keeper = self._told = None
        self._with_radio.clear()

    def freeze(self, frozen: bool) -> None:
        self._is_frozen = frozen
        self._settle()

    def note_handed_over(self, frame: Frame) -> None:
        """By the program."""
        if frame.dst == OWN_RADIO:
            self._keys[:] = [Key(id_, secret) for id_, secret in keys_in(frame).items()]
        else:
            self._queue(frame.dst, None)

    def takes(self, frame: Frame) -> bool:
        """One that has just been heard, unless it is the program's."""
        if not (self.keeper and is_about_time(frame) and self.keeper.on_frame(self._noted_us(), frame)):
            return False
        self._settle()
        return True

    def has_sent(self, dst: int) -> bool:
        """Whether the frame that the radio is done with was one of its own."""
        frame = self._with_radio[dst].popleft()
        if not self._with_radio[dst]:
            del self._with_radio[dst]
        if frame is None or self.keeper is None:
            return False
        self.keeper.on_sent(self._noted_us(), frame)
        self._settle()
        return True

    def _send(self, frame: Frame) -> None:
        self._queue(frame.dst, frame)
        self._medium.hand_over(self._radio, frame, self._agenda.now_us)

    def _queue(self, dst: int, frame: Frame | None) -> None:
        self._with_radio.setdefault(dst, deque()).append(frame)
        if self.keeper:
            self.keeper.load += 1

    def _ticks_us(self, true_us: int) -> int:
        return true_us if self._is_gateway else self._crystal.ticks_us(true_us)

    def _noted_us(self) -> int:
        ticks_us = self._ticks_us(self._agenda.now_us)
        return ticks_us - ticks_us % GRAIN_US

    def _lead_us(self, true_us: int) -> int:
        ticks_us = self._ticks_us(true_us)
        return (self._told.time_at(ticks_us) if self._told else ticks_us) - true_us

    def _settle(self) -> None:
        keeper, now_us = self.keeper, self._agenda.now_us
        if keeper is None or self._is_frozen:
            return
        if keeper.reckoning and keeper.reckoning != self._told and not self._is_gateway:
            self._told = keeper.reckoning
            self._keep_in_step(NEVER)
            self._tell(keeper.reckoning)
        if (at_us := keeper.wake_at_us) < NEVER:
            at_us = at_us if self._is_gateway else self._crystal.true_us(at_us, now_us)
            if at_us < self._alarm_us:
                self._alarm_us = at_us
                self._agenda.at(at_us, self._ring, at_us)

    def _ring(self, at_us: int) -> None:
        if at_us == self._alarm_us:
            self._alarm_us = NEVER
            if self.keeper and not self._is_frozen:
                self.keeper.on_timer(self._ticks_us(self._agenda.now_us))
                self._settle()

    def _keep_in_step(self, at_us: int) -> None:
        """A real radio's timers count ticks. This one's count true time, and are moved to match."""
        if self._told and self._firmware.settings.radio.is_sampled and at_us in (NEVER, self._step_at_us):
            now_us = self._agenda.now_us
            self._radio.keep_time(lead_us := self._lead_us(now_us))
            moved_us = abs(self._lead_us(now_us + LONGEST_STEP_US) - lead_us)
            self._step_at_us = now_us + LONGEST_STEP_US * STEP_US // max(moved_us, STEP_US)
            self._agenda.at(self._step_at_us, self._keep_in_step, self._step_at_us)
