"""Of the unusual SQL, only two bands need `covers = true`."""

from dataclasses import replace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.lab.oddities import TIED_SQL, UNUSUAL_SQL
from tests.support.mesh import Mesh, deployment_of, summary
from tests.support.watched import alarms, story

PAIRS = "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"
BANDS, PARTS = ("+mm < 13", "mm BETWEEN @mm4 AND 1e1"), 4


def watched_both_ways(text):
    """None if this mesh lacks something that it reads."""
    select = text.replace("@mm", "6.0").replace("@wet", "90").replace("@pairs", PAIRS)
    deployment = deployment_of("base", "rain rain soil")
    stations = tuple(replace(each, static={"catchment": 1}) for each in deployment.stations)
    mesh = Mesh(replace(deployment, stations=stations)).noisy(9)
    mesh.running(summary("default", select), summary("stated", select))
    if not (running := mesh.base.catalog.running):
        return None
    place = tuple(running[0].answerer.columns_showing("node"))[:1]
    for name, covers in ("default", None), ("stated", "true"):
        mesh.base.alarms.set_rule(
            mesh.simulation.now_ms, name, Rule(place=place, clear_after=1, covers=covers)
        )
    return mesh


@pytest.mark.slow
@pytest.mark.parametrize("part", range(PARTS))
def test_by_default_only_a_band_stays_open_for_longer_and_only_above_it(part):
    cleared = 0
    for text in [*UNUSUAL_SQL, *TIED_SQL][part::PARTS]:
        if mesh := watched_both_ways(text):
            for mm, saturation in (9, 97), (25, 99), (0, 40):
                mesh.measure(rain=mm, soil=saturation)
                mesh.run_to(mesh.now_s + 90)
                default, stated = ({str(a.place) for a in alarms(mesh, n)} for n in ("default", "stated"))
                is_above = mm == 25 and any(band in text for band in BANDS)
                assert default > stated if is_above else default == stated, (text, mm)
            cleared += "cleared" in story(mesh, "default")
    assert cleared >= 5
