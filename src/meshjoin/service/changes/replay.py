"""Gives the store what a gateway's journal has newer. For each name, the latest change counts.

Where an operator has contradicted it here meanwhile, the journal's state is set aside for the owner.
That revives no token, since to change a user is to remove it.
"""

import json
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from meshjoin.alarms import records, told
from meshjoin.alarms.model import Change, Choice
from meshjoin.alarms.receivers import StoredReceiver
from meshjoin.alarms.register import Cause, Register
from meshjoin.base.program import Base
from meshjoin.serve.users import StoredUser, put_users, stored_users
from meshjoin.service.changes.audit import put_lines
from meshjoin.service.changes.catalog import (
    Rebase,
    forget_links_of_the_moved,
    goes_on_from,
    rules_in,
    take_rows,
)
from meshjoin.service.changes.contents import (
    ASIDE,
    AUDIT,
    CATALOG,
    CATALOG_IN_WORDS,
    LAYER,
    NODE,
    OF_THE_CATALOG,
    QUERY,
    QUESTIONS,
    RECEIVER,
    RECORD,
    RECORDS,
    RULE,
    SENSOR,
    SET_ASIDE,
    SHAPES,
    TABLE,
    TOLD,
    USER,
    VALUE,
    Contents,
    Parts,
    of_kind,
)
from meshjoin.service.changes.history import Stamped, put_stamps, stamps_in
from meshjoin.service.changes.merge import merged
from meshjoin.service.changes.questions import put_questions
from meshjoin.service.changes.records import told_in
from meshjoin.store import map_layers
from meshjoin.store.store import LATEST_MS

MOST_ASIDE = 3  # lists of changes that were not put back. The latest are kept
NO_RULE = "the rule that raised it has not come back with it"
NAMED_AT_MOST = 40  # in a notice

Listed = tuple[str, str]  # changes that were not put back: their names, and what `_listed` gives


class Verdict(NamedTuple):
    taken: list[str]
    """The things that come back. With `CATALOG`, so do the very rows of those that are in it."""
    overruled: list[str]
    """Those that have been changed here too, or do not fit beside what has."""
    unkept: list[str]
    """Those that the gateway knows to be newer, but has no sound copy of."""

    @property
    def values(self) -> list[str]:
        return of_kind(VALUE, self.taken)

    @property
    def changes_the_catalog(self) -> bool:
        return any(each.startswith((CATALOG, *OF_THE_CATALOG)) for each in self.taken)


Tell = Callable[[Verdict, dict[str, Listed]], str]


def judge(own: Stamped, theirs: Stamped) -> Verdict:
    asked, newer = own.stamps.asked_since(theirs.stamps), own.stamps.newer_in(theirs.stamps)
    newer = {each for each in newer if own.stamps.digest_of(each) != theirs.stamps.digest_of(each)}
    newer -= {*RECORDS, *(each for each in newer if each.startswith(VALUE) and each not in theirs.contents)}
    if not theirs.contents:  # a head, which does not say what has changed in the catalog
        newer, asked = {each for each in newer if not each.startswith(OF_THE_CATALOG)}, asked - {CATALOG}
    elif any(each.startswith(OF_THE_CATALOG) for each in asked) or not goes_on_from(
        own.contents, theirs.contents
    ):
        newer -= {CATALOG}
    else:
        asked -= {CATALOG}
    unkept = {each for each in newer - asked if theirs.stamps.digest_of(each)} - theirs.contents.keys()
    in_order = dict.fromkeys([*theirs.contents, *sorted(newer)])  # which is that of the map's layers
    taken = [each for each in in_order if each in newer - asked - unkept]
    overruled = (newer & asked) - own.stamps.asked_before_in(theirs.stamps)
    return Verdict(taken, sorted(overruled), sorted(unkept))


