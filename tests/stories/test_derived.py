"""A query over other queries' reports: exact, in time, honest about what it lacks, and revised with them."""

from random import Random

import pytest

from meshjoin.alarms.model import AlarmRefused, Rule
from meshjoin.base.catalog.edits import Needed
from meshjoin.deployment import Lookup
from tests.support.derived import (
    BY_SOIL,
    FALLEN,
    LAST_THREE,
    LIMITS,
    LOWER_GAUGE,
    LOWER_PROBE,
    MINUTE,
    TOTAL,
    UPPER_GAUGE,
    UPPER_PROBE,
    WETNESS,
    catchments,
    reports,
    rows,
)
from tests.support.fleet import change
from tests.support.mesh import summary
from tests.support.watched import alarms, rain, story

DOUBLED = summary("doubled", "SELECT node, 2 * mm AS mm FROM total", MINUTE)


def test_it_adds_up_its_inputs_windows_as_soon_as_they_are_reported():
    mesh = rain(catchments().running(FALLEN, TOTAL), 1, 200)
    [total], [last] = reports(mesh, "total", 420), reports(mesh, "fallen", 420)
    assert rows(mesh, total) == [(UPPER_GAUGE, 18, False), (LOWER_GAUGE, 18, False)]
    assert (total.status, total.final, total.reported_at) == ("complete", True, last.reported_at)
    mesh.keeps_every_promise()


def test_it_costs_the_radio_nothing():
    alone, read = (rain(catchments().running(*each), 1, 600) for each in ([FALLEN], [FALLEN, TOTAL, DOUBLED]))
    assert len(reports(read, "doubled")) >= 9
    assert [read.radio_mj(node) for node in range(1, 5)] == [alone.radio_mj(node) for node in range(1, 5)]


def test_a_missing_source_puts_only_its_own_rows_in_doubt_and_its_return_revises_the_whole_chain():
    mesh = rain(catchments().running(FALLEN, TOTAL, DOUBLED), 1, 245)
    mesh.fault("partition", LOWER_GAUGE, for_s=200)
    mesh.run_to(900)
    first, *_, last = reports(mesh, "doubled", 540)
    assert (first.missing, first.causes, first.final) == ([LOWER_GAUGE], ["unreachable"], False)
    assert rows(mesh, first) == [(UPPER_GAUGE, 36, False), (LOWER_GAUGE, 24, True)]
    assert [*map(tuple, first.gaps)] == [(LOWER_GAUGE, 480_000, 540_000)]
    assert last.status == "complete"
    assert rows(mesh, last) == [(UPPER_GAUGE, 36, False), (LOWER_GAUGE, 36, False)]
    mesh.keeps_every_promise()


@pytest.mark.parametrize("crash_s", range(470, 760, 36))
def test_a_restart_at_any_time_loses_no_window_and_no_revision(crash_s):
    mesh = rain(catchments().running(FALLEN, WETNESS, TOTAL, DOUBLED, BY_SOIL), 1, 215)
    mesh.fault("partition", LOWER_GAUGE, for_s=200)
    mesh.run_to(crash_s).fault("crash", 0, for_s=70)
    mesh.keeps_every_promise()
    last = {each.window_end: each for each in reports(mesh, "total")}
    assert [*last] == [*range(420_000, 1_440_001, 60_000)]
    assert all(
        rows(mesh, each) == [(UPPER_GAUGE, 18, False), (LOWER_GAUGE, 18, False)] for each in last.values()
    )


def test_a_restart_just_after_an_inputs_revision_still_brings_its_readers():
    mesh = rain(catchments().running(FALLEN, TOTAL), 1, 215)
    mesh.fault("partition", LOWER_GAUGE, for_s=300)
    mesh.run_until(lambda: any(each.revision for each in reports(mesh, "fallen", 540)), within_s=600)
    assert reports(mesh, "total", 540)[-1].missing
    mesh.fault("crash", 0, for_s=5)
    mesh.keeps_every_promise()
    assert reports(mesh, "total", 540)[-1].status == "complete"


