from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import GAUGE, PROBE, Handmade


def test_an_honest_run_keeps_every_promise(run):
    assert run.holds()


def test_a_value_that_is_off_by_one_place_is_a_false_row(run):
    rows = run.window(150_000).rows
    rows.append((*rows[0][:4], Decimal("9.6")))
    assert run.breaks(Promise.EXACT, "1 rows false or repeated")


def test_a_row_may_not_come_twice(run):
    run.window(150_000).rows.append(run.window(150_000).rows[0])
    assert run.breaks(Promise.EXACT, "window to 180 s")


def test_a_revision_may_not_repeat_a_row(run):
    run.suffer("sleep", PROBE, 188_000, 195_000)
    revision = run.hold_back(150_000, [PROBE], until_ms=230_000)
    run.window(150_000).rows = revision.rows[:1]
    assert run.breaks(Promise.EXACT, "revision 1")


def test_a_true_row_of_another_window_is_false_in_this_one(run):
    run.window(150_000).rows.append(run.window(180_000).rows[0])
    assert run.breaks(Promise.EXACT, "window to 180 s")


def test_a_reading_that_was_never_saved_is_not_in_the_truth(run):
    run.schedule("crash", PROBE, 155_500, 156_500)
    run.saved.remove((PROBE, 156_000))
    assert run.breaks(Promise.EXACT, "3 rows false")


def test_rows_must_belong_to_a_report(run):
    run.entries[-1].overrides = {"report": 999}
    assert "not its own" in run.verdict().broken()[Promise.EXACT][0]


def test_floats_are_not_exact(run):
    for entry in run.entries:
        entry.rows = [(*row[:4], 9.5) for row in entry.rows]
    assert run.breaks(Promise.EXACT, "is double")


def test_a_complete_window_may_not_lack_a_row(run):
    run.window(150_000).rows.pop()
    assert run.breaks(Promise.NEVER_PARTIAL, "1 rows lacking")


def test_a_query_whose_rows_file_is_absent_lacks_them_all(run):
    run.write()
    run.write = (run.folder / "rows" / "flood.parquet").unlink
    assert run.breaks(Promise.NEVER_PARTIAL, "9 rows lacking")


def test_rows_of_a_named_node_may_wait_for_a_revision(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.hold_back(150_000, [PROBE], until_ms=230_000)
    assert run.holds()


def test_a_revision_that_clears_a_name_must_bring_its_rows(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.hold_back(150_000, [PROBE], until_ms=230_000).rows.pop()
    assert run.breaks(Promise.NEVER_PARTIAL, "revision 1")


def test_a_node_named_for_a_hole_must_still_give_up_the_readings_around_it(run):
    run.suffer("crash", PROBE, 160_000, 170_000)
    revision = run.hold_back(150_000, [PROBE], until_ms=230_000)
    revision.missing = [PROBE]
    assert run.holds()
    revision.rows.pop()
    assert run.breaks(Promise.NOT_LOST, "1 rows never caught up")


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_readings_that_went_with_the_flash_are_never_owed(run, kind):
    run.suffer(kind, PROBE, 181_000, 182_000)
    run.hold_back(150_000, [PROBE], until_ms=None)
    assert run.holds()


@pytest.mark.parametrize(
    ("select", "count", "broken"),
    [
        ("r.node", 9, []),
        ("r.node", 8, [Promise.NEVER_PARTIAL]),
        ("r.node", 10, [Promise.EXACT]),
        ("DISTINCT r.node", 1, []),
        ("DISTINCT r.node", 0, [Promise.NEVER_PARTIAL]),
        ("DISTINCT r.node", 2, [Promise.EXACT]),
    ],
)
def test_a_row_is_owed_once_for_each_pair_or_once_if_distinct(tmp_path, select, count, broken):
    run = Handmade(tmp_path, select)
    for entry in run.entries:
        entry.rows = [(GAUGE,)] * (1 if "DISTINCT" in select else 9)
    run.window(150_000).rows = [(GAUGE,)] * count
    assert list(run.verdict().broken()) == broken


def test_an_admitted_query_must_mean_something(run):
    (query,) = run.scenario.queries
    run.scenario = replace(
        run.scenario, queries=(replace(query, sql=query.sql.replace("r.mm >", "r.fog >")),)
    )
    assert run.breaks(Promise.EXACT, "has no true answer")
