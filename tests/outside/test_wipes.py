"""Each finding about a wipe can be made. No record in real time is needed, so none depends on luck."""

from tests.outside.examples import WIPE
from tests.outside.wipes import rows_differ, told_twice


def report(start_s, at_s, **more):
    window = {"query_id": 1, "kind": "listing", "window_start_ms": 1000 * start_s, "missing": []}
    return window | {"report": at_s, "reported_at_ms": 1000 * at_s, "rows": 1, "total_rows": 1} | more


def test_a_window_that_is_reported_on_both_sides_of_a_wipe_is_told_twice():
    lost, kept = [report(300, 335), report(330, 365)], [report(330, 450), report(360, 451)]
    assert list(told_twice([lost, kept], [WIPE])) == [(lost[1:], kept[:1])]
    assert not list(told_twice([lost, lost[:1], kept[1:]], [WIPE]))


def test_its_rows_are_compared_or_else_their_number():
    earlier, later = [report(330, 365)], [report(330, 450, rows=0, total_rows=0), report(330, 460)]
    assert not rows_differ(earlier, later, {365: [(1,)], 460: [(1,)]})
    assert rows_differ(earlier, later, {365: [(1,)], 460: [(2,)]})
    assert not rows_differ(earlier, later, {460: [(2,)]})
    assert rows_differ(earlier, later[:1], {})
