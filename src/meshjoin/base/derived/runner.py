"""Reports each window of a derived query once its inputs have, and revises it when they do.

Nothing is told to it: it follows the store's reports by their numbers. All that it saves is the number up to
which they have had their effect, so after a restart it follows on from there, and a repeat changes nothing.
"""

import sqlite3
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.derived.basis import Bases, Basis, last_reports, stored_report
from meshjoin.base.results.answers import Answer, failed, may_pass, reason_for, rows_of, stated
from meshjoin.base.results.publisher import Alarms, news_in
from meshjoin.base.results.workers import Workers
from meshjoin.base.turn import Turn
from meshjoin.query.answers.derived import DerivedAnswerer
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.store import Report, Store, StoreError

FOLLOWED = "derived queries have followed"  # a key of the state
MARGIN_MS = 300  # before a deadline. An input's own margin is larger, so that it comes first
LEAST_LEAD_MS = 300  # more, where an answer takes real time
GATHERING_MS = 20_000  # for which an older window's revision waits, since its inputs' come many at a time
WAITING_S = 0.2  # of real time in one step, for answers
RETRY_MS = 60_000
SAVING_MS = 600_000
KEPT_VERSIONS = 32
REPORTS_AT_ONCE = 2_000

Key = tuple[int, int]
"""A version's id, and the start of its window."""


@dataclass(eq=False)
class _Job:
    entry: Entry
    version: Entry  # with its leavers
    start_ms: int
    end_ms: int
    previous: Report | None
    basis: Basis
    began_ms: int
    cause: int  # the number of the first report that it may have yet to take in
    answer: Future[Answer] | None = None


