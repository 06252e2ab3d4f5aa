"""The audit log and the MQTT cursor are files of a base's folder, and are in its store too, to outlive it."""

import json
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
    path = folder.path / AUDIT_NAME
    lines = path.read_bytes().splitlines(keepends=True) if path.exists() else []
    stored = store.read(lambda db: {record for (record,) in db.execute("SELECT record FROM audit")})
    with store.transaction():
        if (acknowledged := acknowledged_in(folder.path)) > (store.state(BROKER_CURSOR) or 0):
            store.put_state(BROKER_CURSOR, acknowledged)
        for line in lines:
            with suppress(ValueError):  # torn by a power cut
                since = datetime.fromisoformat(json.loads(line)["time"]) - folder.config.start
                if line.decode() not in stored:
                    store.add_audit(since // timedelta(milliseconds=1), line.decode())


def complete_audit(folder: Folder, store: Store) -> None:
    """Gives the file the store's lines that it lacks, as when it is from a backup, or from a standby."""
    path, sql = folder.path / AUDIT_NAME, "SELECT record FROM audit ORDER BY line"
    lines = path.read_bytes().splitlines() if path.exists() else []
    held, stored = (
        set(lines),
        store.read(lambda db: [each.rstrip("\n").encode() for (each,) in db.execute(sql)]),
    )
    if lacking := [line for line in stored if line not in held]:
        by_time = sorted([*lines, *lacking], key=lambda line: line.partition(b",")[0])
        mode = path.stat().st_mode & 0o777 if path.exists() else 0o600
        disk.if_there_is_room(partial(disk.put, path, b"\n".join([*by_time, b""]), mode=mode))
