"""The places of one query: what each is called, which match, and which a report leaves in doubt."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.alarms.findings import MOST_PLACES, Columns, Match, Place, Site, matches_in, place_of
from meshjoin.alarms.model import Alarm, Cell, Rule
from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.results.answers import PROVISIONAL, reason_for
from meshjoin.deployment import Deployment, Station
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.apart import separating_columns
from meshjoin.query.answers.station_joins import Use
from meshjoin.query.model import fold_case
from meshjoin.store.store import Report
from meshjoin.wire.lapses import LEAST_MS

MOST_NAMED = 5
UNWATCHED = "the query no longer reads any source for this place"
NARROWED = "the query no longer reads a source that this place may need"

Names = tuple[str | None, ...]
Origins = Mapping[str, Sequence[str]]
"""By a column of a rule: the sensor table, and the static column of that, which it shows."""


class Reach(NamedTuple):
    """Which places each source's readings could make match. By default, any."""

    traced: Sequence[int] = ()  # the positions in a place that static columns decide
    by_node: Mapping[int, Collection[Place]] | None = None  # the cells at those positions
    everywhere: Collection[int] = ()  # the sources of which that is not known
    possible: tuple[Sequence[int], Collection[Place]] = (), {()}  # failing that: positions, and their cells
    uses: Sequence[tuple[Use, Mapping[Place, Collection[int]]]] = ()  # each with its nodes, by cells
    is_loose: bool = False  # so a source that is traced to a place may not watch it

    @classmethod
    def of(cls, answerer: Answerer, place: Names) -> "Reach":
        if None in place:
            return cls()
        reach, columns = cls(), [*map(answerer.schema.names.index, place)]
        if found := answerer.reach(columns):
            traced, by_use, everywhere = found
            by_node, uses = defaultdict[int, set[Place]](set), []
            for use, met in by_use:
                uses.append((use, by_place := defaultdict[Place, list[int]](list)))
                for node, cells in met.items():
                    for key in map(place_of, cells):
                        by_node[node].add(key)
                        by_place[key].append(node)
            reach = cls(traced, by_node, everywhere, uses=uses, is_loose=answerer.has_loose_reach)
        if (reach.everywhere or len(reach.traced) < len(place)) and (keys := answerer.possible_keys(columns)):
            return reach._replace(possible=(keys[0], set(map(place_of, keys[1]))))
        return reach

    def is_possible(self, place: Place) -> bool:
        """Whether any source could still make it match."""
        positions, cells = self.possible
        return tuple(place[at] for at in positions) in cells


