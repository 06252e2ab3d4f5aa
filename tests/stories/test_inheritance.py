"""A source's panes and slices pass to a later text that means the same to it, however that is compiled."""

from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Lookup
from meshjoin.query.statements import version_of
from tests.support.calibration import BY_FACTOR, calibrated, factors, left_out
from tests.support.days import HOUR, slow_mesh
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

A_DAY_AND_MORE = "HOPPING (SIZE 25 HOURS, ADVANCE BY 1 HOUR)"
OVER = "FROM rain JOIN limits USING (node) WHERE mm > most GROUP BY node"


def limits(*mm):
    return Lookup(("node", "most"), tuple((node, Decimal(f"{each:.3f}")) for node, each in enumerate(mm, 1)))


@pytest.fixture
def ten_hours_of(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)

    def run(select, *mm):
        mesh = slow_mesh(26)
        mesh.deployment = replace(mesh.deployment, lookups={"limits": limits(*mm)})
        mesh.running(summary("wet", select, A_DAY_AND_MORE)).measure(**STORM)
        mesh.run_to(10.2 * HOUR).fault("crash", 2)  # so that only its panes can stand for it
        return mesh.run_to(10.5 * HOUR)

    return run


def hours_counted(mesh):
    assert not mesh.verdict(operated=True).violations
    return {row[0]: row[1] / 12 for row in mesh.answers(HOUR)[-1][0]}


def replace_text(mesh, select):
    sql = summary("wet", select, A_DAY_AND_MORE)
    assert mesh.base.catalog_api.replace(mesh.simulation.now_ms, sql, at_once=True).admitted


def test_panes_outlast_a_new_having_after_another_tables_node_has_left(ten_hours_of):
    mesh = ten_hours_of(f"SELECT node, count(*) {OVER} HAVING count(*) > 5", 7, 7, 7)
    change(mesh, lambda fleet: fleet.retire(4))
    replace_text(mesh, f"SELECT node, count(*) {OVER} HAVING count(*) > 6")
    assert hours_counted(mesh) == {1: 25, 2: 9, 3: 25}


def test_panes_serve_a_text_with_fewer_totals_but_not_one_with_another_filter(ten_hours_of):
    mesh = ten_hours_of(f"SELECT node, count(*), max(mm), sum(mm) {OVER}", 7, 9.5, 7)
    replace_text(mesh, f"SELECT node, count(*), sum(2.5 * mm) {OVER.replace('> most', '>= 9.6')}")
    hours = hours_counted(mesh)
    assert 0 < hours[2] < 9 and hours[1] < 15


BESIDE = summary("beside", "SELECT node, count(*) FROM soil GROUP BY node", "TUMBLING (SIZE 5 MINUTES)")


def last_counts(mesh, window_s):
    assert not mesh.verdict(operated=True).violations
    report = [each for each in mesh.reports(window_s) if each.query == "wet"][-1]
    return {node: count for node, count, _ in map(dict.values, mesh.archive.rows(report).to_pylist())}


@pytest.mark.parametrize("meanwhile", ("nothing", "a restart", "an edit"))
def test_panes_outlast_a_pause(monkeypatch, meanwhile):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    select = "SELECT node, count(*) FROM rain GROUP BY node"
    mesh = slow_mesh(26).running(summary("wet", select, A_DAY_AND_MORE), BESIDE)
    mesh.measure(**STORM)
    mesh.run_to(10 * HOUR + 400).fault("crash", 2)
    mesh.run_to(10 * HOUR + 420).base.catalog_api.pause(mesh.simulation.now_ms, "wet")
    mesh.run_to(11.5 * HOUR)
    if meanwhile == "a restart":
        mesh.fault("crash", 0, for_s=60)
    elif meanwhile == "an edit":
        versions = [version_of(mesh.base.catalog.latest("wet").sql)]
        sql = summary("wet", f"{select} HAVING count(*) > 6", A_DAY_AND_MORE)
        assert mesh.base.catalog_api.replace(mesh.simulation.now_ms, sql, versions=versions).admitted
    assert mesh.run_to(12.5 * HOUR).base.catalog_api.resume(45_000_000, "wet", at_once=True).admitted
    assert last_counts(mesh, HOUR) == {1: 25 * 12, 2: 9 * 12, 3: 25 * 12}


