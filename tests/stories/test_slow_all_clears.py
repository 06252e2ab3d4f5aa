"""An all-clear needs readings, and so a share of the channel."""

from dataclasses import replace

import pytest

from meshjoin.alarms.model import Rule
from tests.support.mesh import RADIO, Mesh, deployment_of, summary
from tests.support.watched import PEAK, alarms, rain, story


@pytest.mark.slow
def test_a_gauge_beside_the_base_clears_though_every_wave_takes_most_of_its_round():
    radio = replace(RADIO, hop_latency_ms=1_000)
    mesh = Mesh(deployment_of("base", "rain", *["soil"] * 20, seconds=1_500, radio=radio))
    mesh.running(summary("wet", PEAK), summary("far", "SELECT sum(saturation) FROM soil"), until_s=480)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], value="v"))
    assert story(rain(mesh, 9, 210)) == ["raised"]
    assert not alarms(rain(mesh, 1, 270))
