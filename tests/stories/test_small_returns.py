"""A few gauges at the far end of a lossy gorge come back in a cloudburst, owing minutes of readings."""

import pytest

from meshjoin.deployment import Radio
from tests.support.known_issues import known_issue, promised
from tests.support.lateness import placed
from tests.support.mesh import WARMUP_S, query, summary

AWAY_S, BACK_S = 260, 560
GAUGES = range(9, 21)  # 12 of 52 stations
LONG = summary(
    "long",
    "SELECT s.node, sum(r.mm * s.saturation) AS work FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"
    " WHERE r.mm > 1.5 * (100 - s.saturation) GROUP BY 1",
    "HOPPING (SIZE 5 MINUTES, ADVANCE BY 30 SECONDS)",
)
SHORT = query("short", "count(*) AS n", "r.mm > s.saturation - 80")


def named_after_the_return(were_away, seed=1):
    """By the end of each short window. Nothing has failed since it ended, so it may name nobody."""
    places = [("base", 0, 0)] + [("relay", 120 * x, 0) for x in range(1, 9)]
    places += [("rain", 1000, 10 * y) for y in range(len(GAUGES))]
    places += [("soil", 1020, 10 * y) for y in range(3)] + [("rain", 900, 10), ("rain", 900, 20)]
    places += [("relay", -120 * (1 + n // 4), 10 * (n % 4)) for n in range(26)]
    mesh = placed(places, seconds=600 - WARMUP_S, burst=20, radio=Radio(loss=0.3))
    mesh.noisy(100).bursting(WARMUP_S, 660).running(LONG, SHORT, seed=seed).measure(rain=9.0, soil=88.0)
    if were_away:
        mesh.run_to(AWAY_S).fault("partition", *GAUGES, for_s=BACK_S - AWAY_S)
    firsts = (r for r in mesh.run_to(661).reports() if r.query == "short" and r.revision == 0)
    named = {r.window_end // 1000: r.missing for r in firsts if r.window_end > 1000 * BACK_S}
    assert list(named) == [570, 600]
    return named


@pytest.mark.parametrize("were_away", [False, pytest.param(True, marks=known_issue("small-return-can-jam"))])
def test_the_past_of_a_few_gauges_leaves_short_windows_their_air(were_away):
    named = named_after_the_return(were_away)
    promised(not any(named.values()), named)
