"""What a base that runs alone keeps in files of its folder, and several bases keep in their store."""

import json
from contextlib import suppress
from datetime import datetime, timedelta

from meshjoin.serve.bases import BROKER_CURSOR
from meshjoin.serve.cursors import Cursors
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.service.folder import Folder
from meshjoin.store.store import Store


def share_records(folder: Folder, store: Store) -> None:
    """Copies the MQTT cursor and the audit log into the store, as far as it lacks them."""
    path = folder.path / AUDIT_NAME
    lines = path.read_bytes().splitlines(keepends=True) if path.exists() else []
    stored = store.read(lambda db: {record for (record,) in db.execute("SELECT record FROM audit")})
    with store.transaction():
        if (acknowledged := Cursors.of_run(folder.path).broker or 0) > (store.state(BROKER_CURSOR) or 0):
            store.put_state(BROKER_CURSOR, acknowledged)
        for line in lines:
            with suppress(ValueError):  # torn by a power cut
                since = datetime.fromisoformat(json.loads(line)["time"]) - folder.config.start
                if line.decode() not in stored:
                    store.add_audit(since // timedelta(milliseconds=1), line.decode())
