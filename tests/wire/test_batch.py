from contextlib import suppress
from random import Random

import pytest

from meshjoin.node.join import merge
from meshjoin.wire import series
from meshjoin.wire.batch import Batch, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.series import Series
from tests.node.basin import PERIOD_MS, ROUND_MS, SELECTS, SOURCES, batch_of, compiled, weather
from tests.wire.strategies import damaged, noise

MIXES = [("flags",), ("listing",), ("totals", "self_totals"), tuple(SELECTS)]


def written(batch, plan, before=None, is_relative=False):
    write_batch(out := BitWriter(), batch, plan, before, is_relative)
    return out


def steady(end_ms, levels):
    times = range(end_ms - ROUND_MS + 1, end_ms, PERIOD_MS)
    return {node: tuple((ts, (level,)) for ts in times) for node, level in levels.items()}


@pytest.mark.parametrize("names", MIXES)
@pytest.mark.parametrize("seed", range(5))
def test_round_after_round_a_parent_reads_what_its_child_had(names, seed):
    """Sources come and go, rounds are skipped, and now and then a batch is sent in full."""
    plan, random, end_ms, anchored = compiled(*names).plan, Random(seed), 0, 0
    childs = parents = None
    at_base = {}  # by source and the end of the round
    for _ in range(40):
        end_ms += ROUND_MS * random.choice([1, 1, 1, 1, 2])
        readings = {n: log for n, log in weather(random, end_ms).items() if n < 11 and random.random() < 0.9}
        batch, is_relative = batch_of(plan, end_ms, readings), bool(childs) and random.random() < 0.8
        out = written(batch, plan, childs, is_relative)
        source = BitReader(out.bits, out.length)
        arrived = read_batch(source, end_ms, plan, parents if is_relative else None)
        childs, parents = batch.as_context(), arrived.as_context()
        for number, kept in arrived.tuples.items():
            if isinstance(kept, Series):
                anchor = at_base[number, end_ms - ROUND_MS] if kept.anchored else ()
                decoded = series.decode(kept, end_ms - ROUND_MS, end_ms, plan.shape_of(number), anchor)
                arrived.tuples[number], anchored = tuple(decoded), anchored + kept.anchored
            if arrived.wanted >> number & 1:
                at_base[number, end_ms] = arrived.tuples[number]
        assert (arrived, source.left) == (batch, 0)
    assert anchored or "listing" not in names


def test_a_branch_in_which_nothing_has_changed_takes_two_bits():
    plan, dry = compiled("flags").plan, dict.fromkeys(range(1, SOURCES + 1), 0)
    before, batch = (batch_of(plan, end_ms, steady(end_ms, dry)) for end_ms in (ROUND_MS, 2 * ROUND_MS))
    assert written(batch, plan, before, is_relative=True).length == 2 < written(batch, plan).length


@pytest.mark.parametrize("name", ["flags", "totals"])
def test_results_and_held_tuples_that_stay_as_they_were_cost_under_half_as_much(name):
    plan, wet = compiled(name).plan, {node: 90 if node % 2 else 990 for node in range(1, 11)}
    before, batch = (batch_of(plan, end_ms, steady(end_ms, wet)) for end_ms in (ROUND_MS, 2 * ROUND_MS))
    assert batch.held and (batch.flags or batch.totals)
    assert written(batch, plan, before, is_relative=True).length < 0.5 * written(batch, plan).length


@pytest.mark.parametrize("reading", [(ROUND_MS, (1,)), (5, (40_000,)), (5, (1, 2))])
def test_a_held_tuple_that_no_source_could_have_measured_is_malformed(reading):
    plan = compiled("totals").plan
    data = written(Batch(ROUND_MS, covered=1, held=1, tuples={0: (reading,)}), plan).to_bytes()
    with pytest.raises(Malformed):
        read_batch(BitReader.of(data), ROUND_MS, plan, None)


@pytest.mark.parametrize("names", MIXES)
def test_any_bytes_are_malformed_or_a_batch_that_a_relay_can_join_and_send_on(names):
    plan, random, end_ms, read = compiled(*names).plan, Random(1), 2 * ROUND_MS, 0
    for _ in range(30):
        before, readings = (
            batch_of(plan, ROUND_MS, dict([*weather(random, ROUND_MS).items()][:7])),
            weather(random, end_ms),
        )
        data = written(batch_of(plan, end_ms, dict([*readings.items()][:7])), plan, before, True).to_bytes()
        for _ in range(60):
            source = BitReader.of(damaged(data, random) if random.random() < 0.8 else noise(random))
            with suppress(Malformed):
                batch = read_batch(source, end_ms, plan, before.as_context())
                own = batch_of(plan, end_ms, {SOURCES: readings[SOURCES]})
                merge(plan, batch, own if not own.covered & batch.covered else Batch(end_ms))
                read += bool(batch.size_bytes + batch.air_bytes and written(batch, plan).to_bytes())
    assert read > 100
