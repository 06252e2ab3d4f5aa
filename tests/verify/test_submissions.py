"""Queries that operators add, replace, pause and resume while the mesh runs."""

import json
from dataclasses import replace

import pytest

from meshjoin.deployment import Lookup
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.handmade import Entry


def with_history(run, *spans_ms, speed=1):
    """One submission for each span. The first is the scenario's own, and the rest are for mm > 9."""
    (query,) = run.scenario.queries
    run.speed, run.history = speed, []
    for number, (submitted_ms, dropped_ms) in enumerate(spans_ms, start=1):
        sql = query.sql.replace("> 8", "> 9") if number > 1 else query.sql
        times = {"submitted_ms": submitted_ms, "dropped_ms": dropped_ms}
        run.history.append({"id": number, "name": "flood", "sql": sql, "admitted": True} | times)


def reported(run, *spans_ms):
    """Each submission reports the windows that start in its span."""
    run.entries = [
        replace(entry, overrides={"query_id": number})
        for number, (from_ms, until_ms) in enumerate(spans_ms, start=1)
        for entry in run.entries
        if from_ms <= entry.start_ms < until_ms
    ]
    return run


def test_a_replacement_takes_over_with_its_first_window(run):
    with_history(run, (0, 450_000), (310_000, None))
    assert reported(run, (0, 450_000), (450_000, 990_000)).holds()
    assert run.verdict().live_changes == 2


def test_each_version_is_held_to_its_own_text(run):
    with_history(run, (0, 450_000), (310_000, None))
    run.history[1]["sql"] = run.history[1]["sql"].replace("> 9", "> 10")
    assert reported(run, (0, 450_000), (450_000, 990_000)).breaks(Promise.EXACT, "window to 480 s")


def test_a_base_that_lets_the_old_version_go_early_is_not_believed(run):
    with_history(run, (0, 420_000), (310_000, None))
    assert reported(run, (0, 420_000), (450_000, 990_000)).breaks(Promise.IN_ORDER, "450 s: never reported")


def test_nor_is_one_that_keeps_it_on(run):
    with_history(run, (0, None), (310_000, None))
    assert "not owed" in reported(run, (0, 990_000)).verdict().broken()[Promise.IN_ORDER][0]


@pytest.mark.parametrize(
    ("old_until_ms", "new_from_ms"), [(450_000, 450_000), (600_000, 600_000), (600_000, 450_000)]
)
def test_after_replacing_back_one_version_or_the_other_takes_each_window(run, old_until_ms, new_from_ms):
    with_history(run, (0, old_until_ms), (310_000, 600_000), (311_000, None))
    run.history[1]["sql"] = run.history[1]["sql"].replace("30 SECONDS", "10 MINUTES")
    reported(run, (0, old_until_ms), (0, 0), (new_from_ms, 990_000))
    assert run.holds() if old_until_ms == new_from_ms else run.breaks(Promise.IN_ORDER, "an earlier version")


def test_a_pause_owes_nothing_until_two_minutes_after_its_end(run):
    with_history(run, (0, 310_000), (400_000, None))
    assert reported(run, (0, 300_000), (540_000, 990_000)).holds()
    run.entries.append(Entry(510_000, 550_000, [], overrides={"query_id": 2}))
    assert run.breaks(Promise.IN_ORDER, "not owed")


def test_a_drop_also_ends_the_version_that_was_standing_in(run):
    with_history(run, (0, 370_000), (310_000, 370_000))
    assert reported(run, (0, 360_000)).holds()


def test_with_no_operator_the_base_cannot_excuse_itself(run):
    with_history(run, (0, 310_000), speed=None)
    assert reported(run, (0, 300_000)).breaks(Promise.IN_ORDER, "330 s: never reported")


def test_nor_run_another_text(run):
    with_history(run, (0, None), speed=None)
    run.history[0]["sql"] += " -- or so it says"
    assert "nobody submitted" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_a_query_of_the_scenario_was_submitted_when_the_scenario_says(run):
    with_history(run, (100_000, None))
    assert reported(run, (240_000, 990_000)).breaks(Promise.IN_ORDER, "150 s: never reported")


def started_early(run, *spans_ms, drop_ms=None, speed=1):
    """The scenario submits its query at 540 s. Each span is a submission of that very text."""
    with_history(run, *spans_ms, speed=speed)
    (query,) = run.scenario.queries
    run.scenario = replace(run.scenario, queries=(replace(query, submit_ms=540_000, drop_ms=drop_ms),))
    for submission in run.history:
        submission["sql"] = query.sql
    return run