@dataclass(frozen=True)
class Sighting:
    """One answer, as one rule sees it."""

    rule: Rule
    matches: Mapping[Place, Match] = field(default_factory=dict)
    reach: Reach = field(default_factory=Reach)
    node_columns: Collection[str] = ()
    failure: str | None = None
    leavers: Collection[int] = ()
    _doubts: dict[tuple, dict[Place, str]] = field(default_factory=dict, init=False, compare=False)

    @classmethod
    def of(
        cls,
        rule: Rule,
        former: Sequence[Rule],
        origins: Origins,
        entry: Entry,
        read: Callable[[], pa.Table],
        reaches: dict[Names, Reach],
    ) -> "Sighting":
        """On any thread. It never raises, as no alarm may hold up a report."""
        matches = {}
        try:
            answerer, asked = entry.answerer, {name.lower() for name in rule.place}
            lacked = {
                name: origins[name]
                for name in asked.difference(map(str.lower, answerer.schema.names))
                if name in origins
            }
            rows = _with_station_columns(read(), answerer, lacked)
            columns = Columns.of(rows.schema if lacked else answerer.schema, rule, former)
            flags = rows[PROVISIONAL] if PROVISIONAL in rows.column_names else None
            matches = matches_in(rule, columns, rows, flags)
            shown = answerer.columns_showing("node") + [name for name in lacked if lacked[name][1] == "node"]
            nodes = [
                name.lower() for name, its in zip(rule.place, columns.place, strict=True) if its in shown
            ]
            own = tuple(None if name in lacked else name for name in columns.place)
            reach = reaches[own] = reaches.get(own) or Reach.of(answerer, own)
            failure = "its text has no column for the place" if matches and None in columns.place else None
            return cls(
                rule, matches, reach, nodes, failure, entry.deployment.registry.nodes_at(entry.left_ms)
            )
        except Exception as error:
            return cls(rule, matches, failure=reason_for(error))

    def doubts(
        self,
        report: Report,
        lapsed: Collection[int],
        in_alarm: Collection[Place],
        why_blind: Callable[[Place, bool], str | None],
    ) -> tuple[Sequence[int], dict[Place, str]]:
        """As a `Finding` holds them. `why_blind` gives any other reason why a place in alarm is not watched,
        and is told whether its sources could be traced.

        `lapsed` are as a `Finding` holds them too."""
        traced, by_node, everywhere, *_ = self.reach
        if failure := report.failure or self.failure:
            return (), {(): f"the window has no answer: {failure}"}
        if len(self.matches) >= MOST_PLACES:
            return (), {(): f"{MOST_PLACES:,} places are worse"}
        causes = dict.fromkeys(lapsed, "skipped samples") | dict.fromkeys(report.no_reading, "no reading")
        causes |= dict(zip(report.missing, report.causes, strict=True))
        retired = {node for node in causes if causes[node] == RETIRED}.difference(self.leavers)  # untraced
        if unbounded := [node for node in causes if by_node is None or node in everywhere or node in retired]:
            return (), {(): _lacking(unbounded, causes)}
        doubts = dict(self._by_place(causes))
        if blind := self.unwatched([place for place in in_alarm if place not in self.matches], why_blind):
            traced = traced if doubts else [*range(len(self.rule.place))]
            doubts |= {tuple(place[at] for at in traced): why for place, why in blind.items()}
        return traced, doubts

    def _by_place(self, causes: dict[int, str]) -> dict[Place, str]:
        """An outage's thousands of reports share one sighting, and have the same causes."""
        if (named := tuple(causes.items())) not in self._doubts:
            lacking = defaultdict(list)
            for node in causes:
                for key in (self.reach.by_node or {}).get(node, ()):
                    lacking[key].append(node)
            self._doubts[named] = {key: _lacking(lacking[key], causes) for key in sorted(lacking, key=repr)}
        return self._doubts[named]

    def unwatched(
        self, places: Collection[Place], why_blind: Callable[[Place, bool], str | None]
    ) -> dict[Place, str]:
        traced, by_node, everywhere, *_ = self.reach
        is_traced = bool(by_node is not None and traced and not everywhere)

        def why_not(place: Place) -> str | None:
            is_unread = is_traced and all(
                n in self.leavers for _, nodes in self.sources_at(place) for n in nodes
            )
            return why_blind(place, is_traced) or (UNWATCHED if is_unread else None)

        return {place: why for place in places if (why := why_not(place))}

    def why_lacking(self, place: Place, causes: Mapping[int, str]) -> str | None:
        """If any of those nodes could matter to it."""
        traced, by_node, everywhere, *_ = self.reach
        key = tuple(place[at] for at in traced)
        own = [n for n in causes if by_node is None or n in everywhere or key in by_node.get(n, ())]
        return _lacking(own, causes) if own else None

    def sources_at(self, place: Place) -> list[tuple[Use, Collection[int]]]:
        """For each use of a table that is traced. They include the leavers."""
        key = tuple(place[at] for at in self.reach.traced)
        return [(use, nodes.get(key, ())) for use, nodes in self.reach.uses]

    def has_lost_a_partner(self, place: Place, matched: "Sighting") -> bool:
        """Since that window. A probe watches nothing without the gauges that it needs, or has had."""
        bare = [use for use, nodes in self.sources_at(place) if all(node in self.leavers for node in nodes)]
        then = matched.sources_at(place)
        lost = Counter(use.source.table for use in bare) - Counter(
            use.source.table for use, nodes in then if not nodes
        )
        return any(use.source.table in lost for use, nodes in then if nodes) or any(
            use.is_needed and use.source.table in lost for use in bare
        )


def begins_late(entry: Entry, start_ms: int, nodes: Collection[int]) -> bool:
    """Whether the window that starts then has a time before any of these came into service."""
    deployment = entry.deployment
    nodes = [node for node in nodes if not deployment.stations[deployment.index_of[node]].is_absent]
    left_ms = {node: entry.left_ms.get(deployment.index_of[node]) for node in nodes}
    added_ms = min((deployment.fleet.added_ms[node] for node in nodes if left_ms[node] is None), default=0)
    return added_ms >= max([start_ms, *filter(None, left_ms.values())]) + LEAST_MS


def _with_station_columns(rows: pa.Table, answerer: Answerer, lacked: Origins) -> pa.Table:
    """An earlier text's rows get them from their node, if they name just one."""
    if lacked and len(shown := answerer.columns_showing("node")) == 1:
        nodes = answerer.sandbox.nodes
        nodes = nodes.rename_columns([*map(fold_case, nodes.column_names)])
        for name, (table, column) in lacked.items():
            if column in nodes.column_names:
                own = nodes.filter([fold_case(kind) == table for kind in nodes["kind"].to_pylist()])
                rows = rows.append_column(name, own[column].take(pc.index_in(rows[shown[0]], own["node"])))
    return rows


