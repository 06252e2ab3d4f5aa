"""The places of one query: what each is called, which sources it has, and what a report says of it."""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from math import inf

import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from meshjoin.alarms.findings import MOST_PLACES, Columns, Match, Place, Site, matches_in, place_of
from meshjoin.alarms.model import Cell, Rule
from meshjoin.alarms.verdicts import UNLESS_DRY
from meshjoin.base.alarms.bearings import EVERY_READING, Bearings
from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.results.answers import PROVISIONAL, reason_for
from meshjoin.deployment import Deployment, Station, Table
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.covers import Cover, Purpose, proposed, stated
from meshjoin.query.answers.slopes import Leanings, leanings
from meshjoin.query.answers.sources import sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.model import QueryError, fold_case
from meshjoin.store.store import Report
from meshjoin.wire.lapses import shortest_lapse_ms

MOST_NAMED = 5
SILENT = "no reading"
UNSTATED = (
    "nothing says which readings {} covers. Give the rule `covers`, such as "
    "`stage <= (SELECT max(h) FROM rating)`, or `true` if no reading or time is beyond it"
)
Origins = Mapping[str, Sequence[str]]
"""By a column of a rule: the sensor table, and the static column of that, which it shows."""


class Traced:
    """The nodes that have one role at each place."""

    def __init__(
        self, answerer: Answerer, place: Sequence[str | None], role: Role, lookups: Collection[str] = (),
        needed: str | None = None,
    ) -> None:  # fmt: skip
        self.positions, found = sources_of(answerer, place, role, lookups, needed)
        self.by_key = {place_of(key): nodes for key, nodes in found.items()}
        self.all = set[int]().union(*found.values())

    def at(self, place: Place) -> set[int]:
        return self.by_key.get(tuple(place[at] for at in self.positions), set())

    @cached_property
    def by_node(self) -> dict[int, list[Place]]:
        keys = defaultdict[int, list[Place]](list)
        for key, nodes in self.by_key.items():
            for node in nodes:
                keys[node].append(key)
        return dict(keys)


