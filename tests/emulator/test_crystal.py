from itertools import pairwise

from meshjoin.emulator.crystal import Crystal

STEP_US = 60_000_000


def test_each_has_its_own_error_and_wanders_within_the_data_sheet():
    means = []
    for node in range(40):
        crystal = Crystal(1, node, 40)
        counts = [crystal.ticks_us(n * STEP_US) for n in range(1_441)]
        rates_ppm = [(later - earlier - STEP_US) / STEP_US * 1e6 for earlier, later in pairwise(counts)]
        assert 15 < max(rates_ppm) - min(rates_ppm) <= 20.1
        assert all(abs(rate - crystal.error_ppm) <= 10.05 for rate in rates_ppm)
        means.append(crystal.error_ppm)
    assert -40 <= min(means) < -30 < 30 < max(means) <= 40


def test_a_timer_that_is_set_in_ticks_never_rings_late():
    crystal = Crystal(1, 7, 500)
    crystal.boot(now_us := 123_456_789)
    for ahead_us in (1, 999, 5_000_000, 19_999_999, 3_600_000_000):
        assert crystal.ticks_us(crystal.true_us(ahead_us, now_us)) <= ahead_us + 20
    assert crystal.ticks_us(crystal.true_us(5_000_000, now_us)) >= 5_000_000
