"""Sets aside a log that its base has gone on without. A restore would take it for current."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from meshjoin import disk
from meshjoin.store import paths

LOOK_EVERY_S = 1.0


def give_up_earlier_log(store_path: Path) -> None:
    """Now, or else once its disk is back. Raises OSError."""
    note, log = Path(f"{paths.link_of(store_path)}.last"), paths.log_of(store_path)
    last = Path(os.fsdecode(note.read_bytes())) if note.exists() else None
    if last == log:
        return
    if last and not _is_dealt_with(store_path, last):
        threading.Thread(target=_await_disk, args=[store_path, last], name="old log", daemon=True).start()
    elif last:
        note.unlink()
    if paths.link_of(store_path).is_symlink():
        disk.put(note, os.fsencode(log))


def _await_disk(store_path: Path, log: Path) -> None:
    while store_path.parent.exists() and not _is_dealt_with(store_path, log):
        time.sleep(LOOK_EVERY_S)


def _is_dealt_with(store_path: Path, log: Path) -> bool:
    with suppress(OSError):
        if log.exists():
            if paths.log_of(store_path) != log and not paths.other_owner(store_path, log):
                paths.set_aside(log)
                disk.sync(log.parent)
            return True
    return False