def test_a_query_that_an_operator_starts_early_owes_its_windows_from_then(run):
    assert reported(started_early(run, (200_000, None)), (330_000, 990_000)).holds()
    assert run.verdict().live_changes == 1
    assert reported(run, (360_000, 990_000)).breaks(Promise.IN_ORDER, "360 s: never reported")


def test_but_none_from_before(run):
    reported(started_early(run, (200_000, None)), (300_000, 990_000))
    assert "not owed" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_with_no_operator_nobody_can_have_started_it_early(run):
    reported(started_early(run, (200_000, None), speed=None), (330_000, 990_000))
    assert "not owed" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_the_scenario_drops_it_all_the_same(run):
    reported(started_early(run, (200_000, None), drop_ms=810_000), (330_000, 990_000))
    assert "not owed" in run.verdict().broken()[Promise.IN_ORDER][0]
    assert reported(run, (330_000, 810_000)).holds()


def test_if_it_is_stopped_before_its_time_the_scenario_starts_it_again(run):
    started_early(run, (200_000, 400_000), (540_000, None))
    assert reported(run, (330_000, 390_000), (660_000, 990_000)).holds()
    run.history[1]["submitted_ms"] = 600_000
    assert reported(run, (0, 390_000), (720_000, 990_000)).breaks(Promise.IN_ORDER, "690 s: never reported")
    run.history.pop()
    assert reported(run, (0, 390_000)).breaks(Promise.IN_ORDER, "not in queries.json")


def test_if_it_was_running_at_its_time_a_later_resumption_is_the_operators(run):
    started_early(run, (200_000, 600_000), (700_000, None))
    assert reported(run, (330_000, 600_000), (840_000, 990_000)).holds()


def test_a_history_may_not_leave_out_a_query_of_the_scenario(run):
    with_history(run)
    assert "not in queries.json" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_an_operator_may_knowingly_shorten_the_season(run):
    run.set(season_days=700, must_last_season=True)
    with_history(run, (0, None))
    assert run.breaks(Promise.WITHIN_BUDGET, "of a season")
    run.history[0]["overridden"] = "node 7 would not last"
    assert run.holds()


def test_an_honest_run_of_the_engine_with_live_changes_holds(tmp_path):
    scenario = generate(replace(PRESETS["small"], nodes=16, queries=1), tmp_path / "scenario")
    (query,), simulation = scenario.queries, Simulation(scenario, tmp_path / "run")
    other_columns = query.sql.replace("SELECT", "SELECT g.x,").replace("30 SECONDS", "1 MINUTE")
    for at_s, change in (
        (310, lambda catalog_api, now_ms: catalog_api.submit(now_ms, query.sql.replace(query.name, "added"))),
        (320, lambda catalog_api, now_ms: catalog_api.submit(now_ms, "CREATE QUERY mistaken AS SELECT")),
        (400, lambda catalog_api, now_ms: catalog_api.submit(now_ms, other_columns, replace=True)),
        (610, lambda catalog_api, now_ms: catalog_api.pause(now_ms, "added")),
        (700, lambda catalog_api, now_ms: catalog_api.resume(now_ms, "added")),
        (
            760,
            lambda catalog_api, now_ms: catalog_api.replace(
                now_ms, query.sql.replace("30 SECONDS", "10 MINUTES")
            ),
        ),
        (761, lambda catalog_api, now_ms: catalog_api.replace(now_ms, query.sql)),
    ):
        simulation.run_until(at_s * 1000)
        change(simulation.base.catalog_api, simulation.now_ms)
    simulation.run_until(scenario.deployment.settings.finish_ms)
    simulation.finish()
    verdict = verify(scenario, tmp_path / "run", operated=True)
    assert (verdict.violations, verdict.live_changes) == ((), 6)
    assert len(list((tmp_path / "run" / "rows").iterdir())) == 3


@pytest.mark.parametrize(("tables_version", "holds"), [(7, True), (0, False)])
def test_each_version_is_held_to_the_lookup_tables_that_it_was_admitted_with(run, tables_version, holds):
    run.asking("SELECT DISTINCT note FROM soil JOIN reports USING (kind)", [("wet",)])
    with_history(run, (0, 450_000), (310_000, None))
    run.history[1]["tables_version"] = tables_version
    for entry in run.entries:
        entry.rows = [("sodden",)] if entry.start_ms >= 450_000 else entry.rows
    lookup = Lookup(("kind", "note"), (("soil", "sodden"),)).as_json()
    run.write()
    (run.folder / "tables.json").write_text(json.dumps([{"version": 7, "name": "Reports", "lookup": lookup}]))
    assert (Promise.EXACT not in reported(run, (0, 450_000), (450_000, 990_000)).verdict().broken()) == holds
