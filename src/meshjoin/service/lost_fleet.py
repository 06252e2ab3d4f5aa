"""Takes back from a gateway the changes of the fleet that a restored store lacks.

They are facts about the field, which a restore cannot undo. A base that had forgotten a new gauge would call
windows complete without it.

A change holds the whole state of each node that it touches, but speaks only of what differs from the state
before it: a place, a column, a battery. Of each of those the latest word counts, whichever base took it.
A node that replaces another only inherits its place and columns, so a lost word on those reaches it too.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from meshjoin.base.catalog.fleet import FLEET, as_lookup, contents_of
from meshjoin.base.fleet_change import RESTATED, carry_out, changed_tables, fact_key, propose
from meshjoin.base.program import Base
from meshjoin.deployment import GATEWAY, Lookup, Station, Table
from meshjoin.store.store import NUMBERS_PER_MS, Store
from meshjoin.store.tables import TableVersion

FIRST_MADE = "fleet changes first made"  # a key of the state: when, for each version that was taken back

Change = tuple[int, Lookup]  # with when it was first made
Facts = dict[str | tuple[str], Any]  # about one node. The name of a column is in a tuple


class Lost(NamedTuple):
    made_ms: int
    facts: Mapping[int, Facts]  # by id: those that it set, and that nothing later has overruled
    tables: Sequence[Table]


def changes_in(store: Store) -> list[Change]:
    return [(made_ms, each.lookup) for made_ms, each in _versions(store)]


def lost_changes(base: Base, kept: Sequence[Change], left_out: int) -> list[Lost]:
    """Of those that a gateway has kept, in their order. So many came before them."""
    own, first = _versions(base.store), base.deployment.fleet.first
    taken_back = dict(base.store.state(FIRST_MADE) or ())
    set_ms: dict[str, int] = dict(base.store.state(RESTATED) or {})
    kept_ms = {made_ms for made_ms, _ in kept}
    shared = max((e.version for ms, e in own if ms in kept_ms and e.version not in taken_back), default=0)
    heirs: list[tuple[int, int, int]] = []  # when each node replaced which
    for (made_ms, each), (news, replaced) in zip(own, _news(first, (e.lookup for _, e in own)), strict=True):
        # A restored base may have doubted the clock, but took its numbers from it.
        if each.version > shared and each.version not in taken_back:
            made_ms = max(made_ms, each.version // NUMBERS_PER_MS)
        for key in (fact_key(node, name) for node, facts in news.items() for name in facts):
            set_ms[key] = max(made_ms, set_ms.get(key, 0))
        heirs += [(made_ms, *pair) for pair in replaced.items()]

    def unless_overruled(node: int, facts: Facts, made_ms: int) -> Facts:
        return {name: facts[name] for name in facts if set_ms.get(fact_key(node, name), 0) <= made_ms}

    known = {made_ms for made_ms, _ in own}
    before = (each for made_ms, each in own[:left_out] if kept and made_ms < kept[0][0])
    earlier = (station for each in before for station in contents_of(each.lookup)[0])
    lost = []
    for (made_ms, lookup), (news, replaced) in zip(
        kept, _news([*first, *earlier], (each for _, each in kept)), strict=True
    ):
        if made_ms not in known:
            news |= {each.node: _facts(each) for each in contents_of(lookup)[0] if each.node in replaced}
            standing = {node: unless_overruled(node, facts, made_ms) for node, facts in news.items()}
            for at_ms, heir, old in heirs:
                if made_ms < at_ms and old in standing:
                    inherited = unless_overruled(heir, _handed_on(standing[old]), made_ms)
                    standing[heir] = inherited | standing.get(heir, {})
            lost.append(Lost(made_ms, standing, contents_of(lookup)[1]))
    return lost


def make_again(base: Base, now_ms: int, lost: Lost) -> None:
    """Raises StoreError. The base may then be outgrown.

    It was confirmed, so no query can refuse it. A text that objects was not running then, and stops."""
    store, deployment = base.store, base.deployment
    tables = [table for table in lost.tables if table.name not in deployment.settings.tables]
    kinds = {"base", "relay", GATEWAY, *deployment.settings.tables, *(table.name for table in tables)}
    present, stations = {each.node: _facts(each) for each in deployment.stations}, []
    for node, facts in lost.facts.items():
        new = (old := present.get(node, {})) | facts
        if new != old and new.get("kind") in kinds and not old.get("is retired"):
            stations.append(_station(node, new))
    if not (lookup := as_lookup(stations, tables)).rows:
        return
    at_ms = min(_earliest_ms(base, lost.made_ms, lookup), now_ms)
    proposal, when = propose(base, at_ms, lookup), f"{deployment.settings.time_of(lost.made_ms):%F %T} UTC"
    unfit = dict(proposal.objections())
    first_made = [*(store.state(FIRST_MADE) or ()), (store.next_table_version, lost.made_ms)]
    carry_out(base, now_ms, lookup, proposal.queries, at_ms, {FIRST_MADE: first_made}, unfit)
    late = f" It counts as made at {deployment.settings.time_of(at_ms):%F %T} UTC." * (at_ms != lost.made_ms)
    store.note_lost(
        f"The store had lost the change of the fleet at {when}, and has it back from a gateway.{late}"
        + "".join(f" A text has been stopped, since {why}." for why in unfit.values())
    )


def _earliest_ms(base: Base, made_ms: int, lookup: Lookup) -> int:
    """Its own time, unless something later stands in the way.

    A text that is renewed takes up every table that has been loaded, and every other change of the fleet,
    and none of those that came after its submission may apply too early. A query that has been stopped is
    not renewed at all."""
    catalog, changed = base.catalog, set(changed_tables(base.deployment, lookup))
    from_ms = max(made_ms, base.store.last_reported_ms())
    submitted_ms = {each.id: each.submitted_ms for each in catalog.records}
    texts = {
        e: submitted_ms[e.record.renews or e.record.id] for e in base.desk.texts_reading(from_ms, changed)
    }
    running, times_ms = {each.record.name for each in catalog.running}, [from_ms]
    for version, name, loaded_ms, table in (e for e in base.store.table_versions() if e.loaded_ms > from_ms):
        new = (
            {*changed_tables(base.deployment.as_of(version - 1), table)} if name == FLEET else {name.lower()}
        )
        if any(since_ms < loaded_ms and new.intersection(e.answerer.tables) for e, since_ms in texts.items()):
            times_ms.append(loaded_ms)
    for each in catalog.owing:
        if each.record.name not in running and not changed.isdisjoint(each.answerer.tables):
            times_ms.append(each.record.dropped_ms or 0)
    return max(times_ms)


def _versions(store: Store) -> list[tuple[int, TableVersion]]:
    made_ms = dict(store.state(FIRST_MADE) or ())
    versions = (each for each in store.table_versions() if each.name == FLEET)
    return [(made_ms.get(each.version, each.loaded_ms), each) for each in versions]


def _news(
    first: Iterable[Station], changes: Iterable[Lookup]
) -> Iterator[tuple[dict[int, Facts], dict[int, int]]]:
    """What each change set. And for each node that it added, any that it retired of that kind and place."""
    states = {each.node: _facts(each) for each in first}
    for lookup in changes:
        after = {each.node: _facts(each) for each in contents_of(lookup)[0]}
        retired, replaced = (
            [node for node, facts in after.items() if facts["is retired"] and node in states],
            {},
        )
        for new in (node for node in after if node not in states):
            if alike := [n for n in retired if all(after[n][k] == after[new][k] for k in ("kind", "place"))]:
                replaced[new], states[new] = alike[0], _handed_on(states[alike[0]])
                retired.remove(alike[0])
        news = {
            node: dict(fact for fact in facts.items() if fact not in states.get(node, {}).items())
            for node, facts in after.items()
        }
        yield news, replaced
        states |= after


def _handed_on(facts: Facts) -> Facts:
    return {name: value for name, value in facts.items() if name == "place" or isinstance(name, tuple)}


def _facts(station: Station) -> Facts:
    facts: Facts = {"kind": station.kind, "place": (station.x, station.y), "is retired": station.is_absent}
    facts |= {"fitted ms": station.fitted_ms, "fitted j": station.fitted_j}
    return facts | {(name,): value for name, value in station.static.items()}


def _station(node: int, facts: Facts) -> Station:
    static, (x, y) = (
        {name[0]: value for name, value in facts.items() if isinstance(name, tuple)},
        facts["place"],
    )
    return Station(
        node, facts["kind"], x, y, static, facts["is retired"], facts["fitted ms"], facts["fitted j"]
    )
