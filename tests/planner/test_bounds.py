"""The band planner, round after round, with sources that obey it at once."""

from random import Random

import numpy as np
import pytest

from meshjoin.planner import boxes as box
from meshjoin.planner.bounds import Bounds, FailingBands
from meshjoin.planner.outlook import Outlook
from meshjoin.query.boxes import Boxes
from meshjoin.wire import band
from tests.support.mesh import deployment_of, join_of, query
from tests.support.values import everything

DEPLOYMENT = deployment_of("base", "rain rain rain soil soil soil relay")
GAUGES, PROBES, RELAY, ROUND_MS = (1, 2, 3), (4, 5, 6), 7, 30_000
TYPICAL = np.array([[0]] * 4 + [[400]] * 4)
FLOOD = "r.mm > 8 AND s.saturation >= 95"
PREDICATES = [FLOOD, "r.mm > 2 AND r.mm * 10 > s.saturation", "abs(r.mm - s.saturation) < 3"]


class Rounds:
    def __init__(self, where):
        self.join, self.end_ms = join_of(query(where=where), DEPLOYMENT), 0
        self.bounds = Bounds(DEPLOYMENT, [self.join], np.isin(range(8), GAUGES), TYPICAL)
        self.outlook, self.bands = (
            Outlook(TYPICAL, np.ones(8, bool), box.of_bands([everything(1)] * 8, 1)),
            [None, *[band.NOTHING] * 6, None],
        )

    def senders(self, levels):
        watching = {index: self.bands[index] for index in levels if self.bands[index] is not None}
        return {s for s, held in watching.items() if not band.contains(held, ((levels[s], levels[s] + 1),))}

    def play(self, levels):
        """Returns the sources that had to send their readings."""
        self.end_ms, sent = self.end_ms + ROUND_MS, self.senders(levels)
        for index in sent:
            self.outlook.observe(index, self.end_ms, ROUND_MS, [(levels[index] + up,) for up in (0, 1, 0)])
        self.bands = self.bounds.revise(self.bands, self.outlook, self.end_ms)
        return sent

    def steady(self, rain, soil):
        levels = dict.fromkeys(GAUGES, rain) | dict.fromkeys(PROBES, soil)
        return [self.play(levels) for _ in range(8)][-1]


@pytest.mark.parametrize("where", PREDICATES)
@pytest.mark.parametrize("seed", range(3))
def test_sources_that_the_new_bands_keep_quiet_cannot_match_each_other(where, seed):
    rounds, random = Rounds(where), Random(seed)
    levels, quiet = {index: int(TYPICAL[index, 0]) for index in (*GAUGES, *PROBES)}, 0
    idle = 0  # rounds in which a source's readings matched nothing, so that it could have been quiet
    for _ in range(50):
        for index, level in levels.items():
            leap = random.randint(0, 1_000) if random.random() < 0.05 else level
            levels[index] = max(0, leap + random.randint(-6, 6))
        quiet += len(levels) - len(rounds.play(levels))
        level = np.array([[levels.get(index, 0)] for index in range(8)])
        idle += len(levels) - box.Pairs.of([rounds.join], 8).clashing(Boxes(level, level + 1)).sum()
        would_send = np.isin(range(8), list(rounds.senders(levels)))
        held = box.pick(
            would_send,
            box.empty((8, 1)),
            box.of_bands([everything(1) if each is None else each for each in rounds.bands], 1),
        )
        assert not rounds.join.may_match(held, held, None).any(), rounds.bands
    assert quiet > max(50, 0.75 * idle) and rounds.bands[RELAY] is None


def test_probes_sleep_under_dry_gauges_wake_for_rain_and_sleep_again():
    rounds = Rounds(FLOOD)
    assert rounds.steady(rain=0, soil=400) == set()
    assert [rounds.bands[probe] for probe in PROBES] == [None] * 3
    assert rounds.steady(rain=120, soil=400) == set()
    assert None not in [rounds.bands[probe] for probe in PROBES]
    assert rounds.steady(rain=120, soil=970) == {*GAUGES, *PROBES}
    rounds.steady(rain=0, soil=970)
    assert [rounds.bands[probe] for probe in PROBES] == [None] * 3


def test_a_request_lets_a_source_keep_back_exactly_what_fails_its_own_predicates():
    bands = FailingBands(DEPLOYMENT, [join_of(query(where=FLOOD), DEPLOYMENT)], TYPICAL)
    assert (bands[1][0][1], bands[4][0][1], bands[RELAY]) == (80, 949, band.NOTHING)
