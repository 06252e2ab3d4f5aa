"""Whether the store can be trusted to know all that the mesh has been told.

A running base writes the time to its store. If it starts and finds no such heartbeat, or an old one, the
store may have been emptied or restored from a backup, and it is *doubted*. The doubt is saved with every
later heartbeat and never ends, because a node may sleep for any length of time, and wake with orders that
the store has lost.

A long outage is doubted too, which does no harm. A very recent backup looks like a crash, and is not noticed.
"""

from contextlib import suppress

from meshjoin.base.store import Store, StoreError
from meshjoin.wire.cadence import Cadence

HEARTBEAT_MS = 30_000
DOUBTED_AFTER_MS = 300_000  # longer than a reboot takes


class Heartbeat:
    def __init__(self, store: Store, cadence: Cadence, now_ms: int) -> None:
        self._store = store
        self._due_ms = now_ms
        written_ms, was_doubted = store.state("heartbeat") or (None, False)
        is_mesh_new = now_ms < cadence.hellos_from_ms  # so no node has been given an order yet
        is_stale = not is_mesh_new if written_ms is None else now_ms - written_ms >= DOUBTED_AFTER_MS
        self.is_store_doubted: bool = was_doubted or is_stale

    def write_if_due(self, now_ms: int) -> None:
        if now_ms >= self._due_ms:
            self._due_ms = now_ms + HEARTBEAT_MS
            with suppress(StoreError):  # a missing heartbeat can only add doubt
                self._store.put_state("heartbeat", [now_ms, self.is_store_doubted])
