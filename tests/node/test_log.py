"""However the flash is treated, a span that the log covers has exactly the readings that were taken."""

from contextlib import suppress
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.deployment import Column, Hardware, Table
from meshjoin.emulator.flash import Chip, PowerCut
from meshjoin.net.dissemination import plan_area_bytes
from meshjoin.node.log import Log, horizon_ms, record_bytes, saved_times

PERIOD_MS = 10_000
TABLE = Table("stream", PERIOD_MS, 1, (Column("depth", 5, 2), Column("flow", 5, 0)))


class Logger:
    """A log, and beside it the truth."""

    def __init__(self, records=200):
        self.flash_bytes = (records * record_bytes(TABLE) + 5) * 4 // 3  # a quarter is for the query plan
        self.chip, self.now_ms, self.taken = Chip.in_memory(self.flash_bytes), 0, []
        self.boot()

    def boot(self, after_ms=1):
        self.wait(after_ms)
        self.log = Log(self.chip, TABLE, self.flash_bytes, self.now_ms)

    def wait(self, for_ms):
        self.now_ms = self.chip.now_ms = self.now_ms + for_ms

    def sample(self, count=1, gap_ms=PERIOD_MS):
        for _ in range(count):
            self.wait(gap_ms)
            self.taken.append((self.now_ms, (self.now_ms % 30_011, -len(self.taken))))
            self.log.append(*self.taken[-1])
        return self

    def skip(self):
        self.wait(PERIOD_MS)
        self.log.append(self.now_ms, None)

    def vouch(self, after_ms):
        self.wait(after_ms)
        self.log.vouch(0, self.now_ms, self.now_ms)
        return self

    def tear(self, random):
        self.chip.fail_during_next_sync(random)
        with suppress(PowerCut):
            self.sample()
        self.chip.cut_power()
        self.boot()

    def scribble(self, random):
        offset = random.randrange(self.flash_bytes)
        length = min(random.choice([1, 1, 20, 400]), self.flash_bytes - offset)
        self.chip.write(offset, random.choice([random.randbytes(length), bytes(length), b"\xff" * length]))
        self.chip.sync()

    def lose(self, spoil):
        spoil(self.now_ms)
        self.boot()

    def covered(self, start_ms=0, end_ms=None):
        """The spans that the log vouches for, each checked against the truth."""
        stretches = self.log.read(start_ms, end_ms or self.now_ms + 1, self.now_ms + 1)
        for from_ms, until_ms, readings in stretches:
            assert readings == [reading for reading in self.taken if from_ms <= reading[0] < until_ms]
        return [stretch[:2] for stretch in stretches]


def test_skipped_samples_and_bursts_leave_no_hole():
    logger = Logger().sample(3)
    logger.skip()
    logger.sample(20, gap_ms=500)
    assert logger.covered() == [(1, 50_002)]
    assert logger.covered(15_000, 45_000) == [(15_000, 45_000)]


@pytest.mark.parametrize("outage", [lambda log: log.boot(after_ms=100), lambda log: log.wait(15_000)])
def test_a_reboot_however_quick_or_a_pause_is_a_hole(outage):
    logger = Logger().sample(3)
    outage(logger)
    first, second = logger.sample(3).covered()
    assert first == (1, 30_002) and second[0] > first[1]


def test_a_ring_that_has_wrapped_covers_its_newest_records_even_after_a_reboot():
    logger = Logger(records=20).sample(73)
    assert logger.covered() == [(540_001, 730_002)]
    logger.boot(after_ms=500)
    assert logger.sample(2).covered() == [(570_001, 730_002), (730_501, 750_502)]
    assert saved_times(logger.chip, TABLE, logger.flash_bytes) == [ts for ts, _ in logger.taken[-19:]]


def test_any_flipped_bit_costs_only_the_span_around_its_record():
    for bit in range(8 * record_bytes(TABLE)):
        logger = Logger().sample(6)
        offset = plan_area_bytes(logger.flash_bytes) + 3 * record_bytes(TABLE) + bit // 8
        logger.chip.write(offset, bytes([logger.chip.read(offset, 1)[0] ^ 1 << bit % 8]))
        assert logger.covered() == [(1, 20_002), (40_001, 60_002)]


def test_a_wiped_log_covers_nothing_of_the_past():
    logger = Logger().sample(10)
    logger.lose(logger.chip.wipe)
    assert logger.sample(2).covered() == [(100_002, 120_003)]


def test_a_log_that_was_rolled_back_does_not_cover_what_it_lost():
    logger = Logger().sample(100)
    logger.lose(lambda now_ms: logger.chip.roll_back(now_ms, 600_000))
    assert logger.sample(2).covered() == [(1, 400_002), (1_000_002, 1_020_003)]


