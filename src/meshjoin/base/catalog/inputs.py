"""Which earlier queries a version reads as tables.

That is settled when the version is first submitted, and follows from the records alone. So a renewal, a
restart and a reader of the store all find the same, whatever tables or queries have come since.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

from meshjoin.deployment import Deployment
from meshjoin.query.answers.answerer import THIS_WINDOW
from meshjoin.query.answers.derived import Input
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.driver import as_refusals
from meshjoin.query.sql.scope import NODES
from meshjoin.query.sql.statement import tables_named
from meshjoin.query.statements import NAME
from meshjoin.store.store import QueryRecord

GAVE_WAY = "it has given way to the queries that a gateway has brought back"  # a record's reason
MOST_INPUTS = 24  # through any depth, since each is planned along with its reader


class Inputs:
    def __init__(self, records: Iterable[QueryRecord], tables_at: Callable[[int], Deployment]) -> None:
        """`records` come oldest first, and `tables_at` takes a version of the tables."""
        self._records, self._tables_at = dict[int, QueryRecord](), tables_at
        self._by_name: dict[str, list[int]] = {}
        self._found: dict[int, tuple[Input, ...]] = {}
        self.note(records)

    def note(self, records: Iterable[QueryRecord]) -> None:
        """New or changed ones."""
        for record in records:
            was_confirmed = record.precedence[0] or record.reason == GAVE_WAY
            if was_confirmed and record.id not in self._records:
                self._by_name.setdefault(record.name.lower(), []).append(record.id)
            if was_confirmed or record.id in self._records:
                self._records[record.id] = record

    def of(self, record: QueryRecord) -> tuple[Input, ...]:
        first = self._records.get(record.renews or record.id)
        if not first or first.sql != record.sql:
            return self._find(record)
        if first.id not in self._found:
            self._found[first.id] = self._find(first)
        return self._found[first.id]

    def check(self, record: QueryRecord, needs_running: bool) -> None:
        """Of a new version. Raises QueryError."""
        own, sql = record.name.lower(), record.sql
        if own in self._named_in(record, {own}):
            problem = (
                f"{record.name} cannot read its own reports: give another query a longer window over them"
            )
            raise QueryError.at(sql, fold_case(sql).rfind(own), problem)
        last = self._version(own, record) if needs_running and own in self._by_name else None
        if last and last.sql == sql and last.state == "paused":
            for name in {each.name for each in self.of(last)} - {each.name for each in self.of(record)}:
                problem = f"it read the query {name}, and a table has that name now: give the query another"
                raise QueryError.at(sql, fold_case(sql).rfind(name), problem)
        for count, path in enumerate(_paths(self.of(record)), 1):
            at = fold_case(sql).rfind(path[0])
            if path[-1] == own:
                raise QueryError.at(
                    sql, at, f"these would read each other in a circle: {', '.join([own, *path])}"
                )
            if count > MOST_INPUTS:
                raise QueryError.at(sql, at, f"a query may rest on at most {MOST_INPUTS} others")
            version = self._version(path[-1], record)
            if needs_running and version and (state := version.state) != "running":
                raise QueryError.at(sql, at, f"{path[-1]} is {state}, and only a running query can be read")

    def _find(self, record: QueryRecord) -> tuple[Input, ...]:
        found = []
        for name in self._named_in(record, self._by_name.keys() - {record.name.lower()}):
            if version := self._version(name, record):
                found.append(Input(name, version.sql, self.of(version)))
        return tuple(found)

    def _version(self, name: str, reader: QueryRecord) -> QueryRecord | None:
        """One that has given way is of another history than any that has not."""
        earlier = (self._records[id_] for id_ in reversed(self._by_name[name]) if id_ < reader.id)
        return next((each for each in earlier if each.reason != GAVE_WAY or reader.reason == GAVE_WAY), None)

    def _named_in(self, record: QueryRecord, names: set[str]) -> list[str]:
        """Those of the names that the query reads as tables. A real table of that name goes first."""
        body = re.sub(r"(?i)\bQUERY\W+\w+", "", record.sql, count=1)
        if not names.isdisjoint(NAME.findall(fold_case(body))):
            with suppress(QueryError), as_refusals(record.sql):  # planning will meet it again
                if names := names & tables_named(record.sql, record.id in self._records):
                    deployment = self._tables_at(record.tables_version)
                    later = {name for at, name in deployment.fleet.added_tables if at > record.tables_version}
                    tables = map(fold_case, [*deployment.settings.tables.keys() - later, *deployment.lookups])
                    return sorted(names - {NODES, THIS_WINDOW, *tables})
        return []


def _paths(inputs: Sequence[Input]) -> Iterator[tuple[str, ...]]:
    for each in inputs:
        yield (each.name,)
        yield from ((each.name, *path) for path in _paths(each.inputs))