def test_time_from_before_an_input_began_is_named_as_lacking():
    mesh = rain(catchments().running(WETNESS), 1, 300)
    for sql in FALLEN, TOTAL:
        assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, sql, at_once=sql == TOTAL).admitted
    [early], [whole] = (reports(mesh.run_to(900), "total", end_s) for end_s in (720, 840))
    assert (early.missing, early.causes, early.final) == ([UPPER_GAUGE, LOWER_GAUGE], ["hole"] * 2, True)
    assert rows(mesh, early) == [(UPPER_GAUGE, 6, True), (LOWER_GAUGE, 6, True)]
    assert whole.status == "complete"
    assert mesh.verdict(operated=True).violations == ()


def test_a_new_table_takes_effect_with_no_window_lost():
    mesh = rain(catchments().running(FALLEN, WETNESS, BY_SOIL), 1, 300)
    stricter = Lookup(LIMITS.columns, ((0, 101, 5, 500),))
    assert mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "limits", stricter).first_windows_ms == {
        "by_soil": 480_000
    }
    assert mesh.verdict(operated=True).violations == ()
    assert [each.rows for each in reports(mesh, "by_soil")] == [0] * 4 + [2] * 14


def test_an_input_cannot_be_stopped_or_changed_while_it_is_read():
    mesh = catchments().running(FALLEN, WETNESS, TOTAL, BY_SOIL)
    catalog_api, now_ms = mesh.base.catalog_api, mesh.simulation.now_ms
    for stop in catalog_api.drop, catalog_api.pause:
        with pytest.raises(Needed, match="fallen is read by by_soil, total, so"):
            stop(now_ms, "fallen")
    assert (
        "fallen is read by by_soil, total" in catalog_api.replace(now_ms, FALLEN.replace("sum", "max")).reason
    )
    (
        catalog_api.pause(now_ms, "total"),
        catalog_api.drop(now_ms, "by_soil"),
        catalog_api.drop(now_ms, "fallen"),
    )
    assert (
        "fallen is dropped, and only a running query can be read"
        in catalog_api.resume(now_ms, "total").reason
    )


@pytest.fixture(scope="module")
def running():
    timed = summary("timed", "SELECT max(ts) AS window_end FROM rain", MINUTE)
    return catchments().running(FALLEN, TOTAL, timed, summary("raw", "SELECT node, mm FROM rain", MINUTE))


@pytest.mark.parametrize(
    ("name", "select", "window", "complaint"),
    [
        ("own", "FROM own", MINUTE, "own cannot read its own reports"),
        ("fallen", "FROM total", MINUTE, "in a circle: fallen, total, fallen"),
        ("q", "FROM fallen JOIN soil USING (catchment)", MINUTE, "either reports or readings"),
        ("q", "FROM raw", MINUTE, "only a summary can be read"),
        ("q", "FROM timed", MINUTE, "timed has a column window_end"),
        ("q", "SELECT depth FROM fallen", MINUTE, "there is no column depth"),
        ("q", "FROM fallen", "TUMBLING (SIZE 30 SECONDS)", "would hold no report of fallen"),
        ("q", "FROM fallen", "HOPPING (SIZE 1 MINUTES, ADVANCE BY 5 SECONDS)", "by 30 seconds or more"),
        ("q", "FROM fallen", "TUMBLING (SIZE 30 DAYS)", "at most 20,000 windows of fallen"),
        ("q", "FROM fallen", "TUMBLING (SIZE 201 DAYS)", "longer than 200 days"),
        ("q", "SELECT sum(mm) FROM rain", "TUMBLING (SIZE 30 DAYS)", "7 days for totals"),
        ("q", "SELECT random() FROM fallen", MINUTE, "is random"),
        ("q", "FROM fallen WHERE (", MINUTE, "never closed"),
    ],
)
def test_what_cannot_be_answered_is_refused(running, name, select, window, complaint):
    decision = running.base.catalog_api.submit(
        running.simulation.now_ms, summary(name, select, window), replace=True
    )
    assert complaint in decision.reason


def test_it_is_explained_as_costing_no_days(running):
    plan = running.base.catalog_api.begin_explaining(running.simulation.now_ms, "total")()
    assert (plan["place"], plan["season_days_with"]) == ("base", plan["season_days_without"])
    assert plan["notes"] == ["It reads the reports of fallen at the base, at no cost in radio."]


def watching(mesh, covers="true"):
    mesh.running(FALLEN, WETNESS, BY_SOIL)
    rule = Rule(place=["node"], value="long_mm", covers=covers)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "by_soil", rule)
    mesh.measure(soil=90)
    return rain(mesh, 6, 200)


