"""A marked station's own totals from before it was marked, which serve wherever no mark touches them.

From the mark on it sends readings, but its log may no longer hold the earlier part of a long window. So
`heirs` keeps its panes under a key of its own, and gives them back once its marks lie behind. They are raw
and all are kept, so a mark that is undone costs nothing. Which of them count is decided for each window.
"""

from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.heirs import marked_keys
from meshjoin.base.evidence.views import Spans, View, Without, merged_spans, outside
from meshjoin.base.results.publisher import Statement
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey
from meshjoin.query.folding import folded
from meshjoin.query.logical import Partials
from meshjoin.query.marks import marks_of


class UntouchedPanes(NamedTuple):
    """Of one window. They stand in place of their stations' readings."""

    spans: dict[int, Spans]  # by index
    parts: list[Partials]

    @classmethod
    def of_sources(cls, evidence: Evidence, version: Entry, span: tuple[int, int]) -> Self:
        """Of its marked sources whose totals have the same scale whether or not the leavers are added."""
        keys = marked_keys(version).items()
        alike = keys and keys & marked_keys(version.with_leavers(span[0])).items()
        return cls._of(evidence, version, sorted(alike), span)

    @classmethod
    def of_leavers(cls, evidence: Evidence, whole: Entry, span: tuple[int, int]) -> Self:
        """Of the marked leavers of a version that has them."""
        keys = [(index, key) for index, key in marked_keys(whole).items() if index in whole.left_ms]
        return cls._of(evidence, whole, keys, span)

    @classmethod
    def _of(
        cls, evidence: Evidence, version: Entry, keys: list[tuple[int, BlockKey]], span: tuple[int, int]
    ) -> Self:
        spans, parts, deployment = dict[int, Spans](), list[Partials](), version.deployment
        for index, key in keys:
            marks = [each for each in marks_of(deployment) if deployment.index_of[each.node] == index]
            for start_ms, end_ms, row in _pieces(evidence, key, index, span):
                is_touched = any(each.touches(start_ms, end_ms) for each in marks)
                if not is_touched and end_ms <= version.left_ms.get(index, NEVER):
                    spans.setdefault(index, []).append((start_ms, end_ms))
                    parts += [{index: row}] * bool(row)
        return cls({index: merged_spans(own) for index, own in spans.items()}, parts)

    def settling(self, view: View) -> View:
        """The marked block's view, which lacks nothing where there is a pane."""
        return Without(view, self.spans) if self.spans else view

    def added_to(self, statement: Statement) -> Statement:
        if not (self.spans and (others := statement.partials)):
            return statement
        block = statement.version.query.blocks[0]
        return replace(
            statement,
            readings=outside(statement.readings, self.spans),
            partials=lambda: folded(block, [others(), *self.parts]),
        )


def marked_sources_by_key(version: Entry) -> dict[BlockKey, np.ndarray]:
    """Each key under which a marked station's panes are kept, with a mask of that station."""
    indexes = np.arange(len(version.deployment.stations))
    return {key: indexes == index for index, key in marked_keys(version).items()}


def _pieces(
    evidence: Evidence, key: BlockKey, index: int, span: tuple[int, int]
) -> list[tuple[int, int, tuple[int, ...]]]:
    """Its panes and parts of panes, each with its result, which is empty if nothing matched."""
    found = []
    for pane in evidence.panes(key, *span):
        found += [each[1:] for each in pane.stretches]
        for batch in [each for each in pane.batches if index in each.covered][:1]:
            found.append((*pane[:2], batch.results.get((key, pane.start_ms), {}).get(index, ())))
    return found
