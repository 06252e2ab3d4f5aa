"""The queries that have been submitted, and the windows that each one owes.

This is the store's table of queries, held in memory. It changes only after the store has committed,
so a write that fails leaves both as they were.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from weakref import WeakValueDictionary

from meshjoin.base.catalog.entry import Entry, Forerunners
from meshjoin.base.catalog.fleet import (
    FLEET,
    Retirement,
    retirements,
)
from meshjoin.base.catalog.inputs import Inputs
from meshjoin.base.catalog.planning import Planned, flaw_in, plan_and_price, planned_again, stored_plan
from meshjoin.base.catalog.plans_apart import Text, planned_apart
from meshjoin.base.catalog.tables import with_tables
from meshjoin.deployment import Deployment, Lookup, Settings
from meshjoin.query.answers.derived import (
    DerivedQuery,
    Input,
    plan_derived,
)
from meshjoin.query.logical import Query
from meshjoin.query.model import TS_LIMIT_MS, QueryError
from meshjoin.query.sql.statement import read_windows
from meshjoin.query.statements import statement_name
from meshjoin.query.windowing import Windowing
from meshjoin.store.store import CatalogCopy, QueryRecord, Report, Store, TableVersion

INSTALL_MS = 120_000
"""A query owes no window that starts sooner than this after it was submitted. A changed table applies to
none that ends sooner than this after it was loaded, and so it is with a query that begins at once."""

LAST_HEIR = "last heir"  # a key of the state: see `Catalog.note_inherited`
LAST_OLD_VERSION = "last text by old rules"  # another: its id, if the store has been upgraded

KEPT_DEPLOYMENTS = 8  # besides those that a version holds. Each has its own lookup tables

KEPT_PLANS = 2_000
"""Nobody may hold an ended version's entry, and yet the loop may need it for each window or report."""


