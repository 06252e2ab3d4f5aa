"""Trials of alarms against what each rule was meant for: see `lab.hazards`.

Three gauges and a probe go through drawn weather, under rules that have a hazard and, most of them, a trap.
The base runs the SQL. The judge runs only the hazard, over the true readings, and knows nothing of alarms'
code. It finds an all-clear while the hazard held, a visible hazard with no alarm, and an alarm that stays
open through the final calm.
"""

import tempfile
import time
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from random import Random

import numpy as np

from meshjoin.alarms import records
from meshjoin.alarms.model import Event
from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.hazards import CALM, Intent, Weather, draw_intent
from meshjoin.lab.swarm import Outcome
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace

PERIOD_MS, WINDOW_MS, START_MS, CALM_MS, END_MS = 10_000, 30_000, 240_000, 1_080_000, 1_380_000
TABLE_MS = 180_000  # within which a table that is loaded is in force
RULES, GAUGES, PROBE = 6, (1, 2, 3), 4
LEVELS = {
    "mm": (0, 0, 1, 3, 7, 9, 9, 12, 18, 30, 70),
    "flag": (0, 0, 0, 0, 1),
    "saturation": (0, 30, 60, 85, 97, 97, 101),
}
TABLES = {
    "rain": Table("rain", PERIOD_MS, 1, (Column("mm", 5, 1), Column("flag", 4, 0))),
    "soil": Table("soil", PERIOD_MS, 1, (Column("saturation", 5, 1),)),
}
STATIONS = (
    Station(0, "base", 0, 0, {"valley": None}),
    *(Station(node, "rain", 150, 20 * node, {"valley": 1 + node // 3}) for node in GAUGES),
    Station(PROBE, "soil", 150, 0, {"valley": None}),
)


def run_intent_seed(seed: int, keep: Path | None = None) -> Outcome:
    """`keep` is a folder for its run."""
    began_s, outcome = time.monotonic(), Outcome(seed, False, f"--intents --seed {seed}", (), 0, 0, 0)
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        try:
            trial = _Trial(seed, keep or Path(scratch))
            raised = sum(each.change == "raised" for each in trial.events)
            outcome = replace(
                outcome, problems=(*trial.problems(),), windows=len(trial.ends_ms),
                summary=f"{outcome.summary}. {raised} alarms",
            )  # fmt: skip
        except Exception:
            outcome = replace(outcome, problems=(traceback.format_exc(),))
    return replace(outcome, took_s=time.monotonic() - began_s)


class _Trial:
    def __init__(self, seed: int, folder: Path) -> None:
        dice = Random(f"intents {seed}")
        changes_ms = range(START_MS + 4 * WINDOW_MS, CALM_MS - 2 * TABLE_MS, WINDOW_MS)
        self._intents = [
            draw_intent(dice, f"rule{n}", dice.choice(changes_ms), CALM_MS) for n in range(RULES)
        ]
        self._true = {node: _trace(dice, node) for node in (*GAUGES, PROBE)}
        skipping = dice.choice((0, 0, 0.05))
        kept = {node: [dice.random() >= skipping for _ in each.ts] for node, each in self._true.items()}
        self._taken = {node: Trace(e.ts[kept[node]], e.values[kept[node]]) for node, e in self._true.items()}
        self._play(seed, folder)

    def _play(self, seed: int, folder: Path) -> None:
        intents, window = self._intents, f"WINDOW TUMBLING (SIZE {WINDOW_MS // 1000} SECONDS)"
        settings = Settings("intents", TABLES, START_MS, END_MS, must_last_season=False)
        deployment = Deployment(settings, STATIONS, lookups={e.table: e.rows for e in intents if e.rows})
        queries = tuple(
            ScheduledQuery(e.name, f"CREATE QUERY {e.name} AS {e.select} {window}") for e in intents
        )
        scenario = Scenario(folder, deployment, seed, frozenset(), queries, (), None, self._taken)
        simulation = Simulation(scenario, folder / "run", "auto", seed)
        try:
            simulation.run_until(START_MS)
            for each in intents:
                simulation.base.alarms.set_rule(START_MS, each.name, each.rule)
            loads = [(at_ms, each.table, rows) for each in intents for at_ms, rows in each.loads]
            for at_ms, table, rows in sorted(loads, key=lambda load: load[:2]):
                simulation.run_until(at_ms)
                if reason := simulation.base.catalog_api.load_table(at_ms, table, rows).reason:
                    raise ValueError(reason)
            simulation.run_until(END_MS + WINDOW_MS)
        finally:
            simulation.finish()
        with (published := Published(simulation.store_path, deployment)).visit():
            self.events: list[Event] = published.read(lambda db: records.events(db, 0, 1 << 40))
            self.ends_ms = {each.report: each.window_end for each in published.reports(limit=1 << 40)}

    def problems(self) -> Iterator[str]:
        for intent in self._intents:
            [column] = intent.rule.place
            cells = {node: node if column == "node" else STATIONS[node].static[column] for node in GAUGES}
            for cell in sorted({*cells.values()}, key=str):
                own = [
                    e for e in self.events if (e.alarm.rule, e.alarm.place) == (intent.name, {column: cell})
                ]
                for problem in self._judged(intent, [node for node in GAUGES if cells[node] == cell], own):
                    yield f"{problem}: {column} {cell} of {intent}"

    def _judged(self, intent: Intent, nodes: Sequence[int], events: Sequence[Event]) -> Iterator[str]:
        for event in (each for each in events if each.change == "cleared"):
            last_ms = self.ends_ms[event.report or 0]
            if (
                len(nodes) > 1
                and intent.change_ms < event.alarm.since_ms
                and last_ms <= intent.spoilt_until_ms + TABLE_MS
            ):
                continue  # that alarm never had the gauge which the table lacks, as under a watch list
            for end_ms in range(last_ms, last_ms - intent.rule.clear_after * WINDOW_MS, -WINDOW_MS):
                if intent.holds(self._weather(nodes, end_ms, fills=True), end_ms, TABLE_MS):
                    yield f"false all-clear, in the window to {end_ms}"
        alarms = {each.alarm.alarm: each.alarm for each in events}.values()
        for end_ms in range(START_MS + WINDOW_MS, END_MS + 1, WINDOW_MS):
            weather = self._weather(nodes, end_ms, fills=False)
            is_seen = intent.holds(weather, end_ms, TABLE_MS) and not intent.may_hide(
                weather, end_ms, TABLE_MS
            )
            if is_seen and not any(each.since_ms <= end_ms <= each.last_match_ms for each in alarms):
                yield f"missed flood, in the window to {end_ms}"
        for each in (each for each in alarms if each.ended_ms is None):
            yield f"open for good, because {each.unknown_because}"

    def _weather(self, nodes: Sequence[int], end_ms: int, fills: bool) -> Weather:
        """If it `fills` them, a skipped sample is as it truly was, though no worse than those around it."""

        def read(node: int) -> np.ndarray:
            true, taken = self._true[node], self._taken[node]
            own = _between(taken, end_ms - WINDOW_MS, end_ms)
            if not (fills and len(around := _between(taken, end_ms - 2 * WINDOW_MS, end_ms))):
                return own
            return _between(true, end_ms - WINDOW_MS, end_ms).clip(around.min(axis=0), around.max(axis=0))

        rain = np.concatenate([*map(read, nodes)])
        return Weather(rain[:, 0] / 10, rain[:, 1], read(PROBE)[:, 0] / 10)


def _between(trace: Trace, start_ms: int, end_ms: int) -> np.ndarray:
    return trace.values[slice(*trace.ts.searchsorted([start_ms, end_ms]))]


def _trace(dice: Random, node: int) -> Trace:
    """Rain jumps or drifts from level to level. It begins and ends in a calm that no hazard has."""
    ts, columns = np.arange(700 * node, END_MS + 200_000, PERIOD_MS), []
    for column in TABLES[STATIONS[node].kind].columns:
        times_ms, levels = [START_MS], [CALM[column.name]]
        while (at_ms := times_ms[-1] + dice.randrange(30_000, 200_000, 10_000)) < CALM_MS - 120_000:
            times_ms += at_ms, at_ms + (dice.choice((1, 1, 50_000, 120_000)) if column.name == "mm" else 1)
            levels += levels[-1], dice.choice(LEVELS[column.name])
        series = np.interp(ts, [*times_ms, CALM_MS, CALM_MS + 1], [*levels, levels[-1], CALM[column.name]])
        noise = [dice.randrange(5) * column.scale for _ in ts]
        columns.append(np.round(series * 10**column.scale) + noise)
    return Trace(ts, np.array(columns, np.int32).T)
