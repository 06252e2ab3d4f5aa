"""No false time destroys a reading, and what it has set aside comes back with the true time."""

from random import Random

import pytest

from meshjoin.deployment import Column, Table
from meshjoin.emulator.flash import Chip
from meshjoin.node.leaps import MOST_ASIDE, MOST_DOUBT_MS
from meshjoin.node.log import Log, record_bytes, saved_times
from tests.support.known_issues import limit, promised

PERIOD_MS, HOUR_MS, DAY_MS, START_MS = 10_000, 3_600_000, 86_400_000, 10**10
TABLE = Table("stream", PERIOD_MS, 1, (Column("depth", 5, 2), Column("flow", 5, 0)))


class Misled:
    """Its `now_ms` is the true time. `taken` has the readings that were stamped with that."""

    def __init__(self, records=4_000):
        self.now_ms, self.error_ms, self.stamps, self.taken, self.errors_ms = 0, 0, [], [], []
        self.flash_bytes = (records * record_bytes(TABLE) + 5) * 4 // 3  # a quarter is for the query plan
        self.chip = Chip.in_memory(self.flash_bytes)
        self.boot(START_MS)

    def wait(self, for_ms):
        self.now_ms += for_ms

    def boot(self, after_ms=1, is_leap=False):
        self.wait(after_ms)
        self.log = Log(self.chip, TABLE, self.flash_bytes, self.now_ms + self.error_ms, is_leap)

    def leap_to(self, error_ms):
        """While it runs."""
        self.error_ms = error_ms
        self.boot(is_leap=True)
        return self

    def out_by(self, error_ms, after_ms=1):
        self.error_ms = error_ms
        self.boot(after_ms)
        return self

    def sample(self, count=1):
        for _ in range(count):
            self.wait(PERIOD_MS)
            self.stamps.append(stamp := self.now_ms + self.error_ms)
            self.errors_ms.append(abs(self.error_ms))
            self.log.append(stamp, values := (len(self.stamps), 0))
            self.taken += [(stamp, values)] * (not self.error_ms)
        return self

    def vouched(self, start_ms=0):
        now_ms = self.now_ms + self.error_ms + 1
        return [each for stretch in self.log.read(start_ms, now_ms, now_ms) for each in stretch.readings]

    def doubt_ms(self, stamp_ms):
        doubts = self.log.doubts.bearing_on(1, stamp_ms, stamp_ms + 1)
        return max((each.bound_ms for each in doubts if each.start_ms <= stamp_ms < each.end_ms), default=0)

    def passed_off(self):
        """The stamps that it vouches for, though they are further out than it says."""
        return [ts for ts, (number, _) in self.vouched() if self.errors_ms[number - 1] > self.doubt_ms(ts)]

    def has_every_reading(self):
        return saved_times(self.chip, TABLE, self.flash_bytes) == sorted(self.stamps)


@pytest.mark.parametrize("error_ms", (-START_MS, -DAY_MS, -HOUR_MS, HOUR_MS, DAY_MS, 3_650 * DAY_MS))
@pytest.mark.parametrize("outages_ms", ((1, 1), (60_000, 1), (1, 60_000), (90_000, 90_000)))
def test_the_true_time_brings_back_what_was_stamped_with_it_and_nothing_else(error_ms, outages_ms):
    node = Misled().sample(500).out_by(error_ms, outages_ms[0]).sample(50).out_by(error_ms, 5_000).sample(50)
    node.out_by(0, outages_ms[1])
    for _ in range(3):
        assert node.sample(300).vouched() == node.taken and node.has_every_reading()
        node.boot(20_000)


def test_an_early_time_vouches_for_nothing_that_it_has_yet_to_reach():
    node = Misled().sample(500).out_by(-HOUR_MS).sample(10)
    assert [values[0] for _, values in node.vouched()] == [*range(1, 141), *range(501, 511)]


@pytest.mark.parametrize("error_ms", (-HOUR_MS, HOUR_MS))
def test_a_long_outage_changes_nothing(error_ms):
    node = Misled().sample(500).out_by(error_ms).sample(100)
    if error_ms > 0:
        node.out_by(0).sample(500)
    assert node.out_by(0, DAY_MS).sample(5).vouched() == node.taken


@pytest.mark.parametrize("error_ms", (-HOUR_MS, -30_000, 30_000, HOUR_MS))
@pytest.mark.parametrize("change", (Misled.out_by, Misled.leap_to))
def test_what_outlasts_the_contested_span_is_in_doubt_and_the_true_readings_are_not(error_ms, change):
    node = change(change(Misled().sample(500), error_ms).sample(600), 0).sample(10)
    assert set(node.taken) < set(node.vouched()) and not node.passed_off()
    assert not any(node.doubt_ms(ts) for ts, _ in node.taken)


