"""A note in a deployment's folder of how far its last backup on another disk goes."""

from contextlib import closing, suppress
from pathlib import Path
from typing import Self

from pydantic import BaseModel

from meshjoin import disk
from meshjoin.service.changes.history import STAMPS
from meshjoin.service.changes.stamps import Stamps
from meshjoin.store.file import connect
from meshjoin.store.tables import state_of

NOTE_NAME = "backup.last"


class LastBackup(BaseModel):
    written_ms: int = 0
    stamps: Stamps = Stamps()

    @classmethod
    def of(cls, folder: Path) -> Self:
        with suppress(OSError, ValueError):
            return cls.model_validate_json((folder / NOTE_NAME).read_bytes())
        return cls()

    @classmethod
    def held_by(cls, store_path: Path) -> Self:
        """A copy that nobody has open, of any release."""
        with closing(connect(store_path)) as db:
            [(written_ms,)] = db.execute("SELECT coalesce(max(written_ms), 0) FROM clock")
            return cls(
                written_ms=written_ms, stamps=Stamps(seen=(state_of(db, STAMPS) or {}).get("seen", {}))
            )

    def note_in(self, folder: Path) -> None:
        """Raises OSError. The base must read it, and may run as another user."""
        disk.put(folder / NOTE_NAME, self.model_dump_json().encode(), mode=0o644)
