"""What a returning district owes to windows that may name it must not take the air from the others."""

from types import SimpleNamespace

import numpy as np
import pytest

from meshjoin.base.repair.needs import Need
from meshjoin.base.results.completeness import Standing, Window
from meshjoin.base.results.waits import Waits, lacking_in

DEADLINE_MS, BACK_MS = 60_000, 638_000
ENTRY = SimpleNamespace(deployment=SimpleNamespace(settings=SimpleNamespace(deadline_ms=DEADLINE_MS)))
COMPLETENESS = SimpleNamespace(
    watched_from_ms=lambda w: w.start_ms if w.end_ms - w.start_ms > DEADLINE_MS else w.end_ms
)


def returning(stations=57, reachable=True, given_up_ms=620_000):
    """All of them were cut off, and the first have just been heard again."""
    nobody, away_ms = np.zeros(stations, bool), np.full(stations, BACK_MS - 8_000)
    given_up = np.full(stations, given_up_ms)
    return Standing(nobody | reachable, nobody, given_up, away_ms, away_ms, nobody, nobody, ~nobody)


def lacking(sources, start_s, end_s):
    window = Window(ENTRY, 1000 * start_s, 1000 * end_s)
    window.needs = dict.fromkeys(range(1, sources + 1), Need(window.start_ms, window.end_ms, frozenset()))
    return window


def urgent(standing, *windows):
    """How many sources each of them needs at once."""
    waits = Waits(COMPLETENESS, standing, iter(windows), watching_ms=0)
    return [len(lacking_in([waits.of(w, w.end_ms, w.end_ms + DEADLINE_MS)]).urgent) for w in windows]


@pytest.mark.parametrize("reachable", [True, False])
def test_half_a_small_mesh_is_fetched_at_once_only_for_windows_that_ended_after_its_return(reachable):
    windows = lacking(27, 590, 610), lacking(27, 585, 630), lacking(27, 620, 640)
    assert urgent(returning(reachable=reachable), *windows) == [0, 0, 27]


def test_a_few_are_not_worth_the_risk_and_nor_are_many_that_were_never_found_to_be_cut_off():
    assert urgent(returning(), lacking(12, 590, 610)) == [12]
    assert urgent(returning(stations=900), lacking(27, 590, 610)) == [27]
    assert urgent(returning(given_up_ms=-1), lacking(27, 590, 610)) == [27]


def test_the_last_few_are_still_left_to_the_backlog():
    urgent(returning(), window := lacking(27, 590, 610))
    window.needs = lacking(8, 590, 610).needs
    assert urgent(returning(), window) == [0]


def test_so_they_are_by_a_long_window_that_opens_later_but_not_by_one_that_began_after_the_return():
    urgent(standing := returning(), first := lacking(27, 350, 650))
    assert urgent(standing, first, later := lacking(8, 370, 670)) == [0, 0]
    away_again = standing._replace(away_ms=np.full(57, 900_000))
    assert urgent(away_again, later, lacking(8, 640, 940))[1] == 8


def test_nor_by_any_if_little_of_the_mesh_was_away():
    standing = returning(stations=900)
    standing.away_ms[28:] = -1
    assert urgent(standing, first := lacking(27, 350, 650)) == [0]
    assert urgent(standing, first, lacking(8, 370, 670)) == [0, 8]


@pytest.mark.parametrize(("away", "needed"), [(51, 0), (50, 10)])
def test_the_first_few_of_a_crowd_to_come_back_are_left_to_the_backlog_like_the_rest(away, needed):
    standing = returning(stations=900, reachable=False)
    standing.reachable[:11], standing.cut_off[11:] = True, True
    standing = standing._replace(may_return=np.zeros(900, bool))
    assert urgent(standing, lacking(away, 590, 610)) == [needed]