def unknown(mesh):
    return {each.place["node"]: each.unknown_because for each in alarms(mesh, "by_soil")}


def test_its_alarms_are_raised_and_cleared():
    mesh = watching(catchments())
    assert unknown(mesh) == {UPPER_GAUGE: None, LOWER_GAUGE: None}
    assert story(rain(mesh, 0, 400), "by_soil") == ["raised", "raised", "cleared", "cleared"]
    mesh.keeps_every_promise()


def test_a_lost_probe_keeps_its_own_catchment_unknown_and_no_other():
    mesh = watching(catchments())
    mesh.fault("crash", LOWER_PROBE)
    assert unknown(rain(mesh, 0, 600)) == {LOWER_GAUGE: "it lacks node 4 (unreachable)"}


def test_nor_does_a_gauge_clear_it_that_has_stopped_sampling():
    mesh = watching(catchments().not_sampling(UPPER_GAUGE, 440, 2_000))
    assert unknown(rain(mesh, 0, 600)) == {UPPER_GAUGE: "it lacks node 1 (no reading)"}


def test_nor_one_that_has_failed_to_zero():
    mesh = watching(catchments(least=1))
    mesh.measure([LOWER_GAUGE], rain=0.1)
    mesh.measure([UPPER_GAUGE], rain=0)
    assert [*unknown(mesh.run_to(1_100))] == [UPPER_GAUGE]
    assert "below its limit" in unknown(mesh)[UPPER_GAUGE]


@pytest.mark.parametrize(("mm", "still_open"), [(6, [UPPER_GAUGE, LOWER_GAUGE]), (1, [])])
def test_nor_do_skipped_samples_if_they_could_have_made_a_match(mm, still_open):
    mesh = catchments()
    for from_s in range(440, 1_400, 20):
        mesh.not_sampling(UPPER_GAUGE, from_s, from_s + 10)
    rain(watching(mesh), mm, 700)
    assert UPPER_GAUGE not in [row[0] for row in rows(mesh, reports(mesh, "by_soil")[-1])]
    assert sorted(unknown(mesh)) == still_open
    assert not still_open or "of 18 samples" in unknown(mesh)[UPPER_GAUGE]


def test_nor_does_anything_until_its_rule_says_what_its_table_covers():
    mesh = rain(watching(catchments(), covers=None), 0, 400)
    assert all(why.startswith("nothing says which readings limits covers") for why in unknown(mesh).values())
    assert len(unknown(mesh)) == 2


def test_a_reading_beyond_what_it_covers_clears_nothing():
    mesh = watching(catchments(), covers="saturation <= 100")
    mesh.measure([UPPER_PROBE], soil=120)
    assert unknown(rain(mesh, 0, 400)) == {UPPER_GAUGE: "limits has nothing for a reading at node 2"}


def test_no_alarm_may_rest_on_more_than_the_logs_hold():
    hourly = FALLEN.replace(MINUTE, "TUMBLING (SIZE 1 HOURS)")
    mesh = catchments().running(
        hourly, TOTAL.replace(LAST_THREE, "HOPPING (SIZE 2 DAYS, ADVANCE BY 1 HOURS)")
    )
    with pytest.raises(AlarmRefused, match="at most 24 hours of readings"):
        mesh.base.alarms.set_rule(mesh.simulation.now_ms, "total", Rule(place=["node"]))


BY_CATCHMENT = summary(
    "by_catchment", "SELECT n.catchment, sum(mm) FROM total JOIN nodes n USING (node) GROUP BY ALL", MINUTE
)


