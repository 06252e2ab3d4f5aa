"""A node that boots without the time keeps its readings, and dates them when it has learnt it."""

import pytest

from meshjoin.emulator.flash import Chip
from meshjoin.net.reckoning import Reckoning
from meshjoin.node.log import Log, saved_times
from meshjoin.node.timed import TimedNode
from meshjoin.wire.keyring import Keyring
from meshjoin.wire.messages import Doubt, Verdict
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import line_of

DEPLOYMENT = line_of("base", "rain").drifting(100).deployment
SETTINGS, GAUGE = DEPLOYMENT.settings, DEPLOYMENT.stations[1]
TABLE, FLASH_BYTES = SETTINGS.tables["rain"], SETTINGS.hardware.flash_bytes


class Life:
    """Its crystal is so many parts in a million fast."""

    def __init__(self, chip, boot_ms, ppm=0):
        self.chip, self.boot_ms, self.ppm, self.now_ms, self.dated = chip, boot_ms, ppm, boot_ms, []
        self.timed = TimedNode(
            GAUGE, SETTINGS, Keyring.of(bytes(16)), chip, 1, lambda *each: self.dated.append(each)
        )

    @property
    def ticks_us(self):
        return round(1000 * (self.now_ms - self.boot_ms) * (1 + self.ppm / 1e6))

    def sampling(self, count, every_ms=10_000):
        for number in range(count):
            self.now_ms += every_ms
            self.timed.on_sample(self.ticks_us, (number % 1000,))
        return self

    def told(self, error_ms=0, age_ms=0):
        self.now_ms += 100
        time_us = 1000 * (self.now_ms + error_ms)
        self.timed.on_reckoning(self.ticks_us, Reckoning(self.ticks_us, time_us, 0, time_us - 1000 * age_ms))
        self.now_ms -= 100
        return self

    @property
    def log(self):
        return self.timed.node._source.log


@pytest.fixture
def chip():
    return Chip.in_memory(FLASH_BYTES)


@pytest.mark.parametrize("ppm", (-125, 0, 125))
def test_hours_of_readings_are_dated_with_no_hole_and_within_their_stated_doubt(chip, ppm):
    life = Life(chip, 500_000, ppm).sampling(2_000)
    assert life.dated == [] and saved_times(chip, TABLE, FLASH_BYTES) == []
    life.told().sampling(5)
    dated, true_ms = sorted(life.dated), range(510_000, life.now_ms + 1, 10_000)
    assert [stamp for _, stamp, _ in dated] == saved_times(chip, TABLE, FLASH_BYTES)
    assert all(
        abs(stamp - ts) <= (doubt or 1_000) for (_, stamp, doubt), ts in zip(dated, true_ms, strict=True)
    )
    assert dated[0][2] > 0 == dated[-100][2]
    [stretch] = life.log.read(0, dated[-1][1] + 1, dated[-1][1] + 1)
    assert [values for _, values in stretch.readings[:2_000]] == [(n % 1000,) for n in range(2_000)]


def test_a_boot_finds_the_doubts_again(chip):
    life = Life(chip, 500_000).sampling(1_500).told()
    found = Log(chip, TABLE, FLASH_BYTES, life.now_ms + 5_000).doubts.bearing_on(1, 0, life.now_ms)
    assert found == life.log.doubts.bearing_on(1, 0, life.now_ms) and isinstance(found[0], Doubt)
    for _, stamp, doubt in life.dated:
        assert not doubt or any(d.start_ms <= stamp < d.end_ms and d.bound_ms >= doubt for d in found)


def test_a_life_that_never_learns_the_time_is_a_hole_until_the_base_lets_it_be_dated(chip):
    first = Life(chip, 0).told().sampling(3)
    Life(chip, 40_000).sampling(30)
    last = Life(chip, 400_000).sampling(2).told()
    assert len(saved_times(chip, TABLE, FLASH_BYTES)) == len(first.dated + last.dated) == 5
    start_ms, end_ms, has_rebooted, _ = last.log.hole_at(200_000, 420_100)
    assert abs(start_ms - 30_000) < 100 and abs(end_ms - 400_000) < 100 and has_rebooted


def test_a_first_time_that_the_log_refutes_costs_no_record_unless_it_insists(chip):
    first = Life(chip, 90_000_000).told().sampling(3)
    second = Life(chip, 90_040_000).sampling(2).told(error_ms=-86_400_000).sampling(2)
    assert second.timed.node is None and len(second.told().dated) == 4
    assert len(saved_times(chip, TABLE, FLASH_BYTES)) == len(first.dated) + 4


def test_records_that_were_stamped_a_day_ahead_become_a_hole_once_the_true_time_has_insisted(chip):
    first = Life(chip, 0).told().sampling(3)
    ahead = Life(chip, 40_000).told(error_ms=86_400_000).sampling(3)
    last = Life(chip, 80_000).sampling(2).told().sampling(31).told().sampling(1)
    true_ms = sorted(each[1] for each in first.dated + last.dated)
    assert saved_times(chip, TABLE, FLASH_BYTES) == true_ms + [each[1] for each in ahead.dated]
    assert [ts for stretch in last.log.read(0, 10**9, 10**9) for ts, _ in stretch.readings] == true_ms
    assert len(last.dated) == 34 and last.log.hole_at(60_000, 420_000)[2]


