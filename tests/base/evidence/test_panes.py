"""Thinning, and loading thinly, against a dossier that forgets nothing."""

import random

import numpy as np
import pytest

from meshjoin.base.evidence.dossier import Dossier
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


def taken(station, start_ms, end_ms):
    """The last gauge's sensor is dead."""
    times = range(station, END_MS * (station < 4), 420_000)
    return [(ts, (ts % 97,)) for ts in times if start_ms <= ts < end_ms]


def total(station, start_ms, end_ms):
    values = [value for _, (value,) in taken(station, start_ms, end_ms)]
    return (len(values), sum(values)) if values else ()


def arrivals(dice, now_ms):
    """The pane that ends now, of most gauges. And some of the past, as readings and as a subtotal."""
    covered, pane = tuple(each for each in GAUGES if dice.random() < 0.8), (now_ms - PANE_MS, now_ms)
    rows = {station: row for station in covered if (row := total(station, *pane))}
    yield "add_batch", Coverage(now_ms - 30_000, now_ms, BLOCKS, covered, (), {}, {}, {(KEY, pane[0]): rows})
    yield "add_readings", 4, *pane, []
    for station in dice.sample(GAUGES, 2):
        start_ms = dice.randrange(now_ms)
        span = start_ms, min(start_ms + dice.randrange(1, 2 * HOUR_MS), now_ms)
        yield "add_readings", station, *span, taken(station, *span)
    station, end_ms = dice.choice(GAUGES), dice.randrange(PANE_MS, now_ms + 1, PANE_MS)
    span = end_ms - dice.randrange(1, PANE_MS), end_ms
    stretch = Stretch(station, *span, total(station, *span))
    yield "add_batch", Coverage(end_ms - 30_000, end_ms, BLOCKS, (), (), {}, {}, {}, (stretch,))


def save(dossier, store):
    evidence = dossier.unsaved()
    floor_ms, kept = letting_go(store, evidence, evidence.floor_ms, [KEY])
    if len(evidence.readings.ts):
        store.add_readings(np.column_stack(evidence.readings))
    store.add_evidence(evidence.records, floor_ms, evidence.first_ms)
    if kept:
        store.add_recalled(kept.first_ms, kept.last_ms, np.empty(0, np.int64), kept.record)
    dossier.mark_saved()


def findings(dossier, join, span):
    view = dossier.view(KEY, *span)
    gaps = {station: merged_spans([each[:2] for each in view.lacking(station)]) for station in GAUGES}
    return gaps, view.no_reading.tolist(), dossier.partials(KEY, join, *span, Omissions())()


@pytest.mark.parametrize("seed", range(12))
def test_what_is_kept_gives_the_same_totals_and_gaps_and_never_vouches_for_a_reading_that_is_gone(
    tmp_path, seed
):
    dice, store = random.Random(seed), Store(tmp_path / "store", False, 0)
    join = join_of(summary("q", "SELECT node, sum(mm) FROM rain GROUP BY node"), DEPLOYMENT)
    whole, thinned, start_ms = Dossier(DEPLOYMENT, store, 0), Dossier(DEPLOYMENT, store, 0), 0
    for now_ms in range(PANE_MS, END_MS, PANE_MS):
        floor_ms = now_ms - dice.choice([600_000] * 5 + [3 * HOUR_MS])
        start_ms += PANE_MS * (dice.random() < 0.15 and start_ms + PANE_MS < now_ms)
        if dice.random() < 0.2:
            thinned = Dossier(DEPLOYMENT, store, floor_ms)
        thinned.forget_before(floor_ms)
        thinned.keep_panes(store, [LongTotal(KEY, join.sources, start_ms, TS_LIMIT_MS)])
        for verb, *what in arrivals(dice, now_ms):
            getattr(whole, verb)(*what), getattr(thinned, verb)(*what)
        save(thinned, store)
        assert findings(thinned, join, (start_ms, now_ms)) == findings(whole, join, (start_ms, now_ms))
        for station in GAUGES:
            gone = set(taken(station, 0, now_ms)) - set(thinned.ledger.readings_of(station, 0, now_ms))
            assert all(thinned.ledger.unseen(station, ts, ts + 1) for ts, _ in gone)
    store.close()


def test_two_long_totals_of_other_sources_each_see_their_own_sensors_work(tmp_path):
    store = Store(tmp_path / "store", False, 0)
    dossier, keys = Dossier(DEPLOYMENT, store, 0), {1: KEY, 2: (2, 0, "other")}
    dossier.keep_panes(store, [LongTotal(key, np.arange(5) == s, 0, TS_LIMIT_MS) for s, key in keys.items()])
    for station in keys:
        dossier.add_readings(station, 0, END_MS, taken(station, 0, END_MS))
    for station, key in keys.items():
        view = dossier.view(key, 0, END_MS)
        assert station in view.readings.station and not view.no_reading[station]


def test_a_lapse_outlasts_the_readings_around_it(tmp_path):
    store, sources = Store(tmp_path / "store", False, 0), np.arange(5) == 1
    dossier, lapse = Dossier(DEPLOYMENT, store, 0), (3 * HOUR_MS - 299_000, 3 * HOUR_MS + 300_000)
    times = (ts for ts in range(0, END_MS, 10_000) if not lapse[0] <= ts < lapse[1])
    dossier.add_readings(1, 0, END_MS, [(ts, (1,)) for ts in times])
    dossier.narrow(1, dossier.ledger.span_of(1, skip := (HOUR_MS + 1_000, HOUR_MS + 2_000, SKIP)))
    for end_ms in range(PANE_MS, END_MS + 1, PANE_MS):
        dossier.add_batch(Coverage(end_ms - 30_000, end_ms, BLOCKS, (1,), (), {}, {}, {}))
    save(dossier, store)
    for each in dossier, Dossier(DEPLOYMENT, store, 9 * HOUR_MS):
        each.keep_panes(store, [LongTotal(KEY, sources, 0, TS_LIMIT_MS)])
        each.forget_before(9 * HOUR_MS)
        assert not each.ledger.readings_of(1, 0, 9 * HOUR_MS)
        assert each.ledger.lapses(1, 0, END_MS) == ((*lapse, ALL),)
        assert each.ledger.told_skips(1, 0, END_MS) == (skip,)
    store.close()
