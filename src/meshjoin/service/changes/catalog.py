"""Brings the store's catalog to what a journal has newer. All of this is inside one transaction.

Stored reports and readings rest on the catalog's rows, so rows of two histories are never mixed. If the
journal's only go on from the store's, they are taken as they are. Otherwise each name's latest state is set
again, as a change that is made now. It was confirmed, so only what could not run at all is refused.
"""

import json
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from meshjoin.alarms.model import AlarmRefused, Rule
from meshjoin.base.alarms.fitting import fitted_to
from meshjoin.base.alarms.keeper import EVER_ALARMS, FORMER_RULES, PLACE_ORIGINS
from meshjoin.base.catalog.edits import CatalogEdits, NoSuchQuery
from meshjoin.base.catalog.fleet import FLEET, MADE_ONCE, as_lookup, contents_of, with_changes
from meshjoin.base.catalog.inputs import GAVE_WAY
from meshjoin.base.catalog.queries import Catalog, ended_by
from meshjoin.base.fleet_change import Proposal, changed_tables
from meshjoin.base.program import Base
from meshjoin.deployment import Lookup, Station, Table
from meshjoin.query.answers.derived import Input, inputs_of
from meshjoin.query.model import QueryError
from meshjoin.query.sql.statement import tables_named
from meshjoin.service.changes.contents import (
    CATALOG,
    CATALOG_KEYS,
    NODE,
    QUERY,
    RECORD,
    RULE,
    SENSOR,
    TABLE,
    Contents,
    Parts,
    of_kind,
    rows_of,
)
from meshjoin.service.changes.versions import Version, Versions
from meshjoin.store.tables import ALARM_RULES, FIRST_WIDTH, CatalogCopy, Row


def goes_on_from(own: Contents, theirs: Contents) -> bool:
    """Whether the journal has every version of a table that the store has, and the essential rows."""
    ours, its = ({tuple(row) for row in rows_of(each.get(CATALOG, {}), TABLE)} for each in (own, theirs))
    return CATALOG in theirs and ours <= its and Versions(theirs).essential <= theirs.keys()


def take_rows(base: Base, now_ms: int, ours: Parts, theirs: Contents) -> None:
    """With their ids, times and decisions. A text that read rows for which there was no room owes no window:
    the readers are told that its query begins again with a later one."""
    store, its = base.store, theirs[CATALOG]
    news = {name: data for name, data in its.items() if ours.get(name) != data}
    for query_id in map(int, of_kind(QUERY, ours.keys() - its.keys())):
        if store.last_window_start(query_id) is None:
            store.write("DELETE FROM queries WHERE id = ?", [query_id])
        else:  # its reports must stay readable
            record = base.catalog.entry(query_id).record
            store.put_query(record._replace(admitted=False, reason=GAVE_WAY, dropped_ms=None, paused=False))
    versions, new = Versions(theirs), [*map(Version._make, rows_of(news, TABLE))]
    lost = {each for each in new if each.rows not in theirs}
    tables = [(*each[:3], theirs[each.rows][RECORD].decode()) for each in new if each not in lost]
    version, rules = max(store.catalog_version + 1, store.first_number), [*rules_in(its).values()]
    queries = [*map(tuple, rows_of(news, QUERY))]
    store.restore(now_ms, CatalogCopy(version, queries=queries, tables=tables, alarm_rules=rules))
    for key in its.keys() & CATALOG_KEYS:
        store.put_state(key, json.loads(its[key]))
    successors = dict[str, int | None]()
    for text in versions.texts if lost else ():
        if not lost.isdisjoint(versions.read_by(text.sql, text.tables_version)):
            store.put_query(ended_by(text, text.submitted_ms + 1))
            successors[text.name] = None
        elif text.name in successors:
            successors[text.name] = successors[text.name] or text.id
    if successors:
        store.begin_epoch(now_ms, begun_again=[*filter(None, successors.values())])


def forget_links_of_the_moved(base: Base) -> None:
    points = {(each.node, each.x, each.y) for each in base.deployment.stations}
    fleet = with_changes(base.deployment, base.store.table_versions()).stations
    if moved := {each.node for each in fleet if (each.node, each.x, each.y) not in points}:
        base.store.put_state("hellos", [each for each in base.topology.state if each[1].node not in moved])


