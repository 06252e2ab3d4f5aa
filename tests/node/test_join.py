"""Whatever the tree, the order of arrival and the overflows, the mesh finds what the base would."""

from collections import Counter
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.node.join import add_row, may_merge, merge, start_batch
from meshjoin.query.boxes import Readings
from meshjoin.wire import band
from meshjoin.wire.batch import Batch, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.plan import Mode
from meshjoin.wire.sets import members
from tests.support.basin import ROUND_MS, SELECTS, WINDOWS, batch_of, compiled, logs, weather

END_MS = 3 * ROUND_MS


def due(plan, number, end_ms):
    """The fragment's windows that end in this round."""
    size_ms = plan.running[number].window_ms
    ends_ms = range(size_ms, end_ms + 1, size_ms)
    return [(at_ms - size_ms, at_ms) for at_ms in ends_ms if at_ms > end_ms - plan.round_ms]


def over_a_link(plan, batch):
    write_batch(out := BitWriter(), batch, plan)
    return read_batch(BitReader.of(out.to_bytes()), batch.end_ms, plan, None)


def up_a_random_tree(plan, end_ms, readings, random, overflow):
    """The batches that reach the base. A full node passes one on, and any ancestor may join it in."""
    nodes = [*readings, *range(100, 104)]  # with some relays
    random.shuffle(nodes)
    arrived = {node: [] for node in (*nodes, 0)}
    for place, node in enumerate(nodes):
        if node in readings:
            arrived[node].append(start_batch(plan, plan.number_of[node], end_ms, readings[node], None))
        random.shuffle(arrived[node])
        kept, passed_on = Batch(end_ms), []
        for batch in arrived[node]:
            passed_on.append(batch) if random.random() < overflow else merge(plan, kept, batch)
        parent = random.choice([*nodes[place + 1 :], 0][: random.choice([1, 3, 20])])
        arrived[parent] += [over_a_link(plan, batch) for batch in (kept, *passed_on)]
    return arrived[0]


def in_window(readings, start_ms, end_ms):
    rows = [(n, ts, *v) for n in sorted(readings) for ts, v in readings[n] if start_ms <= ts < end_ms]
    table = np.array(rows, np.int64).reshape(-1, 3)
    return Readings(table[:, 0], table[:, 1], table[:, 2:])


def matches(join, readings, windows):
    found = Counter()
    for window in (in_window(readings, *span) for span in windows):
        i, j = join.matches(window, window)
        found.update(zip(window.indexes[i], window.ts[i], window.indexes[j], window.ts[j], strict=True))
    return found


def results(plan, number, join, readings, windows):
    """By window and by the first source of each group, as a batch holds them."""
    folds, found = [fold for fold, _ in plan.terms[number]], {}
    for start_ms, end_ms in windows:
        for node, row in join.partials(in_window(readings, start_ms, end_ms), None).items():
            add_row(found.setdefault(start_ms, {}), plan.groups[number][plan.number_of[node]], row, folds)
    return found


def shipped(plan, batch):
    """By node: the readings that came with the batch."""
    return {plan.nodes[source]: kept for source, kept in batch.tuples.items()}


def assert_joined_exactly_among_its_sources(query, batch, readings):
    plan, covered = query.plan, [query.plan.nodes[source] for source in members(batch.covered)]
    inside = {node: readings[node] for node in covered}
    wanted = {
        node: log for node, log in shipped(plan, batch).items() if batch.wanted >> plan.number_of[node] & 1
    }
    silent = {node for node in covered if all(ts < batch.end_ms - plan.round_ms for ts, _ in readings[node])}
    assert {plan.nodes[s] for s in members(batch.blank)} == silent
    matching = set()
    for number, join in query.joins.items():
        mode, windows = plan.running[number].mode, due(plan, number, batch.end_ms)
        assert mode >= Mode.MATCHES, "it should run in the mesh"
        if mode == Mode.MATCHES:
            expected = matches(join, inside, windows)
            assert matches(join, wanted, windows) == expected
            matching |= {node for match in expected for node in match[::2]}
        elif mode == Mode.FLAGS:
            flags = {w: dict.fromkeys(members(s), (1,)) for (n, w), s in batch.flags.items() if n == number}
            assert flags == results(plan, number, join, inside, windows)
        else:
            totals = {window: groups for (n, window), groups in batch.totals.items() if n == number}
            assert totals == results(plan, number, join, inside, windows)
    assert wanted.keys() == matching, "only readings that are in some result go on"


