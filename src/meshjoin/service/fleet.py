"""Adds and retires nodes, in the store. A base takes that up only as it starts."""

from collections.abc import Mapping
from dataclasses import replace

from meshjoin.base.catalog.fleet import FLEET, as_change, with_fleet
from meshjoin.deployment import BASE, MAX_NODE_ID, Deployment, StaticValue, Station, type_of
from meshjoin.planner.mesh import NO_PARENT
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.static_columns import typed
from meshjoin.store.store import Store, TableVersion


class Fleet:
    def __init__(self, described: Deployment, store: Store) -> None:
        self._described, self._store = described, store

    @property
    def deployment(self) -> Deployment:
        return with_fleet(self._described, self._store.table_versions())

    def add(self, node: int | None, kind: str, x: int, y: int, cells: Mapping[str, str]) -> Station:
        """By default, with the id after the highest. No id is ever used again."""
        deployment = self.deployment
        node = max(deployment.index_of) + 1 if node is None else node
        if node in deployment.index_of or not 0 < node <= MAX_NODE_ID:
            raise ScenarioError(f"a new node needs an id up to {MAX_NODE_ID:,} that has never been used")
        if kind not in (kinds := ["relay", *deployment.settings.tables]):
            raise ScenarioError(f"kind must be one of {', '.join(kinds)}, not {kind!r}")
        if unknown := cells.keys() - deployment.stations[0].static.keys():
            raise ScenarioError(f"the nodes have no column {min(unknown)!r}")
        static = {
            name: _cell(deployment, name, cells.get(name, "")) for name in deployment.stations[0].static
        }
        return self._commit(Station(node, kind, x, y, static))

    def retire(self, node: int) -> Station:
        deployment = self.deployment
        if node == BASE or node not in deployment.index_of:
            raise ScenarioError(f"there is no node {node} that could be retired")
        station = deployment.stations[deployment.index_of[node]]
        return station if station.is_absent else self._commit(replace(station, is_absent=True))

    def _commit(self, station: Station) -> Station:
        store = self._store
        with store.transaction():
            store.add_table(
                TableVersion(store.next_table_version, FLEET, store.written_ms, as_change([station]))
            )
            store.raise_catalog_version()
            if not station.is_absent and (parents := store.state("parents")):
                store.put_state("parents", [*parents, NO_PARENT])
            if not station.is_absent and (accounts := store.state("batteries")):
                store.put_state(
                    "batteries", [[*a, new] for a, new in zip(accounts, (0, 0, None), strict=True)]
                )
        return station


def _cell(deployment: Deployment, name: str, text: str) -> StaticValue:
    """A column keeps its type, or earlier windows' rows would change theirs."""
    kind = type_of(station.static[name] for station in deployment.stations) or "text"
    if not text or kind == "text":
        return text or None
    if type_of([value := typed([text, "0.5" * (kind == "decimal")])[0]]) != kind:
        raise ScenarioError(f"{name} is a column of type {kind}, and {text!r} is not")
    return value
