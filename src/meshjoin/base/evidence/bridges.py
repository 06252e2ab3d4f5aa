"""Answers a window from totals, though a change of a lookup table has made the mesh send readings.

A station's rows in a lookup table are code in every node's plan. So one station with many rows can turn a
summary into a block of matches, for which a dead source's panes and slices are of no use. A *bridge* is the
same version, summarised by rules that are only for the base. No node runs it. It inherits from the versions
before it and from its own, like any other, and answers the windows that were under way at the change.
"""

from dataclasses import replace
from weakref import WeakKeyDictionary

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import with_leavers
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.logical import RowFlags
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.driver import plan_for_base
from meshjoin.query.pushdown.grouping import ROW

_bridges = WeakKeyDictionary[Entry, Entry | None]()


class _Bridge(Entry):
    def with_leavers(self, start_ms: int) -> Entry:
        if not (left_ms := self.leavers_since(start_ms)):
            return self
        if (leavers := tuple(left_ms)) not in self._with_leavers:
            deployment = with_leavers(self.deployment, leavers)
            query = plan_for_base(self.query.sql, deployment)
            self._with_leavers[leavers] = replace(self, query=query, deployment=deployment, left_ms=left_ms)
        return self._with_leavers[leavers]


def bridge_id(version: Entry) -> int:
    """Under which its bridge's evidence is kept."""
    return -version.plan_id


def bridge_of(version: Entry, start_ms: int) -> Entry | None:
    """For the window that starts then, if that was under way when the version came, and it needs one."""
    if start_ms >= version.record.submitted_ms:
        return None
    if version not in _bridges:
        _bridges[version] = _planned(version) if _may_need_one(version) else None
    try:
        bridge = _bridges[version]
        return bridge if bridge and bridge.with_leavers(start_ms).query.over_partials else None
    except QueryError:
        return None


def _may_need_one(version: Entry) -> bool:
    query, select = version.query, fold_case(version.query.select)
    if query.over_partials:
        return ROW in query.over_partials
    looks_up = any(fold_case(name) in select for name in ("nodes", *version.deployment.lookups))
    return looks_up and len(query.blocks) == 1 and (query.is_summary or "distinct" in select)


def _planned(version: Entry) -> Entry | None:
    try:
        query = plan_for_base(version.query.sql, version.deployment)
        if not (
            isinstance(query.blocks[0].result, RowFlags)
            if version.query.over_partials
            else query.over_partials
        ):
            return None
        answerer = Answerer(query, version.deployment)
    except QueryError:
        return None
    record = version.record._replace(plan_id=bridge_id(version))
    bridge = _Bridge(
        record, query, version.next_start_ms, version.deployment, version.unbroken_from_ms, version.retired
    )
    bridge.answerer = answerer
    return bridge
