"""What a gateway has in its flash, and its end of the talk about the base's journal, which it cannot read."""

import zlib
from collections.abc import Callable
from typing import NamedTuple

from meshjoin.gateway import messages as g

JOURNAL_BYTES = 16 << 20  # at most. Its drafts may take as much again


class Kept(NamedTuple):
    """All that a gateway needs to survive a power cut."""

    generation: int = 0
    plan: bytes = b""
    deposit: bytes = b""
    journal: bytes = b""


class Safe:
    def __init__(self, kept: Kept, keep: Callable[[Kept], None], room_bytes: int = JOURNAL_BYTES) -> None:
        """`keep` returns once that is durable."""
        self.kept, self._keep, self._room_bytes = kept, keep, room_bytes
        self._draft = bytearray()

    def note(self, kept: Kept) -> None:
        if kept != self.kept:
            self._keep(kept)
            self.kept = kept

    def show(self) -> list[g.Message]:
        """The messages with which a session begins: what the flash holds. A half-written draft is dropped."""
        self._draft.clear()
        return [self._stored(), g.Keeps(self.kept.deposit)]

    def answer(self, message: g.Message) -> g.Message | None:
        match message:
            case g.Keep(deposit) if len(deposit) <= g.DEPOSIT_BYTES:
                self.note(self.kept._replace(deposit=deposit))
            case g.Read(offset):
                return g.Piece(self.kept.journal[offset : offset + g.PIECE_BYTES])
            case g.Draft(data) if len(self._draft) <= self._room_bytes:
                self._draft += data
                return g.Drafted()
            case g.Commit(length, deposit):
                journal = self.kept.journal[:length] + self._draft
                self._draft.clear()
                if len(journal) <= self._room_bytes and len(deposit) <= g.DEPOSIT_BYTES:
                    self.note(self.kept._replace(deposit=deposit, journal=journal))
                return self._stored()
        return None

    def _stored(self) -> g.Stored:
        return g.Stored(self._room_bytes, len(self.kept.journal), zlib.crc32(self.kept.journal))
