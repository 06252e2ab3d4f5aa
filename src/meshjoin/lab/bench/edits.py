"""Changes to a generated scenario, for the suites that need one thing under exact control."""

from dataclasses import dataclass, replace

import numpy as np

from meshjoin.scenario.generate.queries import READINGS, window_clause
from meshjoin.scenario.measurements import gathered
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.scenario.read import as_history

NOISE_VALUES = 30_000  # in tenths: about all that a column can hold
SNAPSHOTS = 60
WINDOW_S = 30


@dataclass(frozen=True)
class Asking:
    """These SELECTs, over tumbling windows, take the place of the scenario's queries."""

    selects: tuple[str, ...]

    def __call__(self, scenario: Scenario) -> Scenario:
        window = window_clause(WINDOW_S, WINDOW_S)
        queries = (
            ScheduledQuery(f"q{number}", f"CREATE QUERY q{number} AS {select} {window}")
            for number, select in enumerate(self.selects, start=1)
        )
        return replace(scenario, queries=tuple(queries))


@dataclass(frozen=True)
class Coincidences:
    """Every reading is a fresh random number, and the one query asks which, anywhere, are nearly equal.

    No filter and no band can keep such a reading at its source, and the selectivity is exact.
    """

    selectivity: float  # of pairs of readings

    def __call__(self, scenario: Scenario) -> Scenario:
        rng = np.random.default_rng(scenario.seed)
        readings = {
            node: Trace(
                trace.ts, rng.integers(NOISE_VALUES, size=trace.values.shape, dtype=np.int16).astype(np.int32)
            )
            for node, trace in scenario.readings.items()
        }
        tolerance = round((self.selectivity * NOISE_VALUES - 1) / 2) / 10
        select = f"SELECT {READINGS} FROM rain g JOIN soil p ON abs(g.mm - p.saturation) <= {tolerance:g}"
        return with_own_history(Asking((select,))(replace(scenario, readings=readings)))


@dataclass(frozen=True)
class Faster:
    """Every table is sampled this many times as often, and the weather is its own history.

    Each new reading copies one of the three nearest old ones, so the noise stays about as large.
    """

    times: int

    def __call__(self, scenario: Scenario) -> Scenario:
        settings, rng = scenario.deployment.settings, np.random.default_rng(scenario.seed)
        tables = {
            name: replace(t, period_ms=t.period_ms // self.times) for name, t in settings.tables.items()
        }
        deployment = replace(scenario.deployment, settings=replace(settings, tables=tables))
        readings = {}
        for node, trace in scenario.readings.items():
            period_ms = tables[deployment.stations[deployment.index_of[node]].kind].period_ms
            ts = np.arange(trace.ts[0] % period_ms, settings.finish_ms, period_ms)
            near = np.searchsorted(trace.ts, ts) + rng.integers(-1, 2, len(ts))
            readings[node] = Trace(ts, trace.values[np.clip(near, 0, len(trace.ts) - 1)])
        return with_own_history(replace(scenario, deployment=deployment, readings=readings))


def with_own_history(scenario: Scenario) -> Scenario:
    """The past season becomes snapshots of this run's weather, in no order: the season is like history."""
    deployment, settings = scenario.deployment, scenario.deployment.settings
    moments_ms = np.linspace(settings.warmup_ms, settings.duration_ms, SNAPSHOTS)
    np.random.default_rng(scenario.seed).shuffle(moments_ms)

    def snapshots(trace: Trace) -> Trace:
        return Trace(np.arange(SNAPSHOTS), trace.values[np.searchsorted(trace.ts, moments_ms)])

    history = {}
    for name, table in settings.tables.items():
        nodes = [station.node for station in deployment.stations if station.kind == name]
        history[name] = as_history(gathered(table, [(n, snapshots(scenario.readings[n])) for n in nodes]))
    return replace(scenario, deployment=replace(deployment, history=history))
