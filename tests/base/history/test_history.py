"""What the history says of a sensor is true of what that sensor really saved, whatever ran or failed."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from sqlalchemy import func, select

from meshjoin.base.history import history as module
from meshjoin.base.history.spans import State, state_of
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database
from meshjoin.base.store.backup import restore
from meshjoin.base.store.schema.core import evidence, queries
from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather, Workload
from meshjoin.scenario.model import Fault, ScheduledQuery
from tests import postgres
from tests.base.history.truth import check_against_truth, history_of

RECIPE = Recipe(nodes=30, warmup_s=180, duration_s=1200, queries=4)
NEAR = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 250)"
PAIRS = f"SELECT g.node, g.ts, p.node AS probe, p.ts AS probe_ts {NEAR} WHERE g.mm > 8 AND p.saturation >= 99"


def played(folder, recipe=RECIPE, select=None, strategy="auto", window_s=30, faults=()):
    scenario = build_scenario(recipe, folder / "scenario")
    if select:
        sql = f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE {window_s} SECONDS)"
        scenario = replace(scenario, queries=(ScheduledQuery("q", sql),), faults=faults)
    simulate(scenario, folder / "run", strategy, 1)
    return history_of(scenario, folder / "run"), scenario, folder / "run"


def stations_of(scenario, kind):
    return [index for index, station in enumerate(scenario.deployment.stations) if station.kind == kind]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("select", "strategy", "window_s"),
    [
        (PAIRS, "auto", 30),
        (PAIRS, "auto", 60),
        (PAIRS, "filter-only", 30),
        (
            f"SELECT g.node, g.ts, p.node AS probe, p.ts AS probe_ts {NEAR} WHERE 3 * g.mm > p.saturation",
            "at-base",
            30,
        ),
        (f"SELECT DISTINCT p.node {NEAR} WHERE g.mm > 5 AND p.saturation < 3 * g.mm + 50", "path", 20),
        ("SELECT DISTINCT node FROM rain WHERE mm > 6", "auto", 120),
        ("SELECT node, ts FROM soil WHERE saturation < 40 OR saturation > 96", "auto", 30),
    ],
    ids=["join", "two rounds", "filter", "bands", "peaks", "flags", "both ends"],
)
def test_each_way_of_running_a_query_gives_true_bounds(tmp_path, monkeypatch, select, strategy, window_s):
    monkeypatch.setattr("meshjoin.planner.costs.ORDERS_BITS", 0)  # or so small a mesh would never use bands
    counts = check_against_truth(*played(tmp_path, select=select, strategy=strategy, window_s=window_s))
    assert counts["bounded"] > 100


def test_a_dry_gauge_is_known_to_be_below_the_threshold_and_its_sleeping_probes_are_unknown(tmp_path):
    history, scenario, _ = played(tmp_path, replace(RECIPE, weather=Weather.DRY), PAIRS)
    gauges, probes = (history.spans(stations_of(scenario, t), 300_000, 1_200_000) for t in ("rain", "soil"))
    assert {
        span.unseen[0][1] for spans in gauges.values() for span in spans if state_of(span) != "unknown"
    } == {80}
    assert {state_of(span) for spans in probes.values() for span in spans} == {State.UNKNOWN}


@pytest.mark.slow
def test_a_pause_is_told_from_a_crash_whose_readings_may_be_lost(tmp_path):
    scenario = build_scenario(RECIPE, tmp_path)
    paused, crashed = stations_of(scenario, "rain")[:2]
    faults = tuple(
        Fault(400_000, 600_000, kind, (scenario.deployment.stations[station].node,))
        for kind, station in (("pause", paused), ("rollback", crashed))
    )
    history, scenario, run = played(tmp_path, select="SELECT node, ts, mm FROM rain", faults=faults)
    check_against_truth(history, scenario, run)
    found = history.spans([paused, crashed], 300_000, 900_000)
    assert [state_of(span) for span in found[paused]] == ["measured", "down", "measured"]
    assert [state_of(span) for span in found[crashed]] == ["measured", "lost", "measured"]


@pytest.mark.slow
def test_through_faults_it_says_the_same_after_the_evidence_is_condensed_and_let_go(tmp_path, monkeypatch):
    recipe = replace(
        RECIPE, workload=Workload.VARIED, stream_share=0.2, faults=12, base_disk_faults=1, duration_s=1800
    )
    history, scenario, run = played(tmp_path, recipe)
    everyone = [scenario.deployment.index_of[node] for node in scenario.readings]
    before, counts = history.spans(everyone, 0, 1_800_000), check_against_truth(history, scenario, run)
    with closing(Database(run / "base.sqlite")) as writer:
        assert writer.rows(select(func.min(evidence.c.last_ms)))[0][0] > 600_000
        assert history.has_enough_to_condense()
        while history.has_enough_to_condense():
            history.condense(writer)
    assert history.spans(everyone, 0, 1_800_000) == before

    monkeypatch.setattr(module, "CHUNKS_AT_ONCE", 2)  # so that late readings belong among earlier pages
    rows = np.concatenate(
        [np.column_stack((part.ts, part.station)) for part in history.readings(everyone, 0, 2**40)]
    )
    assert len(rows) == counts["held"] > 500
    assert rows.tolist() == np.unique(rows, axis=0).tolist()


@pytest.mark.slow
def test_it_is_condensed_and_read_in_postgresql_too(tmp_path):
    _, scenario, run = played(tmp_path, select=PAIRS)
    with closing(Database(postgres.new_database())) as server:
        restore(run / "base.sqlite", server, "a test")
        history = module.History(Archive(server, scenario.deployment))
        history.condense(server)
        assert check_against_truth(history, scenario, run)["bounded"] > 100


@pytest.mark.slow
def test_a_query_that_can_no_longer_be_read_costs_only_its_bounds(tmp_path):
    history, scenario, run = played(tmp_path, select="SELECT node, ts FROM rain WHERE mm > 8")
    with closing(Database(run / "base.sqlite")) as writer:
        with writer.write() as db:
            db.execute(queries.update().values(sql="CREATE QUERY q AS SELEKT"))
        history.condense(writer)
    counts = check_against_truth(history, scenario, run)
    assert counts["held"] and counts["unknown"] and not counts["bounded"]
