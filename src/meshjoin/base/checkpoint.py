"""Saves what the base has learnt of the mesh, once a round, so that a restart need not survey it again.

A commit that fails is let pass, and the next round's has all that it held.
"""

from contextlib import suppress

from meshjoin.base.alarms.keeper import Alarms
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.inbox import Inbox
from meshjoin.base.knowledge import MeshKnowledge
from meshjoin.base.results.batches import pack_batches
from meshjoin.gateway.interface import Gateway
from meshjoin.store.store import Store, StoreError


class Checkpoint:
    def __init__(
        self,
        store: Store,
        knowledge: MeshKnowledge,
        inbox: Inbox,
        radio: Gateway,
        alarms: Alarms,
        catalog_api: CatalogApi,
    ) -> None:
        self._alarms, self._catalog_api = alarms, catalog_api
        self._store, self._knowledge, self._inbox, self._radio = store, knowledge, inbox, radio
        self.frames_before = self.stored_frames

    @property
    def frames(self) -> tuple[int, int]:
        """Rejected and repeated, in this life."""
        return self._radio.rejected_frames + self._inbox.malformed, self._radio.repeated_frames

    @property
    def stored_frames(self) -> tuple[int, int]:
        """The same in all its lives, until this round began. So no restart makes them fall."""
        rejected, repeated = self._store.state("frames") or (0, 0)
        return rejected, repeated

    def save(self, now_ms: int) -> None:
        store, known, topology = self._store, self._knowledge, self._knowledge.topology
        joined, has_hellos = self._inbox.joined, not (topology.is_saved or known.repair.is_calling_roll)
        with suppress(StoreError):
            with store.transaction():
                store.put_state("batteries", known.batteries.state)
                store.put_state("parents", known.controller.parent)
                store.put_state("unplaced", known.controller.reconciler.state(now_ms))
                store.put_state("harsh air", known.monitor.bursts.state)
                store.put_state("unconfirmed queries", self._catalog_api.unconfirmed)
                store.put_state("frames", list(map(sum, zip(self.frames_before, self.frames, strict=True))))
                if not known.round.is_held:  # or it might unshelve an alarm that has long been over
                    self._alarms.note_round(known.overview(now_ms))
                if joined:
                    store.add_batches(min(joined).start_ms, known.round.end_ms, pack_batches(joined))
                if has_hellos:
                    store.put_state("hellos", topology.state)
                    store.put_state("undercounted", topology.undercounted)
            self._inbox.joined = []
            topology.is_saved |= has_hellos
