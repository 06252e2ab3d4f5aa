"""A source is retired while something else changes. The verifier judges each run."""

from dataclasses import replace
from decimal import Decimal
from functools import partial

import pytest

from meshjoin.base.results.published import Published
from meshjoin.deployment import Lookup
from meshjoin.emulator.board import MESHJOIN
from tests.support.days import HOUR, TOTALS, TWO_DAYS, slow_mesh
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import EXCESS, FLOODED, NEAR

TEN_MINUTES = "TUMBLING (SIZE 10 MINUTES)"
WET = f"SELECT r.node, max(r.mm), count(*) {NEAR} WHERE r.mm > 8 AND s.saturation >= 95 @ GROUP BY 1"
JOINS = {
    "digests": WET.replace("@", ""),
    "readings": WET.replace("@", "AND abs(r.ts - s.ts) < 30000"),
    "flags": FLOODED,
    "peaks": f"SELECT count(DISTINCT r.node) {NEAR} WHERE r.mm + s.saturation > 104",
}


@pytest.mark.parametrize("fault", ["reboot", "wipe", "death"])
@pytest.mark.parametrize("wet", [[1], [1, 2]], ids=["alone", "both"])
@pytest.mark.parametrize(
    ("join", "strategy"),
    [*((join, "path") for join in JOINS), ("digests", "filter-only"), ("peaks", "at-base")],
)
def test_a_leaver_is_not_blamed_for_what_its_partner_lacks(join, strategy, wet, fault):
    mesh = columns_of("base", "rain rain soil soil", seconds=1_140)
    mesh.running(summary("wet", JOINS[join], TEN_MINUTES), strategy=strategy)
    mesh.measure([*wet, 3, 4], **STORM)
    mesh.run_to(705).fault("wipe" if fault == "wipe" else "crash", 3, for_s=None if fault == "death" else 2)
    change(mesh.run_to(950), lambda fleet: fleet.retire(1))
    assert not mesh.verdict(operated=True).violations
    assert {tuple(each.missing) for each in mesh.reports(600)} == {(3,)}
    assert mesh.reports(600)[-1].total_rows


@pytest.mark.parametrize("down_s", [2, None])
def test_nor_for_one_that_sends_peaks_and_has_no_other_partner_on_that_side(down_s):
    pairs = "FROM rain a JOIN rain b ON a.node < b.node WHERE a.mm + b.mm > 18"
    mesh = columns_of("base", "rain rain rain", seconds=1_140).noisy(35)
    mesh.running(summary("wet", f"SELECT count(DISTINCT a.node) {pairs}", TEN_MINUTES), strategy="at-base")
    mesh.measure(rain=6)
    mesh.run_to(805).fault("crash", 2, for_s=down_s)
    change(mesh.run_to(950), lambda fleet: fleet.retire(1))
    assert not mesh.verdict(operated=True).violations
    assert mesh.reports(600)[-1].missing == [2]


def has_reported(mesh, node):
    return mesh.base.controller.statistics.spoke_ms[node] >= 1_200_000


@pytest.mark.parametrize("fault", ["wipe", "death"])
@pytest.mark.parametrize("way", ["bags", "itself", "tuples", "zones"])
def test_nor_for_a_partner_that_is_lost_as_soon_as_the_mesh_has_summed_its_other_pairs(way, fault):
    """In the join of a table with itself, the partner has only the leaver on one of its sides."""
    itself = "SELECT count(*), sum(a.mm) FROM rain a JOIN rain b ON a.node < b.node WHERE a.mm > b.mm"
    select, kinds = (itself, "rain rain rain rain") if way == "itself" else (EXCESS, "rain soil rain soil")
    mesh = columns_of("base", kinds, *["rain soil", "gateway"] * (way == "zones"), seconds=1_740).noisy(9)
    if way == "zones":
        mesh.in_zones_of(4)
    if way == "tuples":  # the window is two rounds long
        settings = replace(mesh.deployment.settings, deadline_ms=600_000)
        mesh.deployment = replace(mesh.deployment, settings=settings)
    mesh.running(summary("wet", select, TEN_MINUTES), strategy="path").measure(**STORM)
    change(mesh.run_to(950), lambda fleet: fleet.retire(1))
    kind, for_s = ("wipe", 2) if fault == "wipe" else ("crash", None)
    mesh.run_to(1_199).fault(kind, 2, for_s=for_s, when=partial(has_reported, mesh, 2))
    assert [report.status for report in mesh.run_to(1_900).reports(600)] == ["complete"]
    assert not mesh.base.controller.edition.plan.held
    assert not mesh.verdict(operated=True).violations


BY_GAUGE = f"{NEAR} JOIN limits l ON l.gauge = r.node WHERE r.mm > 8 AND s.saturation > l.wet"


@pytest.mark.parametrize("wet", [90, 94])
@pytest.mark.parametrize(
    ("select", "strategy", "is_wiped"),
    [
        (select, strategy, is_wiped)
        for select in (f"SELECT DISTINCT r.node {BY_GAUGE}", f"SELECT r.node, count(*) {BY_GAUGE} GROUP BY 1")
        for strategy, is_wiped in (("filter-only", False), ("path", False), ("path", True))
    ],
    ids=lambda each: str(each)[:15],
)
def test_a_leaver_keeps_its_rows_though_those_that_stay_share_one_threshold(select, strategy, is_wiped, wet):
    """It is then the probes' own predicate, so what they say for the others does not serve the leaver."""
    mesh = columns_of("base", "rain rain rain soil soil", seconds=1_140).noisy(60)
    limits = Lookup(("gauge", "wet"), ((1, wet), (2, 92), (3, 92)))
    mesh.deployment = replace(mesh.deployment, lookups={"limits": limits})
    mesh.running(summary("wet", select, TEN_MINUTES), strategy=strategy).measure(rain=9, soil=89)
    mesh.measure([5], soil=85.9)
    change(mesh.run_to(950), lambda fleet: fleet.retire(1))
    if is_wiped:
        mesh.run_to(1_199).fault("wipe", 4, for_s=2, when=partial(has_reported, mesh, 4))
    assert not mesh.verdict(operated=True).violations
    assert [(report.status, report.total_rows) for report in mesh.reports(600)] == [("complete", 3)]


