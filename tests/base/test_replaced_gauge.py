"""A gauge is swapped in the middle of a long window."""

from dataclasses import replace

from meshjoin.base.past.questions import Asked
from meshjoin.base.results.archive import Archive
from meshjoin.deployment import Column, Table
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import FIRST, WHOLE, change
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import STORM, Mesh, summary

RAINFALL = "SELECT count(*) AS n, sum(mm) AS mm FROM rain"


def swapped_at_900_s():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.switched_on_late(7, at_s=900).running(summary("rainfall", RAINFALL, "TUMBLING (SIZE 10 MINUTES)"))
    mesh.measure(**STORM)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    return mesh.run_to(1_260), Archive(mesh.simulation.store_path, FIRST)


@known_issue("replaced-gauge-shortens-a-total")
def test_a_total_that_spans_the_swap_has_the_old_gauges_rain_or_says_that_it_lacks_it():
    _, archive = swapped_at_900_s()
    report = archive.reports()[-1]
    [row] = archive.rows(report).to_pylist()
    assert (report.window_start, report.window_end) == (600_000, 1_200_000)
    promised(row["n"] == 60 or report.missing, row)


def test_each_gauges_part_can_be_asked_for_even_after_a_wider_table_has_come():
    mesh, archive = swapped_at_900_s()
    past = mesh.base.base.past
    ids = [past.ask(1_260_000, Asked(RAINFALL, ms, ms + 300_000)).id for ms in (600_000, 900_000)]
    wind = Table("wind", 60_000, 1, (Column("speed", 4, 1), Column("bearing", 3, 0)))
    change(mesh.run_to(1_261), lambda fleet: fleet.add_table(wind))
    mesh.run_to(1_400)
    assert [archive.answer_to(each)["mm"].to_pylist() for each in ids] == [[270], [270]]
