"""Whether a base that finds no `bases/` in its folder is meant to run alone.

It is, if that was moved away, or if the folder has been restored. It is not, if its disk has gone back to
before `standby init`. A gateway's receipt says when several bases last served. A file says when the folder
last parted from any. That is not in the store, whose log may be on a disk that has not gone back.
"""

from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from meshjoin import disk
from meshjoin.standby.roster import BASES_NAME, lost_roster

PARTED_NAME = "alone.since"  # a generation. It is empty until a base has started alone there


def allow_alone(folder: Path) -> None:
    """Notes that the next start with no `bases/` is its owner's choice."""
    disk.if_there_is_room(lambda: disk.put(folder / PARTED_NAME, b""))


def alone_since(folder: Path, generation: int) -> int:
    """For a base that starts alone in that generation. It is 0 if the folder has known no others."""
    with suppress(FileNotFoundError, ValueError):
        if text := (folder / PARTED_NAME).read_bytes():
            return int(text)
        disk.if_there_is_room(lambda: disk.put(folder / PARTED_NAME, b"%d" % generation))
        return generation
    return 0


def stop_for_good(folder: Path) -> NoReturn:
    """No base starts there until its owner has chosen, or each start would take the others' gateways."""
    (folder / BASES_NAME).mkdir(mode=0o700, exist_ok=True)
    allow_alone(folder)
    raise lost_roster(folder)