class Derived:
    def __init__(
        self, store: Store, catalog: Catalog, workers: Workers, alarms: Alarms, turn: Turn,
        promised_ms: Callable[[int], int], before_report: Callable[[], None],
    ) -> None:  # fmt: skip
        """`promised_ms` gives the deadline of a window from its end."""
        self._store, self._catalog, self._workers, self._alarms = store, catalog, workers, alarms
        self._turn, self._promised_ms, self._before_report = turn, promised_ms, before_report
        self._bases = Bases(store, catalog)
        self._entry = lru_cache(KEPT_VERSIONS)(
            catalog.entry
        )  # one that has ended must be planned, which is slow
        self._followed: int | None = None
        self._saved_ms = 0
        self._stale: dict[Key, tuple[int, int]] = {}  # when to revise it, and a job's `cause`
        self._jobs: dict[tuple[str, bool], _Job] = {}  # by name, and whether it is for a first report
        self._loading: dict[tuple[str, bool], Iterator[bool]] = {}  # likewise
        self._took_ms: dict[str, int] = {}

    def step(self, now_ms: int) -> bool:
        """Returns whether there is more to do soon."""
        if not self._catalog.has_derived:
            return False
        with suppress(StoreError, OSError):  # all is then as it was, and is tried again
            until_s = time.monotonic() + WAITING_S
            for _ in self._turn.share_of(iter(partial(self._advance, now_ms, until_s), False)):
                pass
            if now_ms - self._saved_ms >= SAVING_MS:
                self._save(now_ms)
        is_due = any(due_ms <= now_ms for due_ms, _ in self._stale.values())
        return bool(self._jobs or is_due or any(self._ended(now_ms)))

    def _advance(self, now_ms: int, until_s: float) -> bool:
        """Does one thing, first reports before revisions. Returns False if there is nothing to do."""
        if self._follow(now_ms):
            return True
        for lane, job in self._jobs.items():
            if job.answer and job.answer.done():
                self._publish(now_ms, job, job.answer.result())
                del self._jobs[lane]
                return True
        for entry, end_ms in self._ended(now_ms):
            lead_ms = (
                0 if self._workers.is_instant else LEAST_LEAD_MS + self._took_ms.get(entry.record.name, 0)
            )
            is_due = now_ms >= self._promised_ms(end_ms) - MARGIN_MS - lead_ms
            if (entry.record.name, True) not in self._jobs and (
                is_due or not self._bases.is_awaited(entry, end_ms)
            ):
                self._start(now_ms, entry, entry.next_start_ms, None, (self._followed or 0) + 1)
                return True
        return self._revise(now_ms) or self._wait(until_s)

    def _wait(self, until_s: float) -> bool:
        """For a first answer, since a step for each would be too slow after an outage, or on a fast clock."""
        answers = [job.answer for job in self._jobs.values() if job.answer and not job.previous]
        left_s = until_s - time.monotonic()
        return left_s > 0 and bool(answers) and bool(wait(answers, left_s, FIRST_COMPLETED).done)

    def _ended(self, now_ms: int) -> Iterator[tuple[Entry, int]]:
        """Of each name, the version whose next window ends first, if that has ended."""
        owing = (each for each in self._catalog.derived if self._catalog.owes(each, each.next_start_ms))
        ends = ((each, each.query.windows.end_of(each.next_start_ms)) for each in owing)
        names = set[str]()
        for entry, end_ms in sorted(ends, key=lambda each: each[1]):
            if end_ms <= now_ms and entry.record.name not in names:
                names.add(entry.record.name)
                yield entry, end_ms

    def _revise(self, now_ms: int) -> bool:
        """The newest that is due. A window waits for its own first report."""
        busy = {name for name, is_first in self._jobs if not is_first}
        under_way = {(job.entry.record.id, job.start_ms) for job in self._jobs.values()}
        due = [key for key, (due_ms, _) in self._stale.items() if due_ms <= now_ms and key not in under_way]
        for key in sorted(due, key=lambda key: -key[1]):
            if self._catalog.record(key[0]).name not in busy:
                last = self._open_report(*key)
                if not last or self._start(now_ms, self._entry(key[0]), key[1], last, self._stale[key][1]):
                    del self._stale[key]
                return True
        return False

    def _open_report(self, query_id: int, start_ms: int) -> Report | None:
        """The last on that window, if it may be revised. Below the floor it would lose rows that it had."""
        store = self._store
        for number in store.read(partial(last_reports, [query_id], start_ms, start_ms)).values():
            last = store.read(partial(stored_report, number)).report
            if not (last.final or start_ms < store.floor.windows_ms or self._catalog.has_given_up(last)):
                return last
        return None

    def _follow(self, now_ms: int) -> bool:
        """Notes the windows that a page of new reports bears on. Returns whether there were any."""
        store = self._store
        if self._followed is None:
            saved = store.state(FOLLOWED)
            self._followed = store.last_report if saved is None else saved
        page = store.read(partial(_reports_after, self._followed))
        for number, query_id, name, end_ms, is_failed in page:
            for reader in (r for r in self._catalog.readers(name) if end_ms <= (r.dropped_ms or end_ms)):
                windows = read_windows(reader.sql, self._catalog.settings.start_unix_ms)
                starts_ms = [
                    *store.read(partial(open_starts_ms, reader.id, windows.first_ending_from(end_ms), end_ms))
                ]
                newest_ms = store.last_window_start(reader.id) if starts_ms else None
                starts_ms += (
                    job.start_ms
                    for job in self._jobs.values()
                    if job.entry.record.id == reader.id and job.start_ms < end_ms <= job.end_ms
                )
                for start_ms in starts_ms:
                    is_old = newest_ms is not None and start_ms < newest_ms
                    self._stale.setdefault((reader.id, start_ms), (now_ms + GATHERING_MS * is_old, number))
            if is_failed and self._catalog.is_derived(query_id):
                start_ms = store.read(partial(stored_report, number)).report.window_start
                self._stale.setdefault((query_id, start_ms), (now_ms + RETRY_MS, number))
            self._followed = number
        return bool(page)

    def _start(self, now_ms: int, entry: Entry, start_ms: int, previous: Report | None, cause: int) -> bool:
        """Returns False if it has only read some more of the inputs."""
        version, end_ms = entry.with_leavers(start_ms), entry.query.windows.end_of(start_ms)
        lane = entry.record.name, previous is None
        loading = self._loading.pop(lane, None) or self._bases.loading(version, start_ms, end_ms)
        if next(loading, False):
            self._loading[lane] = loading
            return False
        basis, before = (
            self._bases.of(version, start_ms, end_ms),
            previous and self._store.answer(previous.report),
        )
        job = _Job(entry, version, start_ms, end_ms, previous, basis, now_ms, cause)

        def work() -> Answer:
            answer = _answer(job, before or None)
            self._workers.note_try(lane)
            self._alarms.prepare(
                job, version, partial(rows_of, answer, version.answerer, version.answerer.sandbox.no_readings)
            )
            return answer

        job.answer, self._jobs[lane] = self._workers.start(lane, work, previous is None), job
        return True

    def _publish(self, now_ms: int, job: _Job, answer: Answer) -> None:
        store, entry, before, basis = self._store, job.entry, job.previous, job.basis
        if not (before or self._catalog.owes(entry, job.start_ms)):
            return
        excluded, gaps = basis.excluded_and_gaps(job.version.answerer.reach_ms(job.start_ms), job.end_ms)
        missing, name = sorted(basis.missing), entry.record.name
        report = Report(
            store.next_report, entry.record.id, name, job.start_ms, job.end_ms, now_ms,
            revision=before.revision + 1 if before else 0, missing=missing,
            causes=[basis.missing[node] for node in missing], rows=answer.total_rows,
            total_rows=answer.total_rows, after_chunk=0, upto_chunk=0,
            final=basis.final and not may_pass(answer.failure), excluded=excluded,
            no_reading=tuple(sorted(basis.no_reading)), follows=store.last_report,
            provisional_rows=answer.provisional_rows, failure=answer.failure,
            follows_in_query=store.last_reports().get(name.lower(), 0), gaps=gaps,
        )  # fmt: skip
        if before and news_in(before) == news_in(report) and not answer.is_changed:
            if may_pass(answer.failure):
                self._stale.setdefault((entry.record.id, job.start_ms), (now_ms + RETRY_MS, job.cause))
            return
        self._before_report()
        with store.transaction(now_ms):
            store.add_report(report, answer.stored)
            rows = partial(rows_of, answer, job.version.answerer, job.version.answerer.sandbox.no_readings)
            self._alarms.note_report(job, job.version, rows, report)
            self._save(now_ms)
        if not before:
            entry.next_start_ms = entry.start_after(job.start_ms)
            self._took_ms[name] = now_ms - job.began_ms

    def _save(self, now_ms: int) -> None:
        causes = [*(cause for _, cause in self._stale.values()), *(job.cause for job in self._jobs.values())]
        self._store.put_state(FOLLOWED, min([self._followed or 0, *(cause - 1 for cause in causes)]))
        self._saved_ms = now_ms


