"""Retries at each hop against retries from end to end, on a line of 12 hops over the emulated medium.

The two programs here are as small as each scheme allows, and owe nothing to the engine. The far node
sends one full frame at a time, and starts the next when it knows that the last is on its way or there.
"""

import tempfile
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshjoin.deployment import BASE, Deployment, Radio, Settings, Station
from meshjoin.emulator.board import Software
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.bench.suite import Options, Table
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Scenario
from meshjoin.wire.frame import Frame

HOPS = 12
LOSSES = (0.0, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4)
MESSAGES = 200
LONGEST_MS = 100 * 3_600_000
ROUND_TRIP_MS = 2 * HOPS * 80  # a little more than a frame's way down the line and a receipt's way back
RECEIPT = b"\x01"


class _LineNode:
    """A message's number rides in the frame counter. The base counts the messages that it has heard."""

    peak_ram_bytes = rejected_frames = 0

    def __init__(self, station: Station | Deployment, *_: Any, **__: Any) -> None:
        self.node = station.node if isinstance(station, Station) else BASE
        self.outbox: list[Frame] = []
        self.wake_at_ms = 0 if self.node == HOPS else NEVER
        self.latest = 0

    def _frame(self, dst: int, number: int, wants_ack: bool) -> Frame:
        payload = bytes(Radio.payload_bytes) if dst < self.node else RECEIPT
        return Frame(self.node, dst, number, payload, b"", wants_ack)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        """Of no interest, unless the frame asked for an acknowledgement."""

    def close(self) -> None:
        """There is no store to close."""


class HopByHop(_LineNode):
    """Repeats each frame until the next node acknowledges it, and drops the copies that it hears."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._queue: deque[int] = deque()

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self.wake_at_ms = now_ms + 2 * ROUND_TRIP_MS
        self._take(self.latest + 1)

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        self._take(frame.counter)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        if acked:
            self._queue.popleft()
        if self._queue:
            self.outbox.append(self._frame(dst, self._queue[0], wants_ack=True))

    def _take(self, number: int) -> None:
        if number > self.latest and self.node != BASE:
            self._queue.append(number)
            if len(self._queue) == 1:
                self.outbox.append(self._frame(self.node - 1, number, wants_ack=True))
        self.latest = max(self.latest, number)


class EndToEnd(_LineNode):
    """Relays pass a frame on once. The source repeats it until a receipt comes back from the base."""

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self.wake_at_ms = now_ms + ROUND_TRIP_MS
        self.outbox.append(self._frame(self.node - 1, self.latest + 1, wants_ack=False))

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        if self.node in (BASE, HOPS):
            self.latest = frame.counter
        if self.node != HOPS:
            onward = frame.src if self.node == BASE else 2 * self.node - frame.src
            self.outbox.append(self._frame(onward, frame.counter, wants_ack=False))


SCHEMES = {"hop by hop": HopByHop, "end to end": EndToEnd}


@dataclass(frozen=True)
class Cost:
    delivered: int
    frames: int  # acknowledgements and receipts included
    radio_mj: float
    problems: tuple[str, ...] = ()

    def each(self, total: float) -> float:
        return total / self.delivered if self.delivered else float("nan")


@dataclass(frozen=True)
class Line:
    scheme: str
    loss: float
    messages: int
    seed: int
    effort: float = 50_000

    def run(self) -> Cost:
        """Simulates the line until the base has heard that many messages, or the time is up."""
        stations = tuple(Station(n, "relay" if n else "base", 200 * n, 0) for n in range(HOPS + 1))
        settings = Settings("line", {}, 0, LONGEST_MS, radio=Radio(loss=self.loss))
        scenario = Scenario(Path(), Deployment(settings, stations), self.seed, frozenset(), (), (), None, {})
        program = f"{__name__}:{SCHEMES[self.scheme].__name__}"
        with tempfile.TemporaryDirectory(prefix="meshjoin-bench-") as scratch:
            line = Simulation(
                scenario, Path(scratch), seed=self.seed, software=Software(program, base=program)
            )
            base = line.base
            line.run_until(LONGEST_MS, or_when=lambda: base.latest >= self.messages)
            radio_mj = sum(radio.spent_mj for radio in line.world.medium.transceivers.values())
            return Cost(base.latest, line.finish().frames, radio_mj)


def jobs(options: Options) -> dict[tuple[str, float], Line]:
    return {
        (scheme, loss): Line(scheme, loss, 10 if options.quick else MESSAGES, options.seeds[0])
        for scheme in SCHEMES
        for loss in (LOSSES[:4:3] if options.quick else LOSSES)
    }


def tables(outcomes: Mapping[tuple[str, float], Cost]) -> Iterator[Table]:
    losses = [loss for loss in LOSSES if all((scheme, loss) in outcomes for scheme in SCHEMES)]
    runs = {scheme: [outcomes[scheme, loss] for loss in losses] for scheme in SCHEMES}
    labels = [f"{loss:.0%}" for loss in losses]
    yield Table(
        f"One full frame over {HOPS} hops",
        ["loss", *(f"{scheme}: {what}" for scheme in SCHEMES for what in ("frames", "mJ", "delivered"))],
        [
            [label, *(x for c in costs for x in (c.each(c.frames), c.each(c.radio_mj), c.delivered))]
            for label, *costs in zip(labels, *runs.values(), strict=True)
        ],
    )
