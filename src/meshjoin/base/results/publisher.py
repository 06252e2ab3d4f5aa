"""Turns what is known of windows into reports, and commits each once its answer has been worked out.

The evidence is committed first, when the statements are submitted, so no report rests on anything that a
crash could take back. A report names the last chunk of readings that the store held at that moment, and the
archive may work its rows out from the chunks. So every reading of a statement must be in its
`UnsavedEvidence` or in an earlier one, and what arrives while the answer is worked out belongs to a later
revision.

A statement that has no report yet is only in memory. After a crash it is made again, from the evidence.

A window that cannot be answered is reported in its turn all the same, as incomplete and with the reason.
The failure belongs to that one statement: its revisions, and the other windows, are each tried afresh.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple, Protocol
from weakref import WeakKeyDictionary

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.results.answers import (
    Answer,
    Rows,
    failed,
    listing,
    may_pass,
    reason_for,
    rows_of,
    summary,
)
from meshjoin.base.results.chunks import readings_behind
from meshjoin.base.results.overruns import PASSED_OVER, Overruns
from meshjoin.base.results.workers import AtOnce, Workers
from meshjoin.base.turn import Turn
from meshjoin.query.boxes import Readings
from meshjoin.query.logical import Partials
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.store.store import Report, Store
from meshjoin.store.tables import Gap

LEAST_LEAD_MS = 1_000  # for a window that is dearer than the one before, or a sandbox that has to start
RETRYING_MS = (
    500  # while no SQL engine starts. The window is then reported as failed, and is tried again later
)
NAMED_AT_ONCE = 100_000
"""Sources, in one commit of like statements. Those are made in no time, so no `Turn` limits them."""
JUDGING_S = 0.1  # in one turn, for alarms' first reports, and as much for their revisions. The rest wait
FRESH_SHARE = 0.5  # of the deadline, within which a first report may wait so
LAST_UNPROVABLE = "last report before digests"  # a key of the state. The evidence up to that one is void


class Likeness:
    """The statements that share one differ only in their windows, and so have the same answer."""

    names: "_Names | None" = None  # which their reports share too, as those stay in memory


class _Names(NamedTuple):
    missing: list[int]
    causes: list[str]
    excluded: tuple[int, ...]
    no_reading: tuple[int, ...]


@dataclass(frozen=True, eq=False)
class Statement:
    """What is known of one window now. Nodes are named by id."""

    entry: Entry
    start_ms: int
    previous: Report | None  # the window's latest report
    missing: Mapping[int, str]  # the cause, for each source whose readings may be lacking
    excluded: tuple[int, ...]  # those of them of which a summary leaves out every reading
    no_reading: tuple[int, ...]  # the sources that are known to have taken none
    final: bool  # nothing more can be learnt
    readings: Readings  # all that the base holds of the window, less what is left out
    partials: Callable[[], Partials] | None = None  # if given, the answer's source, less the same
    gaps: tuple[Gap, ...] = ()  # what a summary leaves out of the other missing nodes
    with_leavers: Entry | None = None  # by which it is answered, if their readings count
    likeness: Likeness | None = None

    @property
    def is_next(self) -> bool:
        """It is for the first report on the version's next window."""
        return self.previous is None

    @property
    def version(self) -> Entry:
        return self.with_leavers or self.entry

    @property
    def end_ms(self) -> int:
        """A revision keeps its window, even if the rules of a time zone have been corrected since."""
        return self.previous.window_end if self.previous else self.entry.query.windows.end_of(self.start_ms)

    @property
    def is_summary(self) -> bool:
        """A revision keeps its window's kind, even if this release takes the version for the other."""
        return self.previous.is_summary if self.previous else self.entry.query.is_summary

    @property
    def answer_key(self) -> Hashable:
        return self.likeness or self

    @property
    def lane(self) -> tuple[int, bool]:
        """A version's first answers are worked out in order, and do not wait for its revisions."""
        return self.entry.record.id, self.is_next

    @property
    def queue(self) -> Hashable:
        """Within one, reports are published in order. So are a query's first ones, across its texts."""
        return self.entry.query.name.lower() if self.is_next else self.lane


class Proof(NamedTuple):
    """A record that is kept for good, for questions about the past, and the span of which it speaks."""

    first_ms: int
    last_ms: int
    record: bytes


