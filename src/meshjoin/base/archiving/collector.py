"""Keeps one table's archive up to date, a piece at a time.

    survey what is held -> choose a span -> fetch it -> add it to the store -> choose a span ...

That is the next span that has come due, or else the oldest gap of a source that is within reach again.
Its rows and its coverage are one commit, so no restart or lost store can make the base skip a reading.
If a burst could wrap a log within a step, its readings are fetched ahead, and wait in the store for its end.
The files follow the store: see `keeper`. While they cannot be written, fetching goes on before the logs wrap.
"""

import math
from collections.abc import Hashable, Mapping
from concurrent.futures import Future
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.archiving.coverage import Coverage, length_ms, without
from meshjoin.base.archiving.files import file_name
from meshjoin.base.archiving.keeper import Keeper
from meshjoin.base.archiving.piece import Piece
from meshjoin.base.archiving.schedule import MINUTE_MS, Schedule, floor_ms, logged_ms, turn_ms
from meshjoin.base.archiving.span import Begin, DueSpan, Span
from meshjoin.base.evidence.views import Spans
from meshjoin.base.repair.needs import Needs
from meshjoin.base.results.workers import Workers
from meshjoin.deployment import DAY_MS, Deployment
from meshjoin.store.archived import Part, add_part
from meshjoin.store.store import Store

LOOK_MS = 30_000  # for work
RETRY_MS = 300_000  # of a source that did not answer, or of work that failed
PIECE_READINGS, LONGEST_PIECE_MS = 100_000, DAY_MS // 4  # the loop waits while a piece is read from the store


class Share(NamedTuple):
    """Of one station, and of the time that has come due."""

    node: int
    due_ms: int
    home_ms: int
    lost_ms: int
    lacking_from_ms: int | None  # the oldest moment that is still to be fetched


