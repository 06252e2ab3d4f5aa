from dataclasses import replace

import numpy as np
import pytest

from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.evidence.records import packed
from meshjoin.base.results.publisher import Publisher
from tests.support.mesh import FLASH_FLOOD, TOTAL, summary
from tests.support.offline import MIDDLE_MS, START_MS, Offline

FIELD = ("rain rain soil soil",)
WINDOW = START_MS, MIDDLE_MS


def pairs(base, excluded=()):
    join = base.workload.join(base.catalog.owing[0].query.blocks[0])
    return sum(
        row[0] for row in base.evidence.partials(base.key(), join, *WINDOW, Omissions(excluded))().values()
    )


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
    assert base.evidence.merged(base.key(), *WINDOW).nonzero()[0].tolist() == [1, 3, 4]
    assert pairs(base, excluded=[2]) == 2 * 9


def test_what_was_saved_survives_a_restart_and_the_rest_is_lacking_again(tmp_path):
    base = Offline(tmp_path, FIELD, TOTAL)
    base.take_batch([1, 3, 4])
    base.save()
    base.take_batch([2])
    base.restart()
    view = base.evidence.view(base.key(), *WINDOW)
    assert [node for node in base.sources if view.lacking(node)] == [2] and pairs(base) == 2 * 9
    base.take_log(2)
    assert pairs(base) == 4 * 9


def test_what_is_not_yet_saved_survives_a_floor_that_moves_back(tmp_path):
    base = Offline(tmp_path, FIELD, TOTAL)
    base.take_batch([1, 3, 4])
    base.take_log(2)
    base.evidence.forget_before(base.evidence.ledger.floor_ms - 1)
    assert pairs(base) == 4 * 9


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_batch_from_below_the_floor_keeps_the_readings_that_it_left_for_the_base_to_join(
    tmp_path, is_saved
):
    base = Offline(tmp_path, FIELD, TOTAL, FLASH_FLOOD)  # for the listing, readings keep their times
    base.take_batch([1, 3, 4])
    base.save()
    base.evidence.forget_before(900_000)
    base.take_batch([2])
    if is_saved:  # with no floor, as while a window is evicted
        Publisher(base.store, base.catalog).submit(
            base.now_ms, [], replace(base.evidence.unsaved(), floor_ms=0)
        )
        base.evidence.mark_saved()
    base.evidence.recall(0, 900_000)
    assert pairs(base) == 4 * 9


def test_a_saved_proof_gets_back_the_readings_that_only_a_question_has_saved(tmp_path):
    """Stores of a52fd728 hold such proofs."""
    base = Offline(tmp_path, FIELD, TOTAL)
    readings = base.log(2, *WINDOW)
    with base.store.transaction():
        base.store.add_recalled(
            *WINDOW, np.array([(2, ts, *values) for ts, values in readings]), packed([], [])
        )
    base.evidence.add_readings(2, *WINDOW, ())
    base.save()
    base.restart()
    assert tuple(base.evidence.ledger.readings_of(2, *WINDOW)) == readings


@pytest.mark.parametrize("second_pane", ["batch", "logs"])
def test_an_excluded_source_is_left_out_of_every_pane_of_a_hopping_total(tmp_path, second_pane):
    window, pane_ms = "HOPPING (SIZE 4 MINUTES, ADVANCE BY 2 MINUTES)", 120_000
    span = START_MS, START_MS + 2 * pane_ms
    base = Offline(tmp_path, FIELD, summary("q", "SELECT count(*), sum(mm) FROM rain", window))
    edition, join = base.edition(round_ms=pane_ms), base.catalog.owing[0].joins[0]
    base.take_batch([1, 2], edition, START_MS + pane_ms)
    assert not len(base.evidence.view(base.key(), *span).readings.ts), "the pane must come as totals"
    if second_pane == "batch":
        base.take_batch([1, 2], edition, span[1])
    else:
        base.take_log(1, START_MS + pane_ms, span[1])
        base.take_log(2, START_MS + pane_ms, span[1])
    assert not base.evidence.merged(base.key(), *span).any()
    totals = [
        base.evidence.partials(base.key(), join, *span, Omissions(excluded))() for excluded in ([], [1], [2])
    ]
    each = (24, 24 * 90)
    assert totals == [{1: each, 2: each}, {2: each}, {1: each}]
