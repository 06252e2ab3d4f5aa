"""What a base does first with a store that has come from a backup, and that no log has brought up to date."""

import sqlite3
from contextlib import closing, suppress
from typing import Any

from meshjoin.base.catalog.inputs import GAVE_WAY
from meshjoin.node.log import horizon_ms
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.users import USERS, USERS_NAME, doubt_users, upgrade_users
from meshjoin.service.changes.history import stamp_earlier_release
from meshjoin.service.folder import Folder
from meshjoin.store.errors import StoreError
from meshjoin.store.restored import MAY_LACK_FLEET, RESTORED, mark_in
from meshjoin.store.store import Store
from meshjoin.store.tables import state_of

# Files of a restored folder, which count even if a log takes the store's place.
VOUCHED_NAME = "users.vouched"  # by their owner
DOUBTED_NAME = "users.doubted"  # it was one of several bases, so the others may have outlived its log
_OWED_SINCE = "queries owed since"  # a key of the state
GIVEN_QUERIES = "given queries"  # another: every name that the folder's queries.sql has had at a start
BACKUPS_ENDED = "restored backups ended"  # another: when each did, that this store has come through


def take_up_backup(store: Store, folder: Folder) -> None:
    """Prepares a store that has come from a backup for its first start. Any other is only upgraded. Raises
    StoreError."""
    mark, is_of_earlier_release = store.read(mark_in), store.state(USERS) is None
    if mark and is_of_earlier_release and mark.number < store.position.number:
        mark = None  # that release has run on it since, and began with no users
    is_vouched, is_doubted = ((folder.path / name).exists() for name in (VOUCHED_NAME, DOUBTED_NAME))
    with store.transaction():
        upgrade_users(store, folder.path)
        is_unnamed = is_of_earlier_release and not any(folder.path.glob(f"{USERS_NAME}*"))
        if is_unnamed and (last := store.read(_last_list_of_earlier_release)):
            store.put_state(USERS, last)
            is_doubted = True  # an earlier restore may have ended that list
        stamp_earlier_release(store)
        is_vouched |= bool(mark and mark.keeps_users)
        if (mark or is_doubted) and not is_vouched:
            doubt_users(store)
        if mark:
            _owe_given_queries(store, folder)
        if mark or (folder.path / DOUBTED_NAME).exists():
            store.put_state(MAY_LACK_FLEET, has_heard_its_mesh(store) or not is_vouched)
        store.write("DELETE FROM state WHERE key = ?", [RESTORED])
    for name in VOUCHED_NAME, DOUBTED_NAME:
        (folder.path / name).unlink(missing_ok=True)


def start_empty_store(folder: Folder) -> None:
    """Makes a new store, unless a copy is left. Only the gateways know what became of the fleet, and nobody
    knows which windows the readers lack."""
    with closing(folder.open_store(may_create=True)) as store:
        if not store.written_ms:
            with store.transaction():
                store.put_state(MAY_LACK_FLEET, True)
                _owe_given_queries(store, folder)


def _owe_given_queries(store: Store, folder: Folder) -> None:
    """From where the store ends, even if that is in the season before."""
    store.put_state(_OWED_SINCE, {query.name: store.written_ms for query in folder.queries})
    ended_ms = max(store.written_ms, folder.deployment.settings.switched_on_ms)
    store.put_state(BACKUPS_ENDED, [*(store.state(BACKUPS_ENDED) or ()), ended_ms])


def has_heard_its_mesh(store: Store) -> bool:
    return bool(store.last_chunk or store.state("hellos"))


def _last_list_of_earlier_release(db: sqlite3.Connection) -> Any:
    sql = "SELECT key FROM state WHERE key GLOB 'users *' AND key != ? ORDER BY rowid DESC"
    return (found := db.execute(sql, [USERS]).fetchall()) and state_of(db, found[0][0])


def note_loss(store: Store, folder: Folder, now_ms: int) -> None:
    """Begins an epoch at the first start on a backup or an empty store. With no room, a later one does."""
    ended_ms = store.state(BACKUPS_ENDED)
    if ended_ms and max(store.epoch.began_ms, store.last_reported_ms()) <= max(ended_ms[-1], 0):
        with suppress(StoreError):
            store.begin_epoch(now_ms, 0 if store.last_report else max(_logs_reach_ms(folder, now_ms), 0))


def _logs_reach_ms(folder: Folder, now_ms: int) -> int:
    settings = folder.deployment.settings
    logs_ms = (horizon_ms(table, settings.hardware.flash_bytes) for table in settings.tables.values())
    return now_ms - max(logs_ms, default=0)


def note_given_queries(store: Store, folder: Folder) -> None:
    """No request in the audit log accounts for those. With no room, a later start notes them."""
    noted = set(store.state(GIVEN_QUERIES) or ())
    if new := {query.name for query in folder.queries} - noted:
        with suppress(StoreError):
            store.put_state(GIVEN_QUERIES, sorted(noted | new))


def unstored_queries(store: Store, folder: Folder, now_ms: int) -> dict[ScheduledQuery, int]:
    """The folder's texts that the store has not heard of, each with the time from which it runs.

    One that was in the backup's folder may have run ever since, so it goes back as far as the nodes' logs."""
    since_ms, earliest_ms = store.state(_OWED_SINCE) or {}, _logs_reach_ms(folder, now_ms)
    known = {record.name.lower() for record in store.queries() if record.reason != GAVE_WAY}
    return {
        query: min(max(since_ms.get(query.name, now_ms), earliest_ms), now_ms)
        for query in folder.queries
        if query.name.lower() not in known
    }