class Collector:
    def __init__(
        self,
        schedule: Schedule,
        deployment: Deployment,
        left_ms: Mapping[int, int],
        store: Store,
        keeper: Keeper,
        workers: Workers,
        begin: Begin,
    ) -> None:
        """`left_ms` is by node: when each was retired."""
        self.schedule, self.folder = schedule, keeper.folder / schedule.folder_name
        self._store, self._keeper, self.turn_ms = store, keeper, turn_ms(deployment.settings, schedule)
        self._deployment, self._settings = deployment, deployment.settings
        self._left_ms, self._workers, self._begin = left_ms, workers, begin
        self._nodes = {
            at: s.node for at, s in enumerate(deployment.fleet.enrolled) if s.kind == schedule.table
        }
        self.piece: Piece | None = None
        self._due: DueSpan | None = None  # of which that is one
        self.written = self._fetched = Coverage()  # the second also has what is only in the store
        self._adding_ms = math.lcm(self.turn_ms, schedule.step_ms or 1)  # which divides `every_ms` too
        self._ahead = Coverage()  # of the readings that have been fetched before they were due
        self._has_looked_ahead = self._adding_ms == self.turn_ms
        self._versions = 0  # of `written`
        self._failure: str | None = None
        self._look_ms, self._surveyed = 0, -1  # the keeper's generation
        self._passed_ms = max(schedule.from_ms, 0)  # up to here, the store has been searched for every source
        self._retry_ms = np.zeros(len(deployment.stations), int)
        self._survey: tuple[int, Future[Coverage]] | None = None
        self._encoding: Future[tuple[Coverage, Part | None]] | None = None

    @property
    def keeps_from_ms(self) -> int:
        """The store must keep the readings from then on."""
        return min(self._passed_ms, self._due.span[0]) if self._due else self._passed_ms

    @property
    def is_surveyed(self) -> bool:
        return self._surveyed >= 0

    @property
    def failure(self) -> str | None:
        return self._keeper.failure(self.schedule.folder_name) or self._failure

    def follow_files(self, now_ms: int) -> None:
        """After each step of the keeper. It surveys at the start, and when the keeper has news."""
        keeper = self._keeper
        is_stale = self._surveyed != keeper.generation and not (self._failure and now_ms < self._look_ms)
        if is_stale and keeper.is_settled and not self._survey:
            self._survey = keeper.generation, keeper.coverage(self.schedule.folder_name)
        if self._survey and self._survey[1].done():
            (generation, survey), self._survey = self._survey, None
            if not self._has_failed(now_ms, survey):
                self._surveyed, self._fetched = generation, self._fetched.joined(survey.result())
                wrapped_ms = 0 if keeper.lost else now_ms - logged_ms(self._settings, self.schedule.table)
                self._passed_ms = max(self._passed_ms, min(survey.result().end_ms, wrapped_ms))
        if keeper.is_current and not self.failure and self.written is not self._fetched:
            self.written, self._versions = self._fetched, self._versions + 1

    def step(self, now_ms: int, reachable: np.ndarray) -> Needs:
        """Raises StoreError."""
        may_ask = reachable & (self._retry_ms <= now_ms)
        if self.is_surveyed and not self._due and now_ms >= self._look_ms:
            self._due = self._next_span(now_ms, may_ask) or self._next_ahead(now_ms, may_ask)
            self._look_ms = 0 if self._due else now_ms + LOOK_MS
        if (due := self._due) and not due.is_fetched:
            piece = self.piece = self.piece or due.next_piece(self._begin)
            piece.recall.save()
            if needs := piece.needs(may_ask):
                return needs
            due.harvests.append(piece.harvest())
            self._retry_ms[piece.given_up], self.piece = now_ms + RETRY_MS, None
        if due and due.is_fetched and due.is_ahead:
            self._ahead, self._due = self._ahead.joined(*(coverage for _, coverage in due.harvests)), None
            self._has_looked_ahead = True
        elif due and due.is_fetched:
            self._encoding = self._encoding or self._workers.start(self.folder, partial(self._encoded, due))
            if self._encoding.done():
                self._conclude(now_ms, due.span, self._encoding)
        return {}

    def standing(self, now_ms: int) -> Hashable:
        """While it is the same, so are the `shares`."""
        return self._versions, self._due_ms(now_ms), self.is_surveyed, self.failure

    def shares(self, now_ms: int) -> list[Share]:
        """For any thread."""
        found, written = [], self.written
        for node in self._nodes.values():
            due = without([span := self._owed(node, now_ms)], ())
            lacking, rest = written.gaps(node, *span), without(due, written.home.get(node, ()))
            home_ms, lost_ms = length_ms(due) - length_ms(rest), length_ms(rest) - length_ms(lacking)
            found.append(Share(node, length_ms(due), home_ms, lost_ms, lacking[0][0] if lacking else None))
        return found

    def unfetched(self, now_ms: int) -> dict[int, Spans]:
        """By index."""
        each = ((at, self._fetched.gaps(node, *self._owed(node, now_ms))) for at, node in self._nodes.items())
        return {index: gaps for index, gaps in each if gaps}

    def behind(self, now_ms: int, since_ms: float) -> list[int] | None:
        """The sources whose logs alone have a reading from before then. None until that is known."""
        if not self._has_looked_ahead:
            return None
        lacking = self._unfetched_ahead(now_ms) if self._adding_ms > self.turn_ms else self.unfetched(now_ms)
        return [index for index, gaps in lacking.items() if gaps[0][0] < since_ms]

    def first_lacking_ms(self, now_ms: int) -> int:
        """Of all that has passed, as far as the logs reach."""
        starts_ms = [self._due_ms(now_ms), *(gaps[0][0] for gaps in self.unfetched(now_ms).values())]
        wrapped_ms = now_ms - logged_ms(self._settings, self.schedule.table)
        return max(min(starts_ms), wrapped_ms, self.schedule.from_ms)

    def _owed(self, node: int, now_ms: int) -> Span:
        """A source that has been retired is asked at once, since it will soon be switched off."""
        settled_ms, schedule = now_ms - self._settings.deadline_ms, self.schedule
        start_ms = max(schedule.from_ms, self._counts_from_ms(node), self._settings.first_switched_on_ms)
        return start_ms, self._left_ms.get(node, floor_ms(self._settings, settled_ms, self._adding_ms))

    def _counts_from_ms(self, node: int) -> int:
        """A new source counts in the whole of the step in which it is added, as in a query's window.

        If an earlier release has archived the rest of that step, its start alone must not replace that."""
        if not ((added_ms := self._deployment.fleet.added_ms[node]) and self.schedule.step_ms):
            return added_ms
        step_ms = floor_ms(self._settings, added_ms, self.schedule.step_ms)
        is_cut = [end_ms for _, end_ms in self._fetched.gaps(node, step_ms, added_ms + 1)] == [added_ms]
        return added_ms if is_cut else step_ms

    def _next_span(self, now_ms: int, may_ask: np.ndarray) -> DueSpan | None:
        starts_ms = [
            max(start_ms, 0 if may_ask[index] else self._passed_ms)
            for index, gaps in self.unfetched(now_ms).items()
            for start_ms, end_ms in gaps
            if may_ask[index] or self._passed_ms < min(end_ms, self._due_ms(now_ms))
        ]
        if not starts_ms:
            self._passed_ms = max(self._passed_ms, self._due_ms(now_ms))
            return None
        span = self._span_from(min(starts_ms), now_ms, self._piece_ms)
        return DueSpan(span, self._within(self._fetched, span, now_ms), self._piece_ms)

    def _next_ahead(self, now_ms: int, may_ask: np.ndarray) -> DueSpan | None:
        if self._adding_ms == self.turn_ms:
            return None
        lacking, due = self._unfetched_ahead(now_ms), [(0, self._due_ms(now_ms))]
        may_ask = may_ask | (not self._has_looked_ahead)  # after a start, the store may have it
        gaps = {at: rest for at, own in lacking.items() if may_ask[at] and (rest := without(own, due))}
        if not gaps:
            self._has_looked_ahead = True
            return None
        span = min(own[0][0] for own in gaps.values()), max(own[-1][1] for own in gaps.values())
        return DueSpan(span, gaps, self._piece_ms, is_ahead=True)

    def _unfetched_ahead(self, now_ms: int) -> dict[int, Spans]:
        """By index, up to the last turn."""
        known = self._fetched.joined(self._ahead)
        turned_ms = floor_ms(self._settings, now_ms - self._settings.deadline_ms, self.turn_ms)
        each = (
            (at, known.gaps(node, self._owed(node, now_ms)[0], self._left_ms.get(node, turned_ms)))
            for at, node in self._nodes.items()
        )
        return {index: gaps for index, gaps in each if gaps}

    @property
    def _piece_ms(self) -> int:
        period_ms = self._settings.tables[self.schedule.table].period_ms
        most_ms = min(PIECE_READINGS * period_ms // len(self._nodes), LONGEST_PIECE_MS)
        return max(most_ms // MINUTE_MS, 1) * MINUTE_MS

    def _due_ms(self, now_ms: int) -> int:
        return floor_ms(self._settings, now_ms - self._settings.deadline_ms, self._adding_ms)

    def _span_from(self, from_ms: int, now_ms: int, size_ms: int) -> Span:
        """It holds whole steps, and lies within one day."""
        settings, step_ms = self._settings, self.schedule.step_ms or MINUTE_MS
        start_ms = floor_ms(settings, from_ms, step_ms)
        end_ms = min(
            start_ms + max(size_ms // step_ms, 1) * step_ms, floor_ms(settings, from_ms, DAY_MS) + DAY_MS
        )
        due_ms = self._due_ms(now_ms)
        return max(start_ms, 0), min(end_ms, due_ms) if from_ms < due_ms else end_ms

    def _within(self, coverage: Coverage, span: Span, now_ms: int) -> dict[int, Spans]:
        owed = ((at, node, *self._owed(node, now_ms)) for at, node in self._nodes.items())
        each = ((at, coverage.gaps(node, max(a, span[0]), min(b, span[1]))) for at, node, a, b in owed)
        return {index: gaps for index, gaps in each if gaps}

    def _encoded(self, due: DueSpan) -> tuple[Coverage, Part | None]:
        """Beside the loop."""
        rows, coverage = content = due.content(self.schedule, self._deployment)
        name = f"{self.schedule.folder_name}/{file_name(self._settings, due.span[0])}"
        return coverage, content.as_part(name) if len(rows) or any(coverage) else None

    def _conclude(self, now_ms: int, span: Span, encoding: Future[tuple[Coverage, Part | None]]) -> None:
        """Raises StoreError, and is then called again."""
        if not self._has_failed(now_ms, encoding):
            coverage, part = encoding.result()
            if part:
                add_part(self._store, part)
            self._fetched = self._fetched.joined(coverage)
            self._passed_ms = max(self._passed_ms, min(span[1], self._due_ms(now_ms)))
        self._due = self._encoding = None

    def _has_failed(self, now_ms: int, work: Future[Any]) -> bool:
        self._failure = f"{self.folder} cannot be written: {error!r}" if (error := work.exception()) else None
        self._look_ms = now_ms + RETRY_MS if error else 0
        return bool(error)
