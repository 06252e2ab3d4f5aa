"""Whatever the sources are holding back, a pair that is settled lacks no row."""

from functools import cache
from random import Random

import numpy as np
import pytest

from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.evidence.proof import Unsettled, find_unsettled, missed_by_being_down, without_stand_ins
from meshjoin.base.evidence.views import SpanView, View, Voucher
from meshjoin.wire import band
from tests.support.mesh import deployment_of, join_of, query

DEPLOYMENT = deployment_of("base", "rain rain soil soil")
GAUGES, PROBES, END_MS = (1, 2), (3, 4), 30_000
PREDICATES = {
    "r.mm > 0.8 AND s.saturation >= 0.5": lambda r, s: r > 8 and s >= 5,
    "r.mm = s.saturation": lambda r, s: r == s,
    "abs(r.mm - s.saturation) > 0.6": lambda r, s: abs(r - s) > 6,
    "r.mm * s.saturation < 0 OR r.mm IN (0.3, 0.7)": lambda r, s: r * s < 0 or r in (3, 7),
    "NOT r.mm BETWEEN s.saturation - 0.9 AND 1.0": lambda r, s: not s - 9 <= r <= 10,
}


def new_ledger():
    return Ledger(DEPLOYMENT, 0)


@cache
def join_where(where):
    return join_of(query(where=where), DEPLOYMENT)


def view_of(ledger, vouched=()):
    voucher = Voucher(0, END_MS, np.isin(np.arange(5), vouched), {})
    return View(SpanView(ledger, 0, END_MS, 1).refresh(), [voucher])


def gaps_of(where, ledger, vouched=(), away=()):
    return find_unsettled(join_where(where), view_of(ledger, vouched), 1 + np.isin(np.arange(5), away))


def tell(ledger, index, readings, span, random):
    """Something true: the readings, bounds on them, a few of them, a hole, or nothing."""
    how = random.choice(["all", "all", "bounds", "bounds", "some", "hole", "nothing"])
    if how in ("all", "some"):
        ledger.add_readings(index, [r for r in readings if how == "all" or random.random() < 0.5])
    if how in ("all", "bounds"):
        unseen = band.around(values for _, values in readings) if how == "bounds" else band.NOTHING
        ledger.narrow(index, Span(*span, unseen))
    elif how == "hole":
        ledger.narrow(index, Span(*span, ledger.anything[index], lost=True))


@pytest.mark.parametrize("where", PREDICATES)
def test_every_row_that_the_base_lacks_involves_a_source_that_it_names(where):
    random, completes, lacking_rows = Random(where), 0, 0
    for _ in range(150):
        ledger, truth = new_ledger(), {}
        for index in (*GAUGES, *PROBES):
            level = random.randint(-2, 10)
            truth[index] = [(ts, (level + random.randint(0, 2),)) for ts in range(index, END_MS, 10_000)]
            for span in [(0, END_MS), (0, 15_000), (15_000, END_MS)] * random.randint(1, 2):
                tell(ledger, index, [r for r in truth[index] if span[0] <= r[0] < span[1]], span, random)
        gaps = gaps_of(where, ledger, away=[random.randint(1, 4)])
        named = gaps.name([np.arange(5) == random.randint(1, 4), np.ones(5, bool)]) if gaps else None
        held = {(index, *r) for index in truth for r in ledger.readings_of(index, 0, END_MS)}
        left, right = ([(s, *r) for s in side for r in truth[s]] for side in (GAUGES, PROBES))
        for one, other in ((a, b) for a in left for b in right if PREDICATES[where](*a[2], *b[2])):
            if not {one, other} <= held:
                assert named[one[0]] or named[other[0]]
                lacking_rows += 1
        completes += gaps is None
    assert completes and lacking_rows


def test_dry_gauges_settle_their_pairs_with_probes_that_say_nothing():
    ledger, where = new_ledger(), "r.mm > 8 AND s.saturation >= 95"
    ledger.narrow(1, Span(0, END_MS, ((0, 80),)))
    ledger.narrow(2, Span(0, END_MS - 1, ((0, 80),)))
    assert set(gaps_of(where, ledger).left) == {2}
    ledger.narrow(2, Span(END_MS - 1, END_MS, ((0, 80),)))
    assert gaps_of(where, ledger) is None


def test_a_tuple_that_was_still_held_at_the_base_leaves_its_pairs_with_the_uncovered_open():
    ledger = new_ledger()
    ledger.add_readings(1, [(0, (5,))])
    gaps = gaps_of("r.mm = s.saturation", ledger, vouched=[1, 2, 3])
    assert [*zip(gaps.left, gaps.right, strict=True)] == [(1, 4)] and gaps.wanted.tolist() == [4]


def test_of_two_silent_partners_the_one_that_is_away_is_waited_for_and_the_other_is_not_woken():
    assert gaps_of("r.mm = s.saturation", new_ledger(), vouched=[2, 4], away=[3]).wanted.tolist() == [3]


def test_a_source_that_was_down_is_named_only_where_it_could_have_matched():
    ledger, join = new_ledger(), join_where("r.mm > 8 AND s.saturation >= 95")
    ledger.narrow(3, Span(0, END_MS, band.NOTHING, lost=True, was_down=True))
    assert not missed_by_being_down(join, view_of(ledger, vouched=[1, 2, 4])).any()
    ledger.add_readings(1, [(0, (90,))])
    assert missed_by_being_down(join, view_of(ledger, vouched=[1, 2, 4])).nonzero()[0].tolist() == [3]


def test_a_source_that_stood_in_for_its_partner_is_not_named_once_that_partner_is():
    def names(*indexes):
        waits = np.ones(3, bool)
        gaps = Unsettled(np.array([1, 1, 2]), np.array([3, 4, 4]), waits, ~waits)
        return np.flatnonzero(without_stand_ins([gaps], np.isin(np.arange(5), indexes))).tolist()

    assert names(1, 2, 3) == [1, 2]
    assert names(1, 3, 4) == [1, 4], "the pair that waits on 2 still needs its stand-in"
    assert names(3, 4) == [3, 4]