@pytest.mark.parametrize("for_s", (300, 2_400))
def test_so_do_the_subtotals_of_a_gauge_that_was_washed_away(for_s):
    mesh = columns_of("base", "rain rain soil", seconds=2 * HOUR)
    select = "SELECT node, count(*) FROM rain GROUP BY node"
    mesh.running(summary("wet", select, "HOPPING (SIZE 1 HOUR, ADVANCE BY 5 MINUTES)"), BESIDE)
    mesh.measure(**STORM)
    mesh.run_to(4_230).fault("crash", 1)
    mesh.run_to(4_240).base.catalog_api.pause(4_240_000, "wet")
    api = mesh.run_to(4_240 + for_s).base.catalog_api
    assert api.resume(mesh.simulation.now_ms, "wet", at_once=True).admitted
    assert last_counts(mesh, HOUR) == {1: 60, 2: 360}


@pytest.mark.parametrize(
    "mm", [(7, 8, 6.55), (7, 7, 6)], ids=["the scale changes", "a column is now a constant"]
)
def test_panes_outlast_the_gauge_whose_threshold_shaped_the_code(ten_hours_of, mm):
    mesh = ten_hours_of(f"SELECT node, count(*), sum(mm - most), min(mm - most) {OVER}", *mm)
    change(mesh, lambda fleet: fleet.retire(3))
    mesh.run_to(11 * HOUR).fault("crash", 3)
    mesh.run_to(15.5 * HOUR).fault("crash", 0, for_s=60)
    assert hours_counted(mesh) == {1: 25, 2: 9, 3: 9.5}


@pytest.mark.parametrize(("own_mm", "from_s"), [(8, 2_100), (9.5, 1_800)])
def test_slices_outlast_two_loads_and_a_restart_unless_the_sources_own_threshold_changes(own_mm, from_s):
    select = (
        f"SELECT r.node, sum(r.mm) {NEAR} JOIN limits l ON l.node = r.node WHERE r.mm > l.most GROUP BY 1"
    )
    mesh = columns_of("base", "rain rain soil", seconds=3_360).noisy(9)
    mesh.deployment = replace(mesh.deployment, lookups={"limits": limits(8, 8)})
    mesh.running(summary("q", select, "TUMBLING (SIZE 30 MINUTES)"), strategy="path").measure(**STORM)
    mesh.run_to(2_200).fault("crash", 1)
    for at_s, table in (2_300, limits(8, 6.55)), (2_800, limits(own_mm, 7)):
        assert mesh.run_to(at_s).base.catalog_api.load_table(1000 * at_s, "limits", table).version
    mesh.run_to(3_200).fault("crash", 0, for_s=10)
    assert not mesh.verdict(operated=True).violations
    report = mesh.reports(1_800)[-1]
    left_out = [*report.gaps, *((node, 1_800_000, 3_600_000) for node in report.excluded)]
    assert left_out == [(1, 1000 * from_s, 3_600_000)]


