"""A gauge is swapped in the middle of a long window."""

from dataclasses import dataclass, replace
from types import SimpleNamespace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.base.past.questions import Asked
from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Table
from meshjoin.emulator.board import MESHJOIN
from meshjoin.serve.fleet_edits import Edits
from meshjoin.verify.fleet import Retirements
from meshjoin.verify.record import Report
from tests.support.fleet import FIRST, WHOLE, change
from tests.support.growing import RAINFALL, TEN_MINUTES, alarms_at, growing
from tests.support.mesh import DRY, STORM, Mesh, summary

ROLLING = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"


def swapped_at_900_s(select=RAINFALL, window=TEN_MINUTES, off_s=1_080):
    mesh = growing(select, window)
    for at_s in sorted([off_s, 900]):
        mesh.run_to(at_s)
        mesh.fault("crash", 3) if at_s == off_s else change(mesh, lambda fleet: fleet.replace(3, 7))
    return mesh.run_to(1_260), Published(mesh.simulation.store_path, FIRST)


def spanning(archive):
    [report] = (each for each in archive.reports() if each.window_end == 1_200_000)
    return report, archive.rows(report).to_pylist()


def test_a_total_that_spans_the_swap_has_the_rain_of_both_gauges():
    mesh, archive = swapped_at_900_s()
    report, rows = spanning(archive)
    assert (report.status, rows) == ("complete", [{"n": 60, "mm": 540, "provisional": False}])
    past = mesh.base.base.past
    ids = [past.ask(1_260_000, Asked(RAINFALL, ms, 1_200_000)).id for ms in (600_000, 900_000, 500_000)]
    mesh.run_to(1_600)
    assert [(each.state, each.missing) for each in map(past.get, ids[:2])] == [("complete", [])] * 2
    assert [archive.answer_to(each)["mm"].to_pylist() for each in ids[:2]] == [[540], [270]]
    assert past.get(ids[2]).missing == [(3, "retired")]


def test_a_gauge_that_died_before_the_swap_counts_for_as_long_as_it_had_spoken():
    mesh, archive = swapped_at_900_s(window=ROLLING, off_s=800)
    report, rows = spanning(archive)
    assert (list(report.missing), report.causes, list(report.excluded)) == ([3], ["retired"], [])
    assert list(report.gaps) == [(3, 780_000, 900_000)] and report.reported_at < 1_230_000
    assert rows == [{"n": 48, "mm": 432, "provisional": True}]
    mesh.run_to(1_560)
    assert (archive.reports()[-1].window_start, archive.reports()[-1].status) == (900_000, "complete")


def test_a_listing_has_the_old_gauges_rows_until_it_left_though_it_runs_on():
    _, archive = swapped_at_900_s("SELECT r.node, r.ts FROM rain r JOIN soil s ON s.node = 4", ROLLING, 1_250)
    report, rows = spanning(archive)
    assert archive.answerer(report.query_id).pair_listing
    assert (report.status, report.rows, len(rows)) == ("complete", 3_600, 3_600)
    assert {(row["node"], row["ts"] < 900_000) for row in rows} == {(3, True), (7, False)}


@pytest.mark.parametrize("how", ["by an earlier release", "from a fleet that the others' rows depend on"])
def test_a_window_that_cannot_count_the_old_gauge_says_so(how, monkeypatch):
    if is_earlier := "earlier" in how:
        monkeypatch.setattr("meshjoin.base.catalog.fleet._LEFT", 1)
    first = " WHERE node IN (SELECT min(node) FROM nodes WHERE kind = 'rain')"
    _, archive = swapped_at_900_s(RAINFALL + first * (not is_earlier))
    report, [row] = spanning(archive)
    assert (list(report.missing), report.causes, list(report.excluded)) == ([3], ["retired"], [3])
    assert (row["n"], row["provisional"], report.revision, report.final) == (30, True, 0, True)


