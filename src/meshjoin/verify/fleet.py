"""The fleet that each version of a query ran on, worked out from the scenario and the run's fleet.json.

The scenario lists every node that exists. So one that the operators first mention by adding it was lying
spare until then, and one that the scenario does not list cannot be judged.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from decimal import Decimal
from typing import Any

from meshjoin.deployment import ABSENT, Deployment, StaticValue, Station
from meshjoin.scenario.model import ScenarioError

Change = Mapping[str, Any]


def fleet_after(deployment: Deployment, changes: Sequence[Change], made: int) -> Deployment:
    """When so many of the changes had been made. The stations that were not in service are ABSENT."""
    stations, first_mention = {station.node: station for station in deployment.stations}, dict[int, str]()
    for edit in (edit for change in changes for edit in change["edits"]):
        first_mention.setdefault(edit["node"], edit["action"])
        first_mention.setdefault(edit.get("by", edit["node"]), "add")
    if strangers := first_mention.keys() - stations.keys():
        raise ScenarioError(
            f"node {min(strangers)} was added to the fleet, but the scenario has no such node"
        )
    absent = {node for node, action in first_mention.items() if action == "add"}
    for edit in (edit for change in changes[:made] for edit in change["edits"]):
        action, old = edit["action"], stations[edit["node"]]
        if action in ("retire", "replace"):
            absent.add(old.node)
        if action in ("add", "move", "replace"):
            node = edit.get("by", old.node)
            static = dict.fromkeys(old.static) if action == "add" else dict(old.static)
            static |= {name: _cell(deployment, name, value) for name, value in edit.get("static", {}).items()}
            stations[node] = Station(node, old.kind, edit.get("x", old.x), edit.get("y", old.y), static)
            absent.discard(node)
    seen = (
        replace(station, kind=ABSENT) if node in absent else station for node, station in stations.items()
    )
    return replace(deployment, stations=tuple(seen))


def _cell(deployment: Deployment, name: str, value: object) -> StaticValue:
    if value in (None, ""):
        return None
    kinds = {type(station.static[name]) for station in deployment.stations}
    if Decimal in kinds:
        return Decimal(str(value)).quantize(Decimal("0.001"), "ROUND_HALF_UP")
    return int(Decimal(str(value))) if int in kinds else str(value)
