import numpy as np

from meshjoin.base.control.statistics import Statistics
from tests.support.mesh import FLASH_FLOOD
from tests.support.offline import END_MS, Offline

GAUGE, PROBE, STOPPED, SILENT = 1, 2, 3, 4


def after_a_round(tmp_path):
    base = Offline(tmp_path, ("rain soil soil soil",), FLASH_FLOOD)
    base.logs[STOPPED], statistics = [], Statistics(base.workload)
    statistics.note_batch(base.take_batch([GAUGE, PROBE, STOPPED]), is_banded=False)
    statistics.end_round()
    return base, statistics


def test_a_round_shows_who_spoke_what_they_measured_and_whose_sensor_has_stopped(tmp_path):
    base, statistics = after_a_round(tmp_path)
    observed = statistics.observed(END_MS, 60_000)
    assert observed.spoke.nonzero()[0].tolist() == [GAUGE, PROBE, STOPPED]
    assert observed.values[[GAUGE, PROBE], 0].tolist() == [90, 970]
    assert statistics.reading_ms[GAUGE] == base.log(GAUGE, 0, END_MS)[-1][0]
    assert (statistics.blank_ms >= 0).nonzero()[0].tolist() == [STOPPED]
    assert not statistics.observed(END_MS + 180_000, 60_000).spoke.any()


def test_old_readings_that_are_caught_up_on_do_not_pass_for_the_weather_of_now(tmp_path):
    _, statistics = after_a_round(tmp_path)
    statistics.note_readings(GAUGE, 0, 60_000, ((50_000, (0,)),), is_banded=False)
    assert statistics.latest[GAUGE] == ((90,),)


def test_a_load_fades_when_it_stops_and_what_the_planner_was_given_does_not_change(tmp_path):
    _, statistics = after_a_round(tmp_path)
    before = statistics.observed(END_MS, 60_000)
    shipped_bits = before.shipped_bits.copy()
    for _ in range(12):
        statistics.end_round()
    statistics.note_status(END_MS, GAUGE, (0,))
    assert statistics.observed(END_MS, 60_000).shipped_bits[GAUGE] < shipped_bits[GAUGE] / 10
    assert np.array_equal(before.shipped_bits, shipped_bits) and before.values[GAUGE, 0] == 90


def test_tuples_that_arrive_only_for_lack_of_a_partner_are_counted_and_fade(tmp_path):
    base, statistics = after_a_round(tmp_path)
    assert statistics.observed(END_MS, 60_000).unmet_values == 0
    taken = base.take_batch([GAUGE, PROBE])._replace(shipped_bits={PROBE: 20})
    statistics.note_batch(taken, is_banded=False)
    statistics.end_round()
    assert (first := statistics.observed(END_MS, 60_000).unmet_values) == len(taken.readings[GAUGE]) / 3 > 0
    statistics.end_round()
    assert statistics.observed(END_MS, 60_000).unmet_values < first
