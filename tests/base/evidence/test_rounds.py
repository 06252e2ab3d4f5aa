import json
from functools import partial

import pytest

from meshjoin.base.evidence.rounds import Coverage, Ran, Rounds, counted
from meshjoin.wire.plan import NO_WINDOW, Mode, Window

KEY, OTHER = (1, 0), (2, 0)


def batch(*covered, end_s=60, mode=Mode.TOTALS, size_s=30, advance_s=None, unread=(), key=KEY):
    window = Window(1000 * size_s, 1000 * (advance_s or size_s)) if mode >= Mode.MATCHES else NO_WINDOW
    return Coverage(1000 * end_s - 60_000, 1000 * end_s, {key: Ran(mode, window)}, covered, unread, {}, {})


def spans_s(rounds, start_s, end_s):
    """For each round that vouches for any of that time."""
    within = KEY, 1000 * start_s, 1000 * end_s
    return [[(a // 1000, b // 1000) for a, b in each.spans_of(*within)] for each in rounds.vouching(*within)]


def rounds_of(*batches):
    rounds = Rounds(8)
    for each in batches:
        rounds.add(each)
    return rounds


@pytest.mark.parametrize(("mode", "next_ms"), [(Mode.FILTER, 60_001), (Mode.TOTALS, 90_000)])
def test_a_batch_vouches_only_for_the_blocks_that_it_ran_in_its_own_round(mode, next_ms):
    ran = partial(batch, mode=mode)
    rounds = rounds_of(ran(1, end_s=120), ran(2, key=OTHER), ran(3), ran(4, 5, unread=(5,)))
    [found] = rounds.vouching(KEY, 30_000, next_ms - 1)
    assert found.read.nonzero()[0].tolist() == [3, 4]
    assert [each.end_ms for each in rounds.vouching(KEY, 30_000, next_ms)] == [60_000, 120_000]


def test_a_long_pane_is_vouched_for_only_by_the_round_in_which_it_ends():
    rounds = rounds_of(*(batch(1, end_s=end_s, size_s=600) for end_s in (540, 600, 660)))
    assert spans_s(rounds, 0, 1_200) == [[(0, 600)]]


def test_a_window_that_ends_in_mid_round_is_vouched_for_whole_and_the_next_not_at_all():
    rounds = rounds_of(*(batch(1, end_s=end_s, size_s=45) for end_s in (60, 120, 180)))
    assert spans_s(rounds, 0, 180) == [[(0, 45)], [(45, 90)], [(90, 135), (135, 180)]]


def test_a_hopping_window_is_not_vouched_for_by_the_others_that_overlap_it():
    rounds = rounds_of(*(batch(1, end_s=end_s, size_s=90, advance_s=30) for end_s in (120, 240)))
    assert [spans_s(rounds, start_s, start_s + 90) for start_s in (30, 60, 90, 120)] == [
        [[(30, 120)]], [], [], [[(120, 210)]],
    ]  # fmt: skip


def test_no_source_is_counted_in_two_sums_but_flags_may_be_repeated():
    def chosen(mode):
        rounds = rounds_of(*(batch(*covered, mode=mode) for covered in [(1,), (1, 2, 3), (3, 4), (5,), (5,)]))
        return sorted(each.covered for each in counted(rounds.vouching(KEY, 0, 30_000), KEY))

    assert chosen(Mode.TOTALS) == [(1, 2, 3), (5,)]
    assert len(chosen(Mode.FLAGS)) == 5


def test_old_rounds_are_let_go():
    rounds = rounds_of(batch(1), batch(1, end_s=120))
    rounds.forget_before(60_000)
    assert [each.end_ms for each in rounds.vouching(KEY, 0, 120_000)] == [120_000]


def test_a_batch_comes_back_from_the_disk_as_it_was():
    whole = batch(1, 2, 3, unread=(3,))._replace(
        blocks={KEY: Ran(Mode.TOTALS, Window(60_000, 30_000), True, True), OTHER: Ran(Mode.BAND)},
        bands={1: ((0, 80),)},
        results={(KEY, 30_000): {2: (9, 2**70)}},
        digests={(KEY, 30_000): {2: (((90,), 3),)}},
        bounds={(OTHER, 0): {1: ((-5, 90),)}},
    )
    assert Coverage.of_json(json.loads(json.dumps(whole.as_json()))) == whole


def test_a_batch_that_an_earlier_version_saved_vouches_for_nothing():
    saved = [0, 60_000, [1, 2], [], [[list(KEY), [Mode.FLAGS, 30_000]]], [], [[2, [[0, [90]]]]], []]
    assert rounds_of(Coverage.of_json(saved)).vouching(KEY, 0, 60_000) == []


def test_a_round_says_nothing_of_a_window_that_starts_as_it_ends():
    [round_] = rounds_of(batch(1, mode=Mode.FILTER)).vouching(KEY, 0, 60_000)
    assert round_.spans_of(KEY, 59_999, 90_000) and not round_.spans_of(KEY, 60_000, 90_000)


def test_a_round_has_the_bands_of_all_its_batches():
    batches = (batch(s, mode=Mode.BAND)._replace(bands={s: ((0, s),)}) for s in (1, 2))
    [round_] = rounds_of(*batches).vouching(KEY, 0, 60_000)
    assert round_.bands == {1: ((0, 1),), 2: ((0, 2),)}


def test_a_window_is_due_in_a_round_only_if_the_latest_joined_its_block_by_digests():
    by_digests = batch(1)._replace(blocks={KEY: Ran(Mode.TOTALS, Window(30_000, 30_000), has_digests=True)})
    rounds = rounds_of(by_digests)
    assert [rounds.digesting(KEY, ms) for ms in (120_000, 120_001)] == [(60_000, 120_000), (120_000, 180_000)]
    assert rounds.digesting(OTHER, 120_000) is None
    assert rounds_of(by_digests, batch(1, end_s=120)).digesting(KEY, 120_000) is None


def test_a_round_covers_the_sources_of_its_own_batches_whatever_their_plans():
    rounds = rounds_of(batch(1, 2), batch(3, key=OTHER), batch(4, end_s=120))
    assert (rounds.covered(60_000), rounds.covered(120_000)) == ({1, 2, 3}, {4})
