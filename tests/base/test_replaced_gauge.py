"""A gauge is swapped in the middle of a long window."""

from dataclasses import dataclass, replace
from types import SimpleNamespace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.alarms.records import open_alarms
from meshjoin.base.past.questions import Asked
from meshjoin.base.results.archive import Archive
from meshjoin.deployment import Column, Table
from meshjoin.emulator.board import MESHJOIN
from meshjoin.serve.fleet_edits import Edits
from meshjoin.verify.fleet import Retirements
from meshjoin.verify.record import Report
from tests.support.fleet import FIRST, WHOLE, change
from tests.support.mesh import STORM, Mesh, summary

RAINFALL = "SELECT count(*) AS n, sum(mm) AS mm FROM rain"
TEN_MINUTES = "TUMBLING (SIZE 10 MINUTES)"


def swapped_at_900_s(select=RAINFALL):
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.switched_on_late(7, at_s=900).running(summary("rainfall", select, TEN_MINUTES))
    mesh.measure(**STORM)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    return mesh.run_to(1_260), Archive(mesh.simulation.store_path, FIRST)


def test_a_total_that_spans_the_swap_has_the_old_gauges_rain_or_says_that_it_lacks_it():
    mesh, archive = swapped_at_900_s()
    report = archive.reports()[-1]
    [row] = archive.rows(report).to_pylist()
    assert (report.window_start, report.window_end) == (600_000, 1_200_000)
    assert (list(report.missing), report.causes, list(report.excluded)) == ([3], ["retired"], [3])
    assert (row["n"], row["provisional"], report.revision, report.final) == (30, True, 0, True)
    past = mesh.base.base.past
    ids = [past.ask(1_260_000, Asked(RAINFALL, ms, 1_200_000)).id for ms in (899_999, 900_000)]
    mesh.run_to(1_400)
    assert [(each.state, each.missing, each.excluded) for each in map(past.get, ids)] == [
        ("incomplete", [(3, "retired")], [3]),
        ("complete", [], []),
    ]
    assert [archive.answer_to(each)["provisional"].to_pylist() for each in ids] == [[True], [False]]


@pytest.mark.parametrize(
    ("select", "missing"),
    [("SELECT node, ts FROM rain", [3]), ("SELECT count(*) FROM soil JOIN nodes USING (node)", [])],
)
def test_a_listing_names_the_old_gauge_and_a_query_of_another_table_does_not(select, missing):
    _, archive = swapped_at_900_s(select)
    report = archive.reports()[-1]
    assert (report.window_start, list(report.missing), list(report.excluded)) == (600_000, missing, [])


@pytest.mark.parametrize("place", [(), ("x",)])
def test_an_alarm_does_not_clear_on_a_total_that_lacks_the_old_gauge(place):
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    select = "SELECT x, sum(mm) AS total FROM rain GROUP BY x HAVING sum(mm) > 300"
    mesh.switched_on_late(7, at_s=900)
    mesh.running(summary("wet", select, "HOPPING (SIZE 6 MINUTES, ADVANCE BY 1 MINUTE)")).measure(**STORM)
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=place))

    def alarms_at(time_s):
        return [each for each in mesh.run_to(time_s).base.base.store.read(open_alarms) if each.rule == "wet"]

    [raised] = alarms_at(900)
    change(mesh, lambda fleet: fleet.replace(3, 7))
    assert [(a.alarm, a.unknown_because) for a in alarms_at(1_230)] == [
        (raised.alarm, "it lacks node 3 (retired)")
    ]
    assert [(a.alarm, a.unknown_because) for a in alarms_at(1_350)] == [(raised.alarm, None)]


@dataclass
class Text:
    reports: list
    tables_version: int = 1


def test_the_verifier_demands_that_naming_and_excuses_no_other():
    (fleet := Edits(FIRST, 900_000)).replace(3, 7)
    swap = {"name": "nodes", "version": 1, "loaded_ms": 900_000, "lookup": fleet.lookup.as_json()}
    right = Report(1, "q", 600_000, 1_200_000, 1_210_000, 0, "incomplete", [3], [3])

    def judged(report, table="rain", version=1, is_provisional=True):
        """How many complaints there are, and the names that are left to the other checks."""
        found = Retirements(SimpleNamespace(tables=[swap]), Text([report], version), [table])
        complaints = [*found.check_named(True), *found.check_provisional({1: [(9, is_provisional)]})]
        return len(complaints), found.otherwise_named().reports[0].missing

    assert judged(right) == (0, []) and judged(right._replace(missing=[3, 7])) == (0, [7])
    assert judged(right._replace(missing=[])) == judged(right._replace(excluded=[])) == (1, [])
    assert judged(right, is_provisional=False) == (1, [])
    assert judged(right._replace(window_start=900_000)) == (0, [3])
    assert judged(right, table="soil") == judged(right, version=0) == (0, [3])


def test_each_gauges_part_can_be_asked_for_even_after_a_wider_table_has_come():
    mesh, archive = swapped_at_900_s()
    past = mesh.base.base.past
    ids = [past.ask(1_260_000, Asked(RAINFALL, ms, ms + 300_000)).id for ms in (600_000, 900_000)]
    wind = Table("wind", 60_000, 1, (Column("speed", 4, 1), Column("bearing", 3, 0)))
    change(mesh.run_to(1_261), lambda fleet: fleet.add_table(wind))
    mesh.run_to(1_400)
    assert [archive.answer_to(each)["mm"].to_pylist() for each in ids] == [[270], [270]]
