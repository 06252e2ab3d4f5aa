"""Trials of the desk: marks, archives and queries over reports, among a seed's ordinary faults.

An operator also changes a table, a text and the fleet. What it does hangs on what the base has answered, so
such a trial is replayed from its seed alone. `verify` judges the reports, and DuckDB the archive's files.
"""

import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import duckdb
import numpy as np

from meshjoin.base.archiving.files import FOLDER_NAME
from meshjoin.base.archiving.schedule import SHORTEST_MS, Schedule, floor_ms
from meshjoin.base.catalog import INSTALL_MS, NoSuchQuery
from meshjoin.base.fleet_change import carry_out
from meshjoin.base.marks import edits
from meshjoin.base.program import Base
from meshjoin.deployment import BASE, Hardware, Lookup
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.aim import with_faults
from meshjoin.lab.draw import NODES_PER_KM_OF_ROAD, clock_faults, draw_trial, with_drift
from meshjoin.lab.swarm import Outcome
from meshjoin.query.marks import Mark, marks_of
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Shape
from meshjoin.scenario.model import Scenario, ScheduledQuery
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.fleet_edits import Edits
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.verdict import verify

MOST_NODES, MOST_QUERIES = 16, 3
CATCHING_UP_MS = 900_000  # after which a source that is within reach must be home
MINUTES = "TUMBLING (SIZE 1 MINUTES)", "TUMBLING (SIZE 2 MINUTES)"
LONGER = "HOPPING (SIZE 6 MINUTES, ADVANCE BY 2 MINUTES)", "TUMBLING (SIZE 4 MINUTES)"
INPUTS = {
    "fallen": "SELECT node, catchment, sum(mm) AS mm FROM rain WHERE mm < 9 GROUP BY ALL",
    "wetness": "SELECT catchment, max(saturation) AS wet FROM soil GROUP BY ALL",
}
MIDDLE = "SELECT median(mm) AS mm, count(*) AS n FROM rain"  # whose readings may come without their times
READERS = (
    "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node",
    "SELECT catchment, sum(mm) AS mm FROM fallen, desk_limits GROUP BY catchment, most HAVING sum(mm) > most",
    """SELECT node, sum(mm) AS mm FROM fallen JOIN (SELECT catchment, max(wet) AS wet FROM wetness GROUP BY 1)
        USING (catchment) WHERE wet > 60 GROUP BY node""",
)
GAINS, OFFSETS = ("0.5", "0.97", "1.08", "1.5", "3"), ("0", "0", "-2.5", "0.25", "8", "30")


def run_desk_seed(seed: int, keep: Path | None = None, drifts: bool = False) -> Outcome:
    """`keep` is as for `run_seed`."""
    began_s = time.monotonic()
    outcome = Outcome(seed, False, f"--desk{' --drift' * drifts} --seed {seed}", (), 0, 0, 0)
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        try:
            write_scenario(
                scenario := draw_desk(seed, (folder := keep or Path(scratch)) / "scenario", drifts)
            )
            simulation = Simulation(scenario, folder / "run", draw_trial(seed).strategy, seed)
            simulation.run_to_end((operator := Operator(scenario, simulation)).look)
            verdict, done = verify(scenario, folder / "run", operated=True), ", ".join(operator.done)
            delivery, energy = verdict.delivery, verdict.energy
            outcome = replace(
                outcome, problems=(*operator.problems(folder / "run"), *map(str, verdict.violations)),
                windows=delivery.windows, complete_at_first=delivery.complete_at_first,
                hottest_mw=energy.hottest_mw, radio_j=energy.radio_j, summary=f"{outcome.summary}: {done}",
            )  # fmt: skip
        except Exception:
            outcome = replace(outcome, problems=(traceback.format_exc(),))
    return replace(outcome, took_s=time.monotonic() - began_s)


