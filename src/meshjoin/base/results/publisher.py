"""Turns what is known of windows into reports, and commits them with the evidence that they rest on.

A report names the last chunk of readings that the store held, and the archive may work its rows out from
the chunks. So every reading of a statement must be in its `Evidence` or in an earlier one, and both go
into one transaction: no report rests on anything that a crash could take back.

A query that cannot be answered is suspended, and the others are published as if it had never been there.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.errors import StoreError
from meshjoin.base.results.answers import Answer, listing, summary
from meshjoin.base.store import Report, Store
from meshjoin.query.boxes import Readings
from meshjoin.query.logical import Partials
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed


@dataclass(frozen=True)
class Statement:
    """What is known of one window now. Nodes are named by id."""

    entry: Entry
    start_ms: int
    previous: Report | None  # the window's latest report
    missing: Mapping[int, str]  # the cause, for each source whose readings may be lacking
    excluded: tuple[int, ...]  # those of them whose readings a summary must leave out
    no_reading: tuple[int, ...]  # the sources that are known to have taken none
    final: bool  # nothing more can be learnt
    readings: Readings  # all that the base holds of the window
    partials: Partials | None = None  # if given, the answer comes from them. They leave out the excluded

    @property
    def end_ms(self) -> int:
        return self.start_ms + self.entry.query.size_ms


@dataclass(frozen=True)
class Evidence:
    """What has been learnt since the last `publish` that succeeded."""

    readings: Readings  # in any order. They are kept for good: see `Store.readings_since`
    records: tuple[tuple[int, bytes], ...]  # (last_ms, whatever a restart needs): see `Store.evidence_since`
    floor_ms: int  # records whose `last_ms` is below this are let go


class Publisher:
    def __init__(self, store: Store, catalog: Catalog) -> None:
        self._store = store
        self._catalog = catalog
        self._failures: dict[int, str] = {}  # by query id, until the store has room for the suspension

    def publish(
        self, now_ms: int, statements: Sequence[Statement], evidence: Evidence
    ) -> list[Report | None]:
        """A report for each statement, in order, or None where there is nothing new to say or the query
        has been suspended. A first report moves its entry's `next_start_ms` on.

        All or nothing: after a StoreError nothing has been published, and the same call can be made again."""
        store, reports = self._store, []
        answers = [self._answer(statement) for statement in statements]
        for query_id, reason in list(self._failures.items()):
            self._catalog.suspend(now_ms, query_id, reason)
            del self._failures[query_id]
        with store.transaction(now_ms):
            if len(evidence.readings.ts):
                store.add_readings(np.column_stack(evidence.readings).astype(np.int64))
            store.add_evidence(evidence.records, evidence.floor_ms)
            for statement, answer in zip(statements, answers, strict=True):
                reports.append(report := self._report(now_ms, statement, answer) if answer else None)
                if answer and report:
                    store.add_report(report, answer.stored)
        for statement, report in zip(statements, reports, strict=True):
            if report and not statement.previous:
                statement.entry.next_start_ms = statement.start_ms + statement.entry.query.advance_ms
        return reports

    def _answer(self, statement: Statement) -> Answer | None:
        entry, before, readings = statement.entry, statement.previous, statement.readings
        if entry.record.suspended or entry.record.id in self._failures or (before and before.final):
            return None
        stored = self._store.answer(before.report) if before else None
        try:
            if entry.query.is_summary:
                return summary(entry.answerer, readings, statement.partials, statement.excluded, stored)
            return listing(entry.answerer, readings, statement.partials, stored)
        except (QueryFailed, QueryError) as failure:
            window = f"{statement.start_ms // 1000:,} s to {statement.end_ms // 1000:,} s"
            self._failures[entry.record.id] = f"the window from {window} could not be answered: {failure}"
            return None
        except OSError as error:  # no query is at fault, and the machine may have room again later
            raise StoreError(f"the base cannot run its SQL engine: {error}") from error

    def _report(self, now_ms: int, statement: Statement, answer: Answer) -> Report | None:
        before, record, missing = statement.previous, statement.entry.record, sorted(statement.missing)
        if record.suspended:
            return None
        is_summary, total_rows = statement.entry.query.is_summary, answer.total_rows
        report = Report(
            report=self._store.next_report,
            query_id=record.id,
            query=statement.entry.query.name,
            window_start=statement.start_ms,
            window_end=statement.end_ms,
            reported_at=now_ms,
            revision=before.revision + 1 if before else 0,
            missing=missing,
            causes=[statement.missing[node] for node in missing],
            rows=total_rows - (before.total_rows if before and not is_summary else 0),
            total_rows=total_rows,
            after_chunk=before.upto_chunk if before else 0,
            upto_chunk=self._store.last_chunk,
            final=statement.final or not missing,
            excluded=tuple(sorted(statement.excluded)) if is_summary else (),
            no_reading=tuple(sorted(statement.no_reading)),
            follows=self._store.last_report,
            provisional_rows=answer.provisional_rows,
        )
        return None if before and _news(before) == _news(report) and not answer.is_changed else report


def _news(report: Report) -> tuple[object, ...]:
    """That nothing more will come is news, also to a base that restarts: it would otherwise reopen the
    window, long after its evidence was let go."""
    return report.missing, report.excluded, report.no_reading, report.total_rows, report.final
