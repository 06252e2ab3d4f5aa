"""Names each source that is marked as bad in a window. Its readings are left out where the SQL is run."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.views import merged_spans
from meshjoin.base.results.publisher import Statement
from meshjoin.query.marks import MARKED, marks_of
from meshjoin.store.tables import Gap


class Lacks(NamedTuple):
    """As a report gives them."""

    missing: Mapping[int, str]
    excluded: Sequence[int]
    gaps: Sequence[Gap]
    no_reading: Sequence[int]

    def with_bad(self, version: Entry, start_ms: int, end_ms: int) -> "Lacks":
        """A source that is named already keeps its cause, which says whether a revision may come."""
        index_of = version.deployment.index_of
        bad = [
            Gap(mark.node, max(mark.start_ms, start_ms), min(mark.end_ms, end_ms))
            for mark in marks_of(version.deployment)
            if mark.is_bad and mark.touches(start_ms, end_ms)
            if any(join.sources[index_of[mark.node]] for join in version.joins)
        ]
        if not bad:
            return self
        missing = {gap.node: MARKED for gap in bad} | dict(self.missing)
        both, excluded, gaps = [*self.gaps, *bad] * version.query.is_summary, {*self.excluded}, list[Gap]()
        for node in sorted({gap.node for gap in both} - excluded):
            if (spans := merged_spans([gap[1:] for gap in both if gap.node == node])) == [(start_ms, end_ms)]:
                excluded.add(node)
            else:
                gaps += (Gap(node, *span) for span in spans)
        return Lacks(
            missing, sorted(excluded), gaps, [node for node in self.no_reading if node not in missing]
        )


def with_bad_named(statement: Statement) -> Statement:
    """A window that a correction touches shares its answer with no other either."""
    span = statement.start_ms, statement.end_ms
    if not any(mark.touches(*span) for mark in marks_of(statement.version.deployment)):
        return statement
    lacks = Lacks(statement.missing, statement.excluded, statement.gaps, statement.no_reading)
    missing, excluded, gaps, no_reading = lacks.with_bad(statement.version, *span)
    return replace(
        statement, missing=missing, excluded=tuple(excluded), gaps=tuple(gaps), no_reading=tuple(no_reading),
        final=statement.final or not statement.missing, likeness=None,
    )  # fmt: skip
