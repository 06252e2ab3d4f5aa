"""What the checker demands of a store that follows a wipe, from 400 s to 420 s."""

import pytest

from meshjoin.verify.question import Question
from tests.outside.examples import WIPE
from tests.outside.terms import Term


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
