"""The fleet: the stations that were first installed, and what operators have changed since.

A station is never taken off the list, and new ones go at its end. So an index means the same station in every
reading and proof that was ever stored. A node's id is never given to another kind of node, for the same
reason.

Like a lookup table, the fleet has versions, and a query is bound for good to the one that it was admitted
with.
"""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from decimal import ROUND_HALF_UP, Decimal, InvalidOperation
from functools import cached_property

from meshjoin.base.errors import FleetRefused
from meshjoin.base.store import Edit, FleetChange
from meshjoin.deployment import ABSENT, BASE, STATIC_PRECISION, STATIC_SCALE, Deployment, StaticValue, Station


@dataclass(frozen=True)
class Fleet:
    """One version. Nodes are named by id."""

    installed: Deployment
    stations: Mapping[int, Station]  # in order, each as it is now, or was when it was retired
    retired: frozenset[int] = frozenset()
    fitted_ms: Mapping[int, int] = field(default_factory=dict)  # when a node last got a new battery
    capacity_j: Mapping[int, float] = field(default_factory=dict)  # of that battery, if it was stated
    change: FleetChange | None = None
    before: "Fleet | None" = field(default=None, repr=False, compare=False)

    @classmethod
    def of(cls, installed: Deployment, changes: Iterable[FleetChange] = ()) -> "Fleet":
        fleet = cls(installed, {station.node: station for station in installed.stations})
        for change in changes:
            fleet = fleet.after(change)
        return fleet

    @property
    def version(self) -> int:
        return self.change.version if self.change else 0

    @cached_property
    def deployment(self) -> Deployment:
        """Every station that there has been, since windows that are still open may need any of them."""
        if not self.change:
            return self.installed
        stations = (
            replace(s, static={**s.static, "battery_j": Decimal(str(self.capacity_j[node]))})
            if node in self.capacity_j
            else s
            for node, s in self.stations.items()
        )
        return replace(self.installed, stations=tuple(stations), installed=self.installed.stations)

    def after(self, change: FleetChange) -> "Fleet":
        """Raises FleetRefused."""
        fleet = self
        for edit in change.edits:
            fleet = fleet._edited(edit, change.recorded_ms)
        return replace(fleet, change=change, before=self)

    def versions(self) -> Iterator["Fleet"]:
        """From this one back to the first."""
        fleet: Fleet | None = self
        while fleet:
            yield fleet
            fleet = fleet.before

    def at(self, start_ms: int) -> "Fleet":
        """The version of the windows that start then."""
        return next(f for f in self.versions() if not f.change or f.change.from_ms <= start_ms)

    def of_query(self, query_id: int) -> "Fleet":
        return next(f for f in self.versions() if not f.change or f.change.first_query_id <= query_id)

    def first_ms_of(self, node: int) -> int:
        """When it first came into service."""
        return min(f.change.from_ms if f.change else 0 for f in self.versions() if node in f.stations)

    def as_it_was(self, then: "Fleet") -> Deployment:
        """What a query of that version sees, in this version's list. Whoever was not in service is ABSENT.

        Those that came later are blank, so that they change nothing about how the query is planned."""
        if not self.change:
            return self.installed
        stations = (then.stations.get(node) or Station(node, ABSENT, 0, 0) for node in self.stations)
        seen = (replace(s, kind=ABSENT) if s.node in then.retired else s for s in stations)
        return replace(self.installed, stations=tuple(seen))

    def _edited(self, edit: Edit, now_ms: int) -> "Fleet":
        if edit.action == "add":
            return self._added(edit, Station(edit.node, edit.kind or "", 0, 0), now_ms)
        if edit.node == BASE:
            raise FleetRefused(f"node {BASE} is the base, which cannot be changed")
        if edit.node not in self.stations:
            raise FleetRefused(f"there is no node {edit.node}")
        if edit.node in self.retired:
            raise FleetRefused(f"node {edit.node} has been retired")
        station, without_it = self.stations[edit.node], replace(self, retired=self.retired | {edit.node})
        if edit.action == "move":
            return replace(self, stations={**self.stations, edit.node: self._placed(station, edit)})
        if edit.action == "replace":
            if edit.by is None or edit.by == edit.node:
                raise FleetRefused(f"node {edit.node} must be replaced by a node with another id")
            return without_it._added(edit, replace(station, node=edit.by), now_ms)
        return (
            without_it if edit.action == "retire" else self._with_battery(edit.node, edit.battery_j, now_ms)
        )

    def _added(self, edit: Edit, station: Station, now_ms: int) -> "Fleet":
        node, kinds = station.node, [*self.installed.settings.tables, "relay"]
        if node in self.stations and node not in self.retired:
            raise FleetRefused(f"node {node} is in service already")
        if station.kind not in kinds:
            raise FleetRefused(f"a node's kind must be one of {', '.join(kinds)}")
        if node in self.stations and self.stations[node].kind != station.kind:
            raise FleetRefused(f"node {node} was of the kind {self.stations[node].kind}: use another id")
        stations = {**self.stations, node: self._placed(station, edit)}
        fleet = replace(self, stations=stations, retired=self.retired - {node})
        return fleet._with_battery(node, edit.battery_j, now_ms)

    def _with_battery(self, node: int, capacity_j: float | None, now_ms: int) -> "Fleet":
        capacities_j = {**self.capacity_j, node: capacity_j} if capacity_j else self.capacity_j
        return replace(self, fitted_ms={**self.fitted_ms, node: now_ms}, capacity_j=capacities_j)

    def _placed(self, station: Station, edit: Edit) -> Station:
        """The columns and their types stay as they were installed, or a running query might lose its
        meaning."""
        types, given = _column_types(self.installed), edit.static or {}
        if unknown := given.keys() - types.keys():
            known = ", ".join(types) or "none"
            raise FleetRefused(f"stations have no column {min(unknown)}. Those that can be set are: {known}")
        static = dict.fromkeys(types) | dict(station.static)
        static |= {name: _typed(name, value, types[name]) for name, value in given.items()}
        x, y = station.x if edit.x is None else edit.x, station.y if edit.y is None else edit.y
        return replace(station, x=x, y=y, static=static)


def _column_types(deployment: Deployment) -> dict[str, type]:
    """A column that holds only NULL is one of text. A battery's size has an edit of its own."""
    cells = [cell for station in deployment.stations for cell in station.static.items()]
    types = {name: str for name, _ in cells} | {
        name: type(value) for name, value in cells if value is not None
    }
    return {name: kind for name, kind in types.items() if name != "battery_j"}


def _typed(name: str, value: object, kind: type) -> StaticValue:
    if value is None or value == "":
        return None
    if kind is str:
        return str(value)
    try:
        number = Decimal(str(value)).quantize(Decimal(1).scaleb(-STATIC_SCALE), ROUND_HALF_UP)
        if abs(number) < 10 ** (STATIC_PRECISION - STATIC_SCALE) and (kind is Decimal or number % 1 == 0):
            return kind(number)
    except InvalidOperation:
        pass
    raise FleetRefused(
        f"{name} must be {'a whole' if kind is int else 'a'} number, and {value!r} will not do"
    )
