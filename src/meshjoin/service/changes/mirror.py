"""The base's end of one session's talk about the journal. It does no I/O and reads no clock.

    WAITING -> READING -> SHOWN -> IDLE <-> WRITING

The gateway shows its head. Only if that has news is its journal read. Nothing is written over either until
the store has taken in what they hold. One piece is on the wire at a time, so orders never queue behind many.
"""

import os
import zlib
from collections.abc import Callable
from enum import Enum, auto
from pathlib import Path

from meshjoin.gateway import messages as g
from meshjoin.service.changes.contents import LAYER, TOLD
from meshjoin.service.changes.history import Stamped
from meshjoin.service.changes.sealed import Extent, Head, Seal
from meshjoin.service.changes.versions import Versions

LEAST_GROWTH_BYTES = 1 << 16  # a journal begins again with a snapshot once it has doubled, and by this much
ANSWER_MS = 30_000  # for a piece, even behind a full buffer on a serial line


class State(Enum):
    WAITING = auto()
    READING = auto()
    SHOWN = auto()
    IDLE = auto()
    WRITING = auto()


class Mirror:
    def __init__(self, node: int, seal: Seal) -> None:
        self.node, self.state, self._seal = node, State.WAITING, seal
        self.head: Head | None = None
        """As the gateway showed it."""
        self.journal: Stamped | None = None
        """Likewise, if that had to be read."""
        self.held: Stamped | None = None
        """What its journal is known to come to now."""
        self.room_bytes = 0
        self.folder: Path | None = None
        """That stands for its flash, if it is emulated."""
        self.unsent: list[g.Message] = []
        self._extent, self._snapshot_bytes = Extent(), 0
        self._read, self._unwritten = bytearray(), list[g.Message]()
        self._offered: Stamped | None = None
        self._expected: tuple[Extent, Stamped] | None = None
        self._told: Head | None = None
        self._due_ms = 0

    def take(self, now_ms: int, message: g.Message, own: Callable[[], Stamped]) -> None:
        if isinstance(message, g.Keeps | g.Piece | g.Drafted):
            self._due_ms = now_ms + ANSWER_MS
        match self.state, message:
            case _, g.Housed(folder):
                self.folder = Path(os.fsdecode(folder))
            case State.WAITING, g.Stored(room, length, crc):
                self.room_bytes, self._extent = room, Extent(length=length, crc=crc)
            case State.WAITING, g.Keeps(deposit):
                self.head = head = self._seal.open_head(deposit)
                if head and head.extent.model_copy(update={"holds": ""}) == self._extent:
                    self._extent = head.extent
                self._read_on(own, can_go_on=True)  # though a later head may have lost track of it
            case State.WAITING, g.State():  # a gateway need keep nothing
                self.state = State.SHOWN
            case State.READING, g.Piece(data):
                self._read += data
                self._read_on(own, can_go_on=bool(data))
            case State.WRITING, g.Drafted() if self._unwritten:
                self._write_on()
            case State.WRITING, g.Stored(_, length, crc) if self._expected:
                extent, held = self._expected
                if (length, crc) == (extent.length, extent.crc):
                    self._extent, self.held = extent, held
                else:  # its flash has failed. It serves the mesh all the same
                    self.held, self.room_bytes = None, 0
                self.state = State.IDLE

    def has_failed(self, now_ms: int) -> bool:
        """The gateway does not answer, so the session must begin again."""
        return self.state in (State.READING, State.WRITING) and now_ms >= self._due_ms

    def follow(self, now_ms: int, present: Stamped, head: Head) -> None:
        """Brings the gateway up to date, once the store has taken in what it has shown."""
        if self.state is State.IDLE and self._offered is not present:
            self._offered, self._due_ms = present, now_ms + ANSWER_MS
            if self.room_bytes:
                self._write(_fitted(present, self.room_bytes), head)
        if self.state is State.IDLE and head is not self._told:
            self.unsent.append(g.Keep(self._sealed(head, self._extent)))

    def dismiss(self) -> None:
        if head := self._told or self.head:
            head = head.model_copy(update={"extent": self._extent, "is_witness": False})
            self.unsent.append(g.Keep(self._seal.head(head)))

    def _read_on(self, own: Callable[[], Stamped], can_go_on: bool) -> None:
        """Asks for the journal's next piece, but only while it has news: a quicker gateway may bring the
        same."""
        has_news = self.head and own().stamps.lacks_any_of(self.head.stamps)
        if has_news and can_go_on and len(self._read) < self._extent.length:
            self.state = State.READING
            self.unsent.append(g.Read(len(self._read)))
            return
        if self._read:
            self.journal, self._read = self._seal.open_journal(bytes(self._read)), bytearray()
        self.state = State.SHOWN

    def _write(self, wanted: Stamped, head: Head) -> None:
        kept, holds = self._extent, wanted.digest
        if kept.holds == holds:
            self.held = wanted
            return
        record = self._seal.record(self.held, wanted) if self.held else b""
        first_bytes = self._snapshot_bytes or sum(
            len(d) for p in wanted.contents.values() for d in p.values()
        )
        if not record or kept.length + len(record) > min(
            self.room_bytes, 2 * first_bytes + LEAST_GROWTH_BYTES
        ):
            kept, record = Extent(), self._seal.record(None, wanted)
            self._snapshot_bytes = len(record)
        if len(record) > self.room_bytes:
            return
        extent = Extent(length=kept.length + len(record), crc=zlib.crc32(record, kept.crc), holds=holds)
        self._expected, self.state = (extent, wanted), State.WRITING
        pieces = (record[at : at + g.PIECE_BYTES] for at in range(0, len(record), g.PIECE_BYTES))
        self._unwritten = [*map(g.Draft, pieces), g.Commit(kept.length, self._sealed(head, extent))]
        self._write_on()

    def _sealed(self, head: Head, extent: Extent) -> bytes:
        self._told = head
        is_witness = head.is_witness or bool(self.head and self.head.is_witness)
        return self._seal.head(head.model_copy(update={"extent": extent, "is_witness": is_witness}))

    def _write_on(self) -> None:
        """The commit goes with the last piece, so a small change takes one round trip."""
        count = 2 if len(self._unwritten) == 2 else 1
        self.unsent += self._unwritten[:count]
        del self._unwritten[:count]


def _fitted(present: Stamped, room_bytes: int) -> Stamped:
    """Map layers have half of the room, the smallest first. What the rest leaves of the other half goes to
    past alarms, and then to tables' old versions: first those that a query has read, the latest first. So
    none of these keeps a change from being stored."""
    contents = dict(present.contents)
    sizes = {thing: sum(map(len, parts.values())) for thing, parts in contents.items()}
    if sum(sizes.values()) <= room_bytes // 2:
        return present
    versions = Versions(contents)
    essential, read = versions.essential, versions.read
    in_order = (each.rows for each in sorted(versions.all, key=lambda v: (v in read, v), reverse=True))
    old = [*{TOLD} & {*contents}, *dict.fromkeys(each for each in in_order if each not in essential)]
    layers = sorted((each for each in contents if each.startswith(LAYER)), key=sizes.__getitem__)
    rest_bytes = sum(sizes.values()) - sum(map(sizes.__getitem__, [*old, *layers]))
    for things, left_bytes in (layers, room_bytes // 2), (old, room_bytes // 2 - rest_bytes):
        for thing in things:
            if (left_bytes := left_bytes - sizes[thing]) < 0:
                del contents[thing]
    return Stamped(present.stamps, contents)