class Catalog:
    def __init__(
        self,
        deployment: Deployment,
        store: Store,
        known: Mapping[tuple[str, int], Query] = {},
        forerunners: Mapping[tuple[str, int], Forerunners] = {},
    ) -> None:
        """`known` texts have been planned already. Each goes with the version of its tables."""
        self._known, self._forerunners = dict(known), dict(forerunners)
        self._deployment, self.settings = deployment, deployment.settings
        self._store = store
        self._deployments = WeakValueDictionary[int, Deployment]()  # by the version of their tables
        self._lately_used = deque[Deployment](maxlen=KEPT_DEPLOYMENTS)
        self._drafted: tuple[Deployment, TableVersion, Deployment] | None = None
        self._entries = WeakValueDictionary[int, Entry]()
        self.planned: dict[str, Planned] = {}
        """By their texts. They were planned beside the loop, so that `candidate` need not hold it."""
        self.along_with: Callable[[Entry], None] | None = None
        """Writes what must be committed together with an admitted version."""
        self._load()

    def _load(self) -> None:
        self._records = {record.id: record for record in self._store.queries()}
        self._ids_by_name = dict[str, list[int]]()
        self._note_names(self._records.values())
        self._tables, self._retired = self._store.table_versions(), dict[int, list[Retirement]]()
        self._last_heir: int = self._store.state(LAST_HEIR) or 0
        self._last_old_version: int = self._store.state(LAST_OLD_VERSION) or 0
        self.wipe, self._floor_ms = self._store.wipe, self._store.epoch.floor_ms
        for query_id, entry in self._entries.items():
            entry.record = self._records[query_id]
        self.inputs, self._readers = Inputs(self.records, self._deployment_at), dict[str, list[int]]()
        self._note_readers(self.records)
        self._paused: dict[int, Entry | None] = {each.id: None for each in self.records if each.paused}
        admitted = [record for record in self.records if record.admitted and not self._is_over(record)]
        self._plan_apart(admitted)
        self._owe([entry for record in admitted if self._may_owe(entry := self.entry(record.id))])

    def _plan_apart(self, records: Sequence[QueryRecord]) -> None:
        lacking = defaultdict[int, list[Text]](list)  # by the version of their tables
        for each in records:
            if (each.sql, each.tables_version) not in self._known and not self.inputs.of(each):
                lacking[each.tables_version].append((each.sql, each.id <= self._last_old_version))
        for version, texts in lacking.items():
            planned = planned_apart(stored_plan, texts, self._deployment_of(version))
            self._known |= {(each.sql, version): each for each in planned}

    def _owe(self, entries: list[Entry]) -> None:
        self.all_owing = entries
        """The queries that have windows still to report, in the order of their admission."""
        self.owing = [each for each in entries if not isinstance(each.query, DerivedQuery)]
        """Those of them that the mesh runs."""
        self.derived = [each for each in entries if isinstance(each.query, DerivedQuery)]

    def _note_names(self, new: Iterable[QueryRecord]) -> None:
        for record in new:
            self._ids_by_name.setdefault(record.name.lower(), []).append(record.id)

    def _note_readers(self, new: Iterable[QueryRecord]) -> None:
        for record in new:
            for each in self.inputs.of(record) if record.admitted else ():
                self._readers.setdefault(each.name, []).append(record.id)

    @property
    def has_derived(self) -> bool:
        """Whether any query reads another's reports, or has ever done so."""
        return bool(self._readers)

    def readers(self, name: str) -> list[QueryRecord]:
        """All the versions that have ever read that query's reports."""
        return [self._records[id_] for id_ in self._readers.get(name.lower(), ())]

    def record(self, query_id: int) -> QueryRecord:
        return self._records[query_id]

    def is_derived(self, query_id: int) -> bool:
        return query_id in self._records and bool(self.inputs.of(self._records[query_id]))

    def is_of_the_mesh(self, report: Report) -> bool:
        return not self.is_derived(report.query_id)

    def may_reopen(self, report: Report) -> bool:
        """Whether the mesh may be asked for what it lacks."""
        return self.is_of_the_mesh(report) and not self.has_given_up(report)

    def inputs_for(self, sql: str) -> tuple[Input, ...]:
        """Of a version that is running, or else of one that is submitted now."""
        new = QueryRecord(self.next_id, statement_name(sql) or "", sql, False, None, None, 0)
        running = (each.record for each in self.derived if each.record.sql == sql)
        return self.inputs.of(next(running, new._replace(tables_version=self.tables_version)))

    @property
    def known(self) -> dict[tuple[str, int], Query]:
        """For a later catalog of the same store."""
        return {(each.record.sql, each.record.tables_version): each.query for each in self.with_forebears}

    @property
    def forerunners(self) -> dict[tuple[str, int], Forerunners]:
        """Likewise."""
        return {(each.record.sql, each.record.tables_version): each.answerers for each in self.with_forebears}

    @property
    def installed_ms(self) -> int:
        """No deadline counts from before this: after a wipe, every query has to be installed anew."""
        return self.wipe.ended_ms and self.wipe.ended_ms + INSTALL_MS

    @property
    def records(self) -> list[QueryRecord]:
        """Every submission, oldest first."""
        return list(self._records.values())

    @property
    def running(self) -> list[Entry]:
        return [entry for entry in self.owing if entry.record.dropped_ms is None]

    @property
    def all_running(self) -> list[Entry]:
        return [entry for entry in self.all_owing if entry.record.dropped_ms is None]

    @property
    def with_forebears(self) -> list[Entry]:
        """Those that owe windows, and the versions that gathered the first parts of those. Oldest first."""
        heirs = [e.record for e in self.owing if e.next_start_ms < e.record.submitted_ms]
        # A version hands on what it has inherited, but batches for the one before may come for a round or
        # two.
        lately_ms = max(INSTALL_MS, self._deployment.settings.deadline_ms)
        versions = {entry.record.id: entry for entry in self.owing}
        for new in heirs:
            earlier = [old for old in self.named(new.name) if old.admitted and old.id < new.id]
            earlier = [old for old in earlier if not self.is_derived(old.id)]
            since_ms = min([new.submitted_ms, *(e.submitted_ms for e in earlier if e.id > self._last_heir)])
            # After a pause, the last that ran has ended long before. One that was only edited never ran.
            ends_ms = (
                e.dropped_ms for e in earlier if e.dropped_ms and e.submitted_ms < min(since_ms, e.dropped_ms)
            )
            since_ms = min(since_ms, max(ends_ms, default=since_ms))
            for old in earlier:
                if (old.dropped_ms or 0) > max(since_ms, versions[new.id].next_start_ms) - lately_ms:
                    with suppress(QueryError):  # another release admitted it
                        versions[old.id] = self.entry(old.id)
        return [versions[id_] for id_ in sorted(versions)]

    def paused(self, now_ms: int) -> list[Entry]:
        """The versions from which a query would inherit, if it were resumed now."""
        earlier, self._paused = self._paused, {}
        for id_, entry in earlier.items():
            record, start_unix_ms = self._records[id_], self.settings.start_unix_ms
            windows = entry.query.windows if entry else read_windows(record.sql, start_unix_ms)
            is_recent = windows.first_ending_from(now_ms) < (record.dropped_ms or 0)
            if is_recent and record.paused and record.admitted and not self.is_derived(id_):
                with suppress(QueryError):  # another release admitted it
                    self._paused[id_] = entry or self.entry(id_)
        return [entry for entry in self._paused.values() if entry]

    def note_inherited(self, versions: Sequence[Entry]) -> None:
        """These, which `with_forebears` gave, have saved all that they can inherit. Raises StoreError."""
        heirs = (each.record.id for each in versions if each.next_start_ms < each.record.submitted_ms)
        if (last := max(heirs, default=0)) > self._last_heir:
            self._store.put_state(LAST_HEIR, last)
            self._last_heir = last

    def ending(self, now_ms: int) -> list[Entry]:
        """Versions that have been replaced, and still run for the windows that began before that took
        effect."""
        return [entry for entry in self.owing if now_ms < (entry.record.dropped_ms or 0)]

    @property
    def next_id(self) -> int:
        return self._store.next_query_id

    @property
    def tables_version(self) -> int:
        return self._tables[-1].version if self._tables else 0

    def loaded_as(self, name: str, lookup: Lookup) -> TableVersion | None:
        """The newest version of that table, if it is just this. As JSON, since 1 and 1.000 differ in type."""
        versions = (table for table in reversed(self._tables) if table.name.lower() == name.lower())
        newest = next(versions, None)
        return (
            newest if newest and (newest.name, newest.lookup.as_json()) == (name, lookup.as_json()) else None
        )

    def next_version(self, now_ms: int, name: str, lookup: Lookup) -> TableVersion:
        """One that the catalog does not hold."""
        return TableVersion(self._store.next_table_version, name, now_ms, lookup)

    def entry(self, query_id: int) -> Entry:
        """The same object, for as long as anybody holds it."""
        if not (entry := self._entries.get(query_id)):
            record = self._records[query_id]
            query = self._plan_of(record)
            entry = self._entry_of(record, query, self._deployment_of(record.tables_version))
            given = self._forerunners.pop((record.sql, record.tables_version), {})
            entry.forerunners = given if () in given and given[()].query is query else {}
            self._entries[query_id] = entry
        return entry

    def _plan_of(self, record: QueryRecord) -> Query:
        if inputs := self.inputs.of(record):
            return plan_derived(
                record.sql, inputs, self._deployment_of(record.tables_version), is_admitted=True
            )
        key, has_old_rules = (record.sql, record.tables_version), record.id <= self._last_old_version
        if key not in self._known or self._known[key].has_old_rules != has_old_rules:
            if len(self._known) >= KEPT_PLANS:
                del self._known[next(iter(self._known))]
            self._known[key] = stored_plan(
                record.sql, self._deployment_of(record.tables_version), has_old_rules
            )
        return self._known[key]

    def draft(self, record: QueryRecord, end_ms: int = TS_LIMIT_MS) -> Entry:
        """An entry that the catalog does not hold, perhaps for a span of the past. Raises QueryError."""
        deployment = self._deployment_of(record.tables_version, end_ms)
        if end_ms == TS_LIMIT_MS and self.inputs.of(record):
            return self._entry_of(record, self._plan_of(record), deployment)
        return self._entry_of(record, planned_again(record.sql, deployment, False), deployment)

    def candidate(self, record: QueryRecord, end_ms: int = TS_LIMIT_MS) -> Entry:
        """A draft of a version that has yet to be admitted. Raises QueryError."""
        deployment = self._deployment_of(record.tables_version, end_ms)
        planned = self.planned.pop(record.sql, None)
        inputs = self.inputs.of(record) if end_ms == TS_LIMIT_MS else ()
        if not planned or not planned.has_tables_of(deployment) or planned.inputs != inputs:
            planned = plan_and_price(record.sql, deployment, *inputs)
        return self.as_planned(record, planned)

    def as_planned(self, record: QueryRecord, planned: Planned) -> Entry:
        """Raises QueryError."""
        if isinstance(planned.outcome, QueryError):
            raise planned.outcome
        if planned.flaw and not self._has_run_with_a_flaw(record):
            raise planned.flaw
        answerer, cost = planned.outcome
        entry = self._entry_of(record, answerer.query, planned.deployment)
        entry.answerer, entry.cost = answerer, cost
        return entry

    def _has_run_with_a_flaw(self, record: QueryRecord) -> bool:
        """Whether an earlier release let this SQL run with its flaw. One that a new table brings, such as a
        key twice, is not excused."""
        earlier = [old for old in self.named(record.name) if old.admitted and old.sql == record.sql]
        if not earlier or earlier[-1].tables_version == record.tables_version:
            return bool(earlier)
        entry = self.entry(earlier[-1].id)
        return bool(flaw_in(entry.answerer, entry.deployment))

    def deployment_with(self, table: TableVersion | None) -> Deployment:
        """With the newest tables, and perhaps one that the catalog does not hold."""
        newest = self._deployment_at(self.tables_version)
        if not table:
            return newest
        table = table if table.name == FLEET else table._replace(loaded_ms=0)
        if not (last := self._drafted) or last[0] is not newest or not _is_same(last[1], table):
            self._drafted = last = newest, table, with_tables(newest, [table], table.version)
        return last[2]

    def deployment_of(self, query_id: int) -> Deployment:
        """With the tables that it is bound to. This plans nothing."""
        return self._deployment_at(self._records[query_id].tables_version)

    def first_start_ms(self, record: QueryRecord, windows: Windowing) -> int:
        """A version that goes on with a new table takes over the windows that are under way."""
        submitted_ms = (self._records[record.renews] if record.renews else record).submitted_ms
        owed_ms = first_start_ms(self._deployment.settings, windows, submitted_ms, record.at_once)
        if self._floor_ms:
            owed_ms = max(owed_ms, windows.first_ending_from(self._floor_ms + 1))
        return max(owed_ms, windows.first_ending_from(record.submitted_ms + INSTALL_MS))

    def named(self, name: str) -> list[QueryRecord]:
        """All that were ever submitted under this name, oldest first. Names differ by more than case."""
        return [self._records[id_] for id_ in self._ids_by_name.get(name.lower(), ())]

    def latest(self, name: str) -> QueryRecord | None:
        """The query that has this name now, or had it last."""
        return max(self.named(name), key=lambda record: record.precedence, default=None)

    def owes(self, entry: Entry, start_ms: int) -> bool:
        return self._has_window(entry, start_ms) and not self._went_with_the_wipe(entry.record)

    def _has_window(self, entry: Entry, start_ms: int) -> bool:
        dropped_ms, end_ms = entry.record.dropped_ms, entry.query.windows.end_of(start_ms)
        return end_ms <= self._deployment.settings.duration_ms and (
            dropped_ms is None or end_ms <= dropped_ms
        )

    def has_given_up(self, report: Report) -> bool:
        """Its window, as a version does if a lost change comes back only after that was reported."""
        record = self._records.get(report.query_id)
        if not record or record.dropped_ms is None:
            return bool(record and not record.admitted)
        return record.dropped_ms < report.window_end

    def retire(self, now_ms: int) -> None:
        """Forgets queries that have been dropped and owe nothing more."""
        self._owe([e for e in self.all_owing if self._may_owe(e) or now_ms < (e.record.dropped_ms or 0)])

    def commit(
        self,
        now_ms: int,
        records: Sequence[QueryRecord],
        admitted: Sequence[Entry] = (),
        table: TableVersion | None = None,
    ) -> None:
        """Adds or changes all the records, and adds the table, or raises StoreError and changes nothing."""
        with self._store.transaction(now_ms):
            for record in records:
                self._store.put_query(record)
            if table:
                self._store.add_table(table)
            self._store.raise_catalog_version()
            if self.along_with:
                for each in admitted:
                    self.along_with(each)
        if table:
            kept = (t for t in self._tables if t.name == FLEET or t.name.lower() != table.name.lower())
            self._tables = [*kept, table]
        if admitted:
            self._entries.update({entry.record.id: entry for entry in admitted})
        self.inputs.note(records)
        new = {record.id: record for record in records if record.id not in self._records}.values()
        self._note_names(new)
        self._note_readers(new)
        for record in records:
            self._records[record.id] = record
            if record.paused:
                self._paused.setdefault(record.id)
            if entry := self._entries.get(record.id):
                entry.record = record
        self._owe([entry for entry in (*self.all_owing, *admitted) if entry.record.admitted])

    def restore(self, now_ms: int, copy: CatalogCopy) -> None:
        """Puts back what the store has lost, as it was decided. Raises StoreError."""
        self._store.restore(now_ms, copy)
        self._load()

    def _deployment_of(self, tables_version: int, end_ms: int = TS_LIMIT_MS) -> Deployment:
        return self._for_a_window(self._deployment_at(tables_version), end_ms)

    def _deployment_at(self, tables_version: int) -> Deployment:
        if not (deployment := self._deployments.get(tables_version)):
            is_newest = tables_version >= self.tables_version
            tables = self._tables if is_newest else self._store.table_versions(tables_version)
            deployment = with_tables(self._deployment, tables, tables_version)
            self._deployments[tables_version] = deployment
            self._lately_used.append(deployment)
        return deployment

    def _for_a_window(self, deployment: Deployment, end_ms: int) -> Deployment:
        """With the fleet of those that ended then."""
        due = (t.version for t in self._tables if t.name == FLEET and t.loaded_ms + INSTALL_MS <= end_ms)
        last_due = max(due, default=0)
        later = (t.version for t in self._tables if t.name == FLEET and t.version > last_due)
        return deployment.as_of(min([deployment.fleet.version + 1, *later]) - 1)

    def _entry_of(self, record: QueryRecord, query: Query, deployment: Deployment) -> Entry:
        wipe, from_ms = self.wipe, self.first_start_ms(record, query.windows)
        if record.id in wipe.reported_ms:
            from_ms = query.windows.after(wipe.reported_ms[record.id])
        entry = Entry(record, query, from_ms, deployment, from_ms)
        if (fleet := deployment.fleet.version) not in self._retired:
            self._retired[fleet] = retirements(deployment, self._tables)
        entry.retired = self._retired[fleet]
        reported_ms = self._store.last_window_start(record.id)
        entry.next_start_ms = entry.start_after(-1 if reported_ms is None else reported_ms)
        return entry

    def _went_with_the_wipe(self, record: QueryRecord) -> bool:
        return self.wipe.took(record, self._records.values())

    def _is_over(self, record: QueryRecord) -> bool:
        """It surely owes nothing, so a start need not plan it. A season may leave thousands of those."""
        if record.dropped_ms is None or self.wipe.ended_ms:
            return False
        windows = read_windows(record.sql, self._deployment.settings.start_unix_ms)
        reported_ms = self._store.last_window_start(record.id)
        next_ms = self.first_start_ms(record, windows) if reported_ms is None else windows.after(reported_ms)
        return record.dropped_ms < windows.end_of(next_ms)

    def _may_owe(self, entry: Entry) -> bool:
        return entry.record.dropped_ms is None or self.owes(entry, entry.next_start_ms)


def first_start_ms(settings: Settings, windows: Windowing, submitted_ms: int, at_once: bool = False) -> int:
    first = windows.first_ending_from if at_once else windows.first_from
    warmup_ms = settings.warmup_ms if settings.first_warmup_ms is None else settings.first_warmup_ms
    return max(windows.first_from(warmup_ms), first(submitted_ms + INSTALL_MS))


def _is_same(one: TableVersion, other: TableVersion) -> bool:
    return one[:3] == other[:3] and one.lookup is other.lookup


def ended_by(record: QueryRecord, end_ms: int) -> QueryRecord:
    """A query's end can only come nearer, so a window that has ceased to be owed is never owed again."""
    return record._replace(dropped_ms=end_ms if record.dropped_ms is None else min(record.dropped_ms, end_ms))
