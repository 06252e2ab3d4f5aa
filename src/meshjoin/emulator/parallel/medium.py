"""The medium and the motes of a run that is sliced: they note what the other processes need to know."""

from collections.abc import Callable, Mapping
from typing import Any

from meshjoin.emulator.medium import Medium, Transceiver
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.parallel.agenda import SlicedAgenda, Stamp
from meshjoin.scenario.model import Fault
from meshjoin.wire.frame import Frame

# What can befall a node. The first two concern its listeners too.
RADIATED, HEARD, SENT, STARTED, STRUCK, RELEASED, STORMED = 0, 1, 2, 3, 4, 5, 6
EVENTS_AT_ONCE = 200  # so that the workers can begin a busy slice while the medium is still at it


class SlicedMedium(Medium):
    """It books no frame until it is told to."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        assert isinstance(self._agenda, SlicedAgenda)
        self.agenda: SlicedAgenda = self._agenda
        self.own = set[int]()
        """The nodes that run in this process."""
        self.handed: list[tuple[Stamp, int, tuple[Any, ...], int, bool, int, int]] = []

    def hand_over(self, sender: Transceiver, frame: Frame, queued_us: int) -> None:
        stamp, fields = self.agenda.stamp(), tuple(frame)
        self.handed.append(
            (stamp, sender.node, fields, queued_us, sender.on, sender.resets, sender.interruptions)
        )

    def tell_own(self, stamp: Stamp, frame: Frame, heard: list[int]) -> None:
        """Those of the hearers that run in this process."""
        for position, node in enumerate(heard):
            if node in self.own:
                self.agenda.cause = (*stamp, position)
                self.transceivers[node].listener.hear(frame)


class FirstMedium(SlicedMedium):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.events: list[tuple[Stamp, int, int, Any]] = []
        self.pass_on: Callable[[], object] = lambda: None

    def note(self, kind: int, node: int, detail: object) -> Stamp:
        stamp = self.agenda.stamp()
        self.events.append((stamp, kind, node, detail))
        if len(self.events) >= EVENTS_AT_ONCE:
            self.pass_on()
        return stamp

    def _radiate(
        self, sender: Transceiver, dst: int, frame: Frame, queued_us: int, start_us: int, ack: bool = False
    ) -> list[int]:
        self.note(RADIATED, sender.node, (dst, len(frame.payload), start_us))
        return super()._radiate(sender, dst, frame, queued_us, start_us, ack)

    def _tell(self, sender: Transceiver, frame: Frame, heard: list[int]) -> None:
        if heard:
            self.tell_own(self.note(HEARD, sender.node, (tuple(frame), heard)), frame, heard)


class FarMote(Mote):
    """Of a node that a worker runs, on a mote of its own. This one only switches the radio."""

    def start(self, device: Device) -> None:
        self._note(STARTED, None)
        self.device = device
        self._settle(0)

    def sent(self, dst: int, acked: bool) -> None:
        self._note(SENT, (dst, acked))

    def strike(self, fault: Fault) -> None:
        self._note(STRUCK, fault)
        super().strike(fault)

    def release(self, kind: str) -> None:
        self._note(RELEASED, kind)
        super().release(kind)

    def storm(self, until_ms: int, values: Mapping[int, int]) -> None:
        self._note(STORMED, (until_ms, values))
        assert self.sensor
        self.sensor.skip_past(self._agenda.now_ms)  # only its worker's has ticked
        super().storm(until_ms, values)

    def _note(self, kind: int, detail: object) -> None:
        assert isinstance(self._medium, FirstMedium)
        self._medium.note(kind, self.node, detail)
