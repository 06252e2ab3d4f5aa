"""The lower bound, against sums that can be done by hand, and against real runs."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.lab.bench.bound import lower_bound
from meshjoin.lab.bench.cases import sized
from meshjoin.lab.bench.edits import Asking
from meshjoin.lab.bench.suite import Options
from meshjoin.planner.strategy import Strategy
from meshjoin.scenario.model import Scenario, Trace

ROUNDS = 9  # of a minute, in ten minutes: the last may be sent after the end
FRAME_S, BIT_S = 0.009 / 0.85, 1 / 20_000 / 0.85
JOIN = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200) WHERE g.mm > 8"
LISTING, FLAGS = f"SELECT g.ts, g.mm, p.ts AS p_ts {JOIN}", f"SELECT DISTINCT p.node {JOIN}"
SUMS = f"SELECT sum(g.mm) AS total {JOIN}"


def line(select, rain):
    """The base, two relays, a gauge at three hops, and three probes at four. `rain` repeats."""
    places = [("base", 0), ("relay", 200), ("relay", 400), ("rain", 600), *[("soil", 800)] * 3]
    stations = tuple(Station(node, kind, x, 0) for node, (kind, x) in enumerate(places))
    tables = {n: Table(n, 10_000, 1, (Column(c, 5, 1),)) for n, c in (("rain", "mm"), ("soil", "saturation"))}
    ts = np.arange(0, 900_000, 10_000)
    values = {3: rain, 4: [900], 5: [900], 6: [900]}
    readings = {node: Trace(ts, np.resize(v, (len(ts), 1)).astype(np.int16)) for node, v in values.items()}
    deployment = Deployment(Settings("line", tables, 300_000, 900_000), stations)
    return Asking((select,))(Scenario(Path(), deployment, 1, frozenset(), (), (), None, readings))


def test_when_nothing_matches_only_the_gauge_and_the_relays_speak():
    bound = lower_bound(line(LISTING, rain=[0]))
    assert bound.radio_j == pytest.approx(ROUNDS * FRAME_S * (3 * 67 + 2 * 24) / 1000)
    assert bound.days == pytest.approx(21_600 / (0.33 + ROUNDS * FRAME_S * (67 + 24) / 600) / 86.4)


def test_a_listed_reading_costs_its_entropy_at_every_hop():
    steady, alternating = (lower_bound(line(LISTING, rain)) for rain in ([90], [90, 91]))
    assert steady.radio_j == pytest.approx(ROUNDS * FRAME_S * (6 * 67 + 5 * 24) / 1000)
    assert alternating.radio_j - steady.radio_j == pytest.approx(
        ROUNDS * 6 * BIT_S * (3 * 67 + 2 * 24) / 1000
    )


def test_flags_need_fewer_speakers_than_sums_and_sums_fewer_bits_than_a_listing():
    flags, sums, listing = (lower_bound(line(select, [90, 91])).radio_j for select in (FLAGS, SUMS, LISTING))
    assert flags == lower_bound(line(FLAGS, [0])).radio_j
    assert flags < sums < listing


@pytest.mark.slow_after(1)
@pytest.mark.parametrize("name", ["listings", "sums", "regions"])
def test_a_real_run_keeps_its_promises_and_does_not_beat_the_bound(name):
    case = replace(sized(name, 1, Options(quick=True)), strategy=Strategy.PATH)
    figures, bound = case.run(), lower_bound(case.scenario())
    assert figures.problems == ()
    assert 0 < bound.radio_j < figures.radio_j and figures.days < bound.days
