from weakref import ref

import pytest

from meshjoin.base.evidence.dossier import CACHED_VIEWS
from meshjoin.base.evidence.rounds import Coverage, Ran
from meshjoin.wire.plan import Mode, Window
from tests.base.offline import END_MS, KEY, MIDDLE_MS, START_MS, Offline
from tests.stories.mesh import TOTAL, summary

FIELD = ("rain rain soil soil",)
WINDOW = START_MS, MIDDLE_MS
HALF_MINUTES, LOW = Window(30_000, 30_000), ((0, 80),)


def pairs(base, excluded=()):
    join = base.workload.join(base.catalog.owing[0].query.blocks[0])
    return sum(row[0] for row in base.dossier.partials(KEY, join, *WINDOW, excluded)().values())


@pytest.mark.parametrize(
    "batches",
    [
        [(1, 2, 3, 4)],
        [(1, 3), (2, 4)],
        [(1,), (2,), (3, 4)],
        [(1, 3), (1, 2, 3), (4,), (4,)],
        [(1, 3, 4)],
        [],
    ],
    ids=str,
)
def test_each_pair_counts_once_whether_the_mesh_or_the_base_joined_it(tmp_path, batches):
    base = Offline(tmp_path, FIELD, TOTAL)
    for nodes in batches:
        base.take_batch(nodes)
    for node in base.sources:  # so the base has the readings of pairs that were joined already, too
        base.take_log(node)
    assert pairs(base) == 4 * 9


def test_a_source_can_be_left_out_unless_it_is_inside_a_sum(tmp_path):
    base = Offline(tmp_path, FIELD, TOTAL)
    base.take_batch([1, 3, 4])
    base.take_log(2)
    assert base.dossier.merged(KEY, *WINDOW).nonzero()[0].tolist() == [1, 3, 4]
    assert pairs(base, excluded=[2]) == 2 * 9


def test_what_was_saved_survives_a_restart_and_the_rest_is_lacking_again(tmp_path):
    base = Offline(tmp_path, FIELD, TOTAL)
    base.take_batch([1, 3, 4])
    base.save()
    base.take_batch([2])
    base.restart()
    view = base.dossier.view(KEY, *WINDOW)
    assert [node for node in base.sources if view.lacking(node)] == [2] and pairs(base) == 2 * 9
    base.take_log(2)
    assert pairs(base) == 4 * 9


def test_what_is_not_yet_saved_survives_a_floor_that_moves_back(tmp_path):
    base = Offline(tmp_path, FIELD, TOTAL)
    base.take_batch([1, 3, 4])
    base.take_log(2)
    base.dossier.forget_before(base.dossier.ledger.floor_ms - 1)
    assert pairs(base) == 4 * 9


@pytest.fixture
def base(tmp_path):
    return Offline(tmp_path, FIELD, TOTAL)


def batch(blocks, covered, span=WINDOW, **parts):
    return Coverage(*span, blocks, covered, (), {}, {})._replace(**parts)


def unseen(base, key=KEY):
    """By source, for those that may be holding something back."""
    view = base.dossier.view(key, *WINDOW)
    return {node: spans[0].unseen for node in base.sources if (spans := view.lacking(node))}


def test_a_quiet_source_has_said_all_for_a_filter_but_only_its_band_for_a_block_behind_bands(base):
    assert sorted(unseen(base)) == base.sources
    version, filtered, marked = base.dossier.version, (2, 0), (3, 0)
    blocks = {KEY: Ran(Mode.BAND), filtered: Ran(Mode.FILTER), marked: Ran(Mode.MATCHES, HALF_MINUTES)}
    base.dossier.add_batch(batch(blocks, (1, 2, 3, 4), bands={1: LOW}))
    assert (unseen(base, marked), unseen(base, filtered), unseen(base)) == ({}, {}, {1: LOW})
    assert (base.dossier.changed_at > version).nonzero()[0].tolist() == base.sources


def test_in_a_listing_by_digests_a_source_that_matched_still_owes_its_readings(base):
    blocks, output = {KEY: Ran(Mode.MATCHES, HALF_MINUTES, has_digests=True)}, (KEY, START_MS)
    base.dossier.add_batch(
        batch(blocks, (1, 2, 3, 4), results={output: {1: (1,)}}, bounds={output: {2: LOW}})
    )
    assert unseen(base) == {1: base.dossier.ledger.anything[1], 2: LOW}


def count_in_three_panes(tmp_path, results, readings_ms=(), excluded=()):
    """Of one table. The mesh has counted the middle pane."""
    base = Offline(tmp_path, FIELD, summary("count", "SELECT count(*) FROM rain"))
    pane, end_ms = (MIDDLE_MS, END_MS), END_MS + 30_000
    blocks = {KEY: Ran(Mode.TOTALS, HALF_MINUTES)}
    base.dossier.add_batch(batch(blocks, (1, 2), pane, results={(KEY, MIDDLE_MS): results}))
    base.dossier.add_readings(1, START_MS, end_ms, [(ms, (90,)) for ms in readings_ms])
    partials = base.dossier.partials(KEY, base.catalog.owing[0].joins[0], START_MS, end_ms, excluded)()
    return {node: row[0] for node, row in partials.items()}


def test_a_source_can_be_left_out_of_a_window_whose_panes_keep_each_source_apart(tmp_path):
    assert count_in_three_panes(tmp_path, {1: (3,), 2: (5,)}, excluded=[2]) == {1: 3}


def test_a_reading_on_the_edge_of_a_pane_counts_once(tmp_path):
    edges_ms = MIDDLE_MS - 1, MIDDLE_MS, END_MS - 1, END_MS
    assert count_in_three_panes(tmp_path, {1: (2,)}, edges_ms) == {1: 4}


def test_a_record_is_kept_for_as_long_as_the_newest_evidence_in_it(base):
    base.take_log(1, START_MS, MIDDLE_MS)
    base.take_log(2, MIDDLE_MS, END_MS)
    assert [end_ms for end_ms, _ in base.dossier.unsaved().records] == [END_MS]


def test_what_lies_below_the_floor_is_let_go_and_comes_back_if_the_floor_does(base):
    base.take_batch([1, 3])
    base.take_log(2)
    base.save()
    base.take_log(4)
    dossier, later = base.dossier, (END_MS, END_MS + 30_000)
    assert unseen(base) == {}
    held = [ref(dossier.view(KEY, *WINDOW)), ref(dossier.view(KEY, *WINDOW).readings.ts)]
    dossier.forget_before(END_MS)
    assert [each() for each in held] == [None, None] and not dossier.merged(KEY, *WINDOW).any()
    assert not dossier.ledger.readings_of(2, *WINDOW) and dossier.view(KEY, *later).lacking(2)

    version = dossier.version
    dossier.forget_before(START_MS)
    assert unseen(base) == {} and pairs(base) == 4 * 9 and (dossier.changed_at > version).all()
    base.take_log(2, *later)
    assert not dossier.view(KEY, *later).lacking(2)


def test_only_so_many_views_are_kept(base):
    first = base.dossier.view(KEY, *WINDOW)
    held = [ref(first), ref(first.readings.ts)]
    del first
    for shift_ms in range(1, CACHED_VIEWS + 1):
        base.dossier.view(KEY, START_MS + shift_ms, END_MS)
    assert [each() for each in held] == [None, None]
