"""Keeps one table's archive up to date, a piece at a time.

    survey the files -> choose a piece -> fetch it -> write it -> choose a piece ...

A piece is the next span that has come due, or else the oldest gap of a source that is within reach again.
What is fetched is saved in the store first. So while the files cannot be written, fetching goes on before the
logs wrap, and the store keeps those readings until they can. Nothing here needs saving: see `files`.
"""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.base.archiving import files
from meshjoin.base.archiving.coverage import Coverage, length_ms, without
from meshjoin.base.archiving.piece import Piece
from meshjoin.base.archiving.schedule import MINUTE_MS, Schedule, floor_ms, surely_logged_ms
from meshjoin.base.evidence.views import Spans
from meshjoin.base.repair.needs import Needs
from meshjoin.base.results.workers import Workers
from meshjoin.deployment import DAY_MS, Deployment

LOOK_MS, RETRY_MS = (
    30_000,
    300_000,
)  # for work; of a source that did not answer, or a file that was not written
PIECE_READINGS, LONGEST_PIECE_MS = 100_000, DAY_MS // 4  # the loop waits while a piece is read from the store

Span = tuple[int, int]
Begin = Callable[[Span, Mapping[int, Spans]], Piece]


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
        folder: Path,
        workers: Workers,
        begin: Begin,
    ) -> None:
        """`left_ms` is by node: when each was retired."""
        self.schedule, self.folder = schedule, folder / schedule.folder_name
        self._deployment, self._settings = deployment, deployment.settings
        self._left_ms, self._workers, self._begin = left_ms, workers, begin
        self._nodes = {
            at: s.node for at, s in enumerate(deployment.fleet.enrolled) if s.kind == schedule.table
        }
        self.piece: Piece | None = None
        self.failure: str | None = None
        self.written = self._fetched = Coverage()  # the second also has what is only in the store
        self.is_surveyed, self._look_ms, self._rewrite_ms = False, 0, 0
        self._passed_ms = max(schedule.from_ms, 0)  # up to here, the store has been searched for every source
        self._retry_ms = np.zeros(len(deployment.stations), int)
        self._unwritten = set[Span]()
        self._survey: Future[Coverage | None] | None = None
        self._resurvey_ms, self._stamps = 0, files.Stamps()  # only the folder's lane touches the stamps
        self._writing: tuple[Span, Coverage, Future[Coverage | None]] | None = None

    @property
    def keeps_from_ms(self) -> int:
        """The store must keep the readings from then on."""
        busy = [*self._unwritten, *(each[0] for each in [self._writing] if each)]
        return min([self._passed_ms, *(start_ms for start_ms, _ in busy)])

    def step(self, now_ms: int, reachable: np.ndarray) -> Needs:
        """Raises StoreError."""
        if not (self.piece or self._writing) and now_ms >= self._look_ms:
            self._follow_survey(now_ms)
            self.piece = self._next_piece(now_ms, reachable & (self._retry_ms <= now_ms))
            self._look_ms = 0 if self.piece or self._survey else now_ms + LOOK_MS
        if piece := self.piece:
            piece.recall.save()
            if needs := piece.needs(reachable & (self._retry_ms <= now_ms)):
                return needs
            self._write(now_ms, piece)
        if self._writing and self._writing[2].done():
            self._conclude(now_ms, *self._writing)
        return {}

    def shares(self, now_ms: int) -> list[Share]:
        found = []
        for node in self._nodes.values():
            due = without([span := self._owed(node, now_ms)], ())
            lacking, rest = self.written.gaps(node, *span), without(due, self.written.home.get(node, ()))
            home_ms, lost_ms = length_ms(due) - length_ms(rest), length_ms(rest) - length_ms(lacking)
            found.append(Share(node, length_ms(due), home_ms, lost_ms, lacking[0][0] if lacking else None))
        return found

    def unfetched(self, now_ms: int) -> dict[int, Spans]:
        """By index."""
        each = ((at, self._fetched.gaps(node, *self._owed(node, now_ms))) for at, node in self._nodes.items())
        return {index: gaps for index, gaps in each if gaps}

    def _owed(self, node: int, now_ms: int) -> Span:
        """A source that has been retired is asked at once, since it will soon be switched off."""
        settled_ms, schedule = now_ms - self._settings.deadline_ms, self.schedule
        start_ms = max(
            schedule.from_ms, self._deployment.fleet.added_ms[node], self._settings.first_switched_on_ms
        )
        return start_ms, self._left_ms.get(node, floor_ms(self._settings, settled_ms, schedule.every_ms))

    def _follow_survey(self, now_ms: int) -> None:
        """At the start, and whenever a file is no longer as it was left."""

        def look() -> Coverage | None:
            is_as_left = is_surveyed and files.stamps_in(self.folder) == self._stamps
            return None if is_as_left else files.survey(self.folder, self._stamps)

        is_surveyed = self.is_surveyed
        if not self._survey and now_ms >= max(self._rewrite_ms, self._resurvey_ms):
            self._survey, self._resurvey_ms = self._workers.start(self.folder, look), now_ms + RETRY_MS
        if (survey := self._survey) and survey.done():
            self._survey = None
            if error := survey.exception():
                return self._fail(now_ms, error)
            self.is_surveyed, self.failure = True, self.failure if self._unwritten else None
            if (found := survey.result()) and is_surveyed:
                self._fall_back_to(found)
            elif found:
                self.written, self._fetched = found, self._fetched.joined(found)
                logged_ms = now_ms - 2 * surely_logged_ms(self._settings, self.schedule.table)
                self._passed_ms = max(self._passed_ms, min(found.end_ms, logged_ms))
        return None

    def _fall_back_to(self, found: Coverage) -> None:
        """What the files no longer have is looked for again, in the store too."""
        gone = (without(own, found.home.get(node, ())) for node, own in self.written.home.items())
        from_ms = min((spans[0][0] for spans in gone if spans), default=self._passed_ms)
        self._passed_ms = min(self._passed_ms, max(from_ms, self.schedule.from_ms))
        self.written = self._fetched = found

    def _next_piece(self, now_ms: int, may_ask: np.ndarray) -> Piece | None:
        if self._survey:
            return None
        if self._unwritten and now_ms >= self._rewrite_ms:
            span = min(self._unwritten)
            return self._begin(span, self._within(self.written, span, now_ms))
        starts_ms = [
            max(start_ms, 0 if may_ask[index] else self._passed_ms)
            for index, gaps in self.unfetched(now_ms).items()
            for start_ms, end_ms in gaps
            if may_ask[index] or self._passed_ms < min(end_ms, self._due_ms(now_ms))
        ]
        if not starts_ms:
            self._passed_ms = max(self._passed_ms, self._due_ms(now_ms))
            return None
        return self._begin(
            span := self._span_from(min(starts_ms), now_ms), self._within(self._fetched, span, now_ms)
        )

    def _due_ms(self, now_ms: int) -> int:
        return floor_ms(self._settings, now_ms - self._settings.deadline_ms, self.schedule.every_ms)

    def _span_from(self, from_ms: int, now_ms: int) -> Span:
        """It holds whole steps, and lies within one day."""
        settings, step_ms = self._settings, self.schedule.step_ms or MINUTE_MS
        start_ms, period_ms = (
            floor_ms(settings, from_ms, step_ms),
            settings.tables[self.schedule.table].period_ms,
        )
        size_ms = min(PIECE_READINGS * period_ms // len(self._nodes), LONGEST_PIECE_MS)
        end_ms = min(
            start_ms + max(size_ms // step_ms, 1) * step_ms, floor_ms(settings, from_ms, DAY_MS) + DAY_MS
        )
        due_ms = self._due_ms(now_ms)
        return max(start_ms, 0), min(end_ms, due_ms) if from_ms < due_ms else end_ms

    def _within(self, coverage: Coverage, span: Span, now_ms: int) -> dict[int, Spans]:
        owed = ((at, node, *self._owed(node, now_ms)) for at, node in self._nodes.items())
        each = ((at, coverage.gaps(node, max(a, span[0]), min(b, span[1]))) for at, node, a, b in owed)
        return {index: gaps for index, gaps in each if gaps}

    def _write(self, now_ms: int, piece: Piece) -> None:
        readings, coverage = piece.harvest(self.schedule.step_ms)
        self._retry_ms[piece.given_up], self.piece = now_ms + RETRY_MS, None
        path, had_file = (
            self.folder / files.file_name(self._settings, piece.span[0]),
            self._has_day(piece.span[0]),
        )

        def write() -> Coverage | None:
            """Returns what all the files cover, if this day's has gone."""
            if not (len(readings.ts) or any(coverage)):
                return None
            rows = files.as_rows(self.schedule, self._deployment, readings, coverage)
            is_extended = files.add(path, rows, coverage, self._stamps)
            return files.survey(self.folder, self._stamps) if had_file and not is_extended else None

        self._writing = piece.span, coverage, self._workers.start(self.folder, write)

    def _has_day(self, time_ms: int) -> bool:
        day_ms = floor_ms(self._settings, time_ms, DAY_MS)
        spans = (span for part in self.written for own in part.values() for span in own)
        return any(start_ms < day_ms + DAY_MS and day_ms < end_ms for start_ms, end_ms in spans)

    def _conclude(
        self, now_ms: int, span: Span, coverage: Coverage, writing: Future[Coverage | None]
    ) -> None:
        self._writing, self._fetched = None, self._fetched.joined(coverage)
        self._passed_ms = max(self._passed_ms, min(span[1], self._due_ms(now_ms)))
        if error := writing.exception():
            self._unwritten.add(span)
            return self._fail(now_ms, error)
        self._unwritten.discard(span)
        self.written, self.failure = self.written.joined(coverage), self.failure if self._unwritten else None
        if surveyed := writing.result():
            self._fall_back_to(surveyed)
        return None

    def _fail(self, now_ms: int, error: BaseException) -> None:
        why = getattr(error, "strerror", None) or repr(error)
        self.failure, self._rewrite_ms = f"{self.folder} cannot be written: {why}", now_ms + RETRY_MS