@dataclass(frozen=True)
class UnsavedEvidence:
    """What has been learnt since the last `submit` that succeeded."""

    readings: Readings  # in any order. They are kept for good: see `Store.readings_since`
    records: tuple[tuple[int, bytes], ...]  # (last_ms, whatever a restart needs): see `Store.evidence_since`
    floor_ms: int  # records whose `last_ms` is below this are let go
    first_ms: int = 0  # the records say nothing of any earlier time
    kept: Proof | None = None  # of the records that are let go


class Alarms(Protocol):
    def is_alarm(self, name: str) -> bool: ...

    def prepare(self, key: Hashable, entry: Entry, rows: Rows) -> None: ...

    def note_report(self, key: Hashable, entry: Entry, rows: Rows, report: Report) -> None: ...


@dataclass
class _Job:
    answer: Future[Answer | None]
    submitted_ms: int
    upto_chunk: int
    failing_since_ms: int | None = None


class Publisher:
    def __init__(
        self,
        store: Store,
        catalog: Catalog,
        workers: Workers | None = None,
        alarms: Alarms | None = None,
        turn: Turn | None = None,
    ) -> None:
        self._alarms, self._turn = alarms, turn or Turn()
        self._store = store
        self._catalog = catalog
        self._workers = workers or AtOnce()
        self._jobs: dict[Statement, _Job] = {}  # oldest first
        self._took_ms: dict[int, int] = {}  # by query id: from its latest first statement to the report
        self._overruns: dict[int, Overruns] = {}  # by query id
        self._judged_ms, self._judged_s = -1, dict[bool, float]()  # a turn's time, and its work by `is_next`
        self._shared = WeakKeyDictionary[Likeness, Future[Answer | None]]()
        self._last_unprovable = int(store.state(LAST_UNPROVABLE) or 0)

    def lead_ms(self, entry: Entry) -> int:
        """How long before a deadline the query's statement must be submitted."""
        return 0 if self._workers.is_instant else LEAST_LEAD_MS + 2 * self._took_ms.get(entry.record.id, 0)

    def has_reported(self, entry: Entry) -> bool:
        """Since the base started. Until then, nothing shows how long its answers take."""
        return entry.record.id in self._took_ms

    def is_alarm(self, entry: Entry) -> bool:
        return bool(self._alarms and self._alarms.is_alarm(entry.record.name))

    def overruns(self, entry: Entry) -> bool:
        """Its latest try at a first report did."""
        return entry.record.id in self._overruns and self._overruns[entry.record.id].in_a_row > 0

    def submit(self, now_ms: int, statements: Sequence[Statement], evidence: UnsavedEvidence) -> None:
        """Commits the evidence and sets about the answers, or raises StoreError and does neither.

        A window must have no other statement that is still waiting to be published."""
        store = self._store
        with store.transaction():
            if len(evidence.readings.ts):
                store.add_readings(np.column_stack(evidence.readings).astype(np.int64))
            store.add_evidence(evidence.records, evidence.floor_ms, evidence.first_ms)
            if kept := evidence.kept:
                store.add_recalled(kept.first_ms, kept.last_ms, np.empty(0, np.int64), kept.record)
        upto_chunk = store.last_chunk
        self._jobs |= {each: _Job(self._start(each), now_ms, upto_chunk) for each in statements}
        newest = {each.queue: each.entry.record.id for each in statements}
        for waiting in self._jobs:
            if (id_ := waiting.entry.record.id) < newest.get(waiting.queue, id_):
                self._overruns[id_].is_in_the_way = True

    def publish(self, now_ms: int) -> dict[Statement, Report | None]:
        """The statements that have been answered since the last call, each with its report. That is None
        where there is nothing new to say. A first report moves its entry's `next_start_ms` on.

        All or nothing: after a StoreError nothing has been published, and the call can be made again."""
        if not (answers := self._answered(now_ms)):
            return {}
        reports, waiting = dict[Statement, Report | None](), set[Hashable]()
        if now_ms != self._judged_ms:
            self._judged_ms, self._judged_s = now_ms, {}
        with self._store.transaction(now_ms):
            newest = self._store.last_reports()
            for statement, answer in answers.items():
                if statement.queue in waiting or self._waits_a_turn(now_ms, statement, reports):
                    waiting.add(statement.queue)
                    continue
                name = statement.entry.query.name.lower()
                reports[statement] = report = (
                    self._report(now_ms, statement, answer, newest.get(name, 0)) if answer else None
                )
                if answer and report:
                    self._store.add_report(report, answer.stored)
                    newest[name] = report.report
                if answer and report and self._alarms:
                    rows, began_s, kind = _rows(statement, answer), self._turn.clock(), statement.is_next
                    self._alarms.note_report(statement.answer_key, statement.version, rows, report)
                    self._judged_s[kind] = self._judged_s.get(kind, 0) + self._turn.clock() - began_s
        for statement, report in reports.items():
            job, entry = self._jobs.pop(statement), statement.entry
            if report and statement.is_next:
                entry.next_start_ms = entry.start_after(statement.start_ms)
                self._took_ms[entry.record.id] = now_ms - job.submitted_ms
        return reports

    def _waits_a_turn(self, now_ms: int, statement: Statement, served: Iterable[Statement]) -> bool:
        """An alarm's report does, once others have had this turn's share. Near its deadline, a query's next
        report never does, though a backlog behind it may."""
        if self._judged_s.get(statement.is_next, 0) < JUDGING_S or not self.is_alarm(statement.entry):
            return False
        fresh_ms = statement.end_ms + FRESH_SHARE * statement.entry.deployment.settings.deadline_ms
        return not statement.is_next or now_ms < fresh_ms or any(e.queue == statement.queue for e in served)

    def wait_for(self, statements: Sequence[Statement], at_most_ms: int) -> None:
        """Until these have their answers. The limit is in real time."""
        wait([self._jobs[statement].answer for statement in statements], at_most_ms / 1000)

    def _answered(self, now_ms: int) -> dict[Statement, Answer | None]:
        """Those that wait for no earlier statement of their queue."""
        answers, waiting, named = dict[Statement, Answer | None](), set(), 0
        for statement, job in self._jobs.items():
            if statement.likeness and named >= NAMED_AT_ONCE:
                waiting.add(statement.queue)
            if (
                statement.is_next
                and not job.answer.done()
                and self._overruns[statement.entry.record.id].makes_way
            ):
                job.answer = Future()  # its turn among the slow ones may be minutes away
                job.answer.set_result(failed(PASSED_OVER, statement.entry.query.is_summary, 0, None))
            if statement.queue in waiting or not job.answer.done():
                waiting.add(statement.queue)
            elif isinstance(error := job.answer.exception(), OSError):
                # The SQL engine could not start. No query is at fault, and there may be room again later.
                if job.failing_since_ms is None or self._store.failure:
                    job.failing_since_ms = now_ms
                if now_ms < job.failing_since_ms + RETRYING_MS:
                    job.answer = self._start(statement)
                    waiting.add(statement.queue)
                else:
                    answers[statement] = self._failed(statement, error)
            else:
                answers[statement] = job.answer.result()
                named += len(statement.missing)
        return answers

    def _failed(self, statement: Statement, error: OSError) -> Answer:
        before = statement.previous
        rows, stored = (before.total_rows, self._store.answer(before.report)) if before else (0, None)
        return failed(reason_for(error), statement.is_summary, rows, stored)

    def _start(self, statement: Statement) -> Future[Answer | None]:
        shared = statement.likeness and self._shared.get(statement.likeness)
        if shared and not _has_failed(shared):
            return shared
        before, version, held = statement.previous, statement.version, None
        stored = self._store.answer(before.report) if before else None
        if before and before.total_rows and not (stored or version.answerer.pair_listing):
            held = self._store.read(partial(readings_behind, before, version.deployment))
        overruns = Overruns(statement.entry.query.windows.advance_ms)  # a revision is always tried
        if statement.is_next:
            overruns = self._overruns.setdefault(statement.entry.record.id, overruns)
            overruns.newest_ms = max(overruns.newest_ms, statement.start_ms)

        def work() -> Answer | None:
            if (answer := _answer(statement, stored, held, overruns)) and answer.failure != PASSED_OVER:
                self._workers.note_try(statement.lane)
            if answer and self._alarms:
                self._alarms.prepare(statement.answer_key, statement.version, _rows(statement, answer))
            return answer

        started = self._workers.start(statement.lane, work, statement.is_next)
        if statement.likeness:
            self._shared[statement.likeness] = started
        return started

    def _report(
        self, now_ms: int, statement: Statement, answer: Answer, follows_in_query: int
    ) -> Report | None:
        before, record = statement.previous, statement.entry.record
        missing, causes, excluded, no_reading = _names_in(statement)
        after_chunk = before.upto_chunk if before else 0
        is_summary, total_rows = answer.is_summary, answer.total_rows
        if is_summary and before and before.report <= self._last_unprovable and _is_poorer(statement, before):
            return None
        report = Report(
            report=self._store.next_report,
            query_id=record.id,
            query=statement.entry.query.name,
            window_start=statement.start_ms,
            window_end=statement.end_ms,
            reported_at=now_ms,
            revision=before.revision + 1 if before else 0,
            missing=missing,
            causes=causes,
            rows=total_rows - (before.total_rows if before and not is_summary else 0),
            total_rows=total_rows,
            after_chunk=after_chunk,
            upto_chunk=after_chunk if answer.failure else self._jobs[statement].upto_chunk,
            final=(statement.final or not missing) and not may_pass(answer.failure),
            excluded=excluded if is_summary else (),
            no_reading=no_reading,
            follows=self._store.last_report,
            follows_in_query=follows_in_query,
            provisional_rows=answer.provisional_rows,
            failure=answer.failure,
            gaps=statement.gaps,
        )
        return None if before and news_in(before) == news_in(report) and not answer.is_changed else report


