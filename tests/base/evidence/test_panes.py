"""Thinning, and loading thinly, against the evidence that forgets nothing."""

import random

import numpy as np
import pytest

from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.omissions import Omissions, merged_spans
from meshjoin.base.evidence.panes import LongTotal
from meshjoin.base.evidence.records import letting_go
from meshjoin.base.evidence.rounds import Coverage, Stretch
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.query.windowing import HOUR_MS
from meshjoin.store.store import Store
from meshjoin.wire.lapses import ALL, SKIP
from meshjoin.wire.plan import Mode
from tests.support.mesh import deployment_of, join_of, summary

DEPLOYMENT = deployment_of("base", "rain rain rain rain")
GAUGES, KEY, PANE_MS, END_MS = (1, 2, 3, 4), (1, 0, "total"), HOUR_MS // 2, 10 * HOUR_MS
BLOCKS = {KEY: (Mode.TOTALS, PANE_MS)}


def taken(index, start_ms, end_ms):
    """The last gauge's sensor is dead."""
    times = range(index, END_MS * (index < 4), 420_000)
    return [(ts, (ts % 97,)) for ts in times if start_ms <= ts < end_ms]


def total(index, start_ms, end_ms):
    values = [value for _, (value,) in taken(index, start_ms, end_ms)]
    return (len(values), sum(values)) if values else ()


def arrivals(dice, now_ms):
    """The pane that ends now, of most gauges. And some of the past, as readings and as a subtotal."""
    covered, pane = tuple(each for each in GAUGES if dice.random() < 0.8), (now_ms - PANE_MS, now_ms)
    rows = {index: row for index in covered if (row := total(index, *pane))}
    yield "add_batch", Coverage(now_ms - 30_000, now_ms, BLOCKS, covered, (), {}, {}, {(KEY, pane[0]): rows})
    yield "add_readings", 4, *pane, []
    for index in dice.sample(GAUGES, 2):
        start_ms = dice.randrange(now_ms)
        span = start_ms, min(start_ms + dice.randrange(1, 2 * HOUR_MS), now_ms)
        yield "add_readings", index, *span, taken(index, *span)
    index, end_ms = dice.choice(GAUGES), dice.randrange(PANE_MS, now_ms + 1, PANE_MS)
    span = end_ms - dice.randrange(1, PANE_MS), end_ms
    stretch = Stretch(index, *span, total(index, *span))
    yield "add_batch", Coverage(end_ms - 30_000, end_ms, BLOCKS, (), (), {}, {}, {}, (stretch,))


def save(evidence, store):
    unsaved = evidence.unsaved()
    floor_ms, kept = letting_go(store, unsaved, unsaved.floor_ms, [KEY])
    if len(unsaved.readings.ts):
        store.add_readings(np.column_stack(unsaved.readings))
    store.add_evidence(unsaved.records, floor_ms, unsaved.first_ms)
    if kept:
        store.add_recalled(kept.first_ms, kept.last_ms, np.empty(0, np.int64), kept.record)
    evidence.mark_saved()


def findings(evidence, join, span):
    view = evidence.view(KEY, *span)
    gaps = {index: merged_spans([each[:2] for each in view.lacking(index)]) for index in GAUGES}
    return gaps, view.no_reading.tolist(), evidence.partials(KEY, join, *span, Omissions())()


@pytest.mark.parametrize("seed", range(12))
def test_what_is_kept_gives_the_same_totals_and_gaps_and_never_vouches_for_a_reading_that_is_gone(
    tmp_path, seed
):
    dice, store = random.Random(seed), Store(tmp_path / "store", False, 0)
    join = join_of(summary("q", "SELECT node, sum(mm) FROM rain GROUP BY node"), DEPLOYMENT)
    whole, thinned, start_ms = Evidence(DEPLOYMENT, store, 0), Evidence(DEPLOYMENT, store, 0), 0
    for now_ms in range(PANE_MS, END_MS, PANE_MS):
        floor_ms = now_ms - dice.choice([600_000] * 5 + [3 * HOUR_MS])
        start_ms += PANE_MS * (dice.random() < 0.15 and start_ms + PANE_MS < now_ms)
        if dice.random() < 0.2:
            thinned = Evidence(DEPLOYMENT, store, floor_ms)
        thinned.forget_before(floor_ms)
        thinned.keep_panes(store, [LongTotal(KEY, join.sources, start_ms, TS_LIMIT_MS)])
        for verb, *what in arrivals(dice, now_ms):
            getattr(whole, verb)(*what), getattr(thinned, verb)(*what)
        save(thinned, store)
        assert findings(thinned, join, (start_ms, now_ms)) == findings(whole, join, (start_ms, now_ms))
        for index in GAUGES:
            gone = set(taken(index, 0, now_ms)) - set(thinned.ledger.readings_of(index, 0, now_ms))
            assert all(thinned.ledger.unseen(index, ts, ts + 1) for ts, _ in gone)
    store.close()


def test_two_long_totals_of_other_sources_each_see_their_own_sensors_work(tmp_path):
    store = Store(tmp_path / "store", False, 0)
    evidence, keys = Evidence(DEPLOYMENT, store, 0), {1: KEY, 2: (2, 0, "other")}
    evidence.keep_panes(store, [LongTotal(key, np.arange(5) == s, 0, TS_LIMIT_MS) for s, key in keys.items()])
    for index in keys:
        evidence.add_readings(index, 0, END_MS, taken(index, 0, END_MS))
    for index, key in keys.items():
        view = evidence.view(key, 0, END_MS)
        assert index in view.readings.indexes and not view.no_reading[index]


def test_a_lapse_outlasts_the_readings_around_it(tmp_path):
    store, sources = Store(tmp_path / "store", False, 0), np.arange(5) == 1
    evidence, lapse = Evidence(DEPLOYMENT, store, 0), (3 * HOUR_MS - 299_000, 3 * HOUR_MS + 300_000)
    times = (ts for ts in range(0, END_MS, 10_000) if not lapse[0] <= ts < lapse[1])
    evidence.add_readings(1, 0, END_MS, [(ts, (1,)) for ts in times])
    evidence.narrow(1, evidence.ledger.span_of(1, skip := (HOUR_MS + 1_000, HOUR_MS + 2_000, SKIP)))
    for end_ms in range(PANE_MS, END_MS + 1, PANE_MS):
        evidence.add_batch(Coverage(end_ms - 30_000, end_ms, BLOCKS, (1,), (), {}, {}, {}))
    save(evidence, store)
    for each in evidence, Evidence(DEPLOYMENT, store, 9 * HOUR_MS):
        each.keep_panes(store, [LongTotal(KEY, sources, 0, TS_LIMIT_MS)])
        each.forget_before(9 * HOUR_MS)
        assert not each.ledger.readings_of(1, 0, 9 * HOUR_MS)
        assert each.ledger.lapses(1, 0, END_MS) == ((*lapse, ALL),)
        assert each.ledger.told_skips(1, 0, END_MS) == (skip,)
    store.close()