class Narrowing(NamedTuple):
    """How the sources that a query reads have changed, with its text, its tables or the fleet."""

    before: list[Station]
    now: list[Station]
    lost: list[Station]  # with no successor on the same spot
    separating: Mapping[str, str]  # of the later text: see `separating_columns`

    @classmethod
    def between(cls, earlier: Entry, later: Entry) -> "Narrowing":
        before, now = sources_of(earlier), sources_of(later)
        stood, stand = ({(each.node, each.kind, each.x, each.y) for each in some} for some in (before, now))
        taken = {each[1:] for each in stand - stood}  # one that was already there succeeds nobody
        gone = {each[0] for each in stood - stand if each[1:] not in taken}
        lost = [each for each in before if each.node in gone]
        return cls(before, now, lost, separating_columns(later.answerer) if lost else {})

    def successors(self) -> list[list[int]]:
        """For each spot on which a new node has come to stand: the nodes that were there, and that are."""
        known, by_spot = {each.node for each in self.before}, defaultdict(list)
        for each in (*self.before, *(each for each in self.now if each.node not in known)):
            by_spot[each.kind, each.x, each.y].append(each.node)
        return [nodes for nodes in by_spot.values() if nodes[0] in known and nodes[-1] not in known]


def sources_of(entry: Entry) -> list[Station]:
    indices = {at for join in entry.joins for at in join.stations.tolist()}.difference(entry.left_ms)
    return [entry.deployment.stations[at] for at in sorted(indices)]


def may_be_blind(alarm: Alarm, narrowing: Narrowing) -> bool:
    """For rows that cannot be traced to their sources: whether the place may have needed a lost one."""
    before, now, lost, separating = narrowing
    if alarm.nodes:
        own = [each for each in before if each.node in alarm.nodes]
        is_gone = {each.node for each in own}.difference(each.node for each in now)
        if "node" in (separating.get(fold_case(name)) for name in alarm.place):
            return bool(is_gone)
        return bool(is_gone or {each.kind for each in lost}.difference(each.kind for each in own))

    blank = {name.lower() for each in before for name, value in each.static.items() if value is None}

    def stands_there(station: Station, if_unsaid: bool) -> bool:
        static = {name.lower(): place_of([value])[0] for name, value in station.static.items()}
        static |= {name: getattr(station, name) for name in {"x", "y"}.intersection(separating.values())}
        names = (separating.get(fold_case(name), name.lower()) for name in alarm.place)
        cells = zip(names, place_of(alarm.place.values()), strict=True)
        said = (
            (name, cell) for name, cell in cells if cell is not None or name in blank
        )  # or else a subtotal
        return all(static[name] == cell if name in static else if_unsaid for name, cell in said)

    kinds = {each.kind for each in lost if stands_there(each, True)}
    return bool(kinds and kinds.difference(each.kind for each in now if stands_there(each, False)))


def site_of(deployment: Deployment, place: Mapping[str, Cell], node_columns: Collection[str]) -> Site:
    """A station goes by the columns `name` or `station`, and `catchment` of nodes.csv, where it has them."""
    names, catchments, nodes = [], list[object](), []
    for column, cell in place.items():
        if column.lower() in node_columns and isinstance(cell, int) and cell in deployment.index_of:
            station = deployment.stations[deployment.index_of[cell]]
            static = {name.lower(): value for name, value in station.static.items()}
            names.append(str(static.get("name") or static.get("station") or f"{column} {cell}"))
            catchments.append(static.get("catchment"))
            nodes.append(cell)
        else:
            names.append(cell if isinstance(cell, str) else f"{column} {'NULL' if cell is None else cell}")
            catchments.insert(0, cell if column.lower() == "catchment" else None)
    catchment = next((str(each) for each in catchments if each is not None), None)
    site = Site(", ".join(dict.fromkeys(names)) or deployment.settings.name, catchment, nodes)
    first = deployment.stations[deployment.index_of[nodes[0]]] if nodes else None
    return site._replace(x=first.x, y=first.y) if first else site


def _lacking(nodes: list[int], causes: Mapping[int, str]) -> str:
    named = ", ".join(f"{node} ({causes[node]})" for node in sorted(nodes)[:MOST_NAMED])
    more = f" and {len(nodes) - MOST_NAMED} more" if len(nodes) > MOST_NAMED else ""
    return f"it lacks node{'s' * (len(nodes) > 1)} {named}{more}"
