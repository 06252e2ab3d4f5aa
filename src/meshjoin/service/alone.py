"""Whether a base that finds no `bases/` in its folder is meant to run alone.

It is, if that was moved away, or if the folder has been restored. It is not, if its disk has gone back to
before `standby init`. A gateway's receipt says when several bases last served. A file says when the folder
last parted from any. That is not in the store, whose log may be on a disk that has not gone back.
"""

import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from meshjoin import disk
from meshjoin.standby.roster import BASES_NAME, lost_roster

PARTED_NAME = "alone.since"  # in ms of the calendar, like an epoch. It is empty until the folder has parted


def note_several(folder: Path) -> None:
    """So the next start with no `bases/` is its owner's choice."""
    disk.if_there_is_room(lambda: disk.put(folder / PARTED_NAME, b""))


def note_parting(folder: Path, epoch: int = 0) -> None:
    disk.put(folder / PARTED_NAME, b"%d" % max(epoch, time.time_ns() // 1_000_000))


def alone_since(folder: Path, epoch: int) -> int:
    """For a base that starts alone in that epoch. It is 0 if the folder has known no others."""
    with suppress(FileNotFoundError, ValueError):
        if text := (folder / PARTED_NAME).read_bytes():
            return int(text)
        disk.if_there_is_room(lambda: note_parting(folder, epoch))
        return epoch
    return 0


def stop_for_good(folder: Path) -> NoReturn:
    """No base starts there until its owner has chosen, or each start would take the others' gateways."""
    (folder / BASES_NAME).mkdir(mode=0o700, exist_ok=True)
    note_several(folder)
    raise lost_roster(folder)
