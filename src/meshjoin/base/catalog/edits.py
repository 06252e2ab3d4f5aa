"""What an operator can do to queries: submit, replace, drop, pause and resume them, and change their tables.

Each change is one commit, made before it is confirmed. If that raises StoreError, nothing has changed.

One name may have had many versions. Whenever a new one is admitted, *every* earlier one gives up the windows
that start at or after the new one's first. So no two versions of a name ever owe windows with the same start.
A version that begins *at once* takes over by ends instead: its first window is the next to end.
"""

from collections.abc import Callable, Collection, Sequence, Set
from functools import partial
from itertools import dropwhile
from string import whitespace
from typing import Protocol

from meshjoin.base.catalog.admission import Admit, Decision, Objection, decide
from meshjoin.base.catalog.budget import base_objections
from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.handover import last_needed_ms
from meshjoin.base.catalog.queries import Catalog, ended_by
from meshjoin.base.catalog.renewing import Outdated, Renewal, Renewing, shares_time
from meshjoin.base.catalog.tables import TableChange, lookup_named, undeclared_change
from meshjoin.deployment import Lookup
from meshjoin.query.marks import tables_changed_by
from meshjoin.query.model import QueryError
from meshjoin.query.statements import statement_name, version_of
from meshjoin.store.store import QueryRecord, TableVersion

AROUND_A_STATEMENT = whitespace + ";"


class NoSuchQuery(LookupError):
    """No query of that name is in a state that allows what was asked."""


class Needed(NoSuchQuery):
    """Others read its reports, so it may not be stopped."""


class Superseded(Exception):
    """The version that was to be replaced is no longer the query's."""


class Watcher(Protocol):
    """The alarms, on which a change of version bears."""

    def is_alarm(self, name: str) -> bool: ...

    def dead_sensors(self) -> dict[int, int]: ...

    def require_columns(self, entry: Entry) -> None:
        """Raises QueryError."""


