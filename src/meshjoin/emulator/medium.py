"""The one radio channel: it carries frames, loses some, acknowledges, and charges for all of it.

The timetable keeps frames apart, so here a frame fails only by loss, a partition or a radio that is
off. Its fate is settled as its last bit goes out. A frame whose sender went off the air at any
moment before that is not sent at all. The medium does no I/O: it appends rows to a list that its
owner drains.
"""

from collections.abc import Callable
from random import Random
from typing import Any, Protocol

from meshjoin.deployment import Radio
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.links import Links, loss_in
from meshjoin.emulator.timetable import Timetable
from meshjoin.scenario.model import Air
from meshjoin.wire.frame import BROADCAST, OWN_RADIO, Frame
from meshjoin.wire.receipts import keys_in, receipt

LoggedFrame = tuple[Any, ...]
"""queued_us, start_us, src, dst, data, ack, heard, counter, tag, and on a sampled radio its channel."""
LoggedSpan = tuple[int, int, int, int, int, bool, int]
"""node, start_us, ready_us, end_us, channel, sends, sampled_us: see `sampled_radio`."""

_AS_ON_THE_DATA_SHEET = Air()


class Listener(Protocol):
    def hear(self, frame: Frame) -> None: ...

    def sent(self, dst: int, acked: bool) -> None: ...


class Transceiver:
    """One node's radio chip."""

    __slots__ = (
        "interruptions",
        "keys",
        "links",
        "listener",
        "node",
        "on",
        "on_since_us",
        "partitions",
        "resets",
        "spent_mj",
        "trains",
    )
    listener: Listener

    def __init__(self, node: int, links: dict[int, float]) -> None:
        self.node = node
        self.links = links
        self.keys = {0: bytes(16)}
        """That it acknowledges with, by id."""
        self.on = True
        self.on_since_us = 0
        self.partitions = 0  # a bit for each partition that lists this node
        self.spent_mj = 0.0
        self.interruptions = 0
        self.resets = 0
        self.trains: dict[int, int] = {}  # by addressee: when its latest frame ends

    def switch(self, on: bool, now_us: int) -> None:
        if on != self.on:
            self.on, self.on_since_us, self.interruptions = on, now_us, self.interruptions + 1

    def load_keys(self, frame: Frame) -> None:
        self.keys = keys_in(frame)

    def acknowledgement(self, frame: Frame) -> Frame | None:
        """It carries nothing but its tag. None if the radio lacks the frame's key."""
        tag = receipt(self.keys, frame)
        return Frame(self.node, frame.src, 0, b"", tag) if tag else None

    def is_answered(self, frame: Frame, ack: Frame) -> bool:
        return ack.tag == receipt(self.keys, frame)

    def spent_by_now_mj(self) -> float:
        return self.spent_mj

    def close_books(self) -> None:
        """Bill all that has been spent so far. A scheduled radio pays for each frame as it ends."""

    def keep_time(self, lead_us: int) -> None:
        """Its node takes it to be so much later than it is. Only a sampled radio cares."""

    def lose_time(self, lead_us: int) -> None:
        """The same, of a node that has only its ticks."""

    def has_listened_since(self, start_us: int) -> bool:
        return self.on and self.on_since_us <= start_us

    def reset(self) -> None:
        """Power was cut: whoever boots next is told nothing about the frames handed over so far."""
        self.resets += 1


