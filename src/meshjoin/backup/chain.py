"""A backup that holds only what has changed in the store since an earlier one, and so needs that.

Every backup notes the digests of its store. One that *follows* another names it, by its place from its own
folder and by the digest of that note. A restore goes back to the whole one, and applies each in turn.
So a backup is only as sound as its whole chain, and only as far from the base's disk.
"""

import os
import sqlite3
from collections.abc import Sequence
from contextlib import closing
from hashlib import sha256
from pathlib import Path

from meshjoin.backup.file import Notes, Writer, extract, notes_of
from meshjoin.store.differences import Digests, apply_changes
from meshjoin.store.file import connect
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.snapshot import Copied

CHANGES_NAME, DIGESTS_NAME = "base.changes", "meshjoin-digests"


class Earlier:
    def __init__(self, path: Path) -> None:
        """Raises OSError, also if it lacks one that it follows."""
        self._path, self._noted = path, notes_of(path, DIGESTS_NAME).noted
        self.chain = chain_to(path)
        self.digests = Digests.unpacked(self._noted) if self._noted else None
        """An earlier release noted none."""

    def as_seen_from(self, later: Path) -> tuple[str, str]:
        return os.path.relpath(self._path.resolve(), later.parent.resolve()), _mark_of(self._noted)


def add_store(writer: Writer, copy: Path, copied: Copied, follows: tuple[str, str] | None) -> None:
    with closing(connect(copy)) as db:
        writer.note(DIGESTS_NAME, (copied.digests or Digests.of(db)).packed())
    writer.follows = follows if copied.digests else None
    with copy.open("rb") as file:
        writer.add(CHANGES_NAME if copied.digests else STORE_NAME, file)


def complete_store(chain: Sequence[Path], folder: Path) -> None:
    """Makes the store in the folder into which the last of them has been extracted. Raises OSError."""
    whole, *later = chain
    if not later:
        return
    extract(whole, folder, STORE_NAME)
    try:
        for each in later:
            (folder / CHANGES_NAME).unlink(missing_ok=True)
            extract(each, folder, CHANGES_NAME)
            apply_changes(folder / CHANGES_NAME, folder / STORE_NAME)
        with closing(connect(folder / STORE_NAME)) as db:
            if Digests.of(db).packed() != notes_of(chain[-1], DIGESTS_NAME).noted:
                raise sqlite3.DatabaseError("together they are not the store that was copied")
    except sqlite3.Error as error:
        raise OSError(f"{whole} cannot be restored from, with those that follow it: {error}") from None
    (folder / CHANGES_NAME).unlink()


def left_on_disk_of(folder: Path, path: Path) -> list[Path]:
    """Those of that backup's chain that would be lost with the folder. Raises OSError."""
    beside = (each for each in chain_to(path) if each.stat().st_dev == folder.stat().st_dev)
    return [each for each in beside if not notes_of(each, DIGESTS_NAME).leaves_disk]


def chain_to(path: Path) -> list[Path]:
    """The files that a restore needs, oldest first. Raises OSError."""
    chain, follows = [path], notes_of(path, DIGESTS_NAME).follows
    while follows:
        earlier, mark = chain[0].resolve().parent / follows[0], follows[1]
        noted, follows, _ = notes_of(earlier, DIGESTS_NAME) if earlier.is_file() else Notes()
        if _mark_of(noted) != mark or earlier in chain:
            raise OSError(f"{chain[0]} has only the changes since another backup: put that back at {earlier}")
        chain.insert(0, earlier)
    return chain


def _mark_of(noted: bytes | None) -> str:
    return sha256(noted or b"").hexdigest()