def _answer(
    statement: Statement, stored: bytes | None, held: Readings | None, overruns: Overruns
) -> Answer | None:
    """On any thread. Raises only OSError, which is no fault of the query.

    `held` gives the published rows of a window that another release began as a plain listing of pairs."""
    entry, before, readings = statement.version, statement.previous, statement.readings
    is_summary, rows_before = statement.is_summary, before.total_rows if before else 0
    if before and before.final:
        return None
    if overruns.passes_over(statement.start_ms):
        return failed(PASSED_OVER, is_summary, rows_before, stored)
    try:
        partials = statement.partials() if statement.partials else None
        left_out = {*statement.excluded, *(gap.node for gap in statement.gaps)}
        if held is not None:
            stored = listing(entry.answerer, entry.in_service(held), None, None).stored
        if is_summary:
            answer = summary(entry.answerer, readings, partials, left_out, stored)
        else:
            answer = listing(entry.answerer, readings, partials, stored)
            if answer.unconfirmed_rows and entry.query.is_summary:  # only a summary can take a row back
                answer = replace(summary(entry.answerer, readings, partials, left_out, None), is_changed=True)
    except OSError:
        raise
    except Exception as error:  # even one that nobody foresaw must not reach the base's loop
        overruns.note_try(isinstance(error, QueryFailed) and error.is_overrun)
        return failed(reason_for(error), is_summary, rows_before, stored)
    overruns.note_try(has_overrun=False)
    return answer


def _names_in(statement: Statement) -> _Names:
    likeness = statement.likeness or Likeness()
    if not likeness.names:
        causes = [statement.missing[node] for node in sorted(statement.missing)]
        others = (tuple(sorted(each)) for each in (statement.excluded, statement.no_reading))
        likeness.names = _Names(sorted(statement.missing), causes, *others)
    return likeness.names


def _has_failed(answer: Future[Answer | None]) -> bool:
    return answer.done() and bool(answer.exception() or ((result := answer.result()) and result.failure))


def _rows(statement: Statement, answer: Answer) -> Rows:
    return partial(rows_of, answer, statement.version.answerer, statement.readings)


def _is_poorer(statement: Statement, before: Report) -> bool:
    """It lacks sources that the report had, either for good or with none to show for it."""
    causes = [cause for node, cause in statement.missing.items() if node not in before.missing]
    return "hole" in causes or statement.missing.keys() > set(before.missing)


def news_in(report: Report) -> tuple[object, ...]:
    """That nothing more will come is news, also to a base that restarts: it would otherwise reopen the
    window, long after its evidence was let go."""
    left_out = report.excluded, report.gaps
    return report.missing, left_out, report.no_reading, report.total_rows, report.final, report.failure