def test_slices_outlast_two_changes_of_the_fleet_while_the_base_is_still_reading_its_past(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.RELOADS_FROM_MS", 0)
    select = f"SELECT r.node, sum(r.mm) {NEAR} WHERE r.mm > 8 GROUP BY 1"
    mesh = columns_of("base", "rain rain soil soil soil", seconds=4 * HOUR - 240).sampling_every(
        60_000, "rain"
    )
    mesh.running(
        summary("q", select, "HOPPING (SIZE 2 HOURS, ADVANCE BY 20 MINUTES)"), strategy="path"
    ).measure(**STORM)
    mesh.run_to(9_100).fault("crash", 1)
    mesh.run_to(13_300)
    with monkeypatch.context() as slow_disk:
        slow_disk.setattr("meshjoin.base.results.windows.Windows.reload", lambda _: False)
        change(mesh, lambda fleet: fleet.move(4, (180, 50), {}))
        change(mesh.run_to(13_700), lambda fleet: fleet.move(5, (180, 60), {}))
        mesh.run_to(13_900)
    violations = mesh.verdict(operated=True).violations
    assert mesh.reports(2 * HOUR)[-1].gaps == ((1, 9_000_000, 4_000 * HOUR),)
    assert not violations


def test_or_a_new_text_whose_window_ends_before_the_base_has_read_all(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.RELOADS_FROM_MS", 0)
    select = f"SELECT r.node, sum(r.mm) {NEAR} WHERE r.mm > 8 AND s.saturation > @ GROUP BY 1"
    old, new = (summary("q", select.replace("@", wet), "TUMBLING (SIZE 1 HOUR)") for wet in ("90", "80"))
    mesh = columns_of("base", "rain rain soil", seconds=2 * HOUR - 240)
    mesh.running(old, strategy="path").measure(**STORM)
    mesh.run_to(4_900).fault("crash", 1)
    mesh.run_to(6_700).fault("crash", 0, for_s=10)
    monkeypatch.setattr("meshjoin.base.results.windows.Windows.reload", lambda _: False)
    assert mesh.run_to(6_900).base.catalog_api.replace(6_900_000, new, at_once=True).admitted
    assert mesh.run_to(7_300).reports(HOUR)[-1].gaps == ((1, 4_800_000, 2_000 * HOUR),)


CORRECTED = f"SELECT r.node, sum(mm * factor), min(mm * factor), count(factor) FROM rain r {BY_FACTOR}"
WEIGHED = f"SELECT r.node, sum(mm * factor * saturation) {NEAR} {BY_FACTOR}"


@pytest.mark.parametrize(
    ("select", "before", "after"),
    [
        *((select, *change) for select in (CORRECTED, WEIGHED) for change in ((1.1, None), (None, 1.1))),
        *(
            (f"SELECT r.node, {fold}(mm * factor) {NEAR} {BY_FACTOR}", *change)
            for fold, change in (("max", (1.1, 1.05)), ("min", (1.05, -1)), ("max", (1.05, None)))
        ),
    ],
    ids=lambda each: str(each)[-42:],
)
def test_a_dead_gauges_word_outlasts_another_gauges_empty_cell_or_new_factor(select, before, after):
    mesh = calibrated(select, (1, 1.05), (2, 1.05), (3, before))
    mesh.run_to(1_260).fault("crash", 1)
    table = factors((1, 1.05), (2, 1.05), (3, after))
    assert mesh.run_to(1_400).base.catalog_api.load_table(1_400_000, "factors", table).version
    assert left_out(mesh) == [(1, 1_200_000, 2_100_000)]


@pytest.mark.parametrize("select", [CORRECTED, WEIGHED], ids=["total", "join"])
@pytest.mark.parametrize(("others", "own"), [(1.05, None), (None, 1.05)])
def test_a_leaver_counts_though_it_alone_has_an_empty_cell_or_alone_has_none(select, others, own):
    mesh = calibrated(select, (1, others), (2, others), (3, own))
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    assert not left_out(mesh)


def test_a_leavers_panes_outlast_a_later_change_of_the_others_terms():
    mesh = calibrated(CORRECTED, (1, 1.5), (2, 1.5), (3, 1.1))
    change(mesh.run_to(1_000), lambda fleet: fleet.retire(3))
    mesh.run_to(1_100).fault("crash", 3)
    table = factors((1, 1.055), (2, None), (3, 1.1))
    assert mesh.run_to(1_600).base.catalog_api.load_table(1_600_000, "factors", table).version
    assert not left_out(mesh)


def test_the_term_of_a_gauge_with_no_threshold_is_compared_with_nothing():
    select = "SELECT sum(mm - factor) FROM rain JOIN factors ON gauge = node WHERE mm > factor"
    mesh = calibrated(select, (1, None), (2, 7), (3, 6.5)).run_to(1_260)
    change(mesh, lambda fleet: fleet.retire(3))
    assert not left_out(mesh)


ABOVE = BY_FACTOR.replace("GROUP", "WHERE mm > 8 * factor GROUP")
WITH_A_SECOND_ROW = {
    "total": CORRECTED,
    "join": WEIGHED,
    "one total": "SELECT sum(mm * factor), count(*) FROM rain JOIN factors ON gauge = node",
    "by row": f"SELECT factor, sum(mm * factor), max(mm) FROM rain r {ABOVE}",
    "threshold": f"SELECT r.node, sum(mm - factor), min(mm), count(*) FROM rain r {ABOVE}",
    "flags": f"SELECT r.node FROM rain r {ABOVE}",
    "by the partner": f"SELECT s.node, sum(mm * factor), count(*) {NEAR} {BY_FACTOR}",
}
WEIGHED_ABOVE = f"SELECT r.node, sum(mm * saturation) {NEAR} {ABOVE}"


@pytest.mark.parametrize(
    "select", [*WITH_A_SECOND_ROW.values(), WEIGHED_ABOVE], ids=[*WITH_A_SECOND_ROW, "both"]
)
def test_a_leaver_counts_though_it_alone_has_two_rows_in_a_lookup_table(select):
    mesh = calibrated(select, (1, 1.5), (2, 1.5), (3, 1.1), (3, 1.2))
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    assert not left_out(mesh)


@pytest.mark.parametrize("select", WITH_A_SECOND_ROW.values(), ids=WITH_A_SECOND_ROW)
def test_a_dead_gauges_word_outlasts_another_gauges_second_row(select):
    mesh = calibrated(select, (1, 1.05), (2, 1.05), (3, 1.1))
    mesh.run_to(1_260).fault("crash", 1)
    table = factors((1, 1.05), (2, 1.05), (3, 1.1), (3, 1.2))
    assert mesh.run_to(1_400).base.catalog_api.load_table(1_400_000, "factors", table).version
    assert left_out(mesh) == [(1, 1_200_000, 2_100_000)]


def test_a_leaver_counts_though_it_alone_has_five_rows_in_a_lookup_table():
    mesh = calibrated(CORRECTED, (1, 1.5), (2, 1.5), *((3, 1 + tenths / 10) for tenths in range(5)))
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    report = mesh.run_to(2_300).reports(300)[-1]
    assert report.total_rows >= 2
    assert not report.excluded


ABOVE_ITS_OWN = ABOVE.replace("8 * factor", "factor")
BY_THRESHOLDS = {
    "total": f"SELECT r.node, count(*), sum(mm), min(mm), max(mm - factor) FROM rain r {ABOVE_ITS_OWN}",
    "at least": f"SELECT r.node, min(mm - factor), avg(mm) FROM rain r {ABOVE_ITS_OWN.replace('>', '>=')}",
    "join": f"SELECT r.node, count(*), sum(mm - factor) {NEAR} {ABOVE_ITS_OWN}",
}
RAMP = "abs(mm - factor) - abs(mm - factor - 0.1)"
BY_THRESHOLDS["and a ramp"] = f"SELECT r.node, sum({RAMP}), max({RAMP}) FROM rain r {ABOVE_ITS_OWN}"


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT r.node, sum({RAMP}) FROM rain r {BY_FACTOR}",
        f"SELECT r.node, sum({RAMP} + 0.1) FROM rain r {BY_FACTOR}",
        f"SELECT r.node, sum(mm) FROM rain r {BY_FACTOR.replace('GROUP', f'WHERE {RAMP} < 0.1 GROUP')}",
    ],
    ids=["total", "just like a weight", "condition"],
)
def test_a_ramp_that_looks_like_a_weight_outlasts_a_change_of_its_scale(select):
    mesh = calibrated(select, (1, 9.2), (2, 9.5), (3, 9.35))
    mesh.run_to(1_260).fault("crash", 1)
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    assert left_out(mesh) == [(1, 1_200_000, 2_100_000)]