def replay(
    base: Base,
    now_ms: int,
    own: Stamped,
    theirs: Stamped,
    tell: Tell,
    seen: str,
) -> Verdict:
    """Raises StoreError, and may then be called again. If the catalog changes, the base must be rebuilt.

    `tell` gives the notice, and `seen` names the list of what is set aside. Receivers and open alarms are
    also held in memory, so they go first, in commits of their own."""
    verdict, wanted = _with_merges(base, now_ms, own, theirs, judge(own, theirs))
    for name in of_kind(RECEIVER, verdict.taken):
        _put_receiver(base, now_ms, name, theirs.contents.get(RECEIVER + name))
    told.put_back(base.store, base.alarms.receivers, *told_in(theirs.contents.get(TOLD, {})))
    if verdict.changes_the_catalog:
        base.save(now_ms)
    while True:
        try:
            with base.store.transaction(now_ms):
                _put_catalog(base, now_ms, own.contents.get(CATALOG, {}), wanted, verdict)
                _put_the_rest(base, now_ms, own, theirs, verdict, tell, seen)
            return verdict
        except _Misfit as misfit:
            taken = [each for each in verdict.taken if each not in misfit.args]
            verdict = Verdict(taken, sorted({*verdict.overruled, *misfit.args}), verdict.unkept)
        finally:
            base.alarms.load()
            base.past.load()


class _Misfit(Exception):
    """These things do not fit, so nothing that was done to make way for them may stay."""


def _with_merges(
    base: Base, now_ms: int, own: Stamped, theirs: Stamped, verdict: Verdict
) -> tuple[Verdict, Contents]:
    """What both have changed is taken as far as it is not contradicted. Returns that as it should be."""
    wanted, taken, overruled = dict(theirs.contents), [*verdict.taken], [*verdict.overruled]
    # Even if no operator has touched it there since: an earlier replay may have merged saved changes into it.
    later_here = own.stamps.newer_in(theirs.stamps) & own.stamps.asked_since(theirs.stamps)
    for thing in () if CATALOG in taken else (*verdict.taken, *sorted(later_here)):
        first, is_own_later = base.deployment.fleet.first, thing in later_here
        if found := merged(thing, own.contents, theirs.contents, first, is_own_later, now_ms):
            wanted |= found.contents
            taken = [each for each in taken if each != thing] + [thing] * bool(found.contents)
            overruled = [each for each in overruled if each != thing] + [thing] * found.is_contradicted
    return Verdict(taken, sorted(overruled), verdict.unkept), wanted


def _put_catalog(base: Base, now_ms: int, ours: Parts, wanted: Contents, verdict: Verdict) -> None:
    """Raises _Misfit."""
    later = rules_in(wanted.get(CATALOG, {}))
    for name, rule in rules_in(ours).items():
        if {CATALOG, RULE + name} & {*verdict.taken} and later.get(name, ())[2:] != rule[2:]:
            _remove_rule(base, now_ms, name, later[name][2] if name in later else LATEST_MS)
    if CATALOG in verdict.taken:
        take_rows(base, now_ms, ours, wanted)
    elif verdict.changes_the_catalog and (
        left := Rebase(base, now_ms, ours, wanted, verdict.taken).carry_out()
    ):
        raise _Misfit(*left)
    forget_links_of_the_moved(base)
    register, rules = Register(base.store), {name: rule for name, rule, _ in base.store.read(records.rules)}
    for alarm in (each for each in register.all() if "." not in each.rule):
        its = rules.get(alarm.rule)
        if not its or [*map(str.lower, its.place)] != [*map(str.lower, alarm.place)]:
            register.change(Cause(now_ms, note=NO_RULE), alarm, Change.WITHDRAWN)


def _remove_rule(base: Base, now_ms: int, name: str, next_from_ms: int) -> None:
    """Its alarms are withdrawn, but not those that have been raised since the next rule was set."""
    spared = [each for each in Register(base.store).of(name).values() if each.raised_ms >= next_from_ms]
    for alarm in spared:
        base.store.write("DELETE FROM alarms WHERE alarm = ?", [alarm.alarm])
    base.alarms.remove_rule(Cause(now_ms), name)
    for alarm in spared:
        base.store.write("INSERT INTO alarms VALUES (?, ?)", [alarm.alarm, alarm.model_dump_json()])


