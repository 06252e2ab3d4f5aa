"""When a spot that has lacked a column during an alarm last had a value in it.

It takes proof: a dormant source tells of no NULL either, and one that passed for having measured would keep
its alarm open for good. Only the latest window is kept, so the order of revisions does not matter.
"""

from collections.abc import Collection
from functools import cached_property
from typing import NamedTuple

import numpy as np

from meshjoin.alarms.findings import Finding
from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.dossier import Dossier
from meshjoin.deployment import Deployment
from meshjoin.planner.placement import keyed_blocks
from meshjoin.query.algebra import fields, timeless
from meshjoin.query.logical import Block, Totals
from meshjoin.query.model import Measured
from meshjoin.store.store import Report, Store

LAST_MEASURED = "alarm columns last measured"  # a key of the state

Measure = tuple[object, ...]
"""A spot, and then a column."""


def spot_of(deployment: Deployment, node: int) -> tuple[object, ...]:
    station = deployment.stations[deployment.index_of[node]] if node in deployment.index_of else None
    return (station.kind, station.x, station.y) if station else (node,)


def note_measured(
    store: Store, dossier: Dossier, entry: Entry, report: Report, finding: Finding, in_alarm: bool
) -> dict[Measure, int]:
    """Inside a transaction. Returns the end of that window, or 0, by spot and column."""
    deployment, ledger = entry.deployment, dossier.ledger
    if not any(c.nullable for table in deployment.settings.tables.values() for c in table.columns):
        return {}
    stored = store.state(LAST_MEASURED) or {}
    known = {tuple(measure): end_ms for *measure, end_ms in stored.pop(entry.record.name, ())}
    last_ms: dict[Measure, int] = {}
    if in_alarm or finding.matches:
        last_ms = {(*spot_of(deployment, node), *at): 0 for node, how, *at in finding.nulled if how} | known
        proof = _Proof(dossier, entry, report.window_start, report.window_end)
        for at in {at for join in entry.joins for at in join.stations.tolist()} if last_ms else ():
            for column in ledger.nulls[at]:
                measure = *spot_of(deployment, deployment.stations[at].node), column
                if last_ms.get(measure, finding.end_ms) < finding.end_ms and proof.has_value(at, column):
                    last_ms[measure] = finding.end_ms
    if last_ms != known:
        rows = [[*measure, end_ms] for measure, end_ms in last_ms.items()]
        store.put_state(LAST_MEASURED, stored | ({entry.record.name: rows} if rows else {}))
    return last_ms


class _Told(NamedTuple):
    """The tellings in which the sources of one table would have told that these columns were NULL."""

    table: str
    columns: Collection[int]
    starts_ms: np.ndarray
    ends_ms: np.ndarray
    is_round: np.ndarray
    sources: np.ndarray  # by telling and station


class _Proof:
    def __init__(self, dossier: Dossier, entry: Entry, start_ms: int, end_ms: int) -> None:
        self._dossier, self._entry, self._span = dossier, entry, (start_ms, end_ms)

    def has_value(self, station: int, column: int) -> bool:
        """A reading or a band shows one, or the source has spoken for a time and told of no NULL in it."""
        ledger, kind = self._dossier.ledger, self._entry.deployment.stations[station].kind
        if len(ledger.valued_ms(station, *self._span, column)):
            return True
        null = ledger.nulls[station][column]
        for span in ledger.unseen(station, max(self._span[0], ledger.floor_ms, 0), self._span[1]):
            if span.lost or span.unseen[column][1] == null or span.end_ms - span.start_ms < 2_000:
                continue  # lapses are told in whole seconds
            if span.unseen[column] != ledger.anything[station][column]:  # a band ends at each lapse
                return True
            for told in (each for each in self._told if each.table == kind and column in each.columns):
                from_s = -(-np.maximum(told.starts_ms, span.start_ms) // 1000)
                shared_ms = 1000 * (np.minimum(told.ends_ms, span.end_ms) // 1000 - from_s)
                needed_ms = np.where(
                    told.is_round, 1000, ledger.lapse_ms[station]
                )  # or it may have no reading
                if (told.sources[:, station] & (shared_ms >= needed_ms)).any():
                    return True
        return False

    @cached_property
    def _told(self) -> list[_Told]:
        found = []
        for key, block in keyed_blocks(self._entry.plan_id, self._entry.query).items():
            tellings = self._dossier.tellings(key, *self._span)
            for in_mesh in {each.in_mesh for each in tellings}:
                arrays = [
                    *map(np.array, zip(*(e[1:] for e in tellings if e.in_mesh == in_mesh), strict=True))
                ]
                for side, table in enumerate(block.tables):
                    found.append(_Told(table, _columns_told(block, side, in_mesh), *arrays))
        return found


def _columns_told(block: Block, side: int, in_mesh: bool) -> set[int]:
    """A source tells only of those that the mesh reads."""
    terms = [each.expr for each in block.result.terms] if isinstance(block.result, Totals) else []
    read = [timeless(block.own[side]), *([timeless(block.joint), *terms] if in_mesh else ())]
    return {f.index for expr in read for f in fields(expr) if isinstance(f, Measured) and f.side == side}