@pytest.mark.parametrize("select", BY_THRESHOLDS.values(), ids=BY_THRESHOLDS)
@pytest.mark.parametrize("change_", ["retirement", "load"])
def test_a_dead_gauge_with_two_thresholds_outlasts_a_change_of_their_scale(select, change_):
    rows = (1, 9.2), (1, 9.6), (2, 9.5)
    mesh = calibrated(select, *rows, (3, 9.35 if change_ == "retirement" else 9.3))
    mesh.run_to(1_260).fault("crash", 1)
    if change_ == "retirement":
        change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    else:
        assert (
            mesh.run_to(1_400)
            .base.catalog_api.load_table(1_400_000, "factors", factors(*rows, (3, 9.35)))
            .version
        )
    assert left_out(mesh) == [(1, 1_200_000, 2_100_000)]


FIVE, TWO = [(3, 1 + tenths / 10) for tenths in range(5)], [(3, 1.1), (3, 1.2)]
OWN_FACTORS = "FROM rain r JOIN factors ON gauge = r.node"
WITHIN_ITS_RADIUS = "JOIN soil s ON ST_DWithin(r.pos, s.pos, 100 * factor)"
UNSUMMARISED = {
    "join": (WEIGHED_ABOVE, FIVE),
    "two conditions": (f"SELECT sum(mm) {OWN_FACTORS} WHERE mm > 1 AND mm > 8 * factor", FIVE),
    "listing": (f"SELECT r.node, r.ts {OWN_FACTORS} WHERE mm > 8 * factor", FIVE),
    "radius": (f"SELECT r.node, sum(mm) {OWN_FACTORS} {WITHIN_ITS_RADIUS} GROUP BY 1", TWO),
    "which row": (f"SELECT DISTINCT r.node, factor {OWN_FACTORS} WHERE mm > 8 * factor", TWO),
}


@pytest.mark.parametrize(("select", "rows"), UNSUMMARISED.values(), ids=UNSUMMARISED)
def test_so_it_does_wherever_its_rows_kept_the_work_at_the_base_and_a_dead_gauge_loses_nothing(select, rows):
    mesh = calibrated(select, (1, 1.05), (2, 1.05), *rows)
    mesh.run_to(500).measure(rain=0)
    mesh.run_to(1_000).measure(rain=9)
    mesh.run_to(1_260).fault("crash", 1)
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    mesh.run_to(1_700).fault("crash", 0, for_s=10)
    assert left_out(mesh) in ([], [(1, 1_230_000, 2_100_000)])
    assert mesh.reports(300)[-1].missing == [1]