HARMS = {
    "sample": lambda logger, random: logger.sample(
        random.randint(1, 30), random.choice([500, 9_999, PERIOD_MS])
    ),
    "skip": lambda logger, random: logger.skip(),
    "vouch": lambda logger, random: logger.vouch(random.randint(1, 12_000)),
    "pause": lambda logger, random: logger.wait(random.randint(1, 30_000)),
    "reboot": lambda logger, random: logger.boot(random.randint(1, 30_000)),
    "wipe": lambda logger, random: logger.lose(logger.chip.wipe),
    "rollback": lambda logger, random: logger.lose(lambda now_ms: logger.chip.roll_back(now_ms, 600_000)),
    "tear": Logger.tear,
    "scribble": Logger.scribble,
}


@settings(max_examples=200, deadline=None)
@given(st.integers(2, 90), st.lists(st.sampled_from([*HARMS, "sample"]), max_size=25), st.integers())
def test_no_history_of_harm_yields_a_false_reading_or_covers_a_lost_one(records, harms, seed):
    logger, random = Logger(records), Random(seed)
    for harm in harms:
        HARMS[harm](logger, random)
        logger.covered()
        logger.covered(*sorted(random.randint(1, logger.now_ms) for _ in range(2)))
    assert logger.sample(2).covered()[-1][1] == logger.now_ms + 1


