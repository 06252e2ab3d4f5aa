"""A span that is to be added to the archive. It holds whole steps, so it may take several pieces to fetch."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.archiving.coverage import Coverage, without
from meshjoin.base.archiving.files import Content
from meshjoin.base.archiving.piece import Piece
from meshjoin.base.archiving.rows import as_rows
from meshjoin.base.archiving.schedule import Schedule, floor_ms
from meshjoin.base.evidence.views import Spans, merged_spans, outside
from meshjoin.deployment import Deployment
from meshjoin.query.boxes import Readings

Span = tuple[int, int]
Begin = Callable[[Span, Mapping[int, Spans]], Piece]


@dataclass
class DueSpan:
    span: Span
    gaps: Mapping[int, Spans]  # by index
    piece_ms: int
    is_ahead: bool = False  # of the step that is under way, so it is only fetched
    harvests: list[tuple[Readings, Coverage]] = field(default_factory=list)

    @property
    def is_fetched(self) -> bool:
        return self._next_ms >= self.span[1]

    @property
    def _next_ms(self) -> int:
        return self.span[0] + len(self.harvests) * self.piece_ms

    def next_piece(self, begin: Begin) -> Piece:
        span = self._next_ms, min(self._next_ms + self.piece_ms, self.span[1])
        rest = without([self.span], [span])
        return begin(span, {index: own for index, gaps in self.gaps.items() if (own := without(gaps, rest))})

    def content(self, schedule: Schedule, deployment: Deployment) -> Content:
        """For any thread. Of totals, only the steps to which nothing more can be added."""
        parts, coverages = zip(*self.harvests, strict=True)
        coverage = Coverage().joined(*coverages)
        if schedule.step_ms:
            unfinished = self._unfinished_steps(coverage, schedule.step_ms, deployment)
            parts = tuple(outside(each, unfinished) for each in parts)
            coverage = coverage.outside({deployment.stations[at].node: own for at, own in unfinished.items()})
        readings = Readings(*map(np.concatenate, zip(*parts, strict=True)))
        return Content.merged([Content(as_rows(schedule, deployment, readings, coverage), coverage)])

    def _unfinished_steps(self, coverage: Coverage, step_ms: int, deployment: Deployment) -> dict[int, Spans]:
        settings, found = deployment.settings, {}
        for index, gaps in self.gaps.items():
            if steps := [
                (floor_ms(settings, a, step_ms), floor_ms(settings, b - 1, step_ms) + step_ms)
                for gap in gaps
                for a, b in coverage.gaps(deployment.stations[index].node, *gap)
            ]:
                found[index] = merged_spans(steps)
        return found
