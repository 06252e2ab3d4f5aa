"""Gives the store what a gateway's journal has newer, with the same ids, times and decisions.

Nothing is judged again, and no thing is merged. One that an operator has changed here meanwhile stays as it
is here, and the journal's is set aside for the owner. That revives no token, since to change a user is to
remove it.
"""

import json
from collections.abc import Collection
from typing import NamedTuple

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import StoredReceiver
from meshjoin.alarms.register import Cause
from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.base.program import Base
from meshjoin.serve.users import StoredUser, put_users, stored_users
from meshjoin.service.changes.audit import AUDIT, put_lines
from meshjoin.service.changes.contents import (
    ASIDE,
    CATALOG,
    CATALOG_IN_WORDS,
    CATALOG_KEYS,
    LAYER,
    QUERY,
    RECEIVER,
    RECORD,
    SET_ASIDE,
    SHAPES,
    TABLE,
    USER,
    Contents,
    Parts,
)
from meshjoin.service.changes.history import Stamped, put_stamps, stamps_in
from meshjoin.store import map_layers
from meshjoin.store.tables import ALARM_RULES, CatalogCopy, QueryRecord, Row

MOST_ASIDE = 3  # lists of changes that were not put back. The latest are kept
GAVE_WAY = "it has given way to the queries that a gateway has brought back"
NAMED_AT_MOST = 40  # in a notice

Listed = tuple[str, str]  # changes that were not put back: their names, and what `set_aside` gives


class Verdict(NamedTuple):
    taken: list[str]
    """The things that come back."""
    overruled: list[str]
    """Those that have been changed here too."""
    unkept: list[str]
    """Those that the gateway knows to be newer, but has no sound copy of."""


def judge(own: Stamped, theirs: Stamped) -> Verdict:
    newer = own.stamps.newer_in(theirs.stamps)
    newer = {each for each in newer if own.stamps.digest_of(each) != theirs.stamps.digest_of(each)}
    overruled = newer & own.stamps.asked_since(theirs.stamps)
    unkept = {each for each in newer - overruled if theirs.stamps.digest_of(each)} - theirs.contents.keys()
    extra = own.contents.get(CATALOG, {}).keys() - theirs.contents.get(CATALOG, {}).keys()
    if CATALOG in newer - unkept and _of_kind(TABLE, extra):  # stored reports and readings may rest on it
        overruled.add(CATALOG)
    in_order = dict.fromkeys([*theirs.contents, *sorted(newer)])  # which is that of the map's layers
    taken = [each for each in in_order if each in newer - overruled - unkept]
    return Verdict(taken, sorted(overruled), sorted(unkept))


def replay(
    base: Base,
    now_ms: int,
    own: Stamped,
    theirs: Stamped,
    verdict: Verdict,
    notice: str,
    aside: dict[str, Listed],
) -> None:
    """Raises StoreError, and may then be called again. After the catalog, the base must be rebuilt.

    Receivers and open alarms are also held in memory, so they go first, in commits of their own."""
    store, ours, its = base.store, own.contents.get(CATALOG, {}), theirs.contents.get(CATALOG, {})
    for name in _of_kind(RECEIVER, verdict.taken):
        _put_receiver(base, now_ms, name, theirs.contents.get(RECEIVER + name))
    if CATALOG in verdict.taken:
        later = _rules(its)
        for name in (name for name, rule in _rules(ours).items() if later.get(name, ())[2:] != rule[2:]):
            base.alarms.remove_rule(Cause(now_ms), name)
        base.save(now_ms)
    with store.transaction(now_ms):
        if CATALOG in verdict.taken:
            _put_catalog(base, now_ms, ours, its)
        for name in _of_kind(LAYER, verdict.taken):
            if layer := theirs.contents.get(LAYER + name):
                map_layers.put(store, now_ms, json.loads(layer[RECORD]), layer[SHAPES])
            else:
                map_layers.remove(store, now_ms, name)
        if names := _of_kind(USER, [*verdict.taken, *verdict.unkept]):
            users = [user for user in store.read(stored_users) if user.name.lower() not in names]
            records = (parts[RECORD] for name in names if (parts := theirs.contents.get(USER + name)))
            put_users(store, [*users, *map(StoredUser.model_validate_json, records)])
        if aside:
            lists = sorted(((store.state(SET_ASIDE) or {}) | aside).items())
            store.put_state(SET_ASIDE, dict(lists[-MOST_ASIDE:]))
        put_lines(store, theirs.contents.get(AUDIT, {}))
        if theirs.contents or not verdict.unkept:  # or another gateway may yet have them
            kept = {*verdict.overruled, *verdict.unkept, *own.stamps.asked_since(theirs.stamps)}
            put_stamps(store, stamps_in(store).taking(theirs.stamps, kept))
        if notice:
            store.add_notice(notice)


