"""Sensors that keep poor time, under queries that the base works out and that read no times."""

import pytest

from meshjoin.base.past.questions import Asked
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

HOPPING = "HOPPING (SIZE 45 SECONDS, ADVANCE BY 15 SECONDS)"
TEN_MINUTES = "TUMBLING (SIZE 10 MINUTES)"
TOTAL = "SELECT count(*), sum(mm) FROM rain"
MEDIAN = "SELECT node, count(*), median(mm) FROM rain GROUP BY node"
BY_BOTH = f"SELECT r.node, s.node, count(*), sum(r.mm * s.saturation) {NEAR} WHERE r.mm > 8 GROUP BY 1, 2"
SELECTS = {
    "totals": TOTAL,
    "a median": MEDIAN,
    "a join's totals": f"SELECT count(*), sum(abs(r.mm - s.saturation)) {NEAR} WHERE r.mm > 8",
    "groups of both sides": BY_BOTH,
    "flags": "SELECT DISTINCT a.node FROM rain a JOIN rain b ON abs(a.mm - b.mm) = 0.3",
}


def ragged(*queries, late_ms=700, strategy="at-base", **options):
    mesh = columns_of("base", "relay relay", "rain rain soil soil", **options).noisy(9)
    (mesh.sampling_late(late_ms) if late_ms else mesh).running(*queries, strategy=strategy).measure(**STORM)
    return mesh


def has_times(mesh, node, from_s, until_s):
    return bool(mesh.base.windows.evidence.ledger.readings_of(node, 1000 * from_s, 1000 * until_s))


@pytest.mark.parametrize("select", SELECTS)
def test_the_answers_are_exact_though_no_time_has_come(select):
    mesh = ragged(summary("wet", SELECTS[select], HOPPING)).run_to(410)
    assert mesh.has_reached_base(3, 360, 400) and not has_times(mesh, 3, 360, 400)
    mesh.keeps_every_promise()
    assert mesh.reports(360)[0].total_rows and not any(report.missing for report in mesh.reports())


def test_sensors_on_the_beat_keep_their_times():
    assert has_times(ragged(summary("wet", TOTAL, HOPPING), late_ms=0).run_to(410), 3, 380, 400)


@pytest.mark.parametrize("shown", ["node, mm", "node, ts", "arg_max(mm, ts)"])
def test_readings_keep_their_times_while_they_pass_for_a_query_that_needs_those(shown):
    mesh = ragged(
        summary("wet", MEDIAN, HOPPING), summary("other", f"SELECT {shown} FROM rain WHERE mm > 20")
    )
    mesh.run_to(333).measure(at=[3], rain=19.5)
    mesh.run_to(410).measure(at=[3], rain=30)
    assert has_times(mesh.run_to(490), 3, 450, 480) and not has_times(mesh, 4, 450, 480)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("select", ["totals", "groups of both sides"])
@pytest.mark.parametrize(
    ("kind", "node", "for_s"), [("crash", 3, 33), ("wipe", 3, 2), ("crash", 1, 70), ("crash", 0, 50)]
)
def test_nothing_counts_twice_where_the_logs_are_asked_too(select, kind, node, for_s):
    mesh = ragged(summary("wet", SELECTS[select], "HOPPING (SIZE 170 SECONDS, ADVANCE BY 70 SECONDS)"))
    mesh.run_to(433).fault(kind, node, for_s=for_s)
    mesh.keeps_every_promise()


def test_nor_where_a_question_has_fetched_the_same_readings():
    mesh = ragged(summary("wet", MEDIAN, TEN_MINUTES), seconds=1_140).run_to(900)
    mesh.base.past.ask(mesh.simulation.now_ms, Asked("SELECT node, ts, mm FROM rain", 655_555, 833_333))
    mesh.run_to(1_100)
    assert has_times(mesh, 3, 700, 800)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("at_s", [725, 736, 745, 751])
def test_nor_where_rounds_overlap_as_their_length_changes(at_s):
    mesh = ragged(summary("wet", MEDIAN, TEN_MINUTES), seconds=1_140).run_to(at_s)
    short = summary("short", TOTAL, "HOPPING (SIZE 20 SECONDS, ADVANCE BY 10 SECONDS)")
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, short).admitted
    assert mesh.run_to(at_s + 120).base.controller.round_ms == 20_000
    mesh.base.catalog_api.drop(mesh.simulation.now_ms, "short")
    assert mesh.run_to(at_s + 300).base.controller.round_ms == 30_000
    assert not mesh.verdict(operated=True).violations
    assert [report.status for report in mesh.reports(600)] == ["complete"]


@pytest.mark.parametrize(
    "select", [MEDIAN, "SELECT node, sum(ts % 1000), median(mm) FROM rain GROUP BY node"]
)
def test_a_new_text_takes_them_over_unless_it_reads_times(select):
    window = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 5 MINUTES)"
    mesh = ragged(summary("wet", MEDIAN.replace("count(*)", "max(mm)"), window), seconds=1_140).run_to(950)
    sql = summary("wet", select, window)
    assert mesh.base.catalog_api.replace(mesh.simulation.now_ms, sql, at_once=True).admitted
    assert has_times(mesh.run_to(1_250), 3, 700, 800) == (select != MEDIAN)
    assert not mesh.verdict(operated=True).violations
    assert mesh.reports(600)[-1].status == "complete"


@pytest.mark.parametrize("select", ["a median", "a join's totals", "groups of both sides"])
def test_a_retired_source_keeps_its_part(select):
    mesh = ragged(summary("wet", SELECTS[select], TEN_MINUTES), seconds=1_140)
    change(mesh.run_to(953), lambda fleet: fleet.retire(3))
    assert not has_times(mesh.run_to(1_100), 3, 700, 800)
    mesh.fault("crash", 3)
    assert not mesh.verdict(operated=True).violations
    assert [report.status for report in mesh.reports(600)] == ["complete"]
