"""What an operator can do to the fleet, checked against it, and turned into the stations' new states."""

import math
from collections.abc import Mapping
from dataclasses import replace

from meshjoin.base.catalog.fleet import FLEET, as_lookup
from meshjoin.deployment import (
    BASE,
    GATEWAY,
    MAX_NODE_ID,
    Deployment,
    Lookup,
    StaticValue,
    Station,
    Table,
    beyond_limits,
    type_of,
)
from meshjoin.scenario.crowding import too_crowded
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.static_columns import first_rounded, typed
from meshjoin.wire.codec import MOST_TABLES
from meshjoin.wire.messages import ZONE_BITS

FARTHEST_RANGES = 20  # a mast may be heard from several. Beyond this, latitude and longitude were swapped


class Edits:
    """Each sees those before it. One that makes no sense raises ScenarioError. A repeat is harmless."""

    def __init__(self, deployment: Deployment, now_ms: int) -> None:
        self.stations: dict[int, Station] = {}
        """Those that have changed, by id."""
        self.tables: dict[str, Table] = {}
        self._deployment, self._now_ms = deployment, now_ms
        self._before = {station.node: station for station in deployment.stations}
        self._all = dict(self._before)

    @property
    def happens_once(self) -> bool:
        """It adds or retires something, so the same steps can only ever be a repeat of it."""
        return bool(self.tables) or any(
            s.is_absent or n not in self._before for n, s in self.stations.items()
        )

    def asks_anew(self, today: Station) -> bool:
        """Whether they ask something of a node today that they did not when they were made."""
        then = self._all[today.node]
        if then == self._before.get(today.node):
            return (then.x, then.y, then.static) != (today.x, today.y, today.static)
        return today.is_absent and not then.is_absent and today.node not in self._before

    @property
    def lookup(self) -> Lookup:
        has_grown = len(self._all) > len(self._deployment.stations)
        if has_grown and (problem := beyond_limits(self._all.values())):
            raise ScenarioError(problem)
        before, settings = self._deployment.stations, self._deployment.settings
        gateways = sum(map(self._deployment.is_gateway, self._all.values()))
        if has_grown and gateways >= 1 << ZONE_BITS and len(self._all) - gateways > settings.zone_nodes:
            raise ScenarioError(
                f"a mesh of zones takes {(1 << ZONE_BITS) - 1} gateways, counting the retired: "
                "give a new device the id and the credentials of the one that it replaces"
            )
        if (problem := too_crowded(self._all.values(), settings)) and not too_crowded(before, settings):
            raise ScenarioError(problem)
        changed = [each for each in self.stations.values() if each != self._before.get(each.node)]
        return as_lookup(changed, list(self.tables.values()))

    def add(self, node: int, kind: str, point: tuple[int, int], cells: Mapping[str, str] = {}) -> None:
        if kind not in (kinds := ["relay", GATEWAY, *self._deployment.settings.tables, *self.tables]):
            raise ScenarioError(f"kind must be one of {', '.join(kinds)}, not {kind!r}")
        static = dict.fromkeys(self._all[BASE].static) | self._typed(cells)
        self._enrol(Station(node, kind, *point, static))

    def move(self, node: int, point: tuple[int, int] | None, cells: Mapping[str, str] = {}) -> None:
        station = self._present(node)
        x, y = point or (station.x, station.y)
        self._note(replace(station, x=x, y=y, static={**station.static, **self._typed(cells)}))

    def retire(self, node: int) -> None:
        if node == BASE:
            raise ScenarioError(f"node {BASE} cannot be retired or replaced: give its files to the new one")
        self._note(replace(self._known(node), is_absent=True))

    def replace(self, node: int, by: int) -> None:
        """By one with another id, of the same kind and in the same place."""
        if node == by:
            raise ScenarioError(f"if the new node is also {node}, record only its battery")
        self._enrol(replace(self._known(node), node=by, is_absent=False, fitted_ms=0, fitted_j=0))
        self.retire(node)

    def fit_battery(self, node: int, joules: int | None = None) -> None:
        if node == BASE or (station := self._present(node)).kind == GATEWAY:
            raise ScenarioError(f"node {node} has mains power")
        self._note(replace(station, fitted_ms=self._now_ms, fitted_j=joules or station.fitted_j))

    def add_table(self, table: Table) -> None:
        tables = {**self._deployment.settings.tables, **self.tables}
        if tables.get(table.name) == table:
            return
        if table.name.lower() in map(str.lower, [FLEET, *tables, *self._deployment.lookups]):
            raise ScenarioError(f"there is already a table named {table.name}")
        if len(tables) >= MOST_TABLES:
            raise ScenarioError(f"a deployment has {MOST_TABLES} sensor tables at most")
        taken = set(map(str.lower, self._all[BASE].static))
        if clash := next((column.name for column in table.columns if column.name.lower() in taken), None):
            raise ScenarioError(f"the nodes already have a column named {clash}")
        self.tables[table.name] = table

    def _enrol(self, station: Station) -> None:
        if not 0 < station.node <= MAX_NODE_ID:
            raise ScenarioError(f"a node's id must be from 1 to {MAX_NODE_ID:,}")
        if not (known := self._all.get(station.node)):
            self._note(replace(station, fitted_ms=self._now_ms))
        elif replace(known, fitted_ms=0, fitted_j=0) != station:
            how = "was retired, and no id is used twice" if known.is_absent else "exists already"
            raise ScenarioError(f"node {station.node} {how}. The highest id so far is {max(self._all)}")

    def _note(self, station: Station) -> None:
        known, range_m = self._all.get(station.node), self._deployment.settings.radio.range_m
        if station.kind != GATEWAY and (not known or (known.x, known.y) != (station.x, station.y)):
            away_m = min(math.hypot(each.x - station.x, each.y - station.y) for each in self._all.values())
            if away_m > FARTHEST_RANGES * range_m:
                problem = f"node {station.node} would be {away_m:,.0f} m from any other"
                raise ScenarioError(f"{problem}, and radios reach {range_m:,.0f} m")
        if known != station:
            self._all[station.node] = self.stations[station.node] = station

    def _known(self, node: int) -> Station:
        if node not in self._all:
            raise ScenarioError(f"there is no node {node}")
        return self._all[node]

    def _present(self, node: int) -> Station:
        if (station := self._known(node)).is_absent:
            raise ScenarioError(f"node {node} has been retired")
        return station

    def _typed(self, cells: Mapping[str, str]) -> dict[str, StaticValue]:
        names = self._all[BASE].static.keys()
        if unknown := cells.keys() - names:
            raise ScenarioError(
                f"the nodes have no column {min(unknown)!r}, only: {', '.join(names) or 'none'}"
            )
        return {name: self._cell(name, text.strip()) for name, text in cells.items()}

    def _cell(self, name: str, text: str) -> StaticValue:
        """A column keeps its type, or queries would change their meaning."""
        if not "".join(text.split()).isprintable():
            raise ScenarioError(f"{name} has a character that cannot be shown: {text!r}")
        fleet = self._deployment.fleet
        kind = type_of(each.static[name] for each in (*fleet.first, *(s for _, s in fleet.changes)))
        if not text or (kind in (None, "text") and name != "battery_j"):
            return text or None
        value = typed([text, "0.5" * (kind == "decimal")])[0]
        if type_of([value]) != (kind or "integer") or first_rounded([text], [value]) is not None:
            raise ScenarioError(
                f"{name} is a column of type {kind or 'integer'}, and {text!r} does not fit it"
            )
        if name == "battery_j" and float(text) <= 0:
            raise ScenarioError("battery_j must be positive")
        return value
