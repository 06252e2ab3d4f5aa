"""One node as the world sees it: a radio, a sensor, a timer, and the faults that hold it down.

This is the one place that decides which events reach a program. Where and how the program runs is
the `Device`'s business, and that is all that the two drivers differ in. Faults are counted, not
flagged, so they may overlap in any way: the node runs again when the last one lets go.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, Protocol

from meshjoin.deployment import Station, Values
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.medium import Medium
from meshjoin.emulator.radio_clock import RadioClock
from meshjoin.emulator.sensor import Sensor
from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning
from meshjoin.scenario.model import Fault
from meshjoin.wire.frame import Frame

POWER_CUTS = ("crash", "wipe", "rollback")
# A reading due this soon after a power cut is being written as the power fails. It must stay
# inside the 2 s by which a fault's edges may be out.
BROWN_OUT_MS = 1_500

Reading = tuple[int, Values]
Saving = tuple[int, ...]
"""A node, and the true time of a reading that it has saved. Where clocks drift, also its stamp and doubt."""
UNDATED = -1, 0


class Device(Protocol):
    """Runs a program. It answers through `Mote.take_effects` and `Mote.note_saved`, now or later."""

    def boot(self, now_ms: int) -> None: ...

    def call(self, method: str, now_ms: int, *args: Any) -> None: ...

    def sample(self, now_ms: int, values: Values | None) -> None: ...

    def cut_power(self, while_writing: Reading | None) -> None: ...

    def spoil_flash(self, fault: Fault) -> None:
        """Wipe or roll back, while the power is off."""

    def freeze(self, frozen: bool) -> None: ...

    def come_to_rest(self) -> bool:
        """Let the program finish all that it has been given. False if it does not answer."""

    def usage(self) -> Usage: ...


class Mote:
    device: Device

    def __init__(
        self,
        station: Station,
        sensor: Sensor | None,
        agenda: Agenda,
        medium: Medium,
        batteries: Batteries,
        saved: list[Saving],
    ) -> None:
        self.station, self.node, self.sensor = station, station.node, sensor
        self.powered = self.running = False
        self.clock: RadioClock | None = None
        self._agenda, self._medium, self._batteries, self._saved = agenda, medium, batteries, saved
        self._radio = medium.transceivers[self.node]
        self._radio.listener = self
        self._faults: Counter[str] = Counter()
        self._wake_at_ms = self._alarm_ms = NEVER
        self._last_timer_ms = -1
        self._unreported: list[tuple[int, bool]] = []  # on_sent calls that wait for a pause to end

    def fit_clock(self, firmware: Firmware, is_gateway: bool) -> None:
        """Gives the node its own clock before it starts, if the run's clocks drift."""
        if firmware.drift_ppm:
            self.clock = RadioClock(firmware, is_gateway, self._agenda, self._medium, self._radio, self._tell)

    def start(self, device: Device) -> None:
        self.device = device
        self._settle(NEVER)
        if self.sensor:
            self._agenda.first_at(self.sensor.due_ms * 1000, self.node, self._tick)

    @property
    def is_wire_cut(self) -> bool:
        """Of a gateway. No program is told."""
        return self._faults["backhaul"] > 0

    def take_effects(self, at_us: int, outbox: Iterable[Frame], wake_at_ms: int) -> None:
        for frame in outbox:
            if self.clock:
                self.clock.note_handed_over(frame)
            self._medium.hand_over(self._radio, frame, at_us)
        self._wake_at_ms = wake_at_ms
        if wake_at_ms < self._alarm_ms:
            self._set_alarm()

    def note_saved(self, ts: int, *dating: int) -> None:
        """It is noted again when it is dated."""
        self._saved.append((self.node, ts, *(UNDATED if self.clock and not dating else dating)))

    def hear(self, frame: Frame) -> None:
        if self._radio.on and not (self.clock and self.clock.takes(frame)):
            self.device.call("on_frame", self._agenda.now_us // 1000, frame)

    def sent(self, dst: int, acked: bool) -> None:
        if not (self.clock and self.clock.has_sent(dst)):
            self._report(dst, acked)

    def _tell(self, reckoning: Reckoning) -> None:
        self.device.call("on_reckoning", self._agenda.now_ms, *reckoning)

    def _report(self, dst: int, acked: bool) -> None:
        if self.running:
            self.device.call("on_sent", self._agenda.now_us // 1000, dst, acked)
        else:
            self._unreported.append((dst, acked))

    def strike(self, fault: Fault) -> None:
        """Its start is past when a run resumes. Spoiling a flash twice as of one time is like once."""
        self._faults[fault.kind] += 1
        self._settle(NEVER if fault.end_ms is None else fault.end_ms)
        if fault.kind in ("wipe", "rollback"):
            self._spoil(fault)

    def release(self, kind: str) -> None:
        self._faults[kind] -= 1
        self._settle(NEVER)

    def storm(self, until_ms: int, values: Mapping[int, int]) -> None:
        """Overrides what its sensor measures, by column."""
        assert self.sensor
        self.sensor.override(until_ms, values)

    def _spoil(self, fault: Fault) -> None:
        self.device.spoil_flash(fault)

    def _settle(self, until_ms: int) -> None:
        """Bring the device and the radio into the state that the faults now dictate."""
        was_running = self.running
        has_power = not any(self._faults[kind] for kind in POWER_CUTS)
        self.running = has_power and not self._faults["pause"]
        self._radio.switch(self.running and not self._faults["sleep"], self._agenda.now_us)
        if self.powered and not has_power:
            self._cut_power(self._reading_at_risk(until_ms) if was_running else None)
        elif self.running and not self.powered:
            self._boot()
        elif self.powered and self.running != was_running:
            self.device.freeze(not self.running)
        if self.clock:
            self.clock.freeze(not self.running)
        if self.running and not was_running:
            self._catch_up()

    def _boot(self) -> None:
        self.powered = True
        if self.clock:
            self.clock.boot()
        self.device.boot(self._agenda.now_ms)

    def _cut_power(self, while_writing: Reading | None) -> None:
        self.device.cut_power(while_writing)
        self.powered = False
        self._radio.reset()
        if self.clock:
            self.clock.cut_power()
        self._unreported.clear()
        self._wake_at_ms = NEVER

    def _reading_at_risk(self, until_ms: int) -> Reading | None:
        if self.sensor and self.sensor.due_ms < min(until_ms, self._agenda.now_ms + BROWN_OUT_MS):
            values = self.sensor.peek()
            return None if values is None else (self.sensor.due_ms, values)
        return None

    def _catch_up(self) -> None:
        unreported, self._unreported = self._unreported, []
        for outcome in unreported:
            self._report(*outcome)
        self._set_alarm()

    def _tick(self) -> None:
        sensor = self.sensor
        assert sensor
        now_ms, values = sensor.due_ms, sensor.take()
        self._agenda.first_at(sensor.due_ms * 1000, self.node, self._tick)
        if self.running:
            self.device.sample(now_ms, values)

    def _set_alarm(self) -> None:
        # At most one timer a millisecond, so that time passes even for a program that is always due.
        alarm_ms = max(self._wake_at_ms, self._last_timer_ms + 1)
        if alarm_ms < self._alarm_ms:
            self._alarm_ms = alarm_ms
            self._agenda.at(alarm_ms * 1000, self._ring, alarm_ms)

    def _ring(self, alarm_ms: int) -> None:
        if alarm_ms != self._alarm_ms:
            return  # an earlier alarm took its place
        self._alarm_ms, now_ms = NEVER, self._agenda.now_us // 1000
        if not self.running:
            return
        if self._wake_at_ms > now_ms:
            self._set_alarm()
        else:
            self._last_timer_ms, self._wake_at_ms = now_ms, NEVER
            self.device.call("on_timer", now_ms, self._batteries.left_mj(self.node, now_ms))
