"""Awkward windows, faults at their edges and changes in their midst, all at once."""

import pytest

from tests.support.combinations import problems


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(1, 13), 25, 1069, 3037, 11_000, 11_007, 50_056, 60_105])
def test_every_report_is_exact_and_every_window_is_completed(seed):
    assert not problems(seed)


@pytest.mark.slow
def test_a_leaver_that_gives_digests_for_an_old_text_has_said_nothing_for_a_new_one():
    assert not problems(70_574)


@pytest.mark.slow
def test_a_gauge_that_has_no_threshold_and_has_rebooted_is_not_said_to_have_no_reading():
    assert not problems(70_686)
