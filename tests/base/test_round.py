"""The phases of a round, and how long its wave is waited for."""

from itertools import product

import numpy as np

from meshjoin.base.round import LONGEST_DELAY_MS, SPARE_MS, Event, Phase, Round
from meshjoin.net.timing import Timing
from tests.base.health.road import DEPLOYMENT

ROUND_MS, DEADLINE_MS, SOURCES = 30_000, 60_000, 300


def after_waves(*delays_ms):
    """A round that has just ended, after one whose batches took so long for each delay given."""
    round_ = Round(Timing.of(DEPLOYMENT.settings), SOURCES)
    round_.begin(0, ROUND_MS, np.ones(SOURCES, bool))
    for delay_ms in delays_ms:
        round_.note_batch(round_.end_ms + delay_ms, round_.end_ms, range(SOURCES))
        round_.begin(round_.next_end_ms, ROUND_MS, round_.due)
    return round_


def first_ms(round_, condition):
    """After the round's end."""
    return next(ms for ms in range(0, DEADLINE_MS, 100) if condition(round_.end_ms + ms))


def patience_ms(round_):
    return first_ms(round_, lambda now_ms: round_.has_waited_enough(now_ms, DEADLINE_MS))


def test_after_a_silence_a_wave_is_given_half_a_round():
    round_ = after_waves()
    assert first_ms(round_, lambda ms: not round_.is_wave_flowing(ms, 0)) == ROUND_MS // 2 + SPARE_MS


def test_a_round_goes_from_collecting_through_repair_to_a_hush():
    round_, phases = after_waves(), []
    for event in (Event.END_IS_NEAR, Event.WAVE_IS_IN, Event.END_IS_NEAR, Event.WAVE_IS_IN):
        round_.apply(event)
        phases.append(round_.phase)
    assert phases == [Phase.COLLECTING, Phase.REPAIRING, Phase.HUSHED, Phase.HUSHED]


def test_whatever_has_happened_the_end_of_a_round_begins_a_collection():
    for events in product(Event, repeat=3):
        round_ = after_waves()
        for event in (*events, Event.ROUND_ENDS):
            round_.apply(event)
        assert round_.is_collecting


def test_a_slow_wave_is_given_longer_but_never_half_of_the_time_to_the_deadline():
    quick_ms, slow_ms, endless_ms = (patience_ms(after_waves(ms, ms)) for ms in (2_000, 16_000, 39_000))
    assert quick_ms < slow_ms == 16_000 + SPARE_MS < endless_ms < DEADLINE_MS / 2


def test_one_slow_wave_is_taken_for_damage_and_not_for_the_load():
    assert patience_ms(after_waves(2_000, 16_000)) == patience_ms(after_waves(2_000, 2_000))


def test_a_wave_is_flowing_for_as_long_as_its_batches_keep_coming():
    round_ = after_waves(2_000, 2_000)
    end_ms = round_.end_ms
    assert first_ms(round_, lambda now_ms: not round_.is_wave_flowing(now_ms, end_ms)) == 2_000 + SPARE_MS
    round_.note_batch(end_ms + 20_000, end_ms - ROUND_MS, range(5))
    assert not round_.is_wave_flowing(end_ms + 21_000, end_ms), "that batch is of the round before"
    round_.note_batch(end_ms + 20_000, end_ms, range(5))
    assert round_.is_wave_flowing(end_ms + 21_000, end_ms)


def test_batches_that_an_outage_held_up_do_not_excuse_a_wave_that_has_stopped():
    round_ = after_waves(LONGEST_DELAY_MS, LONGEST_DELAY_MS)
    end_ms = round_.end_ms
    assert first_ms(round_, lambda now_ms: not round_.is_wave_flowing(now_ms, end_ms)) < DEADLINE_MS / 2
    round_.begin(round_.next_end_ms, ROUND_MS, round_.due)
    assert not round_.is_wave_flowing(end_ms + 31_000, end_ms)


def test_windows_are_opened_once_and_do_not_wait_for_a_slow_wave():
    round_ = after_waves(20_000, 20_000)
    opened_ms = first_ms(round_, lambda now_ms: round_.is_time_to_open(now_ms, DEADLINE_MS))
    assert 0 < opened_ms < patience_ms(round_)
    round_.apply(Event.WAVE_IS_IN)
    assert not round_.is_time_to_open(round_.end_ms + 25_000, DEADLINE_MS)


def test_a_wave_of_summaries_is_given_long_only_while_no_node_has_failed_since_its_round_ended():
    round_ = after_waves(2_000, 2_000)
    round_.note_summaries(np.ones_like(round_.due), DEADLINE_MS)
    now_ms, end_ms = round_.end_ms + 16_000, round_.end_ms
    assert round_.is_wave_flowing(now_ms, end_ms, failed_ms=end_ms - 5_000)
    assert not round_.is_wave_flowing(now_ms, end_ms, failed_ms=end_ms + 5_000)