def test_a_reading_stays_for_more_than_a_day_at_the_usual_rate():
    assert horizon_ms(TABLE, Hardware().flash_bytes) >= 24 * 3_600_000
    logger = Logger(records=Hardware().flash_bytes // record_bytes(TABLE)).sample(8_641)
    assert logger.covered(1, 30_000) == [(1, 30_000)]


def test_a_pause_that_skips_one_sample_is_a_hole_in_which_nothing_was_saved():
    logger = Logger().sample(3)
    logger.wait(1)
    assert logger.sample().covered() == [(1, 30_002), (40_002, 40_003)]
    logger.wait(PERIOD_MS)
    assert logger.sample(2).covered()[1:] == [(40_002, 40_003), (60_002, 70_003)]
    assert logger.log.hole_at(50_002, logger.now_ms) == (40_003, 60_002, False, False)


def test_an_overwritten_past_is_not_taken_for_a_pause():
    logger = Logger(records=20).sample(73)
    assert logger.log.hole_at(100_000, logger.now_ms) == (0, 540_001, True, True)


@pytest.mark.parametrize("damage", [b"\x5a", bytes(record_bytes(TABLE))], ids=["corrupt", "erased"])
@pytest.mark.parametrize(("position", "hole"), [(3, (20_002, 40_001)), (6, (50_002, 65_000))])
def test_nor_is_a_damaged_record_even_if_it_is_the_newest(damage, position, hole):
    logger = Logger().sample(6)
    logger.chip.write(plan_area_bytes(logger.flash_bytes) + position * record_bytes(TABLE), damage)
    assert logger.log.hole_at(hole[0], 65_000) == (*hole, True, True)


def test_a_first_boot_and_a_crash_are_not_spoilt_until_the_ring_has_come_round():
    logger = Logger(records=20).sample(3)
    logger.wait(PERIOD_MS)
    logger.boot()
    booted_ms = logger.now_ms
    assert logger.log.hole_at(0, logger.now_ms) == (0, 1, True, False)
    assert logger.log.hole_at(booted_ms - 1, logger.now_ms) == (30_002, booted_ms, True, False)
    assert logger.sample(19).log.hole_at(booted_ms - 1, logger.now_ms) == (0, booted_ms, True, True)


def test_damage_elsewhere_in_the_log_leaves_a_pause_a_pause():
    logger = Logger().sample(2)
    logger.wait(PERIOD_MS)
    logger.sample(4).chip.write(plan_area_bytes(logger.flash_bytes) + 5 * record_bytes(TABLE), b"\x5a")
    assert logger.log.hole_at(30_000, logger.now_ms) == (20_002, 40_001, False, False)


@pytest.mark.parametrize("lost", [1, 3])
def test_records_that_lost_writes_have_left_from_the_lap_before_do_not_make_a_pause_of_the_lap(lost):
    logger = Logger(records=20).sample(30)
    at = plan_area_bytes(logger.flash_bytes) + 11 * record_bytes(TABLE)
    stale = logger.chip.read(at, lost * record_bytes(TABLE))
    logger.sample(5).chip.write(at, stale)
    resumed_ms = 310_001 + lost * PERIOD_MS
    assert logger.log.hole_at(310_001, logger.now_ms) == (300_002, resumed_ms, True, True)
    assert logger.covered(200_000, 350_000) == [(200_000, 300_002), (resumed_ms, 350_000)]


def test_nor_does_one_that_is_itself_the_next_to_be_overwritten():
    logger = Logger(records=20).sample(30)
    at = plan_area_bytes(logger.flash_bytes) + 11 * record_bytes(TABLE)
    stale = logger.chip.read(at, record_bytes(TABLE))
    logger.sample(5).chip.write(at, stale)
    for _ in range(20):
        hole = logger.sample().log.hole_at(150_001, logger.now_ms)
        assert hole[2], f"readings were taken in {hole}, which passes for a pause"


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("position", [0, 3, 5])
def test_nor_do_cells_that_keep_no_write_lap_after_lap(position, reboots):
    logger = Logger(records=7).sample(13)
    at = plan_area_bytes(logger.flash_bytes) + position * record_bytes(TABLE)
    stale, since_ms = logger.chip.read(at, 2 * record_bytes(TABLE)), logger.now_ms
    for number in range(100):
        if reboots and number % 9 == 0:
            logger.boot()
        logger.sample().chip.write(at, stale)
        if number >= 7:
            assert logger.log.hole_at(since_ms + 1, logger.now_ms)[2]
        logger.covered()


@pytest.mark.parametrize("position", [0, 3])
def test_nor_do_they_when_the_number_of_their_lap_comes_round(position):
    logger = Logger(records=7).sample(13)
    at = plan_area_bytes(logger.flash_bytes) + position * record_bytes(TABLE)
    stale, since_ms = logger.chip.read(at, 2 * record_bytes(TABLE)), logger.now_ms
    for number in range(7 * 258):
        logger.sample().chip.write(at, stale)
        assert number < 7 or logger.log.hole_at(since_ms + 1, logger.now_ms)[2], number


@pytest.mark.parametrize(("before", "after"), [(0, 1), (1, 0), (1, 1), (2, 0), (0, 2), (2, 2)])
def test_boots_in_the_millisecond_of_a_tick_hide_no_reading(before, after):
    for written in range(5, 19):  # so that the ring's end falls among them
        logger = Logger(records=9).sample(written)
        logger.wait(PERIOD_MS)
        for _ in range(before):
            logger.boot(after_ms=0)
        logger.sample(gap_ms=0)
        for _ in range(after):
            logger.boot(after_ms=0)
        logger.boot()
        stretches = logger.sample().log.read(0, logger.now_ms + 1, logger.now_ms + 1)
        kept = [reading for each in stretches for reading in each.readings]
        assert len(kept) >= 3 and kept == logger.taken[-len(kept) :]


def test_a_sound_log_loses_nothing_to_a_reboot_in_any_lap_or_place():
    logger = Logger(records=7).sample(7)
    for _ in range(7 * 300 // 5):
        logger.boot()
        logger.sample(4)
        kept = [
            reading for each in logger.log.read(0, logger.now_ms + 1, logger.now_ms) for reading in each[2]
        ]
        assert kept == logger.taken[-6:]


def test_no_flipped_bit_in_the_newest_record_misleads_a_boot_about_the_lap():
    for bit in range(8 * record_bytes(TABLE)):
        logger = Logger(records=7).sample(10)
        offset = plan_area_bytes(logger.flash_bytes) + 3 * record_bytes(TABLE) + bit // 8
        logger.chip.write(offset, bytes([logger.chip.read(offset, 1)[0] ^ 1 << bit % 8]))
        logger.boot()
        assert logger.covered() == [(40_001, 90_002), (100_002, 100_003)]


@pytest.mark.parametrize("is_crash", [True, False])
def test_a_span_that_was_vouched_for_stays_covered_after_a_crash_or_a_pause(is_crash):
    logger = Logger().sample(3).vouch(2_000).vouch(4_000)
    logger.boot(after_ms=1_000) if is_crash else logger.wait(1_000)
    assert logger.sample(2).covered()[0] == (1, 36_001)
    assert logger.log.hole_at(36_001, logger.now_ms)[::2] == (36_001, is_crash)


@pytest.mark.parametrize("written", range(5, 16))  # so that the ring's end falls among them
def test_it_does_though_the_crash_tears_the_next_write(written):
    logger = Logger(records=7).sample(written).vouch(6_000)
    vouched_ms = logger.now_ms
    logger.tear(Random(written))
    assert logger.covered(vouched_ms - 20_000, vouched_ms) == [(vouched_ms - 20_000, vouched_ms)]


def test_it_does_between_a_pause_and_the_next_tick():
    logger = Logger().sample(3).vouch(6_000)
    logger.wait(25_000)
    said = logger.log.vouch(1, 36_001, logger.now_ms)
    assert [stretch[:2] for stretch in said] == [(1, 36_001)]


def test_vouching_takes_only_one_place_in_the_ring():
    logger = Logger(records=20)
    for _ in range(73):
        logger.vouch(3_000).vouch(3_000).sample(gap_ms=4_000)
    assert logger.covered() == [(550_001, 730_002)]


def test_vouching_does_not_hide_a_tick_that_a_short_pause_skipped():
    logger = Logger().sample(3).vouch(9_000).vouch(3_000)
    assert logger.covered() == [(1, 30_002)]
    assert logger.sample(gap_ms=1_000).covered() == [(1, 30_002), (43_001, 43_002)]


def test_a_mark_that_a_lost_write_has_left_in_place_does_not_hide_the_reading():
    logger = Logger().sample(3).vouch(9_000)
    at = plan_area_bytes(logger.flash_bytes) + 5 * record_bytes(TABLE)
    mark = logger.chip.read(at, record_bytes(TABLE))
    logger.sample(3, gap_ms=1_000).chip.write(at, mark)
    assert logger.covered() == [(1, 40_002), (42_001, 42_002)]
    assert logger.log.hole_at(41_001, logger.now_ms) == (40_002, 42_001, True, True)
