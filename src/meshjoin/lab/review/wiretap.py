"""Reads frames as an eavesdropper would who had the key and heard everything.

A `Listener` turns frames into messages, and a `BatchReader` opens the batches in those, with the query plan
that it has overheard. A `Wiretap` does the first for a run's frame log. They use the nodes' own seal, codec
and dissemination, so they cannot drift from the wire format. Each frame's tag tells its version, so a run
that was resumed after an upgrade is read whole.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from random import Random
from typing import NamedTuple, cast

import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.deployment import BASE, Settings
from meshjoin.emulator.flash import Chip
from meshjoin.emulator.run_folder import KEY_NAME
from meshjoin.lab.review import first_wire
from meshjoin.lab.review.overheard_keys import OverheardKeys
from meshjoin.net.dissemination import Dissemination
from meshjoin.net.link import MAX_FRAMES, part_of
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.timing import usual_shape
from meshjoin.net.transport import Transport
from meshjoin.node import fragments
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import read_text
from meshjoin.wire import codec, time_frames
from meshjoin.wire.batch import Batch, LinkState, follow_batch
from meshjoin.wire.bits import BitReader, Malformed, unwrap
from meshjoin.wire.frame import Frame
from meshjoin.wire.messages import Beacon, Chunk, Detour, Dispatch, Message, Packed, Upward, Wave
from meshjoin.wire.model import Model
from meshjoin.wire.seal import COUNT_BITS, WIRE_VERSION, overhear
from meshjoin.wire.series import Series
from meshjoin.wire.sets import members

BATCH_FRAMES = 10_000
REMEMBERED_FRAMES = 4 * MAX_FRAMES  # on each link: a repeat may come a few packets late
UNFINISHED_PACKETS = 4  # on each link


class Role(StrEnum):
    FIRST = "first try"
    RETRY = "retry"
    ACK = "ack"


class Heard(NamedTuple):
    """Frames are known by their place in the order of hearing."""

    role: Role
    original: int  # the first try that this is, repeats or acknowledges
    message: Message | None = None  # if this frame completes one
    carriers: tuple[int, ...] = ()  # the first tries that carried the message
    version: int = WIRE_VERSION


class Tapped(NamedTuple):
    """A row of the frame log, and what was `Heard` in it."""

    start_us: int
    frame: Frame
    heard: list[int]
    role: Role
    original: int
    message: Message | None
    carriers: tuple[int, ...]
    version: int


class _Line:
    """What one node has been saying to another."""

    def __init__(self) -> None:
        self.first_tries: dict[int, int] = {}  # places, by counter, oldest first
        self.parts: dict[int, dict[int, tuple[int, bytes]]] = {}  # by first count, then by number
        self.original = -1  # of the latest frame


class Listener:
    def __init__(self, key: bytes, settings: Settings) -> None:
        self._keys, self._shape = OverheardKeys(key), usual_shape(settings)
        self._lines: dict[tuple[int, int], _Line] = {}
        self._position = -1

    def hear(self, now_ms: int, frame: Frame) -> Heard:
        """A message is given once, on the first try of its last frame."""
        self._position += 1
        if clear := self._keys.hear(frame) or time_frames.read(frame):
            return Heard(Role.FIRST, self._position, cast(Message, clear), (self._position,))
        line = self._line(frame.src, frame.dst)
        line.original = line.first_tries.setdefault(frame.counter, self._position)
        _keep_newest(line.first_tries, REMEMBERED_FRAMES)
        if line.original != self._position:
            return Heard(Role.RETRY, line.original)
        version, decode, keys = WIRE_VERSION, codec.decode, self._keys.newest_first
        # Since version 2, as it was released, the format has only been added to.
        payloads = (overhear(key, now_ms, frame, each) for each in range(WIRE_VERSION, 1, -1) for key in keys)
        if (payload := next(filter(None, payloads), None)) is None:
            version, decode, payload = 1, first_wire.decode, overhear(keys[-1], now_ms, frame, 1)
        parts = self._packet(line, frame, payload)
        with suppress(Malformed):
            message = decode(b"".join(data for _, data in parts), now_ms, self._shape)
            return Heard(Role.FIRST, self._position, message, tuple(place for place, _ in parts), version)
        return Heard(Role.FIRST, self._position)

    def hear_ack(self, src: int, dst: int) -> Heard:
        self._position += 1
        return Heard(Role.ACK, self._line(dst, src).original)

    def _line(self, src: int, dst: int) -> _Line:
        if (src, dst) not in self._lines:
            self._lines[src, dst] = _Line()
        return self._lines[src, dst]

    def _packet(self, line: _Line, frame: Frame, payload: bytes | None) -> list[tuple[int, bytes]]:
        """The place and the bytes of each part of the packet that this frame completes."""
        if payload is None or (part := part_of(payload)) is None:
            return [(self._position, payload)] if payload else []
        number, is_last = part
        first_count = (frame.counter - number) % (1 << COUNT_BITS)
        parts = line.parts.setdefault(first_count, {})
        parts[number] = self._position, payload[1:]
        _keep_newest(line.parts, UNFINISHED_PACKETS)
        if not is_last or sorted(parts) != list(range(number + 1)):
            return []
        return [each for _, each in sorted(line.parts.pop(first_count).items())]


class Contents(NamedTuple):
    """A batch, with its sources named by their node ids."""

    end_ms: int
    covered: list[int]
    held: list[int]
    wanted: list[int]
    flags: dict[tuple[int, int], list[int]]  # by fragment and window
    totals: dict[tuple[int, int], dict[int, tuple[int, ...]]]  # and then by group


_Read = tuple[fragments.Fragments, Batch, LinkState]


class BatchReader:
    """It must be shown every message from before the plan was spread."""

    def __init__(self, settings: Settings) -> None:
        self._settings, memory = settings, Memory(settings.hardware.ram_bytes)
        self._silent = Transport(BASE, settings, bytes(16), Outbox(), memory, Random(0))
        self._spreading: dict[int, Dissemination] = {}  # by zone
        self._plans: dict[int, fragments.Fragments] = {}  # by checksum
        self._waves: dict[int, _Read] = {}  # each node's latest

    def read(self, now_ms: int, src: int, message: Message, version: int = WIRE_VERSION) -> list[Contents]:
        """The batches in this message, as far as they can be read."""
        found: list[_Read | None] = []
        with suppress(Malformed):
            match message:
                case Beacon() | Chunk():
                    self._learn_plan(now_ms, src, message)
                case Dispatch(parcels=parcels):
                    for parcel in parcels:
                        self.read(now_ms, src, codec.decode(parcel, now_ms, usual_shape(self._settings)))
                case Upward(facts=facts) | Detour(facts=facts):
                    found = [self._unpack(fact, version) for fact in facts if isinstance(fact, Packed)]
                case Wave():
                    found = [self._follow(now_ms, src, message, version)]
        return [_contents(*each[:2]) for each in found if each]

    def _learn_plan(self, now_ms: int, src: int, message: Beacon | Chunk) -> None:
        if isinstance(message, Beacon):
            self._silent.neighbours.entry(src).hears = True  # or its offer would be ignored
            spread = self._spread_in(message.version.zone)
            is_new = spread.on_version(now_ms, src, message.version, message.tail)
        else:
            is_new = (spread := self._spread_in(message.zone)).on_chunk(now_ms, src, message)
        if is_new:
            plan = fragments.load(spread.read(), self._settings)
            self._plans[plan.checksum] = plan

    def _spread_in(self, zone: int) -> Dissemination:
        if zone not in self._spreading:
            flash_bytes = self._settings.hardware.flash_bytes
            self._spreading[zone] = Dissemination(self._silent, Chip.in_memory(flash_bytes), flash_bytes)
            self._spreading[zone].join(zone)
        return self._spreading[zone]

    def _unpack(self, packed: Packed, version: int) -> _Read | None:
        if (plan := self._plans.get(packed.checksum)) is None:
            return None
        return _read(BitReader.of(packed.data), packed.end_ms, plan, None, version)

    def _follow(self, now_ms: int, src: int, wave: Wave, version: int) -> _Read | None:
        latest = self._waves.pop(src, None)
        if wave.packed:
            latest = self._unpack(wave.packed, version)
        elif latest and wave.relative:
            (plan, before, state), (number, bits, length) = latest, wave.relative
            end_ms = unwrap(number, codec.ROUND_BITS, now_ms // plan.round_ms) * plan.round_ms
            if end_ms > before.end_ms + plan.round_ms:  # the wave that it rests on never reached the air
                return None
            if end_ms > before.end_ms:  # or else it is the answer to a poll, and has been read
                latest = _read(BitReader(bits, length), end_ms, plan, state, version)
        if latest:
            self._waves[src] = latest
        return latest


class Wiretap:
    def __init__(self, run: Path, settings: Settings) -> None:
        if not re.fullmatch("[0-9a-f]{32}", key := read_text(run / KEY_NAME).strip()):
            raise ScenarioError.at(run / KEY_NAME, None, "is not a key")
        self._listener = Listener(bytes.fromhex(key), settings)

    def read(self, log: pa.Table) -> Iterator[Tapped]:
        """`log` must be in order of time. A packet that began before it is not decoded."""
        for row in (row for batch in log.to_batches(BATCH_FRAMES) for row in batch.to_pylist()):
            frame = Frame(row["src"], row["dst"], row["counter"], row["data"], row["tag"])
            if row["ack"]:
                heard = self._listener.hear_ack(frame.src, frame.dst)
            else:
                heard = self._listener.hear(row["start_us"] // 1000, frame)
            yield Tapped(row["start_us"], frame, row["heard"], *heard)


def frame_log(run: Path, to_us: int | None = None) -> pa.Table:
    """Always from the start, as a batch can be read only with the plan and the batch before."""
    span = None if to_us is None else [("start_us", "<", to_us)]
    try:
        return pq.read_table(run / "frames.parquet", filters=span).sort_by("start_us")
    except pa.ArrowException:
        raise ScenarioError.at(run / "frames.parquet", None, "is not a readable log of frames") from None


def kind_of(message: Message) -> str:
    """The name of its type, as words."""
    return re.sub("(?<=.)([A-Z])", r" \1", type(message).__name__).lower()


def in_words(part: object) -> str:
    """Like `repr`, but with sizes in place of coded bits, and without the fields that say nothing."""
    if isinstance(part, Series):
        return f"<readings in {part.length} bits>"
    if isinstance(part, bytes):
        return f"<{len(part)} bytes>"
    if isinstance(part, dict):
        return "{" + ", ".join(f"{key}: {in_words(value)}" for key, value in part.items()) + "}"
    if isinstance(part, list):
        return "[" + ", ".join(map(in_words, part)) + "]"
    if isinstance(part, Wave) and part.relative:
        part = part._replace(relative=bytes(part.relative[2] // 8))  # type: ignore[arg-type]
    if isinstance(part, tuple) and hasattr(part, "_fields"):
        implied = getattr(part, "_field_defaults", {})
        fields = zip(part._fields, part, strict=True)
        told = (f"{name}={in_words(v)}" for name, v in fields if v not in (None, {}, [], implied.get(name)))
        return f"{type(part).__name__}({', '.join(told)})"
    return repr(part)


def _read(
    source: BitReader, end_ms: int, plan: fragments.Fragments, state: LinkState | None, version: int
) -> _Read:
    if version == WIRE_VERSION:
        return plan, *follow_batch(source, end_ms, plan, state)
    batch = first_wire.read_batch(source.bits, source.left, end_ms, plan, state.last if state else None)
    return plan, batch, LinkState(batch, Model(), None)


def _contents(plan: fragments.Fragments, batch: Batch) -> Contents:
    def nodes(sources: int) -> list[int]:
        return sorted(plan.nodes[source] for source in members(sources))

    flags = {output: nodes(sources) for output, sources in batch.flags.items()}
    totals = {
        output: {plan.nodes[group]: row for group, row in groups.items()}
        for output, groups in batch.totals.items()
    }
    return Contents(batch.end_ms, nodes(batch.covered), nodes(batch.held), nodes(batch.wanted), flags, totals)


def _keep_newest(table: dict, most: int) -> None:
    if len(table) > most:
        del table[next(iter(table))]