def _answer(job: _Job, before: bytes | None) -> Answer:
    """On any thread. It never raises."""
    if job.basis.failure:
        return failed(job.basis.failure, True, 0, None)
    try:
        answerer = job.version.answerer
        assert isinstance(answerer, DerivedAnswerer)
        rows = answerer.combine(job.start_ms, job.end_ms, job.basis.rows)
        return stated(answerer, rows, job.basis.doubted.union(gap.node for gap in job.basis.left_out), before)
    except Exception as error:
        return failed(reason_for(error), True, 0, None)


def _reports_after(number: int, db: sqlite3.Connection) -> list[tuple[int, int, str, int, bool]]:
    """The last field says whether it has failed, and may yet be revised."""
    fields = "report, query_id, query, window_end, failure IS NOT NULL AND NOT final"
    sql = f"SELECT {fields} FROM reports WHERE report > ? ORDER BY report LIMIT ?"
    return db.execute(sql, [number, REPORTS_AT_ONCE]).fetchall()


def open_starts_ms(query_id: int, from_ms: int, until_ms: int, db: sqlite3.Connection) -> list[int]:
    among = "query_id = ? AND window_start >= ? AND window_start < ?"
    sql = f"SELECT window_start FROM reports WHERE {among} GROUP BY window_start HAVING NOT max(final)"
    return [start_ms for (start_ms,) in db.execute(sql, [query_id, from_ms, until_ms])]
