"""Whatever the tree, the order of arrival and the overflows, the mesh finds what the base would."""

from collections import Counter
from contextvars import copy_context
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.node.join import add_row, merge, start_batch, witness
from meshjoin.query.boxes import Readings
from meshjoin.wire import band
from meshjoin.wire.batch import Batch, decode_tuple, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.plan import Mode
from meshjoin.wire.series import Series
from meshjoin.wire.sets import members
from tests.base.offline import KEY, Offline
from tests.node.basin import ROUND_MS, SELECTS, STEADY, WINDOWS, batch_of, compiled, logs, weather
from tests.stories.mesh import FLAGS, FLASH_FLOOD

END_MS = 3 * ROUND_MS


def due(plan, number, end_ms):
    """The fragment's windows that end in this round."""
    size_ms, advance_ms = plan.running[number].window
    ends_ms = range(size_ms, end_ms + 1, advance_ms)
    return [(at_ms - size_ms, at_ms) for at_ms in ends_ms if at_ms > end_ms - plan.round_ms]


def over_a_link(plan, batch):
    write_batch(out := BitWriter(), batch, plan, None, is_relative=False)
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
        found.update(zip(window.station[i], window.ts[i], window.station[j], window.ts[j], strict=True))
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
    return {
        plan.nodes[s]: decode_tuple(kept, plan, s, batch.end_ms, ()) if isinstance(kept, Series) else kept
        for s, kept in batch.tuples.items()
    }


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


@pytest.mark.slow_after(1)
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
    assert (whole.covered.bit_count(), whole.held) == (len(readings), 0) and not whole.digests


def test_the_weather_of_these_tests_gives_every_query_something_to_find():
    query = compiled(*SELECTS)
    batch = batch_of(query.plan, END_MS, weather(Random(1), END_MS))
    in_results = {number for number, _ in (*batch.flags, *batch.totals)}
    assert in_results == {n for n, fragment in query.plan.running.items() if fragment.mode != Mode.MATCHES}
    assert 0 < batch.wanted < batch.covered and compiled("flags").plan.digests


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


def pair_of(plan, gauge=5):
    """A gauge, and another node that is its partner."""
    number = plan.number_of[gauge]
    return gauge, next(plan.nodes[s] for s in members(plan.partners_in(0, 0, number)) if s != number)


def test_batches_that_share_a_source_or_are_of_different_rounds_are_never_merged():
    plan = compiled("totals").plan
    for other in (Batch(END_MS, covered=0b11), Batch(END_MS + ROUND_MS, covered=0b10)):
        with pytest.raises(AssertionError):
            merge(plan, Batch(END_MS, covered=0b01), other)


def test_a_reading_at_the_very_end_of_a_window_belongs_to_the_next():
    totals = start_batch(compiled("one_table").plan, 0, END_MS, ((END_MS - 30_000, (20,)),), None).totals
    assert [start_ms for _, start_ms in totals] == [END_MS - 30_000]


@pytest.mark.parametrize("order", [list, reversed])
def test_partners_that_pass_in_different_windows_of_one_round_do_not_match(order):
    plan = compiled("self_listing").plan
    one, other = pair_of(plan)
    readings = [(one, ((END_MS - 40_000, (200,)),)), (other, ((END_MS - 1, (0,)),))]
    assert batch_of(plan, END_MS, dict(order(readings))).wanted == 0


def test_in_a_self_join_by_digests_each_pair_counts_once_and_so_does_a_source_with_itself():
    query, readings = compiled("self_totals", sizes_s=(600,)), weather(Random(2), 600_000, 600_000)
    batch, [join] = batch_of(query.plan, 600_000, readings), query.joins.values()
    assert query.plan.digests and batch.totals
    assert {0: batch.totals[0, 0]} == results(query.plan, 0, join, readings, [(0, 600_000)])


def test_a_listing_by_digests_flags_both_sources_of_a_match_and_is_witnessed():
    plan, seen = compiled("listing", sizes_s=(3_600,), workload=STEADY).plan, []
    gauge, probe = pair_of(plan)
    context = copy_context()
    context.run(witness.set, seen.append)
    batch = context.run(batch_of, plan, 3_600_000, {gauge: ((1, (90,)),), probe: ((2, (990,)),)})
    assert (batch.flags, batch.wanted) == ({(0, 0): batch.covered}, 0)
    assert seen == [(plan.checksum, 0, 0, gauge, probe)]


def test_a_shared_digest_that_fails_one_querys_predicate_matches_only_for_the_other(tmp_path):
    wetter = FLAGS.replace("flags", "wetter").replace(">= 95", ">= 99")
    base = Offline(tmp_path, ("rain soil",), FLAGS, wetter)
    edition = base.edition()
    assert len(edition.plan.digests) == 2, "one kind for each table"
    assert {number for number, _ in base.joined([1, 2], edition).flags} == set(edition.serves[KEY])


def test_digests_that_are_meant_for_the_base_are_not_joined_on_the_way(tmp_path):
    base = Offline(tmp_path, ("rain soil",), FLAGS)
    batch = base.joined([1, 2], base.edition("at-base"))
    assert batch.digests and not batch.flags


@pytest.mark.parametrize("held_band", [None, band.everything(1)])
def test_a_reading_that_passes_a_plain_filter_goes_to_the_base_whatever_its_band(tmp_path, held_band):
    base = Offline(tmp_path, ("rain soil",), FLASH_FLOOD)
    assert base.joined([1], base.edition("filter-only"), bands={1: held_band}).wanted