def test_so_does_a_question_whose_span_has_a_single_moment_of_it(monkeypatch):
    monkeypatch.setattr("meshjoin.base.catalog.fleet._LEFT", 1)  # as an earlier release retired it
    mesh, archive = swapped_at_900_s()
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
def test_a_listing_names_a_dead_old_gauge_and_a_query_of_another_table_does_not(select, missing):
    _mesh, archive = swapped_at_900_s(select, off_s=800)
    report, _ = spanning(archive)
    assert (report.window_start, list(report.missing), list(report.excluded)) == (600_000, missing, [])


@pytest.mark.parametrize(("place", "is_dead"), [((), True), (("x",), True), (("x",), False)])
def test_an_alarm_does_not_clear_on_a_total_that_lacks_the_old_gauge(place, is_dead):
    select = "SELECT x, sum(mm) AS total FROM rain GROUP BY x HAVING sum(mm) > 300"
    mesh = growing(select, "HOPPING (SIZE 6 MINUTES, ADVANCE BY 1 MINUTE)")
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "rainfall", Rule(place=place))
    [raised] = alarms_at(mesh, 860)
    if is_dead:
        mesh.fault("crash", 3)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    doubt = "it lacks node 3 (retired)" if is_dead else None
    assert [(a.alarm, a.unknown_because) for a in alarms_at(mesh, 1_230)] == [(raised.alarm, doubt)]
    assert [(a.alarm, a.unknown_because) for a in alarms_at(mesh, 1_350)] == [(raised.alarm, None)]


@pytest.mark.parametrize("is_dead", [True, False])
def test_alarms_elsewhere_clear_meanwhile_and_the_retired_probes_own_never_does(is_dead):
    mesh = growing(
        "SELECT node, avg(saturation) FROM soil GROUP BY node HAVING avg(saturation) > 90", ROLLING
    )
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "rainfall", Rule(place=["node"]))
    assert len(alarms_at(mesh, 860)) == 2
    mesh.measure(**DRY)
    if is_dead:
        mesh.fault("crash", 4)
    change(mesh.run_to(870), lambda fleet: fleet.retire(4))
    assert [(each.nodes, bool(each.unknown_because)) for each in alarms_at(mesh, 1_560)] == [([4], True)]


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


PAIRS = "SELECT count(*) AS n FROM rain r JOIN soil s ON s.node = 4 WHERE r.mm > 8"


def joining(select=PAIRS):
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    pairs = summary("pairs", select, "HOPPING (SIZE 15 MINUTES, ADVANCE BY 5 MINUTES)")
    mesh.switched_on_late(7, at_s=900).running(pairs, strategy="path").measure(**STORM)
    return mesh


@pytest.mark.parametrize(("off_s", "gaps"), [(800, [(3, 600_000, 900_000)]), (1_080, [])])
def test_in_a_join_by_digests_the_old_gauge_counts_and_its_partners_readings_stay_at_home(off_s, gaps):
    mesh = joining()
    for at_s in sorted([off_s, 900]):
        mesh.run_to(at_s)
        mesh.fault("crash", 3) if at_s == off_s else change(mesh, lambda fleet: fleet.replace(3, 7))
    report, [row] = spanning(Published(mesh.run_to(1_260).simulation.store_path, FIRST))
    assert (list(report.gaps), list(report.excluded), row["n"]) == (gaps, [], 90 * (60 if gaps else 90))
    assert not len(mesh.base.base.windows.evidence.ledger.readings(300_000, 840_000, [4]).ts)


def test_a_listing_by_digests_has_the_dead_gauges_row_and_names_it_with_no_gap():
    (mesh := joining(PAIRS.replace("count(*) AS n", "DISTINCT r.node"))).run_to(800).fault("crash", 3)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    report, rows = spanning(Published(mesh.run_to(1_260).simulation.store_path, FIRST))
    assert (sorted(row["node"] for row in rows), list(report.missing)) == ([3, 7], [3])
    assert not report.gaps and not report.excluded


def test_a_probe_that_is_cut_off_keeps_its_slices_when_the_fleet_changes():
    (mesh := joining()).run_to(700).fault("sleep", 4)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    report, [row] = spanning(Published(mesh.run_to(1_260).simulation.store_path, FIRST))
    assert (list(report.gaps), list(report.excluded), row["n"]) == ([(4, 600_000, 1_200_000)], [], 90 * 30)