def named(things: Collection[str], own: Contents, theirs: Contents) -> str:
    """As an operator would: the catalog by what the journal has otherwise."""
    names = [each for each in things if each != CATALOG and not each.startswith(ASIDE)]
    if CATALOG in things:
        ours, its = own.get(CATALOG, {}), theirs.get(CATALOG, {})
        news = {name: data for name, data in its.items() if ours.get(name) != data}
        before, after = _rules(ours), _rules(its)
        names += [f"query {QueryRecord(*row).name}" for row in _rows(news, QUERY)]
        names += ["the fleet" if row[1] == FLEET else f"table {row[1]}" for row in _rows(news, TABLE)]
        names += [f"alarm rule {n}" for n in before | after if its and before.get(n) != after.get(n)]
        names += [CATALOG_IN_WORDS] * (not its)
    more = len(names := sorted(set(names))) - NAMED_AT_MOST
    return ", ".join(names[:NAMED_AT_MOST]) + f" and {more} more" * (more > 0)


def set_aside_earlier(theirs: Contents, verdict: Verdict) -> dict[str, Listed]:
    """The lists that come back, by when their changes were last seen."""
    names = (name for name in _of_kind(ASIDE, verdict.taken) if ASIDE + name in theirs)
    return {name: tuple(json.loads(theirs[ASIDE + name][RECORD])) for name in names}


def set_aside(own: Contents, theirs: Contents) -> str:
    """What the journal's catalog has otherwise, as JSON for a person to read."""
    ours = own.get(CATALOG, {})
    news = {name: data for name, data in theirs.get(CATALOG, {}).items() if ours.get(name) != data}
    records = map(QueryRecord._make, _rows(news, QUERY))
    lost = {
        "queries": [{"name": each.name, "sql": each.sql, "state": each.state} for each in records],
        "tables": [{"name": name, "table": json.loads(data)} for _, name, _, data in _rows(news, TABLE)],
        "alarm rules": {name: json.loads(rule[1]) for name, rule in _rules(news).items()},
    }
    return json.dumps(lost, indent=2)


def _put_catalog(base: Base, now_ms: int, ours: Parts, its: Parts) -> None:
    store, news = base.store, {name: data for name, data in its.items() if ours.get(name) != data}
    for query_id in _of_kind(QUERY, ours.keys() - its.keys()):
        if store.last_window_start(int(query_id)) is None:
            store.write("DELETE FROM queries WHERE id = ?", [int(query_id)])
        else:  # its reports must stay readable
            record = base.catalog.entry(int(query_id)).record
            store.put_query(record._replace(admitted=False, reason=GAVE_WAY, dropped_ms=None, paused=False))
    version = max(store.catalog_version + 1, store.first_number)
    queries, tables, rules = _rows(news, QUERY), _rows(news, TABLE), [*_rules(its).values()]
    store.restore(now_ms, CatalogCopy(version, queries=queries, tables=tables, alarm_rules=rules))
    for key in its.keys() & CATALOG_KEYS:
        store.put_state(key, json.loads(its[key]))
    places = {(each.node, each.x, each.y) for each in base.deployment.stations}
    fleet = with_changes(base.deployment, store.table_versions()).stations
    if moved := {each.node for each in fleet if (each.node, each.x, each.y) not in places}:
        store.put_state("hellos", [each for each in base.topology.state if each[1].node not in moved])


def _put_receiver(base: Base, now_ms: int, name: str, parts: Parts | None) -> None:
    """Like any that is new, it is owed the alarms that are open."""
    receivers = base.alarms.receivers
    if parts:
        url = receivers.url_of(StoredReceiver.model_construct(**json.loads(parts[RECORD])))
        receivers.put(now_ms, name, url, Choice.model_validate_json(parts[RECORD]))
    else:
        receivers.remove(now_ms, name)


def _of_kind(kind: str, names: Collection[str]) -> list[str]:
    return [name.removeprefix(kind) for name in names if name.startswith(kind)]


def _rows(parts: Parts, kind: str) -> list[Row]:
    return [tuple(json.loads(data)) for name, data in parts.items() if name.startswith(kind)]


def _rules(catalog: Parts) -> dict[str, Row]:
    """By name. What follows the rule itself changes only if that is removed, and set anew."""
    return {row[0]: tuple(row) for row in json.loads(catalog.get(ALARM_RULES, b"[]"))}
