"""Each finding about a wipe can be made. No record in real time is needed, so none depends on luck."""

from tests.outside.examples import WIPE
from tests.outside.wipes import missed_in_silence, rows_differ, told_twice, unannounced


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


def test_a_window_that_a_client_lacks_or_that_awaits_a_source_has_to_be_named():
    def ending(end_s, *causes):
        return {"window_end_ms": 1000 * end_s, "missing": [{"cause": cause} for cause in causes]}

    def missed_s(until_s, follows=0):
        told = [{"follows": follows, "resumes_ms_by_query": {"q": 1000 * until_s}}]
        got = [ending(270), ending(300, "unreachable"), ending(330, "hole"), ending(390)]
        return [ms // 1000 for ms in missed_in_silence(list(range(270_000, 420_000, 30_000)), "q", got, told)]

    assert (missed_s(270), missed_s(330), missed_s(360), missed_s(360, follows=7)) == (
        [300, 360],
        [360],
        [],
        [300, 360],
    )


def test_a_loss_has_to_be_announced_once():
    def chained(number, follows, epoch):
        return {
            "report": number,
            "query": "q",
            "follows": follows,
            "follows_in_query": follows,
            "epoch": epoch,
        }

    got, told = [chained(5, 4, 0), chained(101, 3, 100)], {"epoch": 100, "after": 100, "follows": 3}
    assert not list(unannounced(got, [told]))
    assert list(unannounced(got, [])) == got[1:] == list(unannounced(got, [told | {"follows": 5}]))
    assert list(unannounced(got, [told, told])) == [told]
    assert list(unannounced([got[0], chained(101, 5, 100)], []))
