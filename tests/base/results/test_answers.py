"""Listings and summaries of every shape, through the publisher and back out of the archive."""

import tracemalloc
from decimal import Decimal

import pyarrow.parquet as pq
import pytest

from meshjoin.base.results import answers
from meshjoin.query.answers import pair_listing
from tests.support.answering import EAST, LATE, START_MS, TOTALS, WEST, WEST_AGAIN, Base

WEST_SOIL, EAST_SOIL = (2, 122_000, 970), (4, 124_000, 990)
FLAGS = "SELECT DISTINCT s.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE mm > 8"


@pytest.fixture
def base(tmp_path):
    return Base(tmp_path / "base.sqlite")


@pytest.mark.parametrize("from_partials", [False, True])
def test_each_report_of_a_summary_states_the_whole_answer_in_order(base, from_partials):
    base.submit(TOTALS)
    [first] = base.publish(WEST, WEST_AGAIN, EAST, missing=[5], from_partials=from_partials)
    base.restart()
    [second] = base.publish(WEST, WEST_AGAIN, EAST, LATE, from_partials=from_partials)
    assert base.rows(first) == [(2, 12, True), (1, 18, False)]
    assert base.rows(second) == [(1, 18, False), (2, 21, False)]
    assert [(r.excluded, r.rows, r.total_rows, r.status) for r in (first, second)] == [
        ((5,), 2, 2, "incomplete"),
        ((), 2, 2, "complete"),
    ]


def test_an_excluded_node_is_wholly_left_out_and_one_with_a_hole_is_not(base):
    base.submit(TOTALS)
    [first] = base.publish(EAST, LATE, missing=[5])
    [second] = base.publish(EAST, LATE, missing=[5], excluded=())
    assert (base.rows(first), base.rows(second)) == ([(2, 12, True)], [(2, 21, False)])


def test_a_summary_is_revised_when_only_a_value_changes_and_not_otherwise(base):
    base.submit(TOTALS)
    base.publish(WEST, missing=[5])
    assert base.publish(WEST, missing=[5]) == [None]
    assert base.rows(*base.publish(WEST, WEST_AGAIN, missing=[5])) == [(1, 18, False)]


def test_a_revision_can_take_every_row_of_a_summary_away(base):
    base.submit("SELECT node FROM nodes WHERE kind = 'rain' AND node NOT IN (SELECT node FROM rain)")
    assert base.rows(*base.publish(WEST, EAST, missing=[5])) == [(5, True)]
    [report] = base.publish(WEST, EAST, LATE)
    assert (report.rows, base.archive.rows(report).column_names) == (0, ["node", "provisional"])


@pytest.mark.parametrize(
    ("distinct", "added", "in_all"),
    [("", [(12,), (9,)], [(12,), (9,), (9,), (9,)]), ("DISTINCT", [(12,)], [(12,), (9,)])],
)
def test_a_revision_of_a_listing_adds_only_what_the_bag_lacked(base, distinct, added, in_all):
    base.submit(f"SELECT {distinct} mm FROM rain ORDER BY mm DESC")
    base.publish(WEST, WEST_AGAIN, missing=[3, 5])
    base.restart()
    [report] = base.publish(WEST, WEST_AGAIN, EAST, LATE)
    assert (base.rows(report), base.rows(report, whole_window=True)) == (added, in_all)
    assert (report.rows, report.total_rows) == (len(added), len(in_all))


def test_a_flag_is_published_once_even_if_later_partials_lack_it_for_a_while(base):
    base.submit(FLAGS)
    reports = [
        *base.publish(WEST, WEST_SOIL, missing=[3, 5], from_partials=True),
        *base.publish(EAST, EAST_SOIL, missing=[1], from_partials=True),
        *base.publish(WEST, WEST_SOIL, EAST, EAST_SOIL, from_partials=True),
    ]
    assert [base.rows(report) for report in reports] == [[(2,)], [(4,)], []]
    assert [(report.excluded, base.archive.matched_nodes(report)) for report in reports[:2]] == [
        ((), [2]),
        ((), [2, 4]),
    ]


def test_a_window_that_fails_is_reported_with_its_reason_and_the_other_queries_go_on(base):
    base.submit("SELECT (mm * 100)::TINYINT FROM rain", name="overflows")
    base.submit("SELECT length(range((mm * 100000000)::BIGINT)) FROM rain", name="greedy")
    base.submit(TOTALS)
    overflows, greedy, totals = base.publish(WEST)
    assert (base.rows(overflows), base.rows(greedy), base.rows(totals)) == ([], [], [(1, 9, False)])
    assert [report.status for report in (overflows, greedy, totals)] == ["incomplete"] * 2 + ["complete"]
    assert "cast" in overflows.failure and "memory" in greedy.failure
    base.restart()
    assert base.archive.reports() == [overflows, greedy, totals]
    assert [entry.next_start_ms for entry in base.catalog.running] == [START_MS + 30_000] * 3


