"""Reads a run's frame log as an eavesdropper would who had the key and heard everything.

Frames go through the nodes' own `Seal`, `Assembly` and `packet.decode`, with a seal and an assembly
for each sender and addressee. So this parses no bytes itself, and cannot drift from the wire format.
"""

import math
import re
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, StrEnum
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.deployment import BASE, Settings
from meshjoin.emulator.run_folder import KEY_NAME
from meshjoin.net.pools import Memory
from meshjoin.node.assembly import GAP_LIST, HEADER_BYTES, MAX_FRAMES, Assembly, read_gap_list
from meshjoin.node.rosters import Rosters
from meshjoin.wire import packet
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.messages import Bundle, Lane, Message
from meshjoin.wire.seal import Seal
from meshjoin.wire.series import Series

RAM_BYTES = 1 << 20
BATCH_FRAMES = 10_000
REMEMBERED_FRAMES = 4 * MAX_FRAMES  # for each line: a repair may come a few packets late


class Role(StrEnum):
    FIRST = "first try"
    RETRY = "retry"
    ACK = "ack"


class GapList(NamedTuple):
    """The link's own request for the frames of a packet that were lost."""

    lacking: list[int]


class Tapped(NamedTuple):
    start_us: int
    frame: Frame
    heard: list[int]
    role: Role
    original: int  # the place in the log of the first try that this is, repeats or acknowledges
    message: Message | GapList | None = None  # if this frame completes one
    carriers: tuple[int, ...] = ()  # the first tries that carried the message


class _Line:
    """What one node has been saying to another."""

    def __init__(self, dst: int, key: bytes) -> None:
        self.seal = Seal(BASE if dst == BROADCAST else dst, key, 0, senders=1)
        self.assembly = Assembly(Memory(RAM_BYTES).reassembly, repair_wait_ms=0)
        self.rosters = Rosters(Memory(RAM_BYTES).queue)
        self.first_tries: dict[int, int] = {}  # by counter, oldest first
        self.original = -1

    def note(self, counter: int, place: int) -> None:
        self.original = self.first_tries.setdefault(counter, place)
        if len(self.first_tries) > REMEMBERED_FRAMES:
            del self.first_tries[next(iter(self.first_tries))]


class Wiretap:
    def __init__(self, run: Path, settings: Settings) -> None:
        self._key = bytes.fromhex((run / KEY_NAME).read_text())
        self._room_bytes = settings.radio.payload_bytes - HEADER_BYTES
        self._cadence = Cadence.of(settings)
        self._lines: dict[tuple[int, int], _Line] = {}

    def read(self, log: pa.Table) -> Iterator[Tapped]:
        """`log` must be in order of time. A packet that began before it is not decoded."""
        rows = (row for batch in log.to_batches(BATCH_FRAMES) for row in batch.to_pylist())
        for place, row in enumerate(rows):
            frame = Frame(row["src"], row["dst"], row["counter"], row["data"], row["tag"])
            tapped = Tapped(row["start_us"], frame, row["heard"], Role.FIRST, place)
            if row["ack"]:
                yield tapped._replace(role=Role.ACK, original=self._line(frame.dst, frame.src).original)
                continue
            line = self._line(frame.src, frame.dst)
            line.note(frame.counter, place)
            if line.original == place:
                yield self._open(line, tapped)
            else:
                yield tapped._replace(role=Role.RETRY, original=line.original)

    def _line(self, src: int, dst: int) -> _Line:
        if (src, dst) not in self._lines:
            self._lines[src, dst] = _Line(dst, self._key)
        return self._lines[src, dst]

    def _open(self, line: _Line, tapped: Tapped) -> Tapped:
        now_ms = tapped.start_us // 1000
        if (opened := line.seal.open(now_ms, tapped.frame)) is None:
            return tapped
        if opened.payload[0] == GAP_LIST:
            return tapped._replace(
                message=GapList(read_gap_list(opened.payload)[1]), carriers=(tapped.original,)
            )
        for data in line.assembly.add(now_ms, tapped.frame, opened)[0]:
            carriers = tuple(line.first_tries.values())[-math.ceil(len(data) / self._room_bytes) :]
            with suppress(Malformed):
                message = packet.decode(data, now_ms, self._cadence, line.rosters.recall(tapped.frame.src))
                if isinstance(message, Bundle) and message.lane == Lane.ROUND:
                    line.rosters.note(tapped.frame.src, message)
                return tapped._replace(message=message, carriers=carriers)
        return tapped


def frame_log(run: Path, to_us: int | None = None) -> pa.Table:
    """Always from the start, as each round's sources are named by the round before."""
    span = None if to_us is None else [("start_us", "<", to_us)]
    return pq.read_table(run / "frames.parquet", filters=span).sort_by("start_us")


def kind_of(message: Message | GapList) -> str:
    kind = re.sub(r"\B(?=[A-Z])", " ", type(message).__name__).lower()
    return f"{message.lane.name.lower()} {kind}" if isinstance(message, Bundle) else kind


def in_words(part: object, topic: object = None) -> str:
    """Like `repr`, but without the fields that say nothing, or only repeat their bundle's topic."""
    if isinstance(part, Series):
        return f"<readings in {part.length} bits>"
    if isinstance(part, Enum):
        return part.name
    if isinstance(part, dict):
        return "{" + ", ".join(f"{key}: {in_words(value)}" for key, value in part.items()) + "}"
    if isinstance(part, list):
        return "[" + ", ".join(in_words(each, topic) for each in part) + "]"
    if isinstance(part, tuple) and hasattr(part, "_fields"):
        implied = getattr(part, "_field_defaults", {}) | {"topic": topic}
        topic = getattr(part, "topic", topic)
        fields = zip(part._fields, part, strict=True)
        told = (
            f"{name}={in_words(v, topic)}" for name, v in fields if v not in (None, {}, implied.get(name))
        )
        return f"{type(part).__name__}({', '.join(told)})"
    return repr(part)