class Watch:
    """One version under one rule. Each part is worked out when it is first needed, on any thread."""

    def __init__(self, rule: Rule, former: Sequence[Rule], origins: Origins, entry: Entry) -> None:
        self.rule, self.entry, self._former = rule, entry, former
        asked = {name.lower() for name in rule.place}.difference(map(str.lower, entry.answerer.schema.names))
        self._lacked = {name: origins[name] for name in asked if name in origins}
        self.columns = Columns.of(entry.answerer.schema, rule, former)

    @cached_property
    def sources(self) -> Traced:
        return Traced(self.entry.answerer, self.columns.place, Role.MATTERS)

    @cached_property
    def watchers(self) -> Traced:
        needed = self.columns.value if self.rule.thresholds else None
        return Traced(self.entry.answerer, self.columns.place, Role.WATCHES, needed=needed)

    @cached_property
    def read(self) -> set[int]:
        return Traced(self.entry.answerer, (), Role.IS_READ).all

    @cached_property
    def unlisted(self) -> set[int]:
        """The sources for which a table in the rule's `covered_by` has no row at all."""
        return self.read - Traced(self.entry.answerer, (), Role.IS_COVERED, self.rule.covered_by).all

    @cached_property
    def covers(self) -> list[Cover] | None:
        """None if the rule must state them, and has not."""
        rule, answerer = self.rule, self.entry.answerer
        if rule.covers == EVERY_READING:
            return []
        if rule.covers:
            with suppress(QueryError):  # an earlier version of the query may lack what it names
                return stated(answerer, rule.covers)
            return None
        return proposed(answerer, Purpose(self.columns.value, rule.sign, bool(rule.thresholds)))

    @cached_property
    def deciding(self) -> set[str]:
        """The names of the measured columns that may decide a match. A value may be only shown."""
        names = self.entry.answerer.deciding_names
        return names | {fold_case(self.columns.value or "")} if self.rule.thresholds else names

    @cached_property
    def leanings(self) -> Leanings:
        return self._leanings(())

    @cached_property
    def bearings(self) -> Bearings:
        has_lookups = not self.entry.answerer.tables.isdisjoint(map(fold_case, self.entry.deployment.lookups))
        return Bearings.of(self.rule, self.leanings, has_lookups)

    @cached_property
    def capped(self) -> Leanings:
        """The same, for readings that are under its ceilings. Those say nothing of a fall out of a band."""
        return (
            self._leanings(self.bearings.searched) if self.searched and not self.may_fall else self.leanings
        )

    @cached_property
    def may_fall(self) -> bool:
        """Whether a flood may lie below the query's reach."""
        return self.rule.sign < 0 or -1 in self.bearings.worse.values()

    def _leanings(self, capped: Collection[str]) -> Leanings:
        rule, value = self.rule, self.columns.value
        tested = (value, rule.sign * bool(rule.thresholds)) if value else None
        has_bands = bool(self.covers and not rule.covers)
        return leanings(self.entry.answerer, self.deciding, self.columns.place, tested, has_bands, capped)

    @cached_property
    def searched(self) -> list[tuple[Table, int]]:
        return self.columns_named(self.bearings.searched)

    @cached_property
    def trees(self) -> list[exp.Expr]:
        """Its own, and those of its inputs."""
        answerers = [self.entry.answerer]
        for each in answerers:
            answerers += each.inputs.values()
        return [each.tree for each in answerers]

    @cached_property
    def _may_rank(self) -> bool:
        """Whether one place's rows may depend on another's, other than by a join."""
        ranks = exp.Limit, exp.Fetch, exp.Window, exp.Distinct, exp.Subquery, exp.Exists, exp.Max, exp.Min
        return self.rule.covers != EVERY_READING and any(each.find(*ranks) for each in self.trees)

    def rivals_in(self, place: Place, indexes: Collection[int]) -> set[int]:
        return {*indexes}.difference(self.own_among(place, indexes)) if self._may_rank else set()

    def own_among(self, place: Place, indexes: Collection[int]) -> list[int]:
        """Without its rivals: those that cannot bring it about, or that are like its own and elsewhere."""
        stations, watchers = self.entry.deployment.stations, self.watchers.at(place)
        own = [s for s in indexes if stations[s].node in watchers] or [*indexes]
        for name, cell in zip(map(str.lower, self.rule.place), place, strict=True):
            key = "node" if name in self.node_columns else name
            here = {s for s in own if _static(stations[s]).get(key, ()) == cell}
            kinds = {stations[s].kind for s in here}
            own = [s for s in own if s in here or stations[s].kind not in kinds]
        return own

    def columns_named(self, names: Collection[str]) -> list[tuple[Table, int]]:
        """Each by its table and its position there."""
        return [(t, at) for t in self.tables for at, c in enumerate(t.columns) if fold_case(c.name) in names]

    @cached_property
    def lookups(self) -> str:
        """Their names, in words."""
        read = self.entry.answerer.tables
        return " or ".join(n for n in self.entry.deployment.lookups if fold_case(n) in read) or "its table"

    @cached_property
    def tables(self) -> list[Table]:
        tables = self.entry.deployment.settings.tables.values()
        return [each for each in tables if fold_case(each.name) in self.entry.answerer.tables]

    @cached_property
    def is_paired(self) -> bool:
        return any(len(join.block.tables) > 1 for join in self.entry.joins)

    @cached_property
    def node_columns(self) -> list[str]:
        shown = self.entry.answerer.columns_showing("node")
        names = zip(map(str.lower, self.rule.place), self.columns.place, strict=True)
        return [name for name, its in names if its in shown or "node" in self._lacked.get(name, ())[1:]]

    def stride(self, length_ms: int, advance_ms: int) -> int:
        """As a `Window` has it."""
        period_ms = max((each.period_ms for each in self.tables if not each.tips_only), default=0)
        return 1 + max(-((length_ms - period_ms) // max(advance_ms, 1)), 0)

    def matches(self, rows: pa.Table, *apart: str) -> tuple[dict[Place, Match], dict[Place, float | None]]:
        """As `matches_in`. Any columns that are kept `apart` end each place."""
        rows, columns = _with_station_columns(rows, self.entry.answerer, self._lacked), self.columns
        columns = Columns.of(rows.schema, self.rule, self._former) if self._lacked else columns
        columns = columns._replace(place=(*columns.place, *apart))
        return matches_in(
            self.rule, columns, rows, rows[PROVISIONAL] if PROVISIONAL in rows.column_names else None
        )

    def lost_since(self, then: "Watch", place: Place, counts_each: bool) -> list[int]:
        """The sources that watched it, and have no successor on their spot. Unless it `counts_each`, only
        those of a table that has none left there."""
        is_subtotal = None in place or not then.watchers.at(place)
        before, now = (each.sources if is_subtotal else each.watchers for each in (then, self))
        watching = now.all if {*now.positions} > {*before.positions} else now.at(place)
        kinds = {each.name for each in self.tables}
        kinds.difference_update(() if counts_each else (self.spot_of(node)[0] for node in watching))
        if before.at(place) <= watching:
            return []
        fleet = self.entry.deployment.fleet
        came = {s.node: v for v, s in reversed([*((0, each) for each in fleet.first), *fleet.changes])}
        left = {each.node: version for version, each in fleet.changes if each.is_absent}

        def is_succeeded(node: int) -> bool:
            """A window that spans a swap has both. One change has brought the new and retired the old."""
            heirs = (each for each in watching if self.spot_of(each) == then.spot_of(node))
            return any(n not in before.at(place) or came[n] >= left.get(node, inf) for n in heirs)

        return [n for n in before.at(place) - watching if then.spot_of(n)[0] in kinds and not is_succeeded(n)]

    def spot_of(self, node: int) -> tuple[str, int, int]:
        station = self.entry.deployment.stations[self.entry.deployment.index_of[node]]
        return station.kind, station.x, station.y

    def caveats(self) -> str | None:
        """In words: the sources at which it can never match, and the readings that can clear it."""
        deployment = self.entry.deployment

        def name_of(node: int) -> str:
            site = site_of(deployment, {"node": node}, ["node"])
            words = filter(None, [site.name.removeprefix(f"node {node}"), site.catchment])
            return f"{node} ({', '.join(words)})".removesuffix(" ()")

        name, said = self.entry.record.name, []
        if nodes := self.read - self.watchers.all:
            said.append(
                f"cannot watch {named(nodes, name_of)}, for want of a row in a table or of a threshold"
            )
        if self.covers is None:
            said.append(f"can never clear: {UNSTATED.format(self.lookups)}")
        elif self.covers and not self.rule.covers:
            conditions = " AND ".join(f"({each.condition})" for each in self.covers)
            said.append(f"clears only on readings where {conditions}, unless its rule says what it `covers`")
        if (
            self.searched
            and self.covers is not None
            and len(tops := self.columns_named(self.capped.open)) > 1
        ):
            said.append(f"may never clear: {tangled(tops)}")
        is_unsaid = not self.columns.value and [*self.bearings.worse.values()] == [1]
        if tops := self.columns_named(
            self.bearings.lowered | (self.bearings.searched if is_unsaid else set())
        ):
            said.append(
                f"does not clear while a lower {' or '.join(t.columns[at].name for t, at in tops)} would "
                "match. If low is bad, give the rule that `value` and `worst = lowest`, or else `covers`"
            )
        return f"{name} {'. It '.join(said)}" if said else None

    def site(self, place: Place) -> Site:
        return site_of(
            self.entry.deployment, dict(zip(self.rule.place, place, strict=True)), self.node_columns
        )


@dataclass(frozen=True)
class Sighting:
    """One answer, as one rule sees it."""

    watch: Watch
    matches: Mapping[Place, Match] = field(default_factory=dict)
    lingering: Mapping[Place, float | None] = field(default_factory=dict)
    failure: str | None = None
    _doubts: dict[tuple, dict[Place, str]] = field(default_factory=dict, init=False, compare=False)

    @classmethod
    def of(cls, watch: Watch, read: Callable[[], pa.Table]) -> "Sighting":
        """On any thread. It never raises, as no alarm may hold up a report."""
        matches, lingering = dict[Place, Match](), dict[Place, float | None]()
        try:
            matches, lingering = watch.matches(read())
            _ = (
                watch.sources,
                matches and (watch.watchers, watch.covers, watch.searched),
            )  # so that the loop need not work them out
            return cls(watch, matches, lingering)
        except Exception as error:
            return cls(watch, matches, lingering, reason_for(error))

    def doubts(self, report: Report) -> tuple[Sequence[int], dict[Place, str]]:
        """As a `Window` holds them."""
        if failure := report.failure or self.failure:
            return (), {(): f"the window has no answer: {failure}"}
        if len(self.matches) + len(self.lingering) >= MOST_PLACES:
            return (), {(): f"{MOST_PLACES:,} places are worse"}
        sources, causes = self.watch.sources, self._causes(report)
        if untraced := [node for node in causes if causes[node] == RETIRED and node not in sources.all]:
            return (), {(): lacking(untraced, causes)}
        if (named := tuple(causes.items())) not in self._doubts:  # an outage's reports share one sighting
            by_key = defaultdict[Place, list[int]](list)
            for node in causes:
                for key in sources.by_node.get(node, ()):
                    by_key[key].append(node)
            spared = {node for node in causes if causes[node] == SILENT and self.watch.is_paired}
            self._doubts[named] = {
                key: lacking(by_key[key], causes) + UNLESS_DRY * spared.issuperset(by_key[key])
                for key in sorted(by_key, key=repr)
            }
        return tuple(sources.positions), self._doubts[named]

    def _causes(self, report: Report) -> dict[int, str]:
        """No reading is a cause only if several were due. Otherwise the examination decides."""
        deployment, length_ms = self.watch.entry.deployment, report.window_end - report.window_start
        due = {
            t.name
            for t in self.watch.tables
            if not t.tips_only and shortest_lapse_ms(t.period_ms) <= length_ms
        }
        silent = (n for n in report.no_reading if deployment.stations[deployment.index_of[n]].kind in due)
        return dict.fromkeys(silent, SILENT) | dict(zip(report.missing, report.causes, strict=True))


def _with_station_columns(rows: pa.Table, answerer: Answerer, lacked: Origins) -> pa.Table:
    """An earlier version's rows get them from their node, if they name just one."""
    if lacked and len(shown := answerer.columns_showing("node")) == 1:
        nodes = answerer.sandbox.nodes
        nodes = nodes.rename_columns([*map(fold_case, nodes.column_names)])
        for name, (table, column) in lacked.items():
            if column in nodes.column_names:
                own = nodes.filter([fold_case(kind) == table for kind in nodes["kind"].to_pylist()])
                rows = rows.append_column(name, own[column].take(pc.index_in(rows[shown[0]], own["node"])))
    return rows


def _static(station: Station) -> dict[str, object]:
    static = {name.lower(): value for name, value in station.static.items()}
    return static | {"node": station.node, "x": station.x, "y": station.y}


def site_of(deployment: Deployment, place: Mapping[str, Cell], node_columns: Collection[str]) -> Site:
    """A station goes by the columns `name` or `station`, and `catchment` of nodes.csv, where it has them."""
    names, catchments, nodes = [], list[object](), []
    for column, cell in place.items():
        if column.lower() in node_columns and isinstance(cell, int) and cell in deployment.index_of:
            station = deployment.stations[deployment.index_of[cell]]
            static = _static(station)
            names.append(str(static.get("name") or static.get("station") or f"{column} {cell}"))
            catchments.append(static.get("catchment"))
            nodes.append(cell)
        else:
            names.append(cell if isinstance(cell, str) else f"{column} {'NULL' if cell is None else cell}")
            catchments.insert(0, cell if column.lower() == "catchment" else None)
    catchment = next((str(each) for each in catchments if each is not None), None)
    site = Site(", ".join(dict.fromkeys(names)) or deployment.settings.name, catchment, nodes)
    first = deployment.stations[deployment.index_of[nodes[0]]] if nodes else None
    is_named = bool(first and (_static(first).get("name") or _static(first).get("station")))
    return site._replace(x=first.x, y=first.y, is_named=is_named) if first else site


def tangled(columns: Sequence[tuple[Table, int]]) -> str:
    names = " and ".join(table.columns[at].name for table, at in columns)
    return f"the query may have a top in both {names}. Give the rule `covers`, or `true` if it has none"


def lacking(nodes: Collection[int], causes: Mapping[int, str]) -> str:
    return f"it lacks {named(nodes, lambda node: f'{node} ({causes[node]})')}"


def named(nodes: Collection[int], name_of: Callable[[int], str] = str) -> str:
    more = f" and {len(nodes) - MOST_NAMED:,} more" if len(nodes) > MOST_NAMED else ""
    return f"node{'s' * (len(nodes) > 1)} {', '.join(map(name_of, sorted(nodes)[:MOST_NAMED]))}{more}"
