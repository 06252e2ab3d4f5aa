"""The queries that have been submitted, and the windows that each one owes."""

from dataclasses import dataclass
from functools import cached_property

from meshjoin.base.store import QueryRecord, Store
from meshjoin.deployment import Deployment
from meshjoin.planner.season import Profile, Season
from meshjoin.query.join import Join
from meshjoin.query.parse import parse

INSTALL_MS = 120_000
"""A query owes no window that starts sooner than this after it was submitted."""


@dataclass(eq=False)
class Entry:
    """An admitted query."""

    record: QueryRecord
    join: Join
    season: Season
    next_start_ms: int  # of the first window that has no report yet

    @cached_property
    def profile(self) -> Profile:
        return self.season.profile(self.join)


class Catalogue:
    def __init__(self, deployment: Deployment, store: Store) -> None:
        self.season = Season(deployment)
        self.records = store.queries()
        self._deployment = deployment
        self._store = store
        self._entries: dict[int, Entry] = {}
        self.owing = [self.entry(record.id) for record in self.records if self._may_owe(record)]
        """The queries that have windows still to report, in the order of their admission."""

    def entry(self, query_id: int) -> Entry:
        if query_id not in self._entries:
            self._entries[query_id] = self.draft(self.records[query_id - 1])
        return self._entries[query_id]

    def draft(self, record: QueryRecord) -> Entry:
        """Raises QueryError."""
        query = parse(record.sql, self._deployment)
        reported_ms = self._store.last_window_start(record.id)
        start_ms = self.first_start_ms(record.submitted_ms, query.advance_ms)
        start_ms = start_ms if reported_ms is None else reported_ms + query.advance_ms
        return Entry(record, Join(query, self._deployment), self.season, start_ms)

    def first_start_ms(self, submitted_ms: int, advance_ms: int) -> int:
        return (
            -(-max(self._deployment.settings.warmup_ms, submitted_ms + INSTALL_MS) // advance_ms) * advance_ms
        )

    def latest(self, name: str) -> QueryRecord | None:
        """The query that has this name now, or had it last. Names differ by more than case."""
        named = [record for record in self.records if record.name.lower() == name.lower()]
        return max(named, key=lambda record: (record.admitted, record.id), default=None)

    @property
    def running(self) -> list[Entry]:
        return [entry for entry in self.owing if entry.record.dropped_ms is None]

    def add(self, record: QueryRecord, entry: Entry | None = None) -> None:
        self._store.put_query(record)
        self.records.append(record)
        if entry:
            entry.record = record
            self._entries[record.id] = entry
            self.owing.append(entry)

    def update(self, record: QueryRecord) -> None:
        self._store.put_query(record)
        self.records[record.id - 1] = record
        if record.id in self._entries:
            self._entries[record.id].record = record

    def owes(self, entry: Entry, start_ms: int) -> bool:
        return start_ms + entry.join.query.size_ms <= self._last_end_ms(entry.record)

    def retire(self, now_ms: int) -> None:
        """Forgets queries that have been dropped and owe nothing more."""
        self.owing = [
            entry
            for entry in self.owing
            if self.owes(entry, entry.next_start_ms)
            or entry.record.dropped_ms is None
            or now_ms < entry.record.dropped_ms
        ]
        self._entries = {entry.record.id: entry for entry in self.owing}

    def _may_owe(self, record: QueryRecord) -> bool:
        if not record.admitted:
            return False
        entry = self.entry(record.id)
        return record.dropped_ms is None or self.owes(entry, entry.next_start_ms)

    def _last_end_ms(self, record: QueryRecord) -> int:
        duration_ms = self._deployment.settings.duration_ms
        return duration_ms if record.dropped_ms is None else min(duration_ms, record.dropped_ms)
