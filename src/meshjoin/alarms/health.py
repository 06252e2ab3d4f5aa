"""The rules that are always there: about the mesh, and about the alarms themselves.

The base's health is looked at every half minute, and each look is treated as a window. So these alarms are
raised, held while nothing is known, and cleared just as a query's are.
"""

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from meshjoin.alarms.model import Alarm, Key, Place, Rule
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.tracker import Window
from meshjoin.base.overview import DAY_MS, FORECAST_AFTER_MS, READING_FRESH_MS
from meshjoin.deployment import Settings

LOOK_EVERY_MS = 30_000
LONGEST_GAP_MS = 600_000  # between two looks that count as being in a row
LONGEST_SILENCE_MS = 2 * READING_FRESH_MS  # even a dormant node has missed two reports by then
LEAST_DAYS = 14  # of battery, whatever the season: the time that it takes to send someone out


def _rule(place: str, severity: str, raise_after: int, clear_after: int, **more: str) -> Rule:
    counts = {"raise_after": raise_after, "clear_after": clear_after}
    return Rule.model_validate({"query": "health", "place": [place], "severity": severity, **counts, **more})


RULES = {
    "silent_node": _rule("node", "moderate", 4, 2, value=""),
    "dead_sensor": _rule("node", "moderate", 4, 2, value=""),
    # A forecast swings with the weather, so it must hold for ten minutes, and be gone for an hour.
    "low_battery": _rule("node", "minor", 20, 120, value="left", unit="days", worst="lowest"),
    "stopped_query": _rule(
        "rule",
        "severe",
        4,
        1,
        value="",
        instruction="This rule raises and clears nothing until its query runs.",
    ),
    "failing_channel": _rule(
        "channel", "severe", 4, 1, value="", instruction="Messages to this channel are waiting in the outbox."
    ),
}


class Health(NamedTuple):
    """One look."""

    now_ms: int
    nodes: Collection[Mapping[str, Any]]  # as in the base's status
    blind_rules: Collection[str]
    failing_channels: Collection[str]


class HealthGeography:
    def __init__(self, rule: Rule, gazetteer: Gazetteer) -> None:
        [self._column], self._gazetteer = rule.place, gazetteer

    def place(self, window: Window, key: Key) -> Place:
        if self._column == "node":
            return self._gazetteer.place({"node": key[0]}, ["node"])
        return Place(key={self._column: key[0]}, name=f"{self._column} {key[0]}")

    def sources(self, window: Window, key: Key) -> frozenset[int]:
        return frozenset(node for node in key if isinstance(node, int))


def windows_of(health: Health, settings: Settings, silent: Mapping[Key, Alarm]) -> dict[str, Window]:
    """For each rule. `silent` are the open alarms of `silent_node`."""
    now_ms, nodes = health.now_ms, {node["node"]: node for node in health.nodes}
    start_ms = now_ms - now_ms % LOOK_EVERY_MS

    def window(matches: Mapping[Any, float | None], unknown: Collection[int] = ()) -> Window:
        by_key: dict[Key, float | None] = {(place,): value for place, value in matches.items()}
        return Window(start_ms, now_ms, start_ms + LONGEST_GAP_MS, by_key, frozenset(unknown))

    def is_silent(node: Mapping[str, Any]) -> bool:
        return node["state"] == "unreachable" or now_ms - (node["heard_ms"] or now_ms) > LONGEST_SILENCE_MS

    # A base that has restarted, or seen an area return, takes nodes on trust. An alarm must hear them.
    since_ms = {alarm.key[0]: alarm.since_ms for alarm in silent.values()}
    unheard = [n for n, node in nodes.items() if (node["heard_ms"] or -1) < since_ms.get(n, -1)]
    has_forecast = now_ms > settings.warmup_ms + FORECAST_AFTER_MS
    needed_days = max(settings.season_days - now_ms / DAY_MS, LEAST_DAYS) if has_forecast else 0
    return {
        "silent_node": window({n: None for n, node in nodes.items() if is_silent(node)}, unheard),
        "dead_sensor": window(
            {n: None for n, node in nodes.items() if node["sensor"] == "no readings"},
            [n for n, node in nodes.items() if node["sensor"] == "unknown"],
        ),
        "low_battery": window(
            {n: node["days_left"] for n, node in nodes.items() if node["days_left"] < needed_days}
        ),
        "stopped_query": window(dict.fromkeys(health.blind_rules)),
        "failing_channel": window(dict.fromkeys(health.failing_channels)),
    }
