"""Every frame to a node on a mast silences the whole mesh, so those that it cannot hear must not send any."""

from meshjoin.deployment import BASE
from tests.support.mesh import columns_of, summary

WET = summary("wet", "SELECT count(*) AS n FROM rain WHERE mm > 8")


def test_a_base_on_a_mast_that_has_missed_the_survey_still_gets_to_know_its_mesh():
    mesh = columns_of("base", *["rain " * 12] * 25, seconds=120)
    mesh.with_links({(BASE, node): 0.85 for node in mesh.nodes_of("rain")})
    mesh.switched_on_late(BASE, at_s=12).running(WET, until_s=200)
    assert len(mesh.base.topology.hellos) == len(mesh.deployment.stations)