class Medium:
    def __init__(
        self,
        radio: Radio,
        links: Links,
        agenda: Agenda,
        rng: Random,
        log: list[LoggedFrame],
        air: Air = _AS_ON_THE_DATA_SHEET,
    ):
        self.transceivers = {node: Transceiver(node, listeners) for node, listeners in links.items()}
        self.eavesdropper: Callable[[Frame], None] | None = None
        self.spans: list[LoggedSpan] = []
        """For which a sampled radio was on. Its owner drains this list too, or replaces it."""
        self._agenda = agenda
        self._log = log
        self._latency_us = radio.hop_latency_ms * 1000
        sizes = range(radio.payload_bytes + 1)
        self._airtime_us = [radio.airtime_us(size) for size in sizes]
        self._tx_mj = [radio.awake_s(size) * radio.tx_mw for size in sizes]
        self._rx_mj = [radio.awake_s(size) * radio.rx_mw for size in sizes]
        self.timetable = Timetable(links, ack_us=self._airtime_us[0])
        self._loss = loss_in(air, rng)

    def equip(self, factory_key: bytes) -> None:
        for radio in self.transceivers.values():
            radio.keys = {0: factory_key}

    def hand_over(self, sender: Transceiver, frame: Frame, queued_us: int) -> None:
        """Make one attempt at `frame`, then tell the sender's listener how it went."""
        self.book(
            sender, frame, queued_us, self._agenda.now_us, sender.on, sender.resets, sender.interruptions
        )

    def book(
        self,
        sender: Transceiver,
        frame: Frame,
        queued_us: int,
        now_us: int,
        on: bool,
        resets: int,
        interruptions: int,
    ) -> None:
        """The last four are as they were when the frame was handed over."""
        size, agenda = len(frame.payload), self._agenda
        if frame.dst == OWN_RADIO:
            agenda.at(max(queued_us + self._latency_us, now_us), sender.load_keys, frame)
            return
        if size >= len(self._airtime_us):
            raise ValueError(f"node {sender.node} handed over {size} bytes, more than a frame holds")
        ready_us = max(queued_us + self._latency_us, now_us)
        if not on:
            agenda.at(ready_us, self._report, sender, resets, frame.dst, False)
            return
        airtime_us = self._airtime_us[size]
        ready_us = max(ready_us, sender.trains.get(frame.dst, 0))  # a short frame must not overtake its train
        start_us = self.timetable.book(sender.node, frame.dst, airtime_us, ready_us, now_us)
        sender.trains[frame.dst] = start_us + airtime_us
        agenda.at(
            start_us + airtime_us, self._finish, sender, resets, interruptions, frame, queued_us, start_us
        )

    def close_books(self) -> None:
        for radio in self.transceivers.values():
            radio.close_books()

    def charge_again(self, logged: LoggedFrame) -> None:
        """For a frame that a resumed run's accounts lack. Every addressee's radio counts as on."""
        _, _, src, dst, data, *_ = logged
        self.charge(src, dst, len(data), None)

    def charge(self, src: int, dst: int, size: int, start_us: int | None) -> None:
        """For a transmission whose fate is settled elsewhere."""
        sender = self.transceivers[src]
        sender.spent_mj += self._tx_mj[size]
        for node in sender.links if dst == BROADCAST else [dst] * (dst in sender.links):
            receiver = self.transceivers[node]
            if start_us is None or receiver.has_listened_since(start_us):
                receiver.spent_mj += self._rx_mj[size]

    def _finish(
        self,
        sender: Transceiver,
        resets: int,
        interruptions: int,
        frame: Frame,
        queued_us: int,
        start_us: int,
    ) -> None:
        dst, now_us = frame.dst, self._agenda.now_us
        if sender.interruptions != interruptions:
            self._report(sender, resets, dst, False)
            return
        if self.eavesdropper:
            self.eavesdropper(frame)
        heard = self._radiate(sender, dst, frame, queued_us, start_us)
        if dst == BROADCAST or not frame.wants_ack:
            self._agenda.at(now_us, self._report, sender, resets, dst, False)
        else:
            acked = bool(heard) and self._acknowledge(self.transceivers[dst], sender, frame, now_us)
            self._agenda.at(now_us + self._airtime_us[0], self._report, sender, resets, dst, acked)
        self._tell(sender, frame, heard)

    def _acknowledge(self, addressee: Transceiver, sender: Transceiver, frame: Frame, now_us: int) -> bool:
        ack = addressee.acknowledgement(frame)
        if ack is None or not self._radiate(addressee, sender.node, ack, now_us, now_us, True):
            return False
        return sender.is_answered(frame, ack)

    def _tell(self, sender: Transceiver, frame: Frame, heard: list[int]) -> None:
        for node in heard:
            self.transceivers[node].listener.hear(frame)

    def _radiate(
        self, sender: Transceiver, dst: int, frame: Frame, queued_us: int, start_us: int, ack: bool = False
    ) -> list[int]:
        """Charge for one transmission, log it, and return who heard it."""
        data = frame.payload
        src, links, rx_mj = sender.node, sender.links, self._rx_mj[len(data)]
        sender.spent_mj += self._tx_mj[len(data)]
        heard = []
        if dst == BROADCAST:
            for node, pdr in links.items():
                if self._reaches(sender, self.transceivers[node], pdr, rx_mj, start_us):
                    heard.append(node)
        elif dst in links and self._reaches(sender, self.transceivers[dst], links[dst], rx_mj, start_us):
            heard.append(dst)
        self._log.append((queued_us, start_us, src, dst, data, ack, heard, frame.counter, frame.tag))
        return heard

    def _reaches(
        self, sender: Transceiver, receiver: Transceiver, pdr: float, rx_mj: float, start_us: int
    ) -> bool:
        """A radio that is on pays for listening, whether or not it makes the frame out."""
        if not receiver.has_listened_since(start_us):
            return False
        receiver.spent_mj += rx_mj
        is_parted = receiver.partitions != sender.partitions
        return not is_parted and self._loss.delivers(sender.node, receiver.node, pdr, start_us)

    def _report(self, sender: Transceiver, resets: int, dst: int, acked: bool) -> None:
        if sender.resets == resets:
            sender.listener.sent(dst, acked)