def test_a_listing_that_fails_in_a_revision_keeps_its_rows_and_does_not_repeat_them(base):
    base.submit("SELECT node, 120 // (mm - 12) FROM rain")
    [first] = base.publish(WEST, missing=[3, 5])
    [second] = base.publish(WEST, EAST, missing=[5])
    assert base.publish(WEST, EAST, missing=[5]) == [None]
    assert (second.rows, second.total_rows, base.rows(second)) == (0, 1, [])
    assert base.rows(second, whole_window=True) == base.rows(first) == [(1, -40)]


def test_the_pairs_that_a_failed_report_left_out_come_with_the_next(base, monkeypatch):
    base.submit("SELECT r.node, s.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)")
    reports = base.publish(WEST, WEST_SOIL, missing=[3, 5])
    with monkeypatch.context() as patch:
        patch.setattr(pair_listing, "MOST_ROWS", 1)
        reports += base.publish(WEST, WEST_SOIL, EAST, EAST_SOIL, missing=[5])
    reports += base.publish(WEST, WEST_SOIL, EAST, EAST_SOIL)
    assert [base.rows(report) for report in reports] == [[(1, 2)], [], [(3, 4)]]
    assert [len(base.rows(report, whole_window=True)) for report in reports] == [1, 1, 2]


def test_an_error_that_nobody_foresaw_fails_its_own_report_and_no_other(base, monkeypatch):
    def break_down(*_):
        raise ValueError("a surprise")

    base.submit(TOTALS, name="broken")
    base.submit(TOTALS)
    monkeypatch.setattr(base.catalog.running[0].answerer, "answer", break_down)
    broken, totals = base.publish(WEST)
    assert (broken.status, totals.status) == ("incomplete", "complete") and "ValueError" in broken.failure


def test_a_revision_does_not_make_objects_of_all_its_rows_at_once(base, monkeypatch):
    monkeypatch.setattr(answers, "VALUES_AT_ONCE", 1_000, raising=False)
    base.submit("SELECT mm + i AS a, mm - i AS b FROM rain, range(20000) t(i)")
    base.publish(WEST, missing=[3])
    tracemalloc.start()
    try:
        [report] = base.publish(WEST, EAST)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (report.rows, report.total_rows) == (20_000, 40_000) and peak_bytes < 150 * report.total_rows


def test_the_run_folder_has_the_select_list_and_for_a_summary_its_doubts(base, tmp_path):
    base.submit(TOTALS, name="totals")
    base.submit("SELECT kind, mm / 4 AS quarter FROM rain", name="quarters")
    totals, quarters = base.publish(EAST, missing=[5])
    base.archive.export(tmp_path)
    assert pq.read_table(tmp_path / "reports.parquet")["excluded"].to_pylist() == [[5], []]
    assert pq.read_table(tmp_path / "rows/totals.parquet").to_pylist() == [
        {"report": totals.report, "catchment": 2, "mm": Decimal("12.0"), "provisional": True}
    ]
    assert pq.read_table(tmp_path / "rows/quarters.parquet").to_pylist() == [
        {"report": quarters.report, "kind": "rain", "quarter": 3.0}
    ]


@pytest.mark.parametrize(
    "select",
    [
        "SELECT DISTINCT if(node = 1, 'Upper', 'upper') COLLATE NOCASE FROM rain",
        "SELECT DISTINCT z FROM rain, unnest([if(node = 1, 'é', 'e') COLLATE NOACCENT]) u(z)",
        "SELECT DISTINCT if(node = 1, INTERVAL 1 MONTH, INTERVAL 30 DAY) FROM rain",
        "SELECT DISTINCT [if(node = 1, 1::VARIANT, 1.0::VARIANT)] FROM rain",
        "SELECT DISTINCT MAP {kind: (node - 2) * 0e0} FROM rain",
    ],
)
def test_a_distinct_listing_that_could_spell_one_value_in_two_ways_is_refused(base, select):
    assert "equal values in two ways" in base.submit(select).reason


@pytest.mark.parametrize(
    "select",
    [
        "SELECT DISTINCT {'a': [(node - 2) * 0e0]}, (node - 2) * 0e0, mm / 0 * 0 FROM rain",
        "SELECT DISTINCT kind, kind, kind COLLATE NOCASE = 'RAIN' FROM rain ORDER BY 1 COLLATE NOCASE",
        "SELECT DISTINCT epoch_ms(ts // 60000) FROM rain WHERE kind COLLATE NOCASE = 'RAIN'",
    ],
)
def test_any_other_publishes_each_value_once(base, select):
    assert base.submit(select).admitted
    [first] = base.publish(EAST, missing=[1])
    [second] = base.publish(WEST, EAST)
    assert (first.rows, second.rows) == (1, 0)
