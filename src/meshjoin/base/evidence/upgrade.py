"""The one step of a store's upgrade that takes the planner: to say which blocks its oldest evidence is for.

Version 2 named a block by its query and place alone, and a text may be planned differently now. To void that
evidence would take back answers whose readings are in no log any more. To trust it would keep an old error.
So it is stored again under a block's present key, if the mesh's plan of that time has the block's very
fragment. Under its old key it vouches for nothing.

A plan does not say which query a fragment ran for, so that one may have been another's. But then the text ran
something else. If the plan has a fragment that no stored text gives today, nothing is stored again. That
misses only a text whose wrong fragment and right one are both other queries'.
"""

from contextlib import suppress
from functools import cache

from meshjoin.base.catalog import Catalog
from meshjoin.base.evidence.records import packed, unpacked
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.planner.compiler import has_fragment, has_stray_fragment
from meshjoin.planner.placement import BlockKey, Placement, keyed_blocks, peaks
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block
from meshjoin.query.model import QueryError
from meshjoin.store.store import Store
from meshjoin.wire.plan import Mode

OLD_PLAN = "plan before digests"


def give_evidence_its_digests(store: Store, catalog: Catalog, workload: Workload) -> None:
    """Once, and in one commit."""
    if not (log := store.state(OLD_PLAN)):
        return
    deployment, blocks = workload.deployment, list[Block]()
    for text in (each for each in catalog.records if each.admitted):
        with suppress(QueryError):
            blocks += catalog.entry(text.id).query.blocks
    if has_stray_fragment(workload, blocks, log):
        with store.transaction():
            store.put_state(OLD_PLAN, b"")
        return

    @cache
    def key_of(
        old: tuple, mode: Mode, window_ms: int, round_ms: int, thinned: frozenset[str]
    ) -> BlockKey | None:
        with suppress(QueryError, LookupError):  # a text that has long been dropped must not stop an upgrade
            query = catalog.entry(old[0]).query
            key, block = list(keyed_blocks(old[0], query).items())[old[1]]
            placement, tables = Placement(block, mode, window_ms=window_ms), list(deployment.settings.tables)
            allowed = peaks(workload, {old[0]: query}, {key: placement}, round_ms)
            may_thin = {tables[peak.table] for peak in allowed if peak.sign}
            if thinned & set(block.tables) <= may_thin and has_fragment(workload, placement, log):
                return key
        return None

    def with_digests(batch: Coverage) -> Coverage:
        thinned = frozenset(deployment.stations[station].kind for station in batch.peaks)
        round_ms = batch.end_ms - batch.start_ms
        keys = {old: key_of(old, *how, round_ms, thinned) for old, how in batch.blocks.items() if not old[2:]}
        return batch._replace(
            blocks={key: batch.blocks[old] for old, key in keys.items() if key},
            results={(key, ms): rows for (old, ms), rows in batch.results.items() if (key := keys.get(old))},
        )

    with store.transaction():
        for record in list(store.evidence_since(0)):
            if kept := [batch for batch in map(with_digests, unpacked(record)[1]) if batch.blocks]:
                last_ms, first_ms = max(each.end_ms for each in kept), min(each.start_ms for each in kept)
                store.add_evidence([(last_ms, packed([], kept))], floor_ms=0, first_ms=first_ms)
        store.put_state(OLD_PLAN, b"")
