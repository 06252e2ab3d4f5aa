"""What the emulator knows as the base's operator: the scenario's orders, and a copy of the catalog.

A store that has lost changes is given them back as they were decided, under the same ids and in one commit.
Nothing is judged again, so no refusal can turn into an admission, nor the other way round.
The copy holds nothing that the mesh has told: the base must fetch that again.
"""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

from meshjoin.alarms.told import MOST_TOLD
from meshjoin.store.tables import CatalogCopy, QueryRecord, Row

NEVER_WIPED = CatalogCopy(wiped_ms=-1)  # as news, it takes back all that was noted of wipes


class Order(NamedTuple):
    """One of the scenario's. Made of plain values, so that it can be logged."""

    action: Literal["submit", "drop"]  # a method of the base
    name: str
    given_ms: int
    sql: str | None = None  # for a drop, only if it is submitted at the same moment
    after_id: int = 0  # the texts up to that one do not stand in its way: see `migrations.earlier_orders`

    @property
    def arguments(self) -> tuple[str, int]:
        return self.sql if self.sql and self.action == "submit" else self.name, self.given_ms

    def is_done(self, records: Sequence[QueryRecord]) -> bool:
        """Whether these show it, or it had nothing to change. Every earlier order must be done.
        It comes before whatever the API does in the same millisecond."""
        at_ms = self.given_ms
        texts = [r for r in records if r.admitted and r.name.lower() == self.name.lower()]
        own = [r for r in records if (r.sql, r.submitted_ms) == (self.sql, at_ms)][:1]
        if self.action == "drop":
            earlier = (r for r in texts if r.submitted_ms < at_ms or r in own)
            return all(_has_ended(r, at_ms) and not r.paused for r in earlier)
        if self.after_id:
            texts = [r for r in texts if r.id > self.after_id]
        latest = [r for r in texts if r.submitted_ms <= at_ms][-1:]
        return bool(own) or any(not _has_ended(r, at_ms - 1) for r in latest)


class Confirmed:
    """The newest that any store of this run has held."""

    def __init__(self) -> None:
        self.news: list[tuple[Any, ...]] = []
        """All that has been added, in plain values. A resumed run adds it again."""
        self.version, self.wipe = 0, CatalogCopy().wipe
        self._queries: dict[int, Row] = {}  # by id
        self._tables: dict[int, Row] = {}  # by version
        self._questions: dict[int, Row] = {}  # by id
        self._alarm_rules: Sequence[Row] = ()
        self.told: dict[int, bytes] = {}

    @property
    def records(self) -> list[QueryRecord]:
        return [QueryRecord._make(self._queries[query_id]) for query_id in sorted(self._queries)]

    @property
    def tables_version(self) -> int:
        return max(self._tables, default=0)

    def add(self, news: CatalogCopy) -> None:
        self.news.append(tuple(news))
        if news.version > self.version:
            self.version, self._alarm_rules = news.version, news.alarm_rules
        if news.wiped_ms == NEVER_WIPED.wiped_ms:
            self.wipe = CatalogCopy().wipe
        if news.wiped_ms > self.wipe.ended_ms:
            self.wipe = self.wipe._replace(ended_ms=news.wiped_ms, outliving=set(news.outliving))
        self.wipe.reported_ms.update(news.reported_ms)
        self._queries |= {row[0]: row for row in news.queries}
        self._tables |= {row[0]: row for row in news.tables}
        self._questions |= {row[0]: row for row in news.questions}
        self.told = dict(sorted((self.told | dict(news.told)).items())[-MOST_TOLD:])

    def note_wipes_end(self, now_ms: int) -> None:
        """A query that has been dropped owes nothing more."""
        self.add(
            CatalogCopy(wiped_ms=now_ms, outliving=[record.id for record in self.records if record.paused])
        )

    def undo_wipes_after(self, restored: CatalogCopy) -> None:
        """A backup goes on from where it ends, and knows of the wipes before that."""
        self.add(NEVER_WIPED)
        self.add(restored._replace(version=0, queries=(), tables=(), questions=()))

    def note(self, stored: CatalogCopy) -> None:
        """An old store has nothing to tell."""
        if stored.version > self.version:
            changed = [row for row in stored.queries if row != self._queries.get(row[0])]
            questions = [row for row in stored.questions if row != self._questions.get(row[0])]
            news = stored._replace(queries=changed, questions=questions)
            self.add(news._replace(reported_ms=()))

    def lacking_in(self, stored: CatalogCopy) -> CatalogCopy | None:
        if stored.version >= self.version and not self.wipe.is_later_than(stored.wipe):
            return None
        held = {*stored.queries, *stored.questions}
        return CatalogCopy(
            self.version,
            self.tables_version,
            [row for row in self._queries.values() if row not in held],
            [row for version, row in self._tables.items() if version > stored.tables_version],
            questions=[row for row in self._questions.values() if row not in held],
            alarm_rules=self._alarm_rules,
        ).with_wipe(self.wipe)


def _has_ended(record: QueryRecord, by_ms: int) -> bool:
    return record.dropped_ms is not None and record.dropped_ms <= by_ms
