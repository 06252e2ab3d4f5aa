"""A query over reports takes from its inputs only what is true of its own window, under its own marks."""

from dataclasses import replace
from decimal import Decimal

import pytest
from fastapi import HTTPException

from meshjoin.alarms.model import Rule
from meshjoin.base.catalog.planning import plan_and_price
from meshjoin.base.derived import basis
from meshjoin.base.derived.restating import conformed
from meshjoin.deployment import Column, Lookup, Table
from meshjoin.query.answers.derived import DerivedAnswerer, Input
from meshjoin.serve.fleet_schemas import AddTable
from meshjoin.serve.routes.fleet import _change
from tests.support.derived import FALLEN, LOWER_GAUGE, MINUTE, UPPER_GAUGE, catchments, reports, rows
from tests.support.fleet import change
from tests.support.known_issues import known_issue, promised
from tests.support.marks import mark, undo
from tests.support.mesh import summary
from tests.support.watched import rain, story

TEN = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTES)"
SUM = "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node"
TOTAL = summary("total", SUM, TEN)
LONDON = "TUMBLING (SIZE 1 DAYS, TIME ZONE 'Europe/London')"


def last(mesh, end_s, name="total"):
    assert [str(each) for each in mesh.verdict(operated=True).violations] == []
    report = reports(mesh, name, end_s)[-1]
    return (
        rows(mesh, report),
        dict(zip(report.missing, report.causes, strict=True)),
        [*map(tuple, report.gaps)],
    )


def steady(*queries, **options):
    """6 mm fall on each gauge in each minute, until 900 s."""
    mesh = catchments(seconds=1_200, **options).running(*queries)
    mesh.measure(rain=1)
    return mesh.run_to(900)


def test_a_jug_test_that_is_marked_afterwards_is_left_out_and_raises_no_alarm():
    mesh = steady(
        FALLEN,
        summary("total", f"{SUM} HAVING sum(mm) > 0", TEN),
        summary("wet", f"{SUM} HAVING sum(mm) > 100", TEN),
    )
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], value="mm"))
    mesh.measure([UPPER_GAUGE], rain=6)
    mesh.run_to(960).measure(rain=1)
    mark(mesh.run_to(1_000), UPPER_GAUGE, 900, 960)
    rain(mesh.run_to(1_140), 2, 180)
    assert story(mesh.run_to(1_380)) == []
    assert last(mesh, 1_320) == (
        [(UPPER_GAUGE, 72, True), (LOWER_GAUGE, 78, False)],
        {UPPER_GAUGE: "marked"},
        [(UPPER_GAUGE, 900_000, 960_000)],
    )


@pytest.mark.parametrize(
    ("is_counted", "named", "fault"),
    [(True, {UPPER_GAUGE}, "rows false or lacking"), (False, {UPPER_GAUGE, LOWER_GAUGE}, "no input lacks")],
)
def test_verify_finds_a_marked_row_that_counts_and_a_sound_one_that_is_left_out(
    monkeypatch, is_counted, named, fault
):
    def restated(rows, span, nodes, then, now):
        return conformed(rows if is_counted else None, now.schema)._replace(left_out=frozenset(named))

    monkeypatch.setattr(basis, "restated", restated)
    mark(mesh := steady(FALLEN, TOTAL), UPPER_GAUGE, 790, 800)
    assert any(fault in str(each) for each in mesh.run_to(1_200).verdict(operated=True).violations)


def test_a_row_that_a_marked_gauge_shares_is_left_out_for_all_that_lie_behind_it():
    whole = summary("fallen", "SELECT sum(mm) AS mm FROM rain", MINUTE)
    mark(mesh := steady(whole, summary("total", "SELECT sum(mm) FROM fallen", TEN)), UPPER_GAUGE, 790, 800)
    gaps = [(node, 780_000, 840_000) for node in (UPPER_GAUGE, LOWER_GAUGE)]
    assert last(mesh, 1_200) == ([(108, True)], {UPPER_GAUGE: "marked", LOWER_GAUGE: "marked"}, gaps)


@pytest.mark.parametrize(
    ("inner", "outer", "correction", "right", "raw"),
    [
        ("sum", "sum", {"gain": "1.08"}, Decimal("64.8"), 60),
        ("max", "min", {"gain": "2", "offset": "4100.55"}, Decimal("4102.55"), 1),
        ("avg", "avg", {"offset": "-0.25"}, 0.75, 1),
    ],
)
def test_a_correction_of_the_past_and_its_undoing_reach_the_reports_that_are_read(
    inner, outer, correction, right, raw
):
    mesh = steady(FALLEN.replace("sum", inner), TOTAL.replace("sum", outer))
    made = mark(mesh, UPPER_GAUGE, 0, **correction)
    undo(mesh.run_to(1_150), made)
    assert last(mesh, 1_200) == ([(UPPER_GAUGE, right, False), (LOWER_GAUGE, raw, False)], {}, [])
    assert last(mesh, 1_380) == ([(UPPER_GAUGE, raw, False), (LOWER_GAUGE, raw, False)], {}, [])


@known_issue("undone-span-stays-a-gap")
def test_a_bad_span_that_is_undone_counts_again():
    mesh = steady(FALLEN, TOTAL)
    undo_later = mark(mesh, UPPER_GAUGE, 1_080, 1_140)
    undo(mesh.run_to(1_200), undo_later)
    found, named, _ = last(mesh, 1_380)
    assert named or found[0] == (UPPER_GAUGE, 60, False)
    promised(not named, (found, named))


def test_a_sum_that_cannot_be_corrected_is_left_out():
    mark(mesh := steady(FALLEN, TOTAL), UPPER_GAUGE, 750, 840, offset="1")
    found, named, gaps = last(mesh, 1_200)
    assert (found[0], named, gaps) == (
        (UPPER_GAUGE, 48, True),
        {UPPER_GAUGE: "marked"},
        [(UPPER_GAUGE, 720_000, 840_000)],
    )