def test_or_though_a_term_changes_its_scale_and_is_always_zero_for_one_gauge():
    mesh = columns_of("base", "rain rain rain soil", seconds=1_140)
    limits = Lookup(("gauge", "wet"), tuple(enumerate(map(Decimal, ("0.550", "0.000", "0.500")), 1)))
    mesh.deployment = replace(mesh.deployment, lookups={"limits": limits})
    select = f"SELECT sum(s.saturation * l.wet) {BY_GAUGE}"
    mesh.running(summary("wet", select, TEN_MINUTES), strategy="path").measure(**STORM)
    change(mesh.run_to(950), lambda fleet: fleet.retire(1))
    assert not mesh.verdict(operated=True).violations
    assert [report.status for report in mesh.reports(600)] == ["complete"]


def test_or_though_it_was_the_farthest_that_passed_a_condition_which_no_node_can_test():
    on = "(r.node || '-' || s.node) IN ('1-2', '3-4', '5-2', '5-4')"
    mesh = columns_of("base", "rain soil rain soil rain", seconds=1_140)
    mesh.running(summary("wet", f"SELECT DISTINCT r.node FROM rain r JOIN soil s ON {on}", TEN_MINUTES))
    change(mesh.run_to(950), lambda fleet: fleet.retire(5))
    assert not mesh.verdict(operated=True).violations
    assert [(report.status, report.total_rows) for report in mesh.reports(600)] == [("complete", 3)]


@pytest.mark.parametrize("is_wiped", [True, False])
@pytest.mark.parametrize(
    "select", ["SELECT node, sum(mm) FROM rain GROUP BY 1", JOINS["digests"]], ids=["total", "join"]
)
def test_a_newcomer_that_is_wiped_has_a_gap_for_what_it_logged_before_it_was_added(select, is_wiped):
    mesh = columns_of("base", "soil rain rain", seconds=1_140).switched_on_late(3, at_s=650)
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("wet", select, TEN_MINUTES), strategy="path").measure(**STORM)
    change(mesh.run_to(850), lambda fleet: fleet.replace(2, 3))
    if is_wiped:
        mesh.run_to(880).fault("wipe", 3, for_s=2)
    assert not mesh.verdict(operated=True).violations
    assert [gap[:2] for gap in mesh.reports(600)[-1].gaps] == [(3, 600_000)] * is_wiped


@pytest.mark.parametrize("is_honest", [True, False])
def test_the_verifier_asks_no_word_of_a_dead_gauge_for_the_time_after_it_left(is_honest):
    mesh = columns_of("base", "rain rain", seconds=960)
    mesh.running(summary("rainfall", "SELECT sum(mm) FROM rain", TEN_MINUTES), strategy="ship-all")
    mesh.run_to(790).fault("crash", 2)
    change(mesh.run_to(900), lambda fleet: fleet.retire(2))
    if not is_honest:  # it is true, but nobody has said so
        mesh.base.windows.evidence.add_readings(2, 780_000, 840_000, ())
    violations = mesh.verdict(operated=True).violations
    assert mesh.reports(600)[-1].gaps == ((2, 780_000 if is_honest else 840_000, 900_000),)
    assert ["vouches for an answer" in str(each) for each in violations] == [True] * (not is_honest)


@pytest.mark.parametrize("strategy", ["filter-only", "path"])
def test_a_leaver_is_asked_for_the_side_on_which_only_its_successor_is_its_partner(strategy):
    pairs = "FROM rain a JOIN rain b ON a.node < b.node WHERE a.mm < 1 AND b.mm > 8"
    window = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"
    mesh = columns_of("base", "relay", "rain rain rain", seconds=1_260)
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("fronts", f"SELECT count(*) AS pairs {pairs}", window), strategy=strategy)
    mesh.measure([2, 4], **STORM)
    change(mesh.run_to(1_000), lambda fleet: fleet.replace(3, 4))
    archive = Published(mesh.simulation.store_path, mesh.run_to(1_200).base.deployment)
    [report] = (each for each in archive.reports() if each.window_end == 1_140_000)
    assert (report.status, archive.rows(report)["pairs"].to_pylist()) == ("complete", [46 * 60])


@pytest.mark.slow
def test_a_leavers_panes_outlast_a_new_threshold(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    old, new = (summary("totals", f"{TOTALS} HAVING sum(mm) > {mm}", TWO_DAYS) for mm in (9, 1))
    mesh = slow_mesh(51).running(old)
    change(mesh.run_to(30.5 * HOUR), lambda fleet: fleet.retire(3))
    mesh.run_to(31 * HOUR).fault("crash", 3)
    assert mesh.run_to(40 * HOUR).base.catalog_api.replace(mesh.simulation.now_ms, new, at_once=True).admitted
    mesh.run_to(45.5 * HOUR).fault("crash", 0, for_s=60)
    [(rows, _)] = mesh.run_to(51.2 * HOUR).answers(3 * HOUR)
    assert [(row[1] / 12, row[-1]) for row in rows] == [(48, False), (48, False), (27.5, False)]