def test_but_not_if_the_others_thresholds_came_from_its_own_place_among_the_nodes():
    """Without it they keep at home what would have passed, so the window may not be called complete."""
    mesh = calibrated(
        "SELECT r.node, r.ts FROM rain r JOIN nodes n ON n.kind = 'rain' WHERE mm > 12 - n.node"
    )
    change(mesh.run_to(1_400), lambda fleet: fleet.retire(3))
    assert mesh.run_to(2_300).reports(300)[-1].missing == [3]


MANY = [(3, 1 + hundredths / 100) for hundredths in range(70)]
SHOWING_ITS_ROW = "WHERE mm > 8 * factor GROUP BY r.node, factor"
WITH_ANY_ROWS = {
    **{name: (select, FIVE) for name, select in WITH_A_SECOND_ROW.items()},
    **{f"{name} above": each for name, each in UNSUMMARISED.items() if name != "listing"},
    "bags": (WEIGHED_ABOVE, TWO),
    "bags with ends": (f"SELECT r.node, min(mm), max(mm), avg(mm) {NEAR} {ABOVE}", TWO),
    "seventy": (WITH_A_SECOND_ROW["threshold"], MANY),
    "seventy in a join": (WEIGHED_ABOVE, MANY),
    "squares": (f"SELECT r.node, sum(mm * mm * factor) FROM rain r {BY_FACTOR}", FIVE),
    "which row, grouped": (f"SELECT r.node, factor {OWN_FACTORS} {SHOWING_ITS_ROW}", TWO),
    "which row of a join": (
        f"SELECT DISTINCT r.node, factor {NEAR} JOIN factors ON gauge = r.node "
        "WHERE mm > 8 * factor AND mm + saturation > 100",
        TWO,
    ),
}


@pytest.mark.parametrize(("select", "rows"), WITH_ANY_ROWS.values(), ids=WITH_ANY_ROWS)
@pytest.mark.parametrize("then", ["nothing", "a restart and another load", "a retirement"])
def test_a_dead_gauges_word_outlasts_any_rows_of_another(select, rows, then):
    mesh = calibrated(select, (1, 1.05), (2, 1.05), (3, 1.1))
    mesh.run_to(1_260).fault("crash", 1)
    table = factors((1, 1.05), (2, 1.05), *rows)
    assert mesh.run_to(1_400).base.catalog_api.load_table(1_400_000, "factors", table).version
    if then == "a retirement":
        change(mesh.run_to(1_700), lambda fleet: fleet.retire(2))
    elif then != "nothing":
        mesh.run_to(1_700).fault("crash", 0, for_s=10)
        table = factors((1, 1.05), (2, 1.05), *rows, (3, 1.155))
        assert mesh.run_to(1_900).base.catalog_api.load_table(1_900_000, "factors", table).version
    assert left_out(mesh) in ([], [(1, 1_200_000, 2_100_000)])
    assert mesh.reports(300)[-1].missing == [1]
    assert any(row[0] == 1 for row in mesh.answers(300)[-1][0]) or not select.startswith(BY_GAUGE)


BY_GAUGE = "SELECT r.node", "SELECT DISTINCT r.node"


def test_a_dead_probes_word_outlasts_any_rows_of_its_partner():
    mesh = calibrated(WEIGHED_ABOVE, (1, 1.05), (2, 1.05), (3, 1.1))
    mesh.run_to(1_260).fault("crash", 4)
    table = factors((1, 1.05), (2, 1.05), *FIVE)
    assert mesh.run_to(1_400).base.catalog_api.load_table(1_400_000, "factors", table).version
    assert left_out(mesh) == [(4, 1_200_000, 2_100_000)]


def test_an_end_that_stood_in_for_the_other_is_not_taken_for_true_by_the_next_text():
    mesh = calibrated(f"SELECT r.node, max(mm * factor) {NEAR} {BY_FACTOR}", (1, 1), (2, 1), (3, 1))
    mesh.run_to(1_260).fault("crash", 1)
    for at_s, own in ((1_400, 1), (1_700, -1)):
        table = factors((1, own), (2, 2), (3, -1))
        assert mesh.run_to(at_s).base.catalog_api.load_table(1000 * at_s, "factors", table).version
    assert left_out(mesh) == [1]