def test_a_false_time_that_wins_a_span_by_a_wrong_guess_is_in_doubt():
    node = Misled().sample(10).out_by(0, HOUR_MS).sample(500).out_by(-HOUR_MS).sample(100)
    assert set(node.out_by(0, DAY_MS).sample(5).vouched()) - set(node.taken) and not node.passed_off()


@pytest.mark.parametrize("outage_ms", (1, DAY_MS))
def test_so_is_a_time_that_was_early_from_the_first_if_the_node_saw_it_leap(outage_ms):
    node = Misled().out_by(-20 * 60_000, HOUR_MS).sample(300).leap_to(0).sample(10).out_by(0, outage_ms)
    assert len(node.vouched()) == 310 and not node.passed_off()


def test_and_a_late_one_that_ends_in_an_outage():
    node = Misled().sample(100).leap_to(HOUR_MS).sample(100).out_by(0, DAY_MS)
    assert len(node.vouched()) == 200 and not node.passed_off()


def test_a_leap_of_years_is_not_listed_in_reports_for_years():
    node = Misled().sample(10).leap_to(3_650 * DAY_MS).sample(10).leap_to(0).sample(10).out_by(0, HOUR_MS)
    assert node.vouched() == node.taken and node.doubt_ms(node.taken[0][0]) == MOST_DOUBT_MS


def test_outages_alone_put_nothing_in_doubt():
    node = Misled().sample(10).out_by(0, HOUR_MS).sample(10).out_by(0, DAY_MS).sample(10)
    assert not node.log.doubts.bearing_on(1, 0, node.now_ms)


@limit("outage-hides-a-false-time")
@pytest.mark.parametrize("is_contested", (False, True))
def test_a_false_time_is_told_from_an_outage(is_contested):
    misled, other = Misled().sample(10), Misled().sample(10)
    if is_contested:  # the false stamps then oust true ones
        misled.out_by(HOUR_MS).sample(500).out_by(0).sample(100).out_by(0, HOUR_MS + 1)
        other.out_by(0, HOUR_MS + 1).sample(500).out_by(-HOUR_MS).sample(100).out_by(0)
    else:
        misled.out_by(HOUR_MS).sample(100).out_by(0, DAY_MS)
        other.out_by(0, HOUR_MS + 1).sample(100).out_by(0, DAY_MS - HOUR_MS)
    assert misled.now_ms == other.now_ms and other.vouched() == other.taken[: len(other.vouched())]
    assert misled.chip.read(0, misled.flash_bytes) == other.chip.read(0, other.flash_bytes)
    promised(not misled.passed_off(), "it vouches for stamps that are an hour out")


@pytest.mark.parametrize("seed", range(40))
def test_so_it_is_with_one_false_time_after_another(seed):
    node, random = Misled().sample(400), Random(seed)
    for _ in range(MOST_ASIDE // 2):
        for _ in range(random.choice((1, 2))):
            node.out_by(random.choice((-100, -24, -8, 8, 24, 100)) * HOUR_MS, random.choice((1, 30_000)))
            node.sample(random.randrange(40))
        node.out_by(0, random.choice((1, 30_000))).sample(random.randrange(1, 200))
        assert node.vouched() == node.taken and node.has_every_reading()
        start_ms = random.randrange(START_MS, node.now_ms)
        asked = node.log.read(start_ms, start_ms + 100_000, node.now_ms + 1)
        expected = [each for each in node.taken if start_ms <= each[0] < start_ms + 100_000]
        assert [each for stretch in asked for each in stretch.readings] == expected


def test_too_many_false_times_set_more_aside_and_destroy_nothing():
    node = Misled().sample(100)
    for number in range(MOST_ASIDE + 1):
        node.out_by(-DAY_MS).sample(5).out_by(0).sample(20 + number)
    assert node.vouched() == node.taken[:100] + node.taken[120:] and node.has_every_reading()


@pytest.mark.parametrize("error_ms", (-DAY_MS, DAY_MS))
@pytest.mark.parametrize("is_vouching", (False, True))
def test_the_ring_goes_round_in_order_and_keeps_its_word_across_reboots(error_ms, is_vouching):
    node = Misled(40).sample(15).out_by(error_ms).sample(5).out_by(0)
    for error_ms in (0,) * 10 + (-HOUR_MS,) * 10:
        node.out_by(error_ms).sample(7).wait(3_000)
        now_ms = node.now_ms + error_ms
        covered = node.log.vouch(now_ms - 70_000, now_ms, now_ms) if is_vouching else []
        node.boot(5_000)
        assert [ts for ts, _ in node.vouched()][-7:] == node.stamps[-7:]
        assert set(node.stamps[-25:]) <= set(saved_times(node.chip, TABLE, node.flash_bytes))
        assert not covered or node.log.read(now_ms - 70_000, now_ms, now_ms + 5_000) == covered
