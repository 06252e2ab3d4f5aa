"""A wiped base waits long for the hellos of a large mesh. A query that comes meanwhile does not."""

from meshjoin.scenario.model import ScheduledQuery
from tests.support.mesh import STORM, columns_of, summary

WET = summary("wet", "SELECT count(*) AS n FROM rain WHERE mm > 8")
WETTEST = summary("wettest", "SELECT max(mm) AS mm FROM rain")


def test_it_is_planned_and_given_to_the_mesh_while_the_roll_call_goes_on():
    later = ScheduledQuery("wettest", WETTEST, 372_000)
    mesh = columns_of("base", "relay relay", *["rain " * 14] * 20, seconds=180).running(WET, later)
    mesh.measure(**STORM)
    mesh.run_to(340).fault("wipe", 0, for_s=15)
    assert mesh.run_to(372).base.repair.is_calling_roll
    mesh.run_until(lambda: len(mesh.base.controller.edition.serves) == 2)
    assert mesh.base.repair.is_calling_roll
    mesh.keeps_every_promise()