def _put_the_rest(
    base: Base, now_ms: int, own: Stamped, theirs: Stamped, verdict: Verdict, tell: Tell, seen: str
) -> None:
    store, ours = base.store, own.contents.get(CATALOG, {})
    _put_layers_and_users(base, now_ms, theirs.contents, verdict)
    earlier = (name for name in of_kind(ASIDE, verdict.taken) if ASIDE + name in theirs.contents)
    aside = {name: tuple(json.loads(theirs.contents[ASIDE + name][RECORD])) for name in earlier}
    if clashes := [each for each in verdict.overruled if each.startswith(OF_THE_CATALOG)]:
        aside[seen] = named(clashes), _listed(clashes, theirs.contents)
    if aside:
        lists = sorted(((store.state(SET_ASIDE) or {}) | aside).items())
        store.put_state(SET_ASIDE, dict(lists[-MOST_ASIDE:]))
    for key in verdict.values:
        store.put_state(key, json.loads(theirs.contents[VALUE + key][RECORD]))
    put_questions(base, now_ms, theirs.contents.get(QUESTIONS, {}), theirs.contents)
    put_lines(store, theirs.contents.get(AUDIT, {}))
    is_all = not (verdict.unkept or own.stamps.newer_in(theirs.stamps) & {*RECORDS})
    if theirs.contents or is_all:  # or another gateway may yet have them
        kept = {*RECORDS, *verdict.overruled, *verdict.unkept, *own.stamps.asked_since(theirs.stamps)}
        kept |= {CATALOG} if ours != theirs.contents.get(CATALOG, ours) else set()
        kept |= {
            each for each in own.stamps.things if each.startswith(OF_THE_CATALOG) and not theirs.contents
        }
        kept -= {*verdict.taken} - (own.stamps.asked_since(theirs.stamps) - {CATALOG})  # those were merged
        put_stamps(store, stamps_in(store).taking(theirs.stamps, kept))
    if notice := tell(verdict, aside):
        store.add_notice(notice)


def named(things: Collection[str]) -> str:
    """Lists the things as an operator would name them."""
    names = sorted(each for each in things if each != CATALOG and not each.startswith(ASIDE))
    names = ["alarms" if each == TOLD else each.removeprefix(VALUE) for each in names]
    if CATALOG in things and not any(each.startswith(OF_THE_CATALOG) for each in names):
        names.insert(0, CATALOG_IN_WORDS)
    more = len(names) - NAMED_AT_MOST
    return ", ".join(names[:NAMED_AT_MOST]) + f" and {more} more" * (more > 0)


def _listed(things: list[str], theirs: Contents) -> str:
    """The things as JSON for a person to read. What the journal has removed is null."""

    def record(thing: str) -> Any:
        return json.loads(theirs[thing][RECORD]) if thing in theirs else None

    tables = filter(None, (record(TABLE + name) for name in of_kind(TABLE, things)))
    lost = {
        "queries": [record(QUERY + n) or {"name": n, "state": "dropped"} for n in of_kind(QUERY, things)],
        "tables": [{"name": name, "table": record(rows)} for name, rows in tables],
        "alarm rules": {name: record(RULE + name) for name in of_kind(RULE, things)},
        "fleet": {each: record(each) for each in things if each.startswith((NODE, SENSOR))},
    }
    return json.dumps(lost, indent=2)


def _put_layers_and_users(base: Base, now_ms: int, theirs: Contents, verdict: Verdict) -> None:
    store = base.store
    for name in of_kind(LAYER, verdict.taken):
        if layer := theirs.get(LAYER + name):
            map_layers.put(store, now_ms, json.loads(layer[RECORD]), layer[SHAPES])
        else:
            map_layers.remove(store, now_ms, name)
    if names := of_kind(USER, [*verdict.taken, *verdict.unkept]):
        users = [user for user in store.read(stored_users) if user.name.lower() not in names]
        records = (parts[RECORD] for name in names if (parts := theirs.get(USER + name)))
        put_users(store, [*users, *map(StoredUser.model_validate_json, records)])


def _put_receiver(base: Base, now_ms: int, name: str, parts: Parts | None) -> None:
    """Like any that is new, it is owed the alarms that are open."""
    receivers = base.alarms.receivers
    if parts:
        url = receivers.url_of(StoredReceiver.model_construct(**json.loads(parts[RECORD])))
        receivers.put(now_ms, name, url, Choice.model_validate_json(parts[RECORD]))
    else:
        receivers.remove(now_ms, name)
