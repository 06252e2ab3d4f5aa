"""What a base does first with a store that has come from a backup, and that no log has brought up to date."""

from meshjoin.node.log import horizon_ms
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.users import remove_users, stored_users, upgrade_users
from meshjoin.service.folder import Folder
from meshjoin.store.restored import RESTORED, mark_in
from meshjoin.store.store import Store

_OWED_SINCE = "queries owed since"  # a key of the state


def take_up_backup(store: Store, folder: Folder) -> None:
    """Once, and only if it is one. Raises StoreError."""
    with store.transaction():
        upgrade_users(store, folder.path)
        if not (mark := store.read(mark_in)):
            return
        since_ms = max(store.written_ms, folder.deployment.settings.switched_on_ms)
        if not mark.keeps_users:
            remove_users(store, store.read(stored_users), "a backup cannot know who was removed after it")
        store.put_state(_OWED_SINCE, {query.name: since_ms for query in folder.queries})
        store.write("DELETE FROM state WHERE key = ?", [RESTORED])


def unstored_queries(store: Store, folder: Folder, now_ms: int) -> dict[ScheduledQuery, int]:
    """The folder's texts that the store has not heard of, each with the time from which it runs.

    One that was in the backup's folder may have run ever since, so it goes back as far as the nodes' logs."""
    settings, since_ms = folder.deployment.settings, store.state(_OWED_SINCE) or {}
    logs_ms = (horizon_ms(table, settings.hardware.flash_bytes) for table in settings.tables.values())
    earliest_ms, known = now_ms - max(logs_ms, default=0), {record.name.lower() for record in store.queries()}
    return {
        query: min(max(since_ms.get(query.name, now_ms), earliest_ms), now_ms)
        for query in folder.queries
        if query.name.lower() not in known
    }