@pytest.mark.parametrize(("sizes_s", "round_ms"), WINDOWS, ids=str)
@settings(deadline=None, max_examples=150)
@given(
    st.sampled_from([*((name,) for name in SELECTS), ("flags", "totals"), tuple(SELECTS)]),
    st.randoms(use_true_random=True),
    st.sampled_from([0, 0.2, 0.6, 1]),
)
def test_each_pair_is_joined_exactly_once_on_any_tree(sizes_s, round_ms, names, random, overflow):
    if 45 in sizes_s and "one_table" in names:  # its panes must not end in mid-round
        names = ("listing", *names[:-1]) if len(names) == 1 else names[:-1]
    query, end_ms = compiled(*names, sizes_s=sizes_s, round_ms=round_ms), round_ms * random.randint(2, 5)
    whole, readings = Batch(end_ms), logs(random, end_ms, round_ms)
    for batch in up_a_random_tree(query.plan, end_ms, readings, random, overflow):
        assert_joined_exactly_among_its_sources(query, batch, readings)
        merge(query.plan, whole, batch)
    assert_joined_exactly_among_its_sources(query, whole, readings)
    assert (whole.covered.bit_count(), whole.held) == (len(readings), 0)


@settings(deadline=None, max_examples=300)
@given(st.sampled_from([("listing",), ("flags",), ("listing", "flags")]), st.randoms(use_true_random=True))
def test_batches_that_share_sources_merge_into_one_that_has_each_of_them_once(names, random):
    query, readings, whole = compiled(*names), logs(random, END_MS, ROUND_MS), Batch(END_MS)
    for _ in range(4):
        some = {node: log for node, log in readings.items() if random.random() < 0.6}
        for batch in up_a_random_tree(query.plan, END_MS, some, random, 0.2):
            merge(query.plan, whole, batch)
            assert_joined_exactly_among_its_sources(query, whole := over_a_link(query.plan, whole), readings)


def test_sums_that_share_a_source_are_never_merged():
    plan = compiled("totals").plan
    batch = batch_of(plan, END_MS, weather(Random(1), END_MS))
    assert not may_merge(plan, batch, batch.copy())


def test_the_weather_of_these_tests_gives_every_query_something_to_find():
    query = compiled(*SELECTS)
    batch = batch_of(query.plan, END_MS, weather(Random(1), END_MS))
    in_results = {number for number, _ in (*batch.flags, *batch.totals)}
    assert in_results == {n for n, fragment in query.plan.running.items() if fragment.mode != Mode.MATCHES}
    assert 0 < batch.wanted < batch.covered and compiled("flags").plan.peaks


def test_a_tuple_is_held_until_its_last_partner_has_passed_and_no_longer():
    plan, gauge = compiled("totals").plan, 5
    (role,) = plan.roles(plan.number_of[gauge])
    probes = [plan.nodes[source] for source in members(plan.partners(role, plan.number_of[gauge]))]
    assert len(probes) > 1
    for passed in range(len(probes) + 1):
        batch = batch_of(plan, END_MS, dict.fromkeys((gauge, *probes[:passed]), ((END_MS - 1, (90,)),)))
        assert (gauge in shipped(plan, batch)) == (passed < len(probes))


def test_a_source_that_fails_its_own_predicate_is_covered_and_sends_nothing():
    plan = compiled("listing").plan
    assert batch_of(plan, END_MS, {1: ((END_MS - 1, (0,)),)}) == Batch(END_MS, covered=1 << plan.number_of[1])


@pytest.mark.parametrize(
    "held_band, is_wanted", [(((0, 5),), False), (((0, 4),), True), (band.NOTHING, True)]
)
def test_a_source_with_a_band_sends_its_readings_when_one_leaves_it(held_band, is_wanted):
    log = (END_MS - 2, (0,)), (END_MS - 1, (5,))
    assert bool(start_batch(compiled("listing").plan, 0, END_MS, log, held_band).tuples) == is_wanted


def test_a_window_longer_than_the_round_is_summed_once_as_it_ends():
    plan, log = compiled("one_table", sizes_s=(120,)).plan, ((130_000, (20,)), (190_000, (30,)))
    assert start_batch(plan, 0, 180_000, log[:1], None).totals == {}
    ((output, groups),) = start_batch(plan, 0, 240_000, log, None).totals.items()
    assert (output[1], *groups.values()) == (120_000, (2, 50))


def test_a_join_over_two_rounds_holds_nothing_in_the_first_and_joins_the_whole_window_in_the_second():
    plan = compiled("totals", sizes_s=(60,), round_ms=30_000).plan
    (role,) = plan.roles(plan.number_of[5])
    probe = plan.nodes[next(iter(members(plan.partners(role, plan.number_of[5]))))]
    first = batch_of(plan, 90_000, {5: ((61_000, (90,)),), probe: ()})
    second = batch_of(plan, 120_000, {5: ((61_000, (90,)),), probe: ((119_000, (970,)),)})
    assert (first.held, first.totals) == (0, {})
    ((output, groups),) = second.totals.items()
    assert (output[1], [row[:2] for row in groups.values()]) == (60_000, [(1, 90 * 970)])
