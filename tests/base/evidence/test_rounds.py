import json

from meshjoin.base.evidence.rounds import Coverage, Rounds, counted
from meshjoin.wire.plan import Mode

KEY, OTHER = (1, 0), (2, 0)


def batch(*covered, end_s=60, mode=Mode.TOTALS, size_s=30, unread=(), key=KEY):
    return Coverage(
        1000 * end_s - 60_000, 1000 * end_s, {key: (mode, 1000 * size_s)}, covered, unread, {}, {}, {}
    )


def rounds_of(*batches):
    rounds = Rounds(8)
    for each in batches:
        rounds.add(each)
    return rounds


def test_a_batch_vouches_only_for_the_blocks_that_it_ran_in_its_own_round():
    rounds = rounds_of(batch(1, end_s=120), batch(2, key=OTHER), batch(3), batch(4, 5, unread=(5,)))
    [found] = rounds.vouching(KEY, 30_000, 60_000)
    assert found.read.nonzero()[0].tolist() == [3, 4]
    assert [each.end_ms for each in rounds.vouching(KEY, 30_000, 60_001)] == [60_000, 120_000]


def test_a_long_pane_is_vouched_for_only_by_the_round_in_which_it_ends():
    rounds = rounds_of(*(batch(1, end_s=end_s, size_s=600) for end_s in (540, 600, 660)))
    assert [each.span_of(KEY) for each in rounds.vouching(KEY, 0, 1_200_000)] == [(0, 600_000)]


def test_a_window_that_ends_in_mid_round_is_vouched_for_whole_and_the_next_not_at_all():
    rounds = rounds_of(*(batch(1, end_s=end_s, size_s=45) for end_s in (60, 120, 180)))
    spans = [each.span_of(KEY) for each in rounds.vouching(KEY, 0, 180_000)]
    assert spans == [(0, 45_000), (45_000, 90_000), (90_000, 180_000)]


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
        bands={1: ((0, 80),)}, peaks={2: ((0, (90,)),)}, results={(KEY, 30_000): {2: (9, 2**70)}}
    )
    assert Coverage.of_json(json.loads(json.dumps(whole.as_json()))) == whole
