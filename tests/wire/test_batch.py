from contextlib import suppress
from random import Random

import pytest

from meshjoin.node.join import merge
from meshjoin.wire.batch import Batch, decode_tuple, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.series import Series
from tests.support.basin import (
    PERIOD_MS,
    ROUND_MS,
    SELECTS,
    SOURCES,
    WINDOWS,
    batch_of,
    compiled,
    logs,
    weather,
)
from tests.support.messages import damaged, noise

MIXES = [("flags",), ("listing",), ("totals", "self_totals"), tuple(SELECTS)]


def written(batch, plan, before=None, is_relative=False):
    write_batch(out := BitWriter(), batch, plan, before, is_relative)
    return out


def steady(end_ms, levels):
    times = range(end_ms - ROUND_MS + 1, end_ms, PERIOD_MS)
    return {node: tuple((ts, (level,)) for ts in times) for node, level in levels.items()}


@pytest.mark.parametrize("names", MIXES)
@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("sizes_s", "round_ms"), WINDOWS, ids=str)
def test_round_after_round_a_parent_reads_what_its_child_had(names, seed, sizes_s, round_ms):
    """Sources come and go, rounds are skipped, and now and then a batch is sent in full."""
    plan, random = compiled(*names, sizes_s=sizes_s, round_ms=round_ms).plan, Random(seed)
    childs = parents = None
    at_base = {}  # by source and the end of the round
    end_ms, anchored, taken = 0, 0, logs(random, 80 * round_ms, round_ms)
    for _ in range(40):
        end_ms += round_ms * random.choice([1, 1, 1, 1, 2])
        readings = {
            n: tuple(reading for reading in log if end_ms - 90_000 <= reading[0] < end_ms)
            for n, log in taken.items()
            if n < 11 and random.random() < 0.9
        }
        batch, is_relative = batch_of(plan, end_ms, readings), bool(childs) and random.random() < 0.8
        out = written(batch, plan, childs, is_relative)
        source = BitReader(out.bits, out.length)
        arrived = read_batch(source, end_ms, plan, parents if is_relative else None)
        childs, parents = batch.as_context(), arrived.as_context()
        for number, kept in arrived.tuples.items():
            if isinstance(kept, Series):
                before = at_base[number, end_ms - round_ms] if kept.anchored else ()
                arrived.tuples[number] = decode_tuple(kept, plan, number, end_ms, before)
                anchored += kept.anchored
            if arrived.wanted >> number & 1:
                at_base[number, end_ms] = arrived.tuples[number]
        assert (arrived, source.left) == (batch, 0)
    assert anchored or "listing" not in names or sizes_s[0] == 2 * round_ms // 1000  # not due twice in a row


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


def test_a_tuple_over_two_rounds_leaves_out_the_readings_that_crossed_the_link_in_the_first():
    def second_round_bits(*sizes_s):
        plan = compiled("listing", "self_listing", sizes_s=sizes_s, round_ms=30_000).plan
        log = tuple((ts, (90 + ts // 10_000 % 2,)) for ts in range(1, 60_000, PERIOD_MS))
        before, batch = batch_of(plan, 30_000, {5: log[:3]}), batch_of(plan, 60_000, {5: log})
        assert batch.held and [*batch.tuples.values()] == [log[-max(sizes_s) // 10 :]]
        return written(batch, plan, before, is_relative=True).length

    assert second_round_bits(30, 60) == second_round_bits(30)


def test_a_relay_that_passed_the_first_round_on_unread_still_leaves_it_out_of_the_second():
    plan = compiled("listing", sizes_s=(60,), round_ms=30_000).plan
    log = tuple((ts, (90 + ts // 10_000,)) for ts in range(1, 60_000, PERIOD_MS))
    before = Batch(30_000, covered=1, wanted=1)
    out = written(Batch(60_000, covered=1, wanted=1, tuples={0: log}), plan, before)
    coded = read_batch(BitReader(out.bits, out.length), 60_000, plan, None).tuples[0]
    assert coded.anchored and decode_tuple(coded, plan, 0, 60_000, log[:3]) == log


def test_peaks_that_continue_nothing_spend_no_bits_on_their_times():
    plan = compiled("flags", sizes_s=(60,), round_ms=30_000).plan
    peaks, empty = ((0, (90,)), (30_000, (90,))), written(Batch(60_000, covered=1, held=1), plan)
    assert written(Batch(60_000, covered=1, held=1, tuples={0: peaks}), plan).length - empty.length <= 21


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
