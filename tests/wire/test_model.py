"""What readings cost, once a link knows their source. None of these shapes was used to tune the model."""

from itertools import accumulate
from math import e, log2, pi
from random import Random

import pytest

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.model import Model, Shape
from meshjoin.wire.rangecode import Decoder, Encoder
from tests.support.values import VALUE_MIN

PERIOD_MS, ROUND_MS, COUNT = 10_000, 30_000, 1_500
GRID = range(1_234, COUNT * PERIOD_MS, PERIOD_MS)


def normal_bits(deviation):
    return log2(2 * pi * e * (deviation**2 + 1 / 12)) / 2


def bits_for_each(times, *columns, pane_ms=0, room_bytes=999):
    """Round by round, and read back by a second model."""
    shape, rounds = Shape(PERIOD_MS, len(columns), pane_ms), {}
    for ts, *values in zip(times, *columns, strict=False):
        rounds.setdefault(ts - ts % ROUND_MS, []).append((ts, tuple(map(round, values))))
    sender, receiver, encoder = Model(), Model(), Encoder()
    for start_ms, readings in rounds.items():
        sender.code(encoder, 7, 0, shape, (start_ms, start_ms + ROUND_MS), tuple(readings))
        sender.make_fit(room_bytes)
    encoder.close(out := BitWriter())
    decoder = Decoder(BitReader(out.bits, out.length))
    for start_ms, readings in rounds.items():
        assert receiver.code(decoder, 7, 0, shape, (start_ms, start_ms + ROUND_MS), ()) == tuple(readings)
        receiver.make_fit(room_bytes)
    assert receiver.tracks == sender.tracks
    return out.length / sum(map(len, rounds.values()))


def draws(draw):
    random = Random(1)
    return [draw(random) for _ in range(COUNT)]


VALUES = {  # and the entropy of each
    "still": ([400] * COUNT, 0),
    "noise": (draws(lambda r: r.gauss(500, 6)), normal_bits(6)),
    "loud noise": (draws(lambda r: r.gauss(0, 3_000)), normal_bits(3_000)),
    "a walk": (list(accumulate(draws(lambda r: r.gauss(0, 4)))), normal_bits(4)),
    "a ramp": ([7 * n + x for n, x in enumerate(draws(lambda r: r.gauss(0, 2)))], normal_bits(2)),
    "a counter": (range(0, 20 * COUNT, 20), 0),
    "a tipping bucket": (list(accumulate(draws(lambda r: 2 * (r.random() < 0.05)))), 0.29),
    "a marker for no value": (draws(lambda r: VALUE_MIN if r.random() < 0.01 else 300), 0.08),
}


@pytest.mark.parametrize("name", VALUES)
def test_a_value_costs_little_more_than_its_entropy(name):
    values, entropy_bits = VALUES[name]
    assert bits_for_each(GRID, values) < entropy_bits + 0.8


def test_columns_are_learnt_apart():
    columns = [VALUES[name][0] for name in ("still", "loud noise", "a counter")]
    assert bits_for_each(GRID, *columns) < sum(bits_for_each(GRID, column) for column in columns)


TIMES = {
    "jitter": ([ts + x for ts, x in zip(GRID, draws(lambda r: r.randrange(512)), strict=True)], 9),
    "skips": ([ts for ts, x in zip(GRID, draws(Random.random), strict=True) if x > 0.05], 0.3),
    "a slow clock": (range(5, COUNT * PERIOD_MS, PERIOD_MS + 3), 0),
    "bursts": (list(accumulate(1_000 if n // 150 % 2 else PERIOD_MS for n in range(COUNT))), 0),
    "no beat at all": (list(accumulate(draws(lambda r: r.randrange(1, 16_384)))), 14),
}


@pytest.mark.parametrize("name", TIMES)
def test_a_time_costs_little_more_than_its_entropy(name):
    times, entropy_bits = TIMES[name]
    assert bits_for_each(times, [0] * COUNT) < entropy_bits + 1.5


def test_times_that_no_query_reads_cost_next_to_nothing():
    times = [ts - ts % ROUND_MS for ts in TIMES["jitter"][0]]
    assert bits_for_each(times, [0] * COUNT, pane_ms=ROUND_MS) < 0.2


def test_a_model_that_outgrows_its_room_forgets_the_least_recent_sources():
    model = Model()
    for source in range(50):
        span = (start_ms := source % 5 * ROUND_MS), start_ms + ROUND_MS
        model.code(Encoder(), source, 0, Shape(PERIOD_MS, 1), span, ((start_ms, (source,)),))
    assert 150 < model.make_fit(200) == model.size_bytes <= 200
    assert model.tracks.keys() >= set(range(4, 50, 5))
    model.forget_before(6 * ROUND_MS)
    assert model.size_bytes == Model().size_bytes


@pytest.mark.parametrize("times", ["skips", "jitter", "bursts"])
def test_a_sketch_is_nearly_as_good_as_a_track(times):
    run = TIMES[times][0], VALUES["noise"][0], VALUES["a walk"][0]
    assert bits_for_each(*run, room_bytes=80) < bits_for_each(*run) + 0.5