class CatalogEdits:
    def __init__(self, catalog: Catalog, admit: Admit, enforces_season: bool) -> None:
        self.catalog = catalog
        self.enforces_season = enforces_season
        self._admit = admit
        self.may_lack_fleet = False
        """Or any other change: the gateways have yet to show that the store is not an old copy."""
        self.guards_inputs = True
        """Not while confirmed changes are put back, in no order. A reader then names what it lacks."""
        self.watcher: Watcher | None = None
        self.fetch_objections: Callable[[Entry], Sequence[Objection]] = lambda _: ()
        """To reading the earlier part of its first window from the logs."""

    def submit(
        self,
        now_ms: int,
        sql: str,
        submitted_ms: int | None = None,
        replace: bool = False,
        override_energy: bool = False,
        at_once: bool = False,
    ) -> Decision:
        """Submitting a running query again changes nothing, unless `at_once` brings its first window nearer.
        With `replace`, a running query of the same name owes every window before the new one's first, or goes
        on if that is refused."""
        record = self.record_of(sql, now_ms if submitted_ms is None else submitted_ms, at_once)
        known = self.catalog.latest(record.name)
        if known and known.state == "running":
            if is_same_text(known.sql, sql):
                if not (at_once and self._begins_sooner(record, known)):
                    return decision_on(known)
                override_energy |= bool(known.overridden)
            elif not replace:
                reason = f"a query named {known.name} is already running: drop or replace it"
                return Decision(record.name, False, reason)
        if known and known.state == "paused" and not (replace or is_same_text(known.sql, sql)):
            reason = f"a query named {known.name} is paused: resume, drop or replace it"
            entry, decision = None, Decision(record.name, False, reason)
        else:
            entry, decision = self._judge(record, self.beside(record.name), override_energy)
        ended = self._making_way_for(entry, self.catalog.all_owing) if entry else []
        if entry and entry.query.blocks and entry.query.windows.outlasts_logs:
            record = record._replace(plan_id=self._plan_with_panes_for(entry))
        self.catalog.commit(now_ms, [*ended, _decided(record, decision)], [entry] if entry else [])
        return decision

    def replace(
        self,
        now_ms: int,
        sql: str,
        override_energy: bool = False,
        versions: Collection[str] | None = None,
        at_once: bool = False,
    ) -> Decision:
        """Changes a query's text, and never starts it. Raises Superseded unless its present text is one of
        `versions`, or is the new one already.

        A paused query stays paused. A caller that names no version may take that for a restart, as it once
        was, and is refused."""
        record = self.record_of(sql, now_ms)
        known = self.admitted(record.name)
        if known.state == "dropped":
            raise NoSuchQuery(f"{known.name} was dropped: submit the text to start it again")
        is_same = is_same_text(known.sql, sql)
        if not (versions is None or is_same or version_of(known.sql) in versions):
            raise Superseded(
                f"{known.name} has been given another text since you read it, and nothing has changed: "
                f"read version {version_of(known.sql)}, and make your change to that"
            )
        if known.state == "running":
            return self.submit(now_ms, sql, replace=True, override_energy=override_energy, at_once=at_once)
        if versions is None:
            raise NoSuchQuery(
                f"{known.name} is paused: resume it first, or give its version to keep it paused"
            )
        if not is_same:
            entry, decision = self._judge(record, self.beside(record.name), override_energy)
            if not entry:
                return decision
            paused = _decided(record, decision)._replace(dropped_ms=now_ms, paused=True)
            self.catalog.commit(now_ms, [paused])
        return decision_on(self.admitted(record.name))

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        """Windows that have already ended are still reported and revised.

        Raises Needed, unless it has `dropped_ms`: nobody waits for the refusal of a scheduled drop."""
        if dropped_ms is None:
            self._require_unread(now_ms, name)
        self._end(now_ms, self.admitted(name), now_ms if dropped_ms is None else dropped_ms, paused=False)

    def pause(self, now_ms: int, name: str) -> None:
        """A drop that can be undone by `resume`."""
        self._require_unread(now_ms, name)
        self._end(now_ms, self._not_dropped(name), now_ms, paused=True)

    def resume(
        self, now_ms: int, name: str, override_energy: bool = False, at_once: bool = False
    ) -> Decision:
        """A paused query has freed its budget, so it must be admitted again. An earlier
        override was of an earlier objection, and does not carry over."""
        return self.submit(
            now_ms, self._not_dropped(name).sql, override_energy=override_energy, at_once=at_once
        )

    def begin_renewing(self, now_ms: int, name: str, lookup: Lookup) -> Renewing:
        """For a new version of that table. Changes nothing, and plans nothing yet."""
        table = self.catalog.next_version(now_ms, name, lookup)
        olds = self.versions_reading(now_ms, tables_changed_by(name, lookup))
        inputs = {old: self.catalog.inputs.of(old.record) for old in olds}
        return Renewing(self.catalog.deployment_with(table), inputs, self.catalog.all_owing)

    def load_table(
        self,
        now_ms: int,
        name: str,
        lookup: Lookup,
        retyped: Collection[str] = (),
        override_energy: bool = False,
        renewing: Renewing | None = None,
    ) -> TableChange:
        """Adds a lookup table or a new version of one, and renews each running query that reads it: the same
        version goes on over the new version, from its first window that ends two minutes or more from now. If
        any of them is refused, so is the table. One that runs by an override keeps it: the operator has
        asked for nothing new of that query.

        Only the columns in `retyped` may change their types.

        Given a finished `renewing`, it plans nothing, and raises Outdated if that will not do.

        Loading the newest version again changes nothing, and gets the answer that it got before."""
        if loaded := self.catalog.loaded_as(name, lookup):
            return self._answer_to(loaded)
        if reason := undeclared_change(
            lookup_named(self.catalog.deployment_with(None), name), lookup, retyped
        ):
            return TableChange(0, {}, reason)
        renewing = renewing or self.begin_renewing(now_ms, name, lookup).finish()
        return self.renew(now_ms, name, lookup, renewing, partial(self._decide_on, now_ms, override_energy))

    def renew(
        self,
        now_ms: int,
        name: str,
        lookup: Lookup,
        renewing: Renewing,
        judge: Callable[[Sequence[Renewal]], list[Decision]] | None = None,
    ) -> TableChange:
        """Commits the table, and its readers' next versions. It cannot plan. Raises Outdated."""
        table = self.catalog.next_version(now_ms, name, lookup)
        olds = self.versions_reading(now_ms, tables_changed_by(name, lookup))
        if not renewing.covers(olds, self.catalog.deployment_with(table)):
            raise Outdated
        (records, first_windows_ms), renewed = self.renewals(now_ms, olds, table), list[Renewal]()
        for old, record in zip(olds, records[1::2], strict=True):
            try:
                renewed.append(Renewal(old, self.catalog.as_planned(record, renewing.plans[old])))
                if judge and self.watcher:
                    self.watcher.require_columns(renewed[-1].new)
            except QueryError as error:
                return TableChange(0, {}, f"{record.name} could not run with this table: {error}")
        decisions = judge(renewed) if judge else [decision_on(each.record) for each in renewed]
        if refusal := next((each for each in decisions if not each.admitted), None):
            return TableChange(0, {}, f"{refusal.query} could not run with this table: {refusal.reason}")
        records[1::2] = map(_decided, (each.record for each in renewed), decisions)
        self.catalog.commit(now_ms, records, [each.new for each in renewed], table)
        return TableChange(table.version, first_windows_ms)

    def _decide_on(self, now_ms: int, override_energy: bool, renewed: Sequence[Renewal]) -> list[Decision]:
        """They begin together, so the mesh is priced once, and only if it would have other work to do."""
        catalog, finals = self.catalog, {each.new.record.name: each.new for each in renewed}
        present = [*catalog.running, *catalog.ending(now_ms)]
        after = [*(e for e in (*present, *catalog.derived) if e.record.name not in finals), *finals.values()]
        overruns = [
            base_objections(new, [old, *(e for e in after if shares_time(new, e))]) for old, new in renewed
        ]
        names = {each.record.name for each in renewed if each.changes_the_mesh}
        asking = [each.new.query for each in renewed if each.record.name in names]
        found: Sequence[Objection] = ()
        if asking and not any(overruns):  # what the base could not answer is not worth planning for the mesh
            found = self._admit(asking[-1], [*(each.query for each in present), *asking[:-1]])
        return [
            decide(
                each.record.name,
                own or found,
                self.enforces_season,
                override_energy or bool(each.record.overridden),
            )
            if own or each.changes_the_mesh
            else decision_on(each.record)
            for each, own in zip(renewed, overruns, strict=True)
        ]

    def versions_reading(self, now_ms: int, tables: Set[str]) -> list[Entry]:
        return [
            old
            for query in self.catalog.all_running
            for old in self._versions_to_renew(now_ms, query, tables)
        ]

    def renewals(
        self, now_ms: int, versions: Sequence[Entry], table: TableVersion
    ) -> tuple[list[QueryRecord], dict[str, int]]:
        """The records by which they go on over that version, unjudged, and each query's first window."""
        records, first_windows_ms = list[QueryRecord](), dict[str, int]()
        for id_, old in enumerate(versions, self.catalog.next_id):
            record = _renewal(old.record, now_ms)._replace(id=id_, tables_version=table.version)
            first_ms = self.catalog.first_start_ms(record, old.query.windows)
            records += [_handing_over(now_ms, old, first_ms), record]
            first_windows_ms.setdefault(record.name, first_ms)
        return records, first_windows_ms

    def judge_again(self, now_ms: int, entry: Entry, objections: Sequence[Objection], are_sure: bool) -> None:
        """It is refused after all if it does not fit, unless its first window has ended or an earlier version
        has made way for it: then it runs on, with a warning, as for objections that are not sure. An override
        stands."""
        record, query = entry.record, entry.query
        first_end_ms = query.windows.end_of(self.catalog.first_start_ms(record, query.windows))
        has_replaced = any(
            old.admitted and old.id < record.id and record.submitted_ms < (old.dropped_ms or 0)
            for old in self.catalog.named(record.name)
        )
        decision = decide(record.name, objections, self.enforces_season, bool(record.overridden))
        if not decision.admitted and (now_ms >= first_end_ms or has_replaced or not are_sure):
            decision = decision_on(record)._replace(warning=decision.reason)
        if not decision.admitted:
            record = ended_by(record, now_ms)  # which tells it from one that was never confirmed
        if decision != decision_on(record):
            self.catalog.commit(now_ms, [_decided(record, decision)])

    def admitted(self, name: str) -> QueryRecord:
        """The last query that was admitted under this name."""
        record = self.catalog.latest(name)
        if record is None or not record.admitted:
            raise NoSuchQuery(f"there is no query named {name}")
        return record

    def record_of(self, sql: str, submitted_ms: int, at_once: bool = False) -> QueryRecord:
        """The record that this version would get, before it is judged."""
        name = statement_name(sql) or f"statement_{len(self.catalog.records) + 1}"
        record = QueryRecord(self.catalog.next_id, name, sql, False, None, None, submitted_ms)
        at_once = at_once or bool(self.watcher and self.watcher.is_alarm(name))
        return record._replace(tables_version=self.catalog.tables_version, at_once=at_once)

    def _check_spelling(self, record: QueryRecord) -> None:
        """Clients and MQTT topics know a query by its name, so that keeps one spelling. Raises QueryError."""
        known = next((each for each in reversed(self.catalog.named(record.name)) if each.admitted), None)
        if known and known.name != record.name:
            problem = f"this name is spelt {known.name}, and its reports go by that: write it the same way"
            raise QueryError.at(record.sql, record.sql.find(record.name), problem)

    def beside(self, name: str) -> list[Entry]:
        """The running queries that one of this name would share the mesh with."""
        return [entry for entry in self.catalog.running if entry.record.name.lower() != name.lower()]

    def leaving(self, now_ms: int, name: str) -> list[Entry]:
        """The versions that would run beside a new one of this name until their last windows end."""
        replaced = [entry for entry in self.catalog.running if entry.record.name.lower() == name.lower()]
        return [*self.catalog.ending(now_ms), *replaced]

    def _judge(
        self,
        record: QueryRecord,
        others: Sequence[Entry],
        override_energy: bool,
    ) -> tuple[Entry | None, Decision]:
        try:
            entry, decision = self._judgement(record, others, override_energy)
        except QueryError as error:
            return None, Decision(record.name, False, str(error))
        return entry if decision.admitted else None, decision

    def _judgement(
        self,
        record: QueryRecord,
        others: Sequence[Entry],
        override_energy: bool = False,
    ) -> tuple[Entry, Decision]:
        """Of a submission and of a preview alike. Raises QueryError."""
        others = [*others, *self.leaving(record.submitted_ms, record.name)]
        self._check_spelling(record)
        self.catalog.inputs.check(record, needs_running=self.guards_inputs)
        known = self.catalog.latest(record.name)
        is_change = known and known.state == "running" and not is_same_text(known.sql, record.sql)
        if is_change and (why := self._why_needed(record.submitted_ms, record.name)):
            raise QueryError.at(record.sql, 0, why)
        entry = self.catalog.candidate(record)
        if self.watcher:
            self.watcher.require_columns(entry)
        if entry.answerer.inputs:
            objections: Sequence[Objection] = base_objections(entry, [*others, *self.catalog.derived])
            return entry, decide(record.name, objections, self.enforces_season)
        # What the base could not answer is not worth planning for the mesh.
        objections = base_objections(entry, others) or self._admit(entry.query, [e.query for e in others])
        if record.at_once:
            objections = [*objections, *self.fetch_objections(entry)]
        return entry, decide(record.name, objections, self.enforces_season, override_energy)

    def _why_needed(self, now_ms: int, name: str) -> str | None:
        readers = (each for each in self.catalog.readers(name) if each.admitted and self.guards_inputs)
        names = sorted({e.name for e in readers if e.dropped_ms is None or now_ms < e.dropped_ms})
        advice = "so it cannot be dropped, paused or given another text: drop or pause those first"
        return f"{name} is read by {', '.join(names)}, {advice}" if names else None

    def _require_unread(self, now_ms: int, name: str) -> None:
        if self.admitted(name).state == "running" and (why := self._why_needed(now_ms, name)):
            raise Needed(why)

    def _plan_with_panes_for(self, new: Entry) -> int | None:
        """The id of a plan of this query with the same blocks and grid, as when only a threshold in HAVING
        changes. The logs could not give its panes again."""
        alike = new.record.name, new.query.blocks, new.query.grid
        versions = reversed(self.catalog.owing)
        return next(
            (e.plan_id for e in versions if (e.record.name, e.query.blocks, e.query.grid) == alike), None
        )

    def _begins_sooner(self, new: QueryRecord, old: QueryRecord) -> bool:
        windows = self.catalog.entry(old.id).query.windows
        return self.catalog.first_start_ms(new, windows) < self.catalog.first_start_ms(old, windows)

    def _answer_to(self, table: TableVersion) -> TableChange:
        """The versions that were admitted along with it tell from which windows it applies."""
        first_windows_ms: dict[str, int] = {}
        for record in self.catalog.records:
            if record.admitted and (record.tables_version, record.submitted_ms) == (
                table.version,
                table.loaded_ms,
            ):
                windows = self.catalog.entry(record.id).query.windows
                first_windows_ms.setdefault(record.name, self.catalog.first_start_ms(record, windows))
        return TableChange(table.version, first_windows_ms)

    def _versions_to_renew(self, now_ms: int, query: Entry, tables: Set[str]) -> list[Entry]:
        """A version that has been replaced reports until its successor's first window, which may be a day
        away. If it reads one of them it is renewed, and so are its successors, which take over as before."""
        catalog = self.catalog
        versions = (
            each
            for each in catalog.all_owing
            if each.record.name == query.record.name
            if each is query
            or catalog.owes(each, catalog.first_start_ms(_renewal(each.record, now_ms), each.query.windows))
        )
        return list(dropwhile(lambda each: tables.isdisjoint(each.answerer.tables), versions))

    def _making_way_for(self, new: Entry, earlier: Sequence[Entry]) -> list[QueryRecord]:
        """The earlier versions of its name, each ending with its last window that starts before the new one's
        first. One that was replaced a moment ago may still owe windows well beyond that."""
        ended = []
        for old in earlier:
            if old.record.name.lower() == new.record.name.lower():
                windows = old.query.windows
                end_ms = windows.end_of(windows.last_before(new.next_start_ms))
                if new.record.at_once:
                    taken_ms = windows.first_ending_from(new.query.windows.end_of(new.next_start_ms))
                    end_ms = max(windows.end_of(windows.last_before(taken_ms)), new.record.submitted_ms + 1)
                    if (last_ms := last_needed_ms(self.catalog, old, new.next_start_ms)) is not None:
                        end_ms = max(end_ms, windows.end_of(last_ms))  # or shorter windows would leave a gap
                ended.append(ended_by(old.record, end_ms))
        return ended

    def _end(self, now_ms: int, latest: QueryRecord, end_ms: int, paused: bool) -> None:
        versions = [record for record in self.catalog.named(latest.name) if record.admitted]
        ended = [
            ended_by(version, end_ms)._replace(paused=paused and (version.paused or version.id == latest.id))
            for version in versions
        ]
        if changed := [new for new, old in zip(ended, versions, strict=True) if new != old]:
            self.catalog.commit(now_ms, changed)

    def _not_dropped(self, name: str) -> QueryRecord:
        if (record := self.admitted(name)).state == "dropped":
            raise NoSuchQuery(f"{name} was dropped, not paused")
        return record


def is_same_text(one: str, other: str) -> bool:
    return one.strip(AROUND_A_STATEMENT) == other.strip(AROUND_A_STATEMENT)


def _renewal(old: QueryRecord, now_ms: int) -> QueryRecord:
    """It ends where the old one would have."""
    return old._replace(submitted_ms=now_ms, renews=old.renews or old.id, plan_id=None)


def _handing_over(now_ms: int, old: Entry, first_ms: int) -> QueryRecord:
    """It ends with its last window, but never before the renewal comes: that would read as a pause."""
    windows, has_windows_left = old.query.windows, old.next_start_ms < first_ms
    last_end_ms = windows.end_of(windows.last_before(first_ms)) if has_windows_left else 0
    return ended_by(old.record, max(last_end_ms, now_ms + 1))


def _decided(record: QueryRecord, decision: Decision) -> QueryRecord:
    return record._replace(
        admitted=decision.admitted,
        reason=decision.reason,
        warning=decision.warning,
        overridden=decision.overridden,
    )


def decision_on(record: QueryRecord) -> Decision:
    return Decision(record.name, record.admitted, record.reason, record.warning, record.overridden)
