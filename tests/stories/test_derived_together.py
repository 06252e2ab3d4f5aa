"""Queries over reports, where they meet other features."""

import pytest

from meshjoin.deployment import Lookup
from meshjoin.scenario.model import ScheduledQuery
from tests.support.derived import (
    FALLEN,
    LAST_THREE,
    LOWER_GAUGE,
    MINUTE,
    TOTAL,
    UPPER_GAUGE,
    WETNESS,
    catchments,
    reports,
    rows,
)
from tests.support.mesh import summary
from tests.support.watched import rain


def test_a_chain_goes_on_when_its_inputs_are_given_again_with_a_semicolon():
    window = "TUMBLING (SIZE 4 MINUTES)"
    inputs = FALLEN.replace(MINUTE, window), TOTAL.replace(LAST_THREE, window)
    mesh = catchments(750).running(WETNESS).run_to(250)
    catalog_api, now_ms = mesh.base.catalog_api, mesh.simulation.now_ms
    for sql in *inputs, summary("last", "SELECT sum(mm) FROM total", window):
        assert catalog_api.submit(now_ms, sql).admitted
    for sql in inputs:
        assert catalog_api.submit(now_ms, f"{sql};", at_once=True).admitted
    assert [rows(mesh, each) for each in reports(rain(mesh, 1, 740), "last")] == [[(48, False)]] * 2
    assert mesh.verdict(operated=True).violations == ()


def test_the_readers_of_an_input_that_a_scenario_drops_report_holes():
    fallen = ScheduledQuery("fallen", FALLEN, drop_ms=500_000)
    mesh = rain(catchments(500).running(fallen, TOTAL), 1, 500)
    assert [each.causes for each in reports(mesh, "total")] == [[]] * 2 + [["hole"] * 2] * 4
    assert rows(mesh, reports(mesh, "total", 540)[-1]) == [(UPPER_GAUGE, 12, True), (LOWER_GAUGE, 12, True)]
    mesh.keeps_every_promise()


@pytest.mark.parametrize("table", [Lookup(("lo", "hi"), ((1, 9),)), Lookup(("lo",), (("low",),))])
def test_verify_accepts_the_holes_that_an_inputs_new_columns_leave(table):
    starred = summary("starred", "SELECT t.*, sum(mm) AS mm FROM rain, t GROUP BY ALL", MINUTE)
    reader = summary("reader", "SELECT * EXCLUDE (window_start) FROM starred", LAST_THREE)
    mesh = rain(catchments(720, {"t": Lookup(("lo",), ((1,),))}).running(starred, reader), 1, 200)
    assert not mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "t", table, ["lo"]).reason
    assert reports(mesh.run_to(700), "reader", 600)[-1].causes == ["hole"] * 2
    assert mesh.verdict(operated=True).violations == ()


def test_verify_reads_an_input_that_has_lost_a_column_and_wants_no_hole_for_it():
    starred = summary("starred", "SELECT t.*, sum(mm) AS mm FROM rain, t GROUP BY ALL", MINUTE)
    reader = summary("reader", "SELECT DISTINCT * EXCLUDE (window_start) FROM starred", LAST_THREE)
    mesh = rain(catchments(720, {"t": Lookup(("lo", "hi"), ((1, 9),))}).running(starred, reader), 1, 200)
    assert not mesh.base.catalog_api.load_table(
        mesh.simulation.now_ms, "t", Lookup(("hi",), ((8,),)), ["hi"]
    ).reason
    assert reports(rain(mesh, 1, 700), "reader", 600)[-1].causes == []
    assert mesh.verdict(operated=True).violations == ()
