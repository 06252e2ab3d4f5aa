import numpy as np

from meshjoin.planner import boxes as box
from meshjoin.planner.outlook import FAR, NEAR, Outlook
from tests.support.values import everything


def forecast(rounds, reach=NEAR, silent_rounds=0, band=()):
    outlook = Outlook(np.zeros((1, 1), np.int64), np.zeros(1, bool), box.of_bands([everything(1)], 1))
    for number, values in enumerate(rounds, 1):
        outlook.observe(0, 60_000 * number, 60_000, [(value,) for value in values])
    boxes = outlook.forecast(reach, 60_000 * (len(rounds) + silent_rounds), box.of_bands([band], 1))
    return box.band_of(boxes, 0, 1)[0]


def test_a_forecast_holds_the_latest_readings_and_widens_with_noise_and_distance():
    calm, noisy = [[100, 101, 100, 101]] * 3, [[90, 110, 110, 90]] * 3
    lows, highs = zip(forecast(calm), forecast(noisy), forecast(noisy, FAR), strict=True)
    assert 100 >= lows[0] > lows[1] > lows[2] and 101 <= highs[0] < highs[1] < highs[2]


def test_it_leans_the_way_that_the_values_are_going():
    low, high = forecast([range(start, start + 60, 10) for start in (0, 60, 120)])
    assert low >= 110 and high >= 230


def test_a_source_that_has_been_silent_is_taken_to_be_within_its_band():
    low, high = forecast([[100, 101]], silent_rounds=2, band=((0, 50),))
    assert 0 <= low <= high <= 50