def test_a_retired_gauge_keeps_its_rain_in_the_windows_that_rest_on_it():
    mesh = rain(catchments().running(FALLEN, TOTAL, BY_CATCHMENT), 1, 360)
    change(mesh, lambda fleet: fleet.retire(LOWER_GAUGE))
    assert mesh.verdict(operated=True).violations == ()
    assert ("lower", 12, False) in rows(mesh, reports(mesh, "by_catchment", 720)[-1])
    assert rows(mesh, reports(mesh, "by_catchment", 780)[-1]) == [("upper", 18, False)]


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_under_drawn_faults_and_changes(seed):
    dice, mesh = Random(seed), catchments(seconds=1_800).noisy(9)
    mesh.running(FALLEN, WETNESS, TOTAL, DOUBLED, BY_SOIL, BY_CATCHMENT, seed=seed)
    for step in range(9):
        mesh.measure(rain=dice.choice([0, 1, 6]), soil=dice.choice([50, 90]))
        now_ms, kind = mesh.simulation.now_ms, dice.choice(["node", "node", "base", "table", "text", "fleet"])
        if kind == "node":
            mesh.fault(
                dice.choice(["crash", "partition", "wipe"]), dice.randint(1, 4), for_s=dice.randint(5, 400)
            )
        elif kind == "base":
            mesh.fault(dice.choice(["crash", "pause", "wipe", "rollback"]), 0, for_s=dice.randint(2, 100))
        elif kind == "table":
            limits = Lookup(LIMITS.columns, ((0, 101, step, 99),))
            assert not mesh.base.catalog_api.load_table(now_ms, "limits", limits).reason
        elif kind == "text":
            text = DOUBLED.replace("2 *", f"{step + 3} *").replace(MINUTE, dice.choice([MINUTE, LAST_THREE]))
            assert mesh.base.catalog_api.replace(now_ms, text, at_once=dice.random() < 0.5).admitted
        elif not mesh.base.deployment.changed_fleet:
            change(mesh, lambda fleet: fleet.retire(dice.randint(1, 4)))
        mesh.run_to(mesh.now_s + dice.randint(130, 200))
    assert mesh.verdict(operated=True).violations == ()


@pytest.mark.parametrize("at_once", [False, True])
def test_a_query_of_the_mesh_can_be_replaced_by_one_over_reports_and_back(at_once):
    direct = TOTAL.replace("FROM fallen", "FROM rain")
    mesh = rain(catchments().running(FALLEN, direct), 1, 200)
    for sql in TOTAL, direct:
        assert mesh.base.catalog_api.replace(mesh.simulation.now_ms, sql, at_once=at_once).admitted
        mesh.fault("partition", LOWER_GAUGE, for_s=250)
        mesh.run_to(mesh.now_s + 200).fault("crash", 0, for_s=5)
        mesh.run_to(mesh.now_s + 200)
    assert mesh.verdict(operated=True).violations == ()
    last = {each.window_end: (each.status, rows(mesh, each)) for each in reports(mesh, "total")}
    whole = "complete", [(UPPER_GAUGE, 18, False), (LOWER_GAUGE, 18, False)]
    assert last == dict.fromkeys(range(420_000, 1_440_001, 60_000), whole)


def test_an_inputs_columns_go_by_name_when_a_table_changes_their_order():
    starred = summary("starred", "SELECT t.*, sum(mm) AS mm FROM rain, t GROUP BY ALL", MINUTE)
    reader = summary("reader", "SELECT max(lo), min(hi) FROM starred", LAST_THREE)
    mesh = rain(catchments(600, {"t": Lookup(("lo", "hi"), ((1, 9),))}).running(starred, reader), 1, 200)
    assert not mesh.base.catalog_api.load_table(
        mesh.simulation.now_ms, "t", Lookup(("hi", "lo"), ((9, 1),))
    ).reason
    assert [rows(mesh, each) for each in reports(mesh.run_to(860), "reader")] == [[(1, 9, False)]] * 8


def test_the_same_words_over_another_input_are_another_text():
    last = summary(
        "last",
        "SELECT node, sum(mm) AS mm FROM total GROUP BY node",
        "HOPPING (SIZE 9 MINUTES, ADVANCE BY 1 MINUTES)",
    )
    mesh = rain(catchments(900).running(FALLEN, TOTAL, last), 1, 560)
    catalog_api, now_ms = mesh.base.catalog_api, mesh.simulation.now_ms
    catalog_api.pause(now_ms, "last"), catalog_api.pause(now_ms, "total")
    assert catalog_api.replace(now_ms, FALLEN.replace("sum", "max"), at_once=True).admitted
    assert all(catalog_api.resume(now_ms, name, at_once=True).admitted for name in ("total", "last"))
    assert mesh.verdict(operated=True).violations == ()
    assert rows(mesh, reports(mesh, "last", 1_080)[-1]) == [(UPPER_GAUGE, 6, True), (LOWER_GAUGE, 6, True)]
