"""What an operator can ask of the base: admit, drop, pause, resume and replace queries, explain them,
and see the state of the mesh. Answers are plain data. A change is durable before it is confirmed.
"""

from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.catalogue import Catalogue, Entry
from meshjoin.base.steering import Steering
from meshjoin.base.store import QueryRecord, Store
from meshjoin.deployment import Deployment
from meshjoin.planner import explain
from meshjoin.planner.admission import objections, season_days, season_traffic
from meshjoin.planner.demand import expected_demands
from meshjoin.planner.energy import spread_mj
from meshjoin.planner.mesh import NO_PARENT
from meshjoin.planner.placement import Situation, place
from meshjoin.planner.rounds import longest_round_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.query.model import QueryError
from meshjoin.query.statements import statement_name

FORECAST_AFTER_MS = 600_000  # of measured drain, before it is worth a warning


class Decision(NamedTuple):
    query: str
    admitted: bool
    reason: str | None = None
    warning: str | None = None


class NoSuchQuery(LookupError):
    """No query of that name is in a state that allows what was asked."""


class Desk:
    def __init__(
        self, deployment: Deployment, store: Store, catalogue: Catalogue, steering: Steering
    ) -> None:
        self._deployment = deployment
        self._store = store
        self._catalogue = catalogue
        self._steering = steering

    def submit(
        self, now_ms: int, sql: str, submitted_ms: int | None = None, replace: bool = False
    ) -> Decision:
        """Submitting a running query again changes nothing. With `replace`, a running query of the same
        name owes every window that starts before the new one's first, or goes on if that is refused."""
        catalogue = self._catalogue
        record = self._record(sql, now_ms if submitted_ms is None else submitted_ms)
        known = catalogue.latest(record.name)
        running = known if known and known.admitted and known.dropped_ms is None else None
        if running and running.sql.strip() == sql.strip():
            return Decision(running.name, True, None, running.warning)
        if running and not replace:
            return Decision(
                record.name, False, f"a query named {running.name} is already running: drop or replace it"
            )
        record, entry = self._judge(record, running)
        with self._store.transaction():
            if entry and running:
                old = catalogue.entry(running.id).join.query
                last_start_ms = (entry.next_start_ms - 1) // old.advance_ms * old.advance_ms
                catalogue.update(running._replace(dropped_ms=last_start_ms + old.size_ms))
            catalogue.add(record, entry)
            if entry and record.submitted_ms < now_ms:
                self._shorten_rounds(now_ms)
        return Decision(record.name, record.admitted, record.reason, record.warning)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None, paused: bool = False) -> None:
        """Windows that have already ended are still reported and revised."""
        dropped_ms = now_ms if dropped_ms is None else dropped_ms
        latest = self._admitted(name)
        with self._store.transaction():
            for record in self._catalogue.records:
                if record.admitted and record.name == latest.name:
                    until_ms = dropped_ms if record.dropped_ms is None else min(record.dropped_ms, dropped_ms)
                    self._catalogue.update(
                        record._replace(dropped_ms=until_ms, paused=paused and record is latest)
                    )

    def resume(self, now_ms: int, name: str) -> Decision:
        """A paused query has freed its budget, so it must be admitted again."""
        record = self._admitted(name)
        if record.dropped_ms is not None and not record.paused:
            raise NoSuchQuery(f"{name} was dropped, not paused")
        return self.submit(now_ms, record.sql)

    def preview(self, now_ms: int, sql: str) -> dict[str, Any]:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self._record(sql, now_ms)
        known = self._catalogue.latest(record.name)
        record, entry = self._judge(record, known)
        decision = Decision(record.name, record.admitted, record.reason, record.warning)._asdict()
        try:
            return decision | self._plan(entry or self._catalogue.draft(record), known)
        except QueryError as error:
            return decision | {
                "error": {"problem": error.problem, "line": error.line, "column": error.column}
            }

    def explain(self, name: str) -> dict[str, Any]:
        """The plan that is running, with what was expected of it and what has been measured."""
        record, steering = self._admitted(name), self._steering
        entry = self._catalogue.entry(record.id)
        described = Decision(record.name, True, None, record.warning)._asdict() | self._plan(entry, record)
        if measured := steering.usage.measured.get(entry.join):
            cells = [cell for cell in steering.siting.cells.values() if entry.join in cell.joins]
            described["place"] = cells[0].shape.value if cells else self._place_at_base()
            described["cells"] = explain.describe_cells(self._deployment, cells)
            described["measured"] = {
                "operands": explain.describe_operands(self._deployment, measured),
                "places": explain.price_places(steering.mesh, measured, steering.rollout.round_ms),
            }
        return described

    def status(self, now_ms: int) -> dict[str, Any]:
        """The mesh as the base knows it, which is only what has come over the air."""
        deployment, steering = self._deployment, self._steering
        days = steering.batteries.days_left(now_ms)
        weakest, settings = int(days.argmin()), deployment.settings
        warnings = []
        short = days[weakest] + now_ms / 86_400_000 < settings.season_days
        if short and now_ms > settings.warmup_ms + FORECAST_AFTER_MS:
            warnings.append(
                f"at the drain measured so far, node {deployment.stations[weakest].node} has "
                f"{days[weakest]:.0f} days left, and will not last the season of {settings.season_days:g}"
            )
        return {
            "now_ms": now_ms,
            "strategy": steering.strategy.value,
            "commissioned": steering.rollout.commissioned,
            "round_ms": steering.rollout.round_ms,
            "days_left": round(float(days[weakest]), 4),
            "weakest_node": deployment.stations[weakest].node,
            "warnings": warnings,
            "cells": explain.describe_cells(deployment, list(steering.siting.cells.values())),
            "nodes": self._nodes(now_ms, days),
        }

    def _nodes(self, now_ms: int, days: np.ndarray) -> list[dict[str, Any]]:
        steering, stations = self._steering, self._deployment.stations
        rollout, reach = steering.rollout, steering.reach
        radio_mw, used_j = steering.batteries.radio_mw(now_ms), steering.batteries.used_j(now_ms)
        away, sending = (
            reach.out_of_reach(now_ms) >= 0,
            steering.outlook.seen_ms > now_ms - 2 * rollout.round_ms,
        )
        return [
            {
                "node": station.node,
                "parent": None if rollout.parent[i] == NO_PARENT else stations[rollout.parent[i]].node,
                "state": "unreachable" if away[i] else "doubted" if reach.doubted[i]
                else "dormant" if rollout.bands[i] is None else "sending" if sending[i] else "quiet",
                "band": rollout.bands[i],
                "heard_ms": int(reach.heard_ms[i]) if reach.heard_ms[i] >= 0 else None,
                "radio_mw": round(float(radio_mw[i]), 4),
                "battery_j": round(max(0.0, self._deployment.battery_j(station) - float(used_j[i])), 1),
                "days_left": round(float(days[i]), 1),
            }
            for i, station in enumerate(stations) if i
        ]  # fmt: skip

    def _shorten_rounds(self, now_ms: int) -> None:
        """A query that had to wait for the base may owe a window before the round under way would end."""
        rollout, queries = self._steering.rollout, [entry.join.query for entry in self._catalogue.owing]
        round_ms = min(rollout.round_ms, longest_round_ms(self._deployment.settings, queries))
        rollout.set_bands(now_ms, rollout.bands, round_ms)
        rollout.save()

    def _record(self, sql: str, submitted_ms: int) -> QueryRecord:
        number = len(self._catalogue.records) + 1
        return QueryRecord(
            number, statement_name(sql) or f"statement_{number}", sql, False, None, None, submitted_ms
        )

    def _judge(self, record: QueryRecord, instead_of: QueryRecord | None) -> tuple[QueryRecord, Entry | None]:
        try:
            entry = self._catalogue.draft(record)
        except QueryError as error:
            return record._replace(reason=str(error)), None
        found = objections(self._steering.mesh, [e.profile for e in (*self._others(instead_of), entry)])
        strict = self._deployment.settings.must_last_season and self._steering.strategy == Strategy.AUTO
        if binding := [objection.reason for objection in found if strict or objection.budget == "memory"]:
            return record._replace(reason=". ".join(binding)), None
        return record._replace(admitted=True, warning=". ".join(o.reason for o in found) or None), entry

    def _plan(self, entry: Entry, instead_of: QueryRecord | None) -> dict[str, Any]:
        deployment, mesh = self._deployment, self._steering.mesh
        others = [other.profile for other in self._others(instead_of)]
        days = []
        for profiles in (others, [*others, entry.profile]):
            traffic, round_ms = season_traffic(mesh, profiles)
            days.append(round(float(season_days(mesh, spread_mj(mesh, traffic), round_ms).min()), 1))
        [demand] = expected_demands([entry.profile], mesh.size)
        cells, strategy = [], self._steering.strategy
        if strategy == Strategy.AUTO or strategy.shape:
            cells = place(mesh, [demand], Situation(lambda _: round_ms, strategy.shape))
        return {
            "sql": entry.record.sql,
            "place": cells[0].shape.value if cells else self._place_at_base(),
            "cells": explain.describe_cells(deployment, cells),
            "pairs": len(entry.join.left),
            "round_ms": round_ms,
            "operands": explain.describe_operands(deployment, demand),
            "places": explain.price_places(mesh, demand, round_ms),
            "season_days_without": days[0],
            "season_days_with": days[1],
        }

    def _place_at_base(self) -> str:
        strategy = self._steering.strategy
        return strategy.value if strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY) else explain.BOUNDS

    def _others(self, instead_of: QueryRecord | None) -> list[Entry]:
        return [
            entry for entry in self._catalogue.running if not instead_of or entry.record.id != instead_of.id
        ]

    def _admitted(self, name: str) -> QueryRecord:
        record = self._catalogue.latest(name)
        if record is None or not record.admitted:
            raise NoSuchQuery(f"there is no query named {name}")
        return record
