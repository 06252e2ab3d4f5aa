"""The audit log and the MQTT cursor are files of a base's folder, and are in its store too, to outlive it."""

import json
import sqlite3
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime, timedelta
from functools import partial

from meshjoin import disk
from meshjoin.serve.bases import BROKER_CURSOR, acknowledged_in
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.service.folder import Folder
from meshjoin.store.store import Store


def share_records(folder: Folder, store: Store) -> None:
    """Copies the MQTT cursor and the audit log into the store, as far as it lacks them."""
    with store.transaction():
        if (acknowledged := acknowledged_in(folder.path)) > (store.state(BROKER_CURSOR) or 0):
            store.put_state(BROKER_CURSOR, acknowledged)
        share_audit(folder, store)


def share_audit(folder: Folder, store: Store) -> None:
    """Gives the store the file's lines that it never had, as after an upgrade. Raises StoreError."""
    stored, floor_ms, lacked = set(store.read(stored_audit)), store.floor.windows_ms, list[tuple[int, str]]()
    for line in _filed_audit(folder):
        with suppress(ValueError, KeyError, TypeError):  # torn by a power cut, or edited
            since = datetime.fromisoformat(json.loads(line)["time"]) - folder.config.start
            at_ms = since // timedelta(milliseconds=1)
            if line not in stored and not (floor_ms and at_ms < floor_ms):  # the file keeps those a day more
                lacked.append((at_ms, f"{line.decode()}\n"))
    if lacked:
        with store.transaction():
            for each in lacked:
                store.add_audit(*each)


def complete_audit(folder: Folder, store: Store) -> None:
    """Gives the file the store's lines that it lacks, as when it is from a backup, or from a standby."""
    path, stored = folder.path / AUDIT_NAME, store.read(stored_audit)
    if not set(stored) <= set(_filed_audit(folder)):
        mode = path.stat().st_mode & 0o777 if path.exists() else 0o600
        disk.if_there_is_room(partial(disk.put, path, whole_audit(folder, stored), mode=mode))


def file_lacking(folder: Folder, lines: Iterable[str]) -> None:
    """Adds those that a journal has brought back to the end of the file, which others add to meanwhile."""

    def request(line: bytes) -> bytes:
        return line.partition(b', "body": ')[0]  # which the journal may have left out

    filed = set(map(request, _filed_audit(folder)))
    if lacking := [each.encode() for each in lines if request(each.encode().rstrip(b"\n")) not in filed]:
        with suppress(OSError), (folder.path / AUDIT_NAME).open("ab", buffering=0) as file:  # or a start does
            file.write(b"".join(lacking))


def stored_audit(db: sqlite3.Connection) -> list[bytes]:
    return [each.rstrip("\n").encode() for (each,) in db.execute("SELECT record FROM audit ORDER BY line")]


def whole_audit(folder: Folder, stored: list[bytes]) -> bytes:
    """The lines of the file and of the store, by their times."""
    held = set(lines := _filed_audit(folder))
    lines += [line for line in stored if line not in held]
    return b"\n".join([*sorted(lines, key=lambda line: line.partition(b",")[0]), b""])


def _filed_audit(folder: Folder) -> list[bytes]:
    return path.read_bytes().splitlines() if (path := folder.path / AUDIT_NAME).exists() else []