def rules_in(catalog: Parts) -> dict[str, Row]:
    """By name. What follows the rule itself changes only if that is removed, and set anew."""
    return {row[0]: tuple(row) for row in json.loads(catalog.get(ALARM_RULES, b"[]"))}


def _inputs_first(texts: Mapping[str, str]) -> Iterator[str]:
    reads = {name: tables_named(sql) - {name} for name, sql in texts.items()}
    while reads:
        yield (name := next((name for name, tables in reads.items() if tables.isdisjoint(reads)), min(reads)))
        del reads[name]


def _names_in(inputs: Iterable[Input]) -> set[str]:
    return {name for each in inputs for name in (each.name, *_names_in(each.inputs))}


class Rebase:
    """It works on a catalog of its own, which an undone transaction leaves to nobody."""

    def __init__(
        self, base: Base, now_ms: int, ours: Parts, theirs: Contents, things: Collection[str]
    ) -> None:
        self._store, self._now_ms, self._theirs, self._things = base.store, now_ms, theirs, things
        self._catalog = Catalog(base.deployment, base.store, base.catalog.known)
        self._api = CatalogEdits(self._catalog, lambda *_: (), enforces_season=False)
        self._api.guards_inputs = False
        self._rules, self._its_rules = rules_in(ours), rules_in(theirs.get(CATALOG, {}))

    def carry_out(self) -> list[str]:
        """Returns the things that do not fit beside the store's own. If there are any, undo the
        transaction, and try again without them."""
        names = of_kind(QUERY, self._things)
        for name in names:  # first, so that they hold up no table
            if QUERY + name not in self._theirs:
                self._stop(name, is_for_good=True)
        tables = (each for each in self._things if each.startswith((SENSOR, NODE, TABLE)))
        left = self._set_tables([each for each in tables if each in self._theirs])
        readers = self._api.versions_reading(self._now_ms, {*of_kind(TABLE, left)})
        if leaving := {each.record.name.lower() for each in readers} & {*names}:
            for name in leaving:  # a text that is about to go may be what cannot run with the table
                self._stop(name, is_for_good=False)
            left = self._set_tables(left)
        running = {each.record.name for each in self._catalog.all_running}
        left += [QUERY + name for name in self._set_queries([n for n in names if QUERY + n in self._theirs])]
        left += self._bind_readers_again()
        left += [RULE + name for name in of_kind(RULE, self._things) if not self._set_rule(name)]
        self._store.put_state(ALARM_RULES, [*self._rules.values()])
        self._store.put_state(EVER_ALARMS, sorted({*self._state(EVER_ALARMS), *self._its(EVER_ALARMS)}))
        self._store.raise_catalog_version()
        begun = [each.record.id for each in self._catalog.all_running if each.record.name not in running]
        self._store.begin_epoch(self._now_ms, begun_again=begun)
        return left

    def _set_tables(self, things: list[str]) -> list[str]:
        left = self._set_fleet([each for each in things if not each.startswith(TABLE)])
        return left + [each for each in things if each.startswith(TABLE) and not self._set_table(each)]

    def _set_fleet(self, things: list[str]) -> list[str]:
        now_ms, catalog, before = self._now_ms, self._catalog, self._catalog.deployment_with(None)
        known, taken = {s.node: s for s in before.stations}, [*before.settings.tables, *before.lookups]
        stations, tables, left = list[Station](), list[Table](), list[str]()
        for thing in things:
            its_stations, its_tables = contents_of(Lookup.of_json(self._record(thing)))
            olds = ((known[new.node], new) for new in its_stations if new.node in known)
            if any(old.kind != new.kind or old.is_absent > new.is_absent for old, new in olds) or any(
                each.name.lower() in map(str.lower, taken) for each in its_tables
            ):
                left.append(thing)
            else:
                stations, tables = stations + its_stations, tables + its_tables
        if not (stations or tables):
            return left
        table = catalog.next_version(now_ms, FLEET, as_lookup(stations, tables))
        after = catalog.deployment_with(table)
        texts = self._api.versions_reading(now_ms, set(changed_tables(before, table.lookup)))
        names = {each.record.sql: each.record.name for each in texts}
        kinds = {*after.settings.tables, *(each.kind for each in known.values()), "relay", "gateway"}
        if (
            Proposal(
                after, names, catalog.tables_version, {}, {e.record.sql: inputs_of(e.query) for e in texts}
            ).objection()
            or {s.kind for s in stations} - kinds
        ):
            return things
        if after.width > before.width and not self._store.state(FIRST_WIDTH):
            self._store.put_state(FIRST_WIDTH, before.width)
        self._store.put_state(MADE_ONCE, self._its(MADE_ONCE) | self._state(MADE_ONCE))
        catalog.commit(now_ms, self._api.renewals(now_ms, texts, table)[0], table=table)
        self._api.catalog = self._catalog = Catalog(after, self._store, catalog.known)
        return left

    def _set_table(self, thing: str) -> bool:
        name, rows = self._record(thing)
        lookup, sensors = (
            Lookup.of_json(self._record(rows)),
            self._catalog.deployment_with(None).settings.tables,
        )
        is_free = name.lower() not in map(str.lower, sensors)
        return is_free and not self._api.load_table(self._now_ms, name, lookup, lookup.columns).reason

    def _set_queries(self, names: list[str]) -> list[str]:
        """Each after those whose reports it reads. Returns those that do not fit."""
        texts = {name: self._record(QUERY + name)["sql"] for name in names}
        return [name for name in _inputs_first(texts) if not self._set_query(name)]

    def _bind_readers_again(self) -> list[str]:
        """A reader is bound to its inputs' texts, so it is paused and resumed if one has changed. Returns the
        changes of inputs that a running reader could not follow."""
        catalog, api, now_ms = self._catalog, self._api, self._now_ms
        readers = {e.record.name.lower(): e.record for e in catalog.derived if e.record.state == "running"}
        for name in _inputs_first({name: each.sql for name, each in readers.items()}):
            inputs = catalog.inputs.of(readers[name])
            are_running = all((e := catalog.latest(each.name)) and e.state == "running" for each in inputs)
            if are_running and inputs == catalog.inputs.of(api.record_of(readers[name].sql, now_ms)):
                continue
            if causes := [each for each in (QUERY + n for n in _names_in(inputs)) if each in self._things]:
                api.pause(now_ms, name)
                at_once = readers[name].name in self._rules
                if not (are_running and api.resume(now_ms, name, at_once=at_once).admitted):
                    return causes
        return []

    def _set_query(self, name: str) -> bool:
        query = self._record(QUERY + name)
        rule = self._rules.get(query["name"])
        if RULE + query["name"] in self._things:
            rule = self._its_rules.get(query["name"])
        elif rule and not self._fits(rule, query["sql"]):
            return False
        if not self._api.submit(self._now_ms, query["sql"], replace=True, at_once=bool(rule)).admitted:
            return False
        if query["state"] == "paused":
            self._stop(name, is_for_good=False)
        return True

    def _set_rule(self, name: str) -> bool:
        rule, text = self._its_rules.get(name), self._catalog.latest(name)
        if not rule:
            self._rules.pop(name, None)
            return True
        if not (text and text.admitted and self._fits(rule, text.sql)):
            return False
        self._rules[name] = rule
        for key in FORMER_RULES, PLACE_ORIGINS:
            if name in (its := self._its(key)):
                self._store.put_state(key, self._state(key) | {name: its[name]})
        return True

    def _fits(self, rule: Row, sql: str) -> bool:
        with suppress(AlarmRefused, QueryError):
            text = self._catalog.draft(self._api.record_of(sql, self._now_ms))
            return bool(fitted_to(Rule.model_validate_json(rule[1]), text.answerer))
        return False

    def _stop(self, name: str, is_for_good: bool) -> None:
        with suppress(NoSuchQuery):
            (self._api.drop if is_for_good else self._api.pause)(self._now_ms, name)

    def _record(self, thing: str) -> Any:
        return json.loads(self._theirs[thing][RECORD])

    def _state(self, key: str) -> Any:
        return self._store.state(key) or {}

    def _its(self, key: str) -> Any:
        return json.loads(self._theirs.get(CATALOG, {}).get(key, b"{}"))
