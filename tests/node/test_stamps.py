"""The clock that a program reads keeps what the log takes for granted, however it is corrected."""

from itertools import pairwise
from random import Random

import pytest

from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning, worst_ppb
from meshjoin.node.stamps import BEAT_MS, SLEW, Stamps

PERIOD_MS, WORST = 10_000, worst_ppb(100)


def started(at_ms=1_000_000):
    stamps = Stamps(Reckoning(0, 1000 * at_ms, 0, 1000 * at_ms), 0, PERIOD_MS, WORST)
    stamps.follow(0, at_ms)
    return stamps


def sampled(stamps, ticks_us):
    return [*stamps.stamp(ticks_us), stamps.now_ms]


@pytest.mark.parametrize("seed", range(20))
def test_no_correction_sets_it_back_stamps_a_reading_into_the_past_or_leaves_a_hole(seed):
    dice, stamps, records, given = Random(seed), started(), [1_000_000], []
    period_us, lead_us = round(1000 * PERIOD_MS * (1 + dice.uniform(-125e-6, 125e-6))), 10**9
    for tick in range(1, 300):
        near_the_end = (period_us - dice.randrange(1, 80_000) for _ in range(3))
        for ticks_us in sorted(
            (tick - 1) * period_us + us for us in (dice.randrange(period_us), *near_the_end)
        ):
            if dice.random() < 0.03:
                lead_us += dice.choice((-1, 1)) * dice.choice((900, 40_000, 3_000_000, 70_000_000))
                stamps.correct(ticks_us, Reckoning(ticks_us, ticks_us + lead_us, 0, 0))
            blanks = stamps.advance(ticks_us, NEVER)
            assert all(blank >= given[-1] for blank in blanks[:1] if given)
            records += blanks
            given.append(stamps.now_ms)
            assert stamps.now_ms - records[-1] <= PERIOD_MS
        new = sampled(stamps, tick * period_us)
        assert new[0] >= given[-1]
        records += new
        given.append(stamps.now_ms)
    assert given == sorted(given)
    assert all(0 < later - earlier <= PERIOD_MS for earlier, later in pairwise(records))


@pytest.mark.parametrize("error_ms", (-3_000, 3_000))
def test_a_correction_is_slewed_and_then_made_in_full(error_ms):
    stamps = started()
    stamps.correct(0, Reckoning(0, 1000 * (1_000_000 + error_ms), 0, 0))
    stamps.advance(80_000, NEVER)
    assert stamps.now_ms - 1_000_000 == (80 * SLEW if error_ms > 0 else 80 // SLEW)
    stamps.advance(5_000_000, NEVER)
    assert stamps.now_ms == 1_005_000 + error_ms


def test_a_sensor_that_keeps_time_keeps_its_beat_while_that_is_near_the_reckoning():
    stamps = started()
    records = [ms for tick in range(1, 121) for ms in sampled(stamps, tick * 9_999_000)]
    off_beat = [later for earlier, later in pairwise(records) if later - earlier != PERIOD_MS]
    assert len(off_beat) == 120 // (BEAT_MS + 1) and abs(records[-1] - 1_000_000 - 120 * 9_999) <= BEAT_MS


def test_a_pause_is_not_filled_with_blanks():
    stamps = started()
    assert stamps.advance(25_000_000, NEVER) == [] and sampled(stamps, 30_000_000) == [1_030_000]


@pytest.mark.parametrize("error_ms", (-3_000, 0, 3_000))
@pytest.mark.parametrize("timer_ms", (1_000_001, 1_004_000, 1_010_000))
def test_a_timer_is_given_the_time_that_it_was_set_for(timer_ms, error_ms):
    stamps = started()
    stamps.correct(0, Reckoning(0, 1000 * (1_000_000 + error_ms), 90_000, 0))
    stamps.advance(stamps.ticks_at(timer_ms, 0) + 100, timer_ms)
    assert stamps.now_ms == timer_ms