@pytest.mark.parametrize(
    "later", [Lookup(("k", "note"), ((2, "new"),)), Lookup(("k",), ((Decimal("2.000"),),))]
)
def test_a_table_that_adds_or_widens_a_column_of_an_input_makes_no_hole(later):
    starred = summary("fallen", "SELECT node, t.*, sum(mm) AS mm FROM rain, t GROUP BY ALL", MINUTE)
    mesh = steady(starred, TOTAL.replace("sum(mm)", "sum(mm * k)"), lookups={"t": Lookup(("k",), ((2,),))})
    assert not mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "t", later, ["k"]).reason
    assert last(mesh, 1_200) == ([(UPPER_GAUGE, 120, False), (LOWER_GAUGE, 120, False)], {}, [])


def test_to_move_a_node_that_is_missing_makes_no_hole_where_no_position_is_read():
    mesh = catchments(seconds=1_200).running(FALLEN, TOTAL)
    mesh.run_to(700).fault("crash", UPPER_GAUGE)
    change(mesh.run_to(900), lambda fleet: fleet.move(UPPER_GAUGE, (170, 20)))
    assert last(mesh, 1_200)[1].keys() == {UPPER_GAUGE}


def flaw(inner, outer, select=SUM):
    deployment = catchments().deployment
    deployment = replace(deployment, settings=replace(deployment.settings, start_unix_ms=1_772_323_200_000))
    given = Input("fallen", FALLEN.replace(MINUTE, inner))
    planned = plan_and_price(summary("total", select, outer), deployment, given)
    assert isinstance(planned.outcome, tuple), planned.outcome
    return planned.flaw and str(planned.flaw)


@pytest.mark.parametrize(
    ("inner", "outer", "select"),
    [
        ("TUMBLING (SIZE 10 MINUTES)", "TUMBLING (SIZE 15 MINUTES)", SUM),
        ("TUMBLING (SIZE 10 MINUTES)", "HOPPING (SIZE 1 HOURS, ADVANCE BY 15 MINUTES)", SUM),
        ("TUMBLING (SIZE 2 HOURS)", "TUMBLING (SIZE 1 DAYS, OFFSET 9 HOURS)", SUM),
        ("TUMBLING (SIZE 2 HOURS)", LONDON, SUM),
        (LONDON, "TUMBLING (SIZE 1 DAYS)", SUM),
        (LONDON, "TUMBLING (SIZE 1 DAYS)", "FROM fallen"),
        (LONDON, "TUMBLING (SIZE 7 DAYS)", "WITH f AS (FROM fallen) SELECT max(mm) FROM (FROM f)"),
        (LONDON, "TUMBLING (SIZE 7 DAYS)", "SELECT node, fsum(mm) FROM fallen GROUP BY node"),
    ],
)
def test_windows_that_straddle_their_readers_are_refused(inner, outer, select):
    assert "do not line up" in flaw(inner, outer, select)


@pytest.mark.parametrize(
    ("inner", "outer", "select"),
    [
        ("TUMBLING (SIZE 5 MINUTES)", "HOPPING (SIZE 1 HOURS, ADVANCE BY 15 MINUTES)", SUM),
        ("TUMBLING (SIZE 1 HOURS)", LONDON, SUM),
        (LONDON, LONDON.replace("1 DAYS", "7 DAYS"), SUM),
        (
            "TUMBLING (SIZE 1 HOURS)",
            "HOPPING (SIZE 2 HOURS, ADVANCE BY 15 MINUTES)",
            "WITH f AS (SELECT node, arg_max(mm, window_end) AS mm FROM fallen GROUP BY ALL) "
            "SELECT sum(mm) FROM f",
        ),
    ],
)
def test_windows_that_fit_and_the_latest_of_any_are_admitted(inner, outer, select):
    assert not flaw(inner, outer, select)


def test_such_a_reader_that_an_earlier_release_admitted_is_never_complete(monkeypatch):
    monkeypatch.setattr(DerivedAnswerer, "misfit", lambda _: None)
    mesh = steady(
        FALLEN.replace("1 MINUTES", "2 MINUTES"), summary("total", SUM, "TUMBLING (SIZE 3 MINUTES)")
    )
    found, named, _ = last(mesh, 900)
    assert [row[-1] for row in found] == [True, True] and named.keys() == {UPPER_GAUGE, LOWER_GAUGE}


def test_a_sensor_table_that_is_added_later_takes_no_inputs_place():
    """The API refuses that name, but an earlier release may have stored it."""
    mesh = steady(FALLEN, TOTAL)
    step = AddTable(do="add table", name="Fallen", period_s=60, columns={"metres": "DECIMAL(5,2)"})
    with pytest.raises(HTTPException, match="give the table another name"):
        _change(mesh.base, mesh.simulation.now_ms, [step], None)
    change(mesh, lambda fleet: fleet.add_table(Table("fallen", 10_000, 1, (Column("metres", 5, 2),))))
    report = reports(mesh.run_to(1_250), "total", 1_200)[-1]
    assert rows(mesh, report) == [(UPPER_GAUGE, 60, False), (LOWER_GAUGE, 60, False)]


def test_a_reader_is_not_resumed_over_a_table_that_has_taken_its_inputs_name():
    catalog_api = (mesh := steady(FALLEN, TOTAL)).base.catalog_api
    assert not catalog_api.load_table(900_000, "fallen", Lookup(("node", "mm"), ((1, 0),))).reason
    catalog_api.pause(900_000, "total")
    assert "a table has that name now" in catalog_api.resume(mesh.simulation.now_ms, "total").reason
