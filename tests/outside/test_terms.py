"""What the checker demands of a store that follows a wipe, from 400 s to 420 s."""

import pytest

from meshjoin.verify.question import Question
from tests.outside.outages import Outage
from tests.outside.terms import Term, lacked_at

WIPE = Outage("wipe", frozenset({0}), 398_000, 422_000, 402_000, 418_000, 0)


def is_enough(from_s, until_s=600, **end):
    term = Term("", Question("flood", "", 30_000, 30_000, range(0)), 120_000, 600_000, **end)
    firsts_ms = list(range(1000 * from_s, 1000 * until_s, 30_000))
    return firsts_ms == term.owed_after(WIPE, firsts_ms, lambda end_ms: end_ms + 60_000)


@pytest.mark.parametrize("from_s", range(120, 630, 30))
def test_it_goes_on_from_a_window_that_may_have_been_the_first_without_a_report(from_s):
    assert is_enough(from_s) == (from_s in (330, 360, 390))


def test_only_a_query_that_was_dropped_by_the_end_of_the_wipe_need_not_go_on():
    assert is_enough(390, 390, stopped_ms=410_000, is_dropped=True)
    assert not is_enough(390, 390, stopped_ms=410_000)
    assert not is_enough(390, 390, stopped_ms=430_000, is_dropped=True)


def test_a_window_that_the_clients_lacked_is_owed_again_and_excuses_no_other():
    term = Term("", Question("flood", "", 30_000, 30_000, range(0)), 120_000, 600_000)
    owed_ms = [180_000, *range(390_000, 600_000, 30_000)]
    for firsts_ms in (owed_ms, owed_ms[1:], [150_000, *owed_ms], [180_000, *owed_ms[2:]]):
        is_enough = firsts_ms == term.owed_after(WIPE, firsts_ms, lambda end_ms: end_ms + 60_000, {180_000})
        assert is_enough == (firsts_ms == owed_ms)


@pytest.mark.parametrize(
    ("said_s", "seen_s", "from_s", "is_right"),
    [
        (330, 330, 360, True),
        (330, 330, 390, False),  # nobody had seen the window from 360 s
        (330, 330, 120, False),  # all were caught up
        (330, 330, 300, False),
        (210, 330, 240, True),
        (210, 330, 210, False),
        (210, 210, 240, True),
        (210, 210, 360, False),
    ],
)
def test_only_what_a_client_had_not_said_it_was_past_comes_again(said_s, seen_s, from_s, is_right):
    term = Term("", Question("flood", "", 30_000, 30_000, range(0)), 120_000, 600_000)
    seen = [
        {"report": s, "window_start_ms": 1000 * s, "reported_at_ms": 1000 * (s + 35), "missing": []}
        for s in range(120, seen_s + 1, 30)
    ]
    heard = [{"client": "steady", "only": "", "said": said_s, "report": seen[-1]}]
    firsts_ms = list(range(1000 * from_s, 600_000, 30_000))
    lacked = lacked_at(WIPE, term, firsts_ms, seen, heard)
    assert (firsts_ms == term.owed_after(WIPE, firsts_ms, lambda ms: ms + 60_000, lacked)) == is_right