def test_stamps_rise_across_a_reboot_even_if_the_last_life_was_ahead(chip):
    first = Life(chip, 900_000_000).told(error_ms=25_000, age_ms=150_000_000).sampling(3)
    second = Life(chip, 900_031_000).sampling(1).told().sampling(6)
    stamps = [stamp for _, stamp, _ in first.dated + second.dated]
    assert stamps == sorted(set(stamps)) == saved_times(chip, TABLE, FLASH_BYTES)
    assert second.dated[0][2] >= stamps[3] - 900_041_000 > 1_000 and second.dated[-1][1:] == (900_101_000, 0)


def allowed(life):
    lives = life.log.undated_lives
    assert lives.settle(life.now_ms, Verdict(lives.span[1], True))
    return [reading for stretch in life.log.read(0, life.now_ms, life.now_ms) for reading in stretch.readings]


@pytest.mark.parametrize("ppm", (-125, 0, 125))
@pytest.mark.parametrize("outages_s", [(2, 2, 2), (5_000, 1, 1), (1, 1, 5_000), (1, 900_000, 1)])
def test_lives_that_never_learnt_the_time_are_dated_within_their_doubt(chip, ppm, outages_s):
    life, true_ms = Life(chip, 0).told().sampling(3), [10_000, 20_000, 30_000]
    for outage_s, count in zip(outages_s, (1_500, 40, 2), strict=True):
        life = Life(chip, life.now_ms + 1000 * outage_s, ppm).sampling(count)
        true_ms += range(life.boot_ms + 10_000, life.now_ms + 1, 10_000)
    life.told().now_ms += 1_000
    stamps = [ts for ts, _ in allowed(life)]
    assert stamps == saved_times(chip, TABLE, FLASH_BYTES) and life.log.undated_lives.span is None
    doubts = Log(chip, TABLE, FLASH_BYTES, life.now_ms).doubts.bearing_on(1, 0, life.now_ms)
    for stamp, ts in zip(stamps, true_ms, strict=True):
        assert abs(stamp - ts) <= max(
            [1_000, *(d.bound_ms for d in doubts if d.start_ms <= stamp < d.end_ms)]
        )


@pytest.mark.parametrize("ppm", (100, 125))
def test_so_is_one_whose_crystal_gained_more_than_the_outages_took(chip, ppm):
    first = Life(chip, 0).told().sampling(3)
    second = Life(chip, first.now_ms + 500, ppm).sampling(3_000, every_ms=9_000)
    last = Life(chip, second.now_ms + 500).told()
    assert last.log.undated_lives.span
    stamps, true_ms = [ts for ts, _ in allowed(last)][3:], range(39_500, second.now_ms + 1, 9_000)
    assert max(abs(stamp - ts) for stamp, ts in zip(stamps, true_ms, strict=True)) < 1_000


def test_a_verdict_on_another_span_dates_nothing_and_a_refusal_erases_nothing(chip):
    Life(chip, 0).told().sampling(3)
    Life(chip, 40_000).sampling(30)
    lives = Life(chip, 400_000).told().log.undated_lives
    assert not lives.settle(400_100, Verdict(lives.span[1] - 1, True))
    assert not lives.settle(400_100, Verdict(lives.span[1], False)) and lives.span is None
    assert len(allowed(Life(chip, 500_000).told())) == 33


def test_what_an_earlier_release_left_of_an_overwritten_life_is_not_dated(chip, monkeypatch):
    Life(chip, 0).told().sampling(3)
    Life(chip, 40_000).sampling(30)
    with monkeypatch.context() as earlier:
        earlier.setattr(Log, "_pass_undated", lambda *_: None)
        Life(chip, 400_000).told().sampling(2)
    Life(chip, 500_000).sampling(4)
    assert len(allowed(Life(chip, 900_000).told())) == 3 + 2 + 4


def test_a_new_node_that_reboots_without_the_time_does_not_pass_for_one_that_has_lost_nothing(chip):
    Life(chip, 40_000).sampling(30)
    log = Life(chip, 400_000).sampling(2).told().log
    assert log.hole_at(200_000, 420_100)[2:] == (True, True) and log.undated_lives.span is None


@known_issue("undated-life-with-no-past")
def test_a_life_with_no_dated_record_before_it_is_dated_too(chip):
    Life(chip, 40_000).sampling(30)
    span = Life(chip, 400_000).told().log.undated_lives.span
    promised(span, "it does not ask to date its 30 readings")


@known_issue("undated-life-does-not-fit")
def test_a_life_is_dated_though_the_one_before_was_ahead_by_more_than_the_outages(chip):
    first = Life(chip, 900_000_000).told(error_ms=8_000, age_ms=150_000_000).sampling(3)
    second = Life(chip, first.now_ms + 2_000).sampling(30)
    span = Life(chip, second.now_ms + 2_000).told().log.undated_lives.span
    promised(span, "it does not ask to date its 30 readings")


@known_issue("stamps-fall")
def test_stamps_rise_across_a_wipe_even_if_the_last_life_was_ahead(chip):
    first = Life(chip, 900_000_000).told(error_ms=25_000, age_ms=150_000_000).sampling(3)
    chip.wipe(0)
    second = Life(chip, 900_031_000).told().sampling(3)
    stamps = [stamp for _, stamp, _ in first.dated + second.dated]
    promised(stamps == sorted(set(stamps)), stamps)