def draw_desk(seed: int, folder: Path, drifts: bool = False) -> Scenario:
    trial = with_drift(draw_trial(seed)) if drifts else draw_trial(seed)
    recipe, dice = trial.recipe, Random(f"desk {seed}")
    nodes = min(recipe.nodes, MOST_NODES)
    recipe = replace(
        recipe, nodes=nodes, distance_m=min(recipe.distance_m, 1000 * nodes // NODES_PER_KM_OF_ROAD),
        shape=Shape.BASIN, hardware=Hardware(), queries=min(recipe.queries, MOST_QUERIES),
    )  # fmt: skip
    scenario = build_scenario(recipe, folder)
    if trial.clock_faults:
        scenario = with_faults(scenario, *clock_faults(scenario, trial.clock_faults))
    texts = {name: (select, dice.choice(MINUTES)) for name, select in INPUTS.items()}
    if dice.random() < 0.5:
        texts["middle"] = MIDDLE, dice.choice(LONGER)
    texts["rule"] = dice.choice(READERS), dice.choice(LONGER)
    queries = (ScheduledQuery(name, _statement(name, *each)) for name, each in texts.items())
    deployment = scenario.deployment.lasting_until(scenario.deployment.settings.finish_ms + CATCHING_UP_MS)
    deployment = replace(deployment, lookups={**deployment.lookups, "desk_limits": _limits(dice)})
    return replace(scenario, deployment=deployment, queries=(*scenario.queries, *queries))


class Operator:
    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self._scenario, self._simulation, self._settings = scenario, simulation, scenario.deployment.settings
        self._dice = dice = Random(f"operator {scenario.seed}")
        acts: list[Callable[[Base, int], object]] = [self._mark] * dice.randint(2, 6)
        acts += [self._archive, *dice.sample([self._archive, self._end, self._undo, self._undo], 2)]
        acts += [each for each in (self._load, self._replace, self._retire) if dice.random() < 0.3]
        span_ms = self._settings.warmup_ms // 2, self._settings.duration_ms - INSTALL_MS
        times_ms = (dice.randrange(*span_ms) for _ in acts)
        self._acts = sorted(zip(times_ms, acts, strict=True), key=lambda each: each[0])
        self._schedules, self._left_ms, self.done = dict[str, Schedule](), dict[int, int](), list[str]()

    def look(self, now_ms: int) -> None:
        """Every few seconds."""
        base = self._simulation.base
        if self._acts and self._acts[0][0] <= now_ms and self._simulation.world.motes[BASE].running:
            with suppress(edits.MarkRefused, NoSuchQuery):
                if not base.is_stuck and (done := self._acts.pop(0)[1](base, now_ms)):
                    self.done.append(f"{done} at {now_ms // 1000} s")

    def problems(self, run: Path) -> Iterator[str]:
        """With the archives, once the run has ended."""
        outages, db = Outages(self._scenario, self._scenario.faults, SLACK_MS), duckdb.connect()
        stamp = "stamp" if self._scenario.air.drift_ppm else "ts"
        for table, schedule in self._schedules.items():
            files, column = run / FOLDER_NAME / schedule.folder_name, self._settings.tables[table].columns[0]
            shown = f"node, ts, ({column.name} * {10**column.scale})::BIGINT, "
            sql = f"SELECT {shown} {'complete' if schedule.step_ms else 'true'} FROM '{files}/*.parquet'"
            rows = db.execute(sql).fetchall() if any(files.glob("*.parquet")) else []
            if len({row[:2] for row in rows}) < len(rows):
                yield f"archive: {table} has a row twice"
            for node in (each.node for each in self._scenario.deployment.stations if each.kind == table):
                sql = f"SELECT ts, {stamp} FROM '{run}/saved.parquet' WHERE node = {node} AND {stamp} >= 0"
                saved = np.array(db.execute(sql).fetchall(), np.int64).reshape(-1, 2)
                true, owed = self._truth(schedule, node, saved, outages)
                own = {ms: (value, is_whole) for its, ms, value, is_whole in rows if its == node}
                false = {ms for ms, (value, is_whole) in own.items() if is_whole and true.get(ms) != value}
                for what, times_ms in ("false", false), ("lacking", owed - own.keys()):
                    if times_ms:
                        yield f"archive: {len(times_ms)} rows of node {node} {what}, as at {min(times_ms)} ms"

    def _truth(
        self, schedule: Schedule, node: int, saved: np.ndarray, outages: Outages
    ) -> tuple[dict[int, int], set[int]]:
        """Each of a node's rows, by its time, and those that must be home.

        `saved` has the true time and the stamp of each reading that was dated. The files go by stamps."""
        settings, trace = self._settings, self._scenario.readings[node]
        left_ms, finish_ms = self._left_ms.get(node, TS_LIMIT_MS), settings.finish_ms
        is_kept = np.isin(saved[:, 0], trace.ts) & (schedule.from_ms <= saved[:, 1]) & (saved[:, 1] < left_ms)
        taken_ms, ts = saved[is_kept].T
        values = trace.values[trace.ts.searchsorted(taken_ms), 0]
        steps_ms = ts - (ts + (settings.start_unix_ms or 0)) % (schedule.step_ms or 1)
        is_cut_off = outages.maybe_cut_off(finish_ms - CATCHING_UP_MS, finish_ms)
        is_owed = ts < floor_ms(settings, finish_ms - CATCHING_UP_MS, schedule.every_ms)
        is_owed &= ~outages.near_doubt(node, taken_ms, finish_ms)
        is_owed &= not (is_cut_off[self._scenario.deployment.index_of[node]] or node in self._left_ms)
        true = {ms: int(values[steps_ms == ms].sum()) for ms in set(steps_ms.tolist())}
        return true, set(steps_ms[is_owed].tolist())

    def _source(self, base: Base) -> int:
        stations = base.deployment.stations
        return self._dice.choice(
            [s.node for s in stations if s.kind in self._settings.tables and not s.is_absent]
        )

    def _mark(self, base: Base, now_ms: int) -> str | None:
        dice, node = self._dice, self._source(base)
        start_ms = dice.randrange(max(now_ms - 600_000, 0), now_ms + 200_000)
        end_ms = dice.choice((TS_LIMIT_MS, start_ms + dice.randint(1, 90_000), start_ms + 400_000))
        mark = Mark(node, 0, "", start_ms, end_ms)
        if dice.random() < 0.6:
            table = self._settings.tables[base.deployment.stations[base.deployment.index_of[node]].kind]
            column = dice.choice(table.columns).name
            mark = replace(mark, column=column, gain=dice.choice(GAINS), offset=dice.choice(OFFSETS))
        return _edited(base, now_ms, partial(edits.make, mark), "marked" if mark.is_bad else "calibrated")

    def _end(self, base: Base, now_ms: int) -> str | None:
        marks = marks_of(base.catalog.deployment_with(None))
        return (
            _edited(base, now_ms, partial(edits.end, self._dice.choice(marks).id, now_ms), "ended")
            if marks
            else None
        )

    def _undo(self, base: Base, now_ms: int) -> str | None:
        marks = marks_of(base.catalog.deployment_with(None))
        return (
            _edited(base, now_ms, partial(edits.undo, self._dice.choice(marks).id, None), "undid")
            if marks
            else None
        )

    def _archive(self, base: Base, now_ms: int) -> str | None:
        dice, table = (
            self._dice,
            self._dice.choice(sorted(self._settings.tables.keys() - self._schedules.keys())),
        )
        every_ms, step_ms = SHORTEST_MS * dice.randint(1, 2), dice.choice((0, 0, 60_000, 300_000))
        judged = base.archiver.judge(
            now_ms, table, every_ms, step_ms, dice.choice((0, now_ms // 2, None)), False
        )
        if not judged.decision.admitted:
            return None
        base.archiver.put(now_ms, table, judged.schedule)
        self._schedules[table] = judged.schedule
        return f"archived {judged.schedule.folder_name}"

    def _load(self, base: Base, now_ms: int) -> str | None:
        return (
            None
            if base.catalog_api.load_table(now_ms, "desk_limits", _limits(self._dice)).reason
            else "loaded a table"
        )

    def _replace(self, base: Base, now_ms: int) -> str | None:
        sql = _statement("rule", self._dice.choice(READERS), self._dice.choice(LONGER))
        return "replaced the rule" if base.catalog_api.replace(now_ms, sql).admitted else None

    def _retire(self, base: Base, now_ms: int) -> str | None:
        """Only a source on which no other depends for its way to the base."""
        node, deployment = self._source(base), base.deployment
        if not base.topology.mesh.without(np.array(deployment.registry.nodes) == node):
            return None
        (fleet := Edits(deployment, now_ms)).retire(node)
        carry_out(base, now_ms, fleet.lookup)
        base.rebuild(now_ms)
        self._left_ms[node] = now_ms
        return f"retired {node}"


def _edited(base: Base, now_ms: int, editing: edits.Editing, verb: str) -> str | None:
    edit = editing(base.catalog.deployment_with(None), now_ms)
    is_made = edit.lookup and not base.catalog_api.load_table(now_ms, edit.name, edit.lookup).reason
    return f"{verb} {edit.mark.id}" if is_made else None


def _limits(dice: Random) -> Lookup:
    return Lookup(("most",), ((dice.randint(0, 200),),))


def _statement(name: str, select: str, window: str) -> str:
    return f"CREATE QUERY {name} AS {select} WINDOW {window}"
