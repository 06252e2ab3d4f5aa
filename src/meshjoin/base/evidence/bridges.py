"""Answers a window from totals, though a change of a lookup table has made the mesh send readings.

A station's rows in a lookup table are code in every node's plan. So one station with many rows can turn a
summary into a block of matches, for which a dead source's panes and slices are of no use. A *bridge* is the
same text, summarised by rules that are only for the base. No node runs it. It inherits from the texts before
it and from its own, like any other, and answers the windows that were under way at the change.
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


def bridge_id(text: Entry) -> int:
    """Under which its bridge's evidence is kept."""
    return -text.plan_id


def bridge_of(text: Entry, start_ms: int) -> Entry | None:
    """For the window that starts then, if that was under way when the text came, and it needs one."""
    if start_ms >= text.record.submitted_ms:
        return None
    if text not in _bridges:
        _bridges[text] = _planned(text) if _may_need_one(text) else None
    try:
        bridge = _bridges[text]
        return bridge if bridge and bridge.with_leavers(start_ms).query.over_partials else None
    except QueryError:
        return None


def _may_need_one(text: Entry) -> bool:
    query, select = text.query, fold_case(text.query.select)
    if query.over_partials:
        return ROW in query.over_partials
    looks_up = any(fold_case(name) in select for name in ("nodes", *text.deployment.lookups))
    return looks_up and len(query.blocks) == 1 and (query.is_summary or "distinct" in select)


def _planned(text: Entry) -> Entry | None:
    try:
        query = plan_for_base(text.query.sql, text.deployment)
        if not (
            isinstance(query.blocks[0].result, RowFlags) if text.query.over_partials else query.over_partials
        ):
            return None
        answerer = Answerer(query, text.deployment)
    except QueryError:
        return None
    record = text.record._replace(plan_id=bridge_id(text))
    bridge = _Bridge(record, query, text.next_start_ms, text.deployment, text.unbroken_from_ms, text.retired)
    bridge.answerer = answerer
    return bridge
