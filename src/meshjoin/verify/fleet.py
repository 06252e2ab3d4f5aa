"""Which of the scenario's nodes a query was about, where operators have changed the fleet.

The scenario says where the radios really are, and what they measure. What a node is *called* is the
operators' word: whether it is enrolled, and its place and static columns as a query sees them.
"""

from dataclasses import replace
from typing import Any

from meshjoin.deployment import Deployment, Lookup, Station
from meshjoin.verify.record import FLEET, Record


def stations_at(deployment: Deployment, record: Record, version: int) -> tuple[Station, ...]:
    """In the scenario's order. One that was not in the fleet then has no kind."""
    enrolled = deployment.index_of if record.first_fleet is None else set(record.first_fleet)
    fleet = {each.node: each for each in deployment.stations if each.node in enrolled}
    for entry in record.tables:
        if entry["name"] == FLEET and entry["version"] <= version:
            change = Lookup.of_json(entry["lookup"])
            for row in change.rows:
                cells: dict[str, Any] = dict(zip(change.columns, row, strict=True))
                static = {name: cells.get(name) for name in deployment.stations[0].static}
                kind = "" if cells["is retired"] else cells["kind"]
                fleet[cells["node"]] = Station(cells["node"], kind, cells["x"], cells["y"], static)
    return tuple(fleet.get(each.node) or replace(each, kind="") for each in deployment.stations)


def changed_tables(deployment: Deployment, record: Record) -> dict[int, set[str]]:
    """By version: those whose rows it has changed."""
    changed = {entry["version"]: {entry["name"]} for entry in record.tables}
    for version in [version for version, names in changed.items() if names == {FLEET}]:
        pairs = zip(*(stations_at(deployment, record, each) for each in (version - 1, version)), strict=True)
        changed[version] = {
            name for old, new in pairs if old != new for name in (FLEET, old.kind or new.kind)
        }
    return changed
